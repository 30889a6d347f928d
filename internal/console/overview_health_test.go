package console

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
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

func TestHeaderFromBeforeQuorumLossIsNotDeciding(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		m := &monitor{client: council.Connect(client.Options{})}
		checkOverview := func(expectedMargin int, isDeciding bool) {
			t.Helper()
			m.poll(t.Context(), apitest.NewSigner("auditor-0"), &m.latest, false)
			require.Equal(t, "FaultMargin", m.getOverview("auditor-0").FaultMargin, expectedMargin)
			require.Equal(t, "IsDeciding", m.getOverview("auditor-0").IsDeciding, isDeciding)
		}
		checkOverview(1, true)
		council.IsHalted.Store(true)
		for _, member := range council.Members[2:] {
			member.SetFault(apitest.Fault{IsSyncing: true})
		}
		checkOverview(-1, false)

		// New blocks disprove the members' claims.
		council.IsHalted.Store(false)
		time.Sleep(10 * time.Second)
		checkOverview(-1, true)
	})
}

func TestBrokenLinkLowersFaultMargin(t *testing.T) {
	council := apitest.Start(t, 4).Pinned
	var statuses []client.MemberStatus
	for _, member := range council.Membership().Members() {
		statuses = append(statuses, client.MemberStatus{Member: member, State: client.StateVoting})
	}
	statuses[0].PeerRoundTrips = map[certificate.MemberID]time.Duration{2: time.Millisecond, 3: time.Millisecond}
	require.Equal(t, "FaultMargin", newOverview(council, observation{statuses: statuses}).FaultMargin, 0)
}
