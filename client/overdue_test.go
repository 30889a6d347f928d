package client_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// byzantineLeaderBound is the longest wait under one Byzantine leader.
const byzantineLeaderBound = 1200 * time.Millisecond

// No call is timely, so the budget stays empty.
func TestWithheldCallsMeetBoundBesideSlowLeader(t *testing.T) {
	runClientGroups(t, 100, func(t *testing.T, g *clientGroup) {
		for _, id := range nearestMembers {
			g.council.Members[id].SetFault(apitest.Fault{DropsRequests: true})
		}
		g.council.ExtraCommitDelay.Store(int64(130 * time.Millisecond))
		latencies := g.startCalls(100, 5*time.Second)
		g.calls.Wait()
		checkLatencies(t, "attack", latencies, byzantineLeaderBound)
	})
}

func TestFalselyShedCallsMeetBoundBesideSlowLeader(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		g := &clientGroup{council: council}
		for range 20 {
			g.clients = append(g.clients, council.Connect(client.Options{Site: apitest.HomeSite}))
		}
		g.startCalls(100, 2*time.Second)
		for _, id := range nearestMembers {
			council.Members[id].SetFault(apitest.Fault{Refusal: mempool.ErrOverloaded, ForwardInterval: 500 * time.Millisecond})
		}
		council.ExtraCommitDelay.Store(int64(130 * time.Millisecond))
		latencies := g.startCalls(100, 5*time.Second)
		g.calls.Wait()
		require.ExpectFailure(t, "the longest wait is", checkLongestWait(latencies, byzantineLeaderBound))
	})
}
