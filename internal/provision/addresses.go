package provision

import (
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
)

// CheckDistinctAddresses returns an error if next lists an address repeatedly, and more often than current, which
// is nil for a genesis. A council that already has such addresses can therefore correct them one at a time.
// It also refuses a new address that no other machine can dial.
func CheckDistinctAddresses(current, next []certificate.Member) error {
	currentIDs, nextIDs := groupIDsByAddress(current), groupIDsByAddress(next)
	for _, address := range slices.Sorted(maps.Keys(nextIDs)) {
		if err := checkDialable(address); err != nil && currentIDs[address] == nil {
			return fmt.Errorf("member %d: %w", nextIDs[address][0], err)
		}
		if ids := nextIDs[address]; len(ids) > max(1, len(currentIDs[address])) {
			return fmt.Errorf("address %s appears %d times, for the members %v; each peer and API address must be unique", address, len(ids), ids)
		}
	}
	return nil
}

// checkDialable refuses a host and port that cannot name the same listener on every machine.
// Package certificate accepts those, since a log may hold one.
func checkDialable(address string) error {
	host, port, err := net.SplitHostPort(normalizeAddress(address))
	if err != nil {
		return err
	}
	ip, parseErr := netip.ParseAddr(host)
	var problem string
	switch {
	case host == "" || ip.IsUnspecified():
		problem = "it means the dialing machine itself"
	case ip.IsMulticast() || host == "255.255.255.255":
		problem = "it is a multicast or broadcast address"
	case ip.Zone() != "" || ip.Is6() && ip.IsLinkLocalUnicast():
		problem = "it depends on an interface name of the dialing machine"
	case parseErr != nil && (strings.Contains(host, ":") || strings.Trim(host, "0123456789.") == ""):
		problem = "its host is neither a valid IP address nor a name"
	case port == "":
		problem = "its port is 0"
	default:
		return nil
	}
	return fmt.Errorf("other machines cannot dial %s, because %s; use the address or name by which they reach the member", address, problem)
}

// ShareAddress reports whether a and b have a peer or API address in common, in any spelling.
func ShareAddress(a, b certificate.Member) bool {
	aIDs := groupIDsByAddress([]certificate.Member{a})
	return aIDs[normalizeAddress(b.PeerAddress)] != nil || aIDs[normalizeAddress(b.APIAddress)] != nil
}

func groupIDsByAddress(members []certificate.Member) map[string][]int {
	ids := map[string][]int{}
	for _, member := range members {
		for _, address := range []string{normalizeAddress(member.PeerAddress), normalizeAddress(member.APIAddress)} {
			ids[address] = append(ids[address], int(member.ID))
		}
	}
	return ids
}

// normalizeAddress returns one form for the spellings of a host and port. It
// resolves no name but localhost, since the members may have other resolvers.
func normalizeAddress(address string) string {
	host, port, err := net.SplitHostPort(strings.ToLower(address))
	if err != nil {
		return address
	}
	if host = strings.TrimSuffix(host, "."); host == "localhost" {
		host = "127.0.0.1"
	} else if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.Unmap().String()
	}
	return net.JoinHostPort(host, strings.TrimLeft(port, "0"))
}
