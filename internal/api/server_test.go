package api

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestMembersOfASiteShareItsRemoteBudget(t *testing.T) {
	council, siteSizes := chaintest.New(t, 31).Council, map[string]int{}
	for _, member := range council.Membership().Members() {
		siteSizes[member.Site]++
	}
	for _, member := range council.Membership().Members() {
		server := &Server{config: Config{Self: member.ID, Council: func() *certificate.Council { return council }}}
		require.Equal(t, "the size of the site", server.countSiteMembers(), siteSizes[member.Site])
	}
}
