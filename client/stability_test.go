package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
)

// clientGroup spreads a load evenly over its clients, and counts what the members receive.
type clientGroup struct {
	council                        *apitest.Council
	clients                        []*client.Client
	calls                          sync.WaitGroup
	requestCount, submissionOffset int
}

// runClientGroups runs test with one gateway and with many light clients, after 2 s at requestRate.
func runClientGroups(t *testing.T, requestRate int, test func(*testing.T, *clientGroup)) {
	if testing.Short() {
		t.Skip("signs thousands of requests")
	}
	for _, clientCount := range []int{1, 20} {
		t.Run(fmt.Sprint(clientCount, " clients"), func(t *testing.T) {
			t.Parallel()
			apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
				g := &clientGroup{council: council}
				for range clientCount {
					g.clients = append(g.clients, council.Connect(client.Options{Site: apitest.HomeSite}))
				}
				g.startCalls(requestRate, 2*time.Second)
				g.requestCount, g.submissionOffset = 0, council.CountSubmissions()
				test(t, g)
			})
		})
	}
}

// startCalls returns after duration. The latencies are complete after g.calls.Wait; a call times out after 3 s.
func (g *clientGroup) startCalls(requestRate int, duration time.Duration) []time.Duration {
	interval := time.Second / time.Duration(requestRate)
	latencies := make([]time.Duration, duration/interval)
	for i := range latencies {
		g.requestCount++
		g.calls.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
			defer cancel()
			startedAt := time.Now()
			_, _ = g.clients[i%len(g.clients)].Submit(ctx, engineer, apitest.NewOpening(20)) // a failure shows in the latency
			latencies[i] = time.Since(startedAt)
		})
		time.Sleep(interval)
	}
	return latencies
}

// checkAmplification bounds the submissions for each request. A light client's burst of copies is larger in proportion.
func (g *clientGroup) checkAmplification(t *testing.T, gatewayLimit, lightLimit float64) {
	t.Helper()
	limit := gatewayLimit
	if len(g.clients) > 1 {
		limit = lightLimit
	}
	amplification := float64(g.council.CountSubmissions()-g.submissionOffset) / float64(g.requestCount)
	t.Logf("%.2f submissions a request", amplification)
	if amplification > limit {
		t.Errorf("%.2f submissions a request, expected at most %.2f", amplification, limit)
	}
}

func TestOverloadIsNotAmplifiedAndEndsWithin3Seconds(t *testing.T) {
	runClientGroups(t, 100, func(t *testing.T, g *clientGroup) {
		g.council.Capacity.Store(500)
		g.startCalls(1000, 6*time.Second)
		g.checkAmplification(t, 1.3, 1.3)
		g.startCalls(100, 3*time.Second)
		latencies := g.startCalls(100, 2*time.Second)
		g.calls.Wait()
		if len(g.clients) == 1 { // it has returned to its own site
			checkLatencies(t, "afterwards", latencies, homeLatency)
		} else {
			checkLatencies(t, "afterwards", latencies, failoverLimit)
			slices.Sort(latencies)
			checkLatencies(t, "afterwards, up to the median", latencies[:len(latencies)/2+1], remoteLatency)
		}
	})
}

// Each of 20 clients makes 2 calls a second. The first seconds are not counted: the bound on a
// call's wait takes the first late one to the whole pool, which is ten copies for twelve calls.
func TestLongOverloadIsNotAmplifiedByLightClients(t *testing.T) {
	for name, overload := range map[string]func(*apitest.Council){
		"refusals": func(council *apitest.Council) { council.Capacity.Store(20) },
		"delay":    func(council *apitest.Council) { council.ExtraCommitDelay.Store(int64(500 * time.Millisecond)) },
	} {
		t.Run(name, func(t *testing.T) {
			runClientGroups(t, 40, func(t *testing.T, g *clientGroup) {
				overload(g.council)
				g.startCalls(40, 6*time.Second)
				g.requestCount, g.submissionOffset = 0, g.council.CountSubmissions()
				g.startCalls(40, 30*time.Second)
				g.checkAmplification(t, 1.3, 1.3)
				g.calls.Wait()
			})
		})
	}
}

// The latency changes every 50 ms, so that some calls are timely and others pass a hedge delay.
func TestUnevenLatencyIsNotAmplified(t *testing.T) {
	for _, meanDelay := range []time.Duration{40 * time.Millisecond, 100 * time.Millisecond} {
		for _, requestRate := range []int{40, 400} {
			t.Run(fmt.Sprint(meanDelay, " at ", requestRate, " a second"), func(t *testing.T) {
				t.Parallel()
				runClientGroups(t, 40, func(t *testing.T, g *clientGroup) {
					random := rand.New(rand.NewPCG(1, 0))
					offerCalls := func(requestCount int) {
						for range requestCount * 20 / requestRate {
							g.council.ExtraCommitDelay.Store(int64(float64(meanDelay) * (0.25 + 0.75*random.ExpFloat64())))
							g.startCalls(requestRate, 50*time.Millisecond)
						}
					}
					offerCalls(1200) // in which the clients spend their bursts
					g.requestCount, g.submissionOffset = 0, g.council.CountSubmissions()
					offerCalls(2000)
					g.calls.Wait()
					g.checkAmplification(t, 1.3, 1.3)
				})
			})
		}
	}
}

func TestRisingLatencyIsNotAmplified(t *testing.T) {
	runClientGroups(t, 200, func(t *testing.T, g *clientGroup) {
		for _, delay := range []time.Duration{30, 60, 100, 150, 250, 500} {
			g.council.ExtraCommitDelay.Store(int64(delay * time.Millisecond))
			g.startCalls(200, 3*time.Second)
		}
		g.calls.Wait()
		g.checkAmplification(t, 1.3, 1.3)
	})
}

func TestRefusedCallsDrainOnSlowCouncil(t *testing.T) {
	apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
		council.ExtraCommitDelay.Store(int64(150 * time.Millisecond))
		c := council.Connect(client.Options{})
		offerLoad(t, c, 50*time.Millisecond, 10*time.Second)
		setAllFaults(council, apitest.Fault{Refusal: mempool.ErrOverloaded})
		time.AfterFunc(4*time.Second, func() { setAllFaults(council, apitest.Fault{}) })
		checkLatencies(t, "backlog", offerLoad(t, c, 50*time.Millisecond, 12*time.Second), 8*time.Second)
	})
}

func TestLongStallIsNotAmplified(t *testing.T) {
	runClientGroups(t, 200, func(t *testing.T, g *clientGroup) {
		g.council.IsHalted.Store(true)
		time.AfterFunc(2500*time.Millisecond, func() { g.council.IsHalted.Store(false) })
		latencies := g.startCalls(200, 3*time.Second)
		g.calls.Wait()
		g.checkAmplification(t, 1.3, 2)
		checkLatencies(t, "stall", latencies, 2500*time.Millisecond+remoteLatency)
	})
}

// The clients' own members hold the calls of a long outage, as those of a site that is cut off do. The council then needs a second for them.
func TestBacklogOfALongOutageIsNotCopiedToThePool(t *testing.T) {
	const outage, requestRate = 20 * time.Second, 40
	runClientGroups(t, requestRate, func(t *testing.T, g *clientGroup) {
		setAllFaults(g.council, apitest.Fault{IsFrozen: true})
		setHomeFault(g.council, memberFaults["drops requests"])
		g.council.Capacity.Store(requestRate * int64(outage/time.Second))
		g.council.IsHalted.Store(true)
		time.AfterFunc(outage+5*time.Second, func() {
			g.council.IsHalted.Store(false)
			setAllFaults(g.council, apitest.Fault{})
			setHomeFault(g.council, memberFaults["drops requests"])
		})
		for _, c := range g.clients {
			g.calls.Go(func() {
				latencies := offerLoad(t, c, time.Second*time.Duration(len(g.clients))/requestRate, outage)
				checkLatencies(t, "backlog", latencies, outage+10*time.Second)
			})
		}
		g.calls.Wait()
		g.requestCount = requestRate * int(outage/time.Second)
		g.checkAmplification(t, 2.5, 4) // a light client also tries the other two members of its pool at its site
	})
}

// The members take 250 ms to replace the leader. Its site is the clients' own, or the one that they try next.
func TestFrozenLeaderSiteDelaysNoCallPastViewChange(t *testing.T) {
	const viewChangeTime = 250 * time.Millisecond
	for _, site := range apitest.Sites[:2] {
		t.Run(site, func(t *testing.T) {
			runClientGroups(t, 200, func(t *testing.T, g *clientGroup) {
				for _, member := range g.council.Members {
					member.SetFault(apitest.Fault{IsFrozen: member.Site == site})
				}
				g.council.IsHalted.Store(true)
				time.AfterFunc(viewChangeTime, func() { g.council.IsHalted.Store(false) })
				latencies := g.startCalls(200, 2*time.Second)
				g.calls.Wait()
				g.checkAmplification(t, 2, 2)
				checkLatencies(t, "frozen site", latencies, viewChangeTime+remoteLatency)
			})
		})
	}
}

// The client leaves its own member, which the stall makes silent, and must not turn to the frozen site.
func TestCallsOfStallAreAnsweredAtItsEnd(t *testing.T) {
	const viewChangeTime, commitLatency, oneWayDelay = 300 * time.Millisecond, 75 * time.Millisecond, 25 * time.Millisecond
	for leader, site := range apitest.Sites {
		t.Run(site, func(t *testing.T) {
			t.Parallel()
			apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
				council.Leader.Store(int32(leader))
				council.ExtraCommitDelay.Store(int64(45 * time.Millisecond))
				c := council.Connect(client.Options{Site: apitest.HomeSite})
				offerLoad(t, c, 2*gatewayInterval, time.Second)
				for _, member := range council.Members {
					member.SetFault(apitest.Fault{IsFrozen: member.Site == site})
				}
				council.IsHalted.Store(true)
				time.AfterFunc(viewChangeTime, func() { council.IsHalted.Store(false) })
				endTimes := offerLoad(t, c, gatewayInterval, viewChangeTime-commitLatency-oneWayDelay)
				for i := range endTimes {
					endTimes[i] += time.Duration(i) * gatewayInterval
				}
				checkLatencies(t, "from the start of the stall", endTimes, viewChangeTime+10*time.Millisecond+oneWayDelay)
			})
		})
	}
}

// The client turns to another member before its own, which is slower, counts as silent.
func TestCallsLeaveFrozenMemberAfterClientHasSwitched(t *testing.T) {
	const viewChangeTime = 300 * time.Millisecond
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		council.ExtraCommitDelay.Store(int64(30 * time.Millisecond))
		c := council.Connect(client.Options{Site: apitest.Sites[1]})
		offerLoad(t, c, 2500*time.Microsecond, time.Second)
		for _, member := range council.Members {
			member.SetFault(apitest.Fault{IsFrozen: member.Site == apitest.Sites[1]})
		}
		council.IsHalted.Store(true)
		time.AfterFunc(viewChangeTime, func() { council.IsHalted.Store(false) })
		checkLatencies(t, "frozen site", offerLoad(t, c, 2500*time.Microsecond, time.Second), viewChangeTime+homeLatency)
	})
}

func TestEmptyBudgetLeavesNoCallWithFrozenMember(t *testing.T) {
	runClientGroups(t, 100, func(t *testing.T, g *clientGroup) {
		g.council.Capacity.Store(200)
		g.startCalls(500, 2*time.Second)
		g.council.Capacity.Store(0)
		g.startCalls(100, time.Second)
		setHomeFault(g.council, apitest.Fault{IsFrozen: true})
		latencies := g.startCalls(100, 2*time.Second)
		g.calls.Wait()
		checkLatencies(t, "frozen site", latencies, failoverLimit)
	})
}

// A slow council earns no tokens, and the first copy goes to a frozen member too.
func TestSlowCouncilLeavesNoCallWithTwoFrozenSites(t *testing.T) {
	const delay = 150 * time.Millisecond
	runClientGroups(t, 200, func(t *testing.T, g *clientGroup) {
		g.council.ExtraCommitDelay.Store(int64(delay))
		g.startCalls(400, 2*time.Second)
		for _, member := range g.council.Members {
			member.SetFault(apitest.Fault{IsFrozen: member.Site == apitest.Sites[0] || member.Site == apitest.Sites[1]})
		}
		latencies := g.startCalls(400, 2*time.Second)
		g.calls.Wait()
		checkLatencies(t, "frozen sites", latencies, 1500*time.Millisecond)
	})
}

func TestHedgeDelayFallsAfterSlowPeriod(t *testing.T) {
	runClientGroups(t, 100, func(t *testing.T, g *clientGroup) {
		g.council.ExtraCommitDelay.Store(int64(500 * time.Millisecond))
		g.startCalls(100, 5*time.Second)
		g.council.ExtraCommitDelay.Store(0)
		g.startCalls(100, 2*time.Second)
		setHomeFault(g.council, memberFaults["drops requests"])
		latencies := g.startCalls(100, time.Second)
		g.calls.Wait()
		checkLatencies(t, "withheld", latencies, warmBound+answerTime)
	})
}
