package lab_test

import (
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/require"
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
