package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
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

func TestWithheldCallsMeetBoundBesideSlowLeaderAndFlood(t *testing.T) {
	require.NoError(t, checkWaitsBesideFlood(t, apitest.Fault{ShedPrincipal: reviewer.Principal()}, 130*time.Millisecond))
}

// Colluding principals can make every member busy.
func TestWithheldCallsMeetBoundBesideSlowLeaderOfBusyCouncil(t *testing.T) {
	require.NoError(t, checkWaitsBesideFlood(t, apitest.Fault{ShedPrincipal: reviewer.Principal(), IsBusy: true}, 250*time.Millisecond))
}

// checkWaitsBesideFlood gives the only honest member of the pool honestFault. The leader is slow first, which empties the budgets.
func checkWaitsBesideFlood(t *testing.T, honestFault apitest.Fault, leaderDelay time.Duration) (err error) {
	if testing.Short() {
		t.Skip("signs thousands of requests")
	}
	const honestID, clientCount, requestRate = 4, 10, 200
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		pool := []certificate.MemberID{honestID}
		for _, id := range nearestMembers {
			pool = append(pool, council.Members[id].ID)
		}
		g := &clientGroup{council: council}
		for range clientCount {
			g.clients = append(g.clients, council.Connect(client.Options{Site: apitest.HomeSite, Members: pool}))
		}
		council.Members[honestID].SetFault(honestFault)
		defer startBackgroundLoad(t, council.Connect(client.Options{Members: pool[:1]}), 250*time.Millisecond)()
		council.ExtraCommitDelay.Store(int64(leaderDelay))
		g.startCalls(requestRate, 2*time.Second)
		for _, id := range nearestMembers {
			council.Members[id].SetFault(apitest.Fault{DropsRequests: true})
		}
		latencies := g.startCalls(requestRate, 3*time.Second)
		g.calls.Wait()
		t.Logf("longest wait %s", slices.Max(latencies))
		err = checkLongestWait(latencies, byzantineLeaderBound)
	})
	return err
}

// The first round of copies goes to faulty members, and the second must not wait for it.
func TestWithheldCallsMeetBoundAtADelayOf350ms(t *testing.T) {
	require.NoError(t, checkWaitsBesideFlood(t, apitest.Fault{}, 350*time.Millisecond))
}

// A withheld call must not wait for the council's delay twice.
func TestWithheldCallsMeetBoundAtAnyDelayOfTheCouncil(t *testing.T) {
	for _, delay := range []time.Duration{600 * time.Millisecond, 850 * time.Millisecond} {
		require.NoError(t, checkWaitsBesideFlood(t, apitest.Fault{}, delay))
	}
}
