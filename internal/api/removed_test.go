package api_test

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/trustroot"
)

func TestRemovedMemberAnswersWithoutServerName(t *testing.T) {
	apitest.Run(t, 5, func(t *testing.T, council *apitest.Council) {
		members := council.Pinned.Membership().Members()
		council.Govern(certificate.Change{Kind: certificate.ChangeSetMembership, Membership: require.Value(certificate.NewMembership(1, members[:4]))})
		response := require.Value(trustroot.FetchUnpinned(apitest.NewContext(t), council.Pinned, members[4], council.Dial))
		if count := len(response.GetTransitions()); count != 1 {
			t.Errorf("got %d transitions, expected 1", count)
		}
	})
}
