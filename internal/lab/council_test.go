package lab_test

import (
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/wan"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestEachMemberMayHaveItsOwnHost(t *testing.T) {
	hosts := strings.Fields("a b c d e f g")
	expectedSites := strings.Fields("central central north north east south west")
	council, err := lab.InitCouncil(provision.Options{Directory: t.TempDir(), MemberCount: len(hosts), Hosts: hosts})
	require.NoError(t, err)
	for i, member := range council.Membership().Members() {
		if !strings.HasPrefix(member.APIAddress, hosts[i]+":") || member.Site != expectedSites[i] {
			t.Errorf("member %d is at %s in %s, expected host %s in %s", i, member.APIAddress, member.Site, hosts[i], expectedSites[i])
		}
	}
}

func TestSuggestedLeaderOrderFollowsTheNetworkFloor(t *testing.T) {
	// The worst site's floors are 48.5, 53.5, and three times 54.5 ms.
	order := lab.SuggestLeaderOrder(require.Value(wan.LoadProfile("../../examples/national-wan.json")), 0)
	if expected := "east south central north west"; strings.Join(order, " ") != expected {
		t.Errorf("the order is %q, expected %q", order, expected)
	}
}
