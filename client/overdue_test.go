package client_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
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

// The faulty members at the clients' site refuse the calls, and the others refuse or withhold them.
func TestFalselyShedCallsMeetBoundBesideSlowLeader(t *testing.T) {
	lateRefusal := apitest.Fault{Refusal: mempool.ErrOverloaded, ForwardInterval: 500 * time.Millisecond}
	for name, faults := range map[string]struct{ home, remote apitest.Fault }{
		"late refusals":            {lateRefusal, lateRefusal},
		"refusals and withholding": {apitest.Fault{Refusal: mempool.ErrOverloaded}, apitest.Fault{DropsRequests: true}},
	} {
		t.Run(name, func(t *testing.T) {
			runClientGroups(t, 100, func(t *testing.T, g *clientGroup) {
				for _, id := range nearestMembers {
					g.council.Members[id].SetFault(faults.remote)
				}
				setHomeFault(g.council, faults.home)
				g.council.ExtraCommitDelay.Store(int64(130 * time.Millisecond))
				latencies := g.startCalls(100, 5*time.Second)
				g.calls.Wait()
				checkLatencies(t, "attack", latencies, byzantineLeaderBound)
			})
		})
	}
}
