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
func CheckDistinctAddresses(current, next []certificate.Member) error {
	currentIDs, nextIDs := groupIDsByAddress(current), groupIDsByAddress(next)
	for _, address := range slices.Sorted(maps.Keys(nextIDs)) {
		if ids := nextIDs[address]; len(ids) > max(1, len(currentIDs[address])) {
			return fmt.Errorf("address %s appears %d times, for the members %v; each peer and API address must be unique", address, len(ids), ids)
		}
	}
	return nil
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
