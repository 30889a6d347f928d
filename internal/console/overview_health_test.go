package console

import (
	"testing"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestOverviewCountsOnlyReadyMembersAndShowsGaps(t *testing.T) {
	council := apitest.Start(t, 4).Pinned
	var statuses []client.MemberStatus
	for _, member := range council.Membership().Members() {
		statuses = append(statuses, client.MemberStatus{Member: member, State: client.StateVoting})
	}
	statuses[0].MissingEntryCount, statuses[3].Reason = 7, "no quorum: 2 members are reachable, and 3 are needed"
	view := newOverview(council, observation{statuses: statuses})
	require.Equal(t, "FaultMargin", view.FaultMargin, 0)
	require.Equal(t, "LogGaps", view.Sites[0].Members[0].LogGaps, "its log lacks 7 entries")
}
