package provision_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestGenesisRefusesDuplicateAddress(t *testing.T) {
	members := slices.Clone(chaintest.New(t, 4).Council.Membership().Members())
	members[1].PeerAddress, members[3].APIAddress = "north.example:7100", "north.example:7100"
	_, err := provision.AssembleGenesis(t.TempDir(), provision.GenesisOptions{Members: members})
	if expected := "north.example:7100 appears 2 times, for the members [1 3]"; err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("got %v, expected an error with %q", err, expected)
	}
}

func TestDuplicateAddressesCanBeCorrectedSeparately(t *testing.T) {
	next := slices.Clone(chaintest.New(t, 4).Council.Membership().Members())
	next[1].APIAddress = next[0].APIAddress
	current := slices.Clone(next)
	current[3].APIAddress = current[2].APIAddress
	require.NoError(t, provision.CheckDistinctAddresses(current, next))
}

func TestAddressesAreComparedInCanonicalForm(t *testing.T) {
	members := slices.Clone(chaintest.New(t, 4).Council.Membership().Members())
	for addresses, isDuplicate := range map[[2]string]bool{
		{"127.0.0.1:4803", "127.0.0.1:04803"}:           true,
		{"127.0.0.1:4803", "LocalHost:4803"}:            true,
		{"127.0.0.1:4803", "[::ffff:127.0.0.1]:4803"}:   true,
		{"[2001:db8::1]:4803", "[2001:DB8:0::01]:4803"}: true,
		{"north.example:4803", "[north.example.]:4803"}: true,
		{"127.0.0.1:4803", "127.0.0.2:4803"}:            false,
		{"127.0.0.1:4803", "127.0.0.1:48030"}:           false,
	} {
		members[0].APIAddress, members[1].APIAddress = addresses[0], addresses[1]
		if err := provision.CheckDistinctAddresses(nil, members); (err != nil) != isDuplicate {
			t.Errorf("CheckDistinctAddresses returned %v for %q", err, addresses)
		}
	}
}

func TestOnlyDialableAddressesEnterAMembership(t *testing.T) {
	members := slices.Clone(chaintest.New(t, 4).Council.Membership().Members())
	for address, isDialable := range map[string]bool{
		"0.0.0.0:4803": false, "[::]:4803": false, "[::ffff:0.0.0.0]:4803": false, ":4803": false,
		"10.0.0.256:4803": false, "10.0.1:4803": false, "[fe80::1]:4803": false, "[fe80::1%eth0]:4803": false,
		"224.0.0.1:4803": false, "255.255.255.255:4803": false, "north.example:0": false,
		"10.0.0.1:4803": true, "[2001:db8::1]:4803": true, "7.north.example:4803": true, "localhost:4803": true,
	} {
		members[0].PeerAddress = address
		options := provision.MemberOptions{Site: "north", PeerAddress: "north.example:7100", APIAddress: address}
		options.Config.PeerListen, options.Config.APIListen, options.Config.MetricsListen = "127.0.0.1:7100", "127.0.0.1:7101", "127.0.0.1:7102"
		_, keygenErr := provision.CreateMember(t.TempDir()+"/member", options)
		for _, err := range []error{keygenErr, provision.CheckDistinctAddresses(nil, members)} {
			if isDialable && err != nil || !isDialable && (err == nil || !strings.Contains(err.Error(), "cannot dial")) {
				t.Errorf("got %v for %s, which is dialable: %t", err, address, isDialable)
			}
		}
		// A council that has such an address can still change its other members.
		require.NoError(t, provision.CheckDistinctAddresses(members, members))
	}
}
