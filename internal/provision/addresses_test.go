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
