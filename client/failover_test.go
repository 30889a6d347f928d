package client_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
)

// The clock is simulated, so these bounds hold on any machine. A request takes
// about 30 ms at the home site, and up to 70 ms at another.
const (
	homeLatency   = 35 * time.Millisecond
	remoteLatency = 75 * time.Millisecond
	failoverLimit = 250 * time.Millisecond
)

// offerLoad submits a request every interval for duration, open loop, and
// returns the latencies in order of submission.
func offerLoad(t *testing.T, c *client.Client, interval, duration time.Duration) []time.Duration {
	t.Helper()
	latencies, ctx := make([]time.Duration, duration/interval), apitest.NewContext(t)
	var group sync.WaitGroup
	for i := range latencies {
		group.Go(func() {
			startedAt := time.Now()
			if _, err := c.Submit(ctx, engineer, apitest.NewOpening(20)); err != nil {
				t.Errorf("request %d: %v", i, err)
			}
			latencies[i] = time.Since(startedAt)
		})
		time.Sleep(interval)
	}
	group.Wait()
	return latencies
}

func checkLatencies(t *testing.T, phase string, latencies []time.Duration, limit time.Duration) {
	t.Helper()
	longest := slices.Max(latencies)
	t.Logf("%s: longest wait %s", phase, longest)
	if longest > limit {
		t.Errorf("%s: request %d waited %s, expected at most %s", phase, slices.Index(latencies, longest), longest, limit)
	}
}

// warmUp returns a client with open streams, and its preferred member.
func warmUp(t *testing.T, council *apitest.Council) (*client.Client, *apitest.Member) {
	t.Helper()
	c := council.Connect(client.Options{})
	offerLoad(t, c, 50*time.Millisecond, 300*time.Millisecond)
	return c, council.Members[requestApproval(t, c).Member]
}

var memberFaults = map[string]apitest.Fault{
	"frozen":            {IsFrozen: true},
	"slow":              {ResponseDelay: time.Second},
	"slightly slow":     {ResponseDelay: 60 * time.Millisecond},
	"syncing":           {IsSyncing: true},
	"drops requests":    {DropsRequests: true},
	"claims overload":   {Refusal: mempool.ErrOverloaded},
	"claims bad input":  {Refusal: state.ErrBadSignature},
	"corrupts entries":  {CorruptsResponses: true},
	"gives other entry": {WrongIndex: 1},
}

func TestFaultyMemberCostsOneShortDelay(t *testing.T) {
	for name, fault := range memberFaults {
		t.Run(name, func(t *testing.T) {
			apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
				c, preferred := warmUp(t, council)
				preferred.SetFault(fault)
				checkLatencies(t, "failover", offerLoad(t, c, 5*time.Millisecond, time.Second), failoverLimit)
				checkLatencies(t, "afterwards", offerLoad(t, c, 5*time.Millisecond, 2*time.Second), remoteLatency)
			})
		})
	}
}

// Only the oldest calls wait a whole hedge delay of 100 ms, which keeps a failover out of the p99.
func TestStalledMemberDelaysFewCalls(t *testing.T) {
	apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
		c, preferred := warmUp(t, council)
		offerLoad(t, c, 2500*time.Microsecond, 500*time.Millisecond)
		preferred.SetFault(memberFaults["drops requests"])
		checkSlowCount(t, offerLoad(t, c, 2500*time.Microsecond, 500*time.Millisecond), 125*time.Millisecond, 20)
	})
}

func TestClientLeavesMemberThatCensorsOnePrincipal(t *testing.T) {
	apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
		c, preferred := warmUp(t, council)
		preferred.SetFault(apitest.Fault{CensoredPrincipal: engineer.Principal()})
		defer startReviewerLoad(t, c).Wait()
		checkLatencies(t, "censored", offerLoad(t, c, 40*time.Millisecond, time.Second), failoverLimit)
		checkLatencies(t, "afterwards", offerLoad(t, c, 40*time.Millisecond, 2*time.Second), remoteLatency)
	})
}

func TestFaultyMemberDelaysOnlyOneOfSequentialRequests(t *testing.T) {
	for _, name := range []string{"frozen", "slow", "syncing", "claims overload", "corrupts entries"} {
		t.Run(name, func(t *testing.T) {
			apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
				c, preferred := warmUp(t, council)
				preferred.SetFault(memberFaults[name])
				latencies := offerLoad(t, c, time.Second, 10*time.Second)
				checkLatencies(t, "failover", latencies[:1], failoverLimit)
				checkLatencies(t, "afterwards", latencies[1:], remoteLatency)
			})
		})
	}
}

func setAllFaults(council *apitest.Council, fault apitest.Fault) {
	for _, member := range council.Members {
		member.SetFault(fault)
	}
}

func setHomeFault(council *apitest.Council, fault apitest.Fault) {
	for _, member := range council.Members {
		if member.Site == apitest.HomeSite {
			member.SetFault(fault)
		}
	}
}

func TestClientLeavesLostSiteAndReturns(t *testing.T) {
	apitest.Run(t, 16, func(t *testing.T, council *apitest.Council) {
		c, preferred := warmUp(t, council)
		if preferred.Site != apitest.HomeSite {
			t.Fatalf("the preferred member is at %s, expected the nearest site %s", preferred.Site, apitest.HomeSite)
		}
		setHomeFault(council, apitest.Fault{IsFrozen: true})
		checkLatencies(t, "failover", offerLoad(t, c, 10*time.Millisecond, time.Second), failoverLimit)
		checkLatencies(t, "outage", offerLoad(t, c, 10*time.Millisecond, 7*time.Second), remoteLatency)
		setHomeFault(council, apitest.Fault{})
		offerLoad(t, c, 10*time.Millisecond, 5*time.Second)
		checkLatencies(t, "recovered", offerLoad(t, c, 10*time.Millisecond, time.Second), homeLatency)
	})
}

// Four requests are too few for probes to decide.
func TestClientLeavesRemoteMemberAfterSlowStart(t *testing.T) {
	apitest.Run(t, 16, func(t *testing.T, council *apitest.Council) {
		setHomeFault(council, apitest.Fault{IsSyncing: true})
		c := council.Connect(client.Options{Site: apitest.HomeSite})
		if site := council.Members[requestApproval(t, c).Member].Site; site == apitest.HomeSite {
			t.Fatalf("the first answer came from %s, expected another site", site)
		}
		setHomeFault(council, apitest.Fault{})
		offerLoad(t, c, 200*time.Millisecond, 600*time.Millisecond)
		checkLatencies(t, "returned", offerLoad(t, c, time.Second, time.Second), homeLatency)
	})
}

func TestLowRateClientReturnsToNearestSite(t *testing.T) {
	apitest.Run(t, 16, func(t *testing.T, council *apitest.Council) {
		c, _ := warmUp(t, council)
		setHomeFault(council, apitest.Fault{IsFrozen: true})
		offerLoad(t, c, time.Second, 10*time.Second)
		setHomeFault(council, apitest.Fault{})
		offerLoad(t, c, time.Second, 15*time.Second)
		checkLatencies(t, "recovered", offerLoad(t, c, time.Second, 5*time.Second), homeLatency)
	})
}

func TestStoppedMemberCostsNoTimeout(t *testing.T) {
	apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
		c, preferred := warmUp(t, council)
		time.AfterFunc(100*time.Millisecond, preferred.Stop)
		checkLatencies(t, "failover", offerLoad(t, c, 5*time.Millisecond, time.Second), homeLatency+remoteLatency)
	})
}

func TestColdClientGetsPastTenFaultyMembers(t *testing.T) {
	for name, fault := range memberFaults {
		t.Run(name, func(t *testing.T) {
			apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
				requestApproval(t, council.Connect(client.Options{}))
				// The ten nearest: all of the home site, and three of the next.
				for _, id := range []int{0, 5, 10, 15, 20, 25, 30, 1, 6, 11} {
					council.Members[id].SetFault(fault)
				}
				c := council.Connect(client.Options{Site: apitest.HomeSite})
				checkLatencies(t, "cold", offerLoad(t, c, 10*time.Millisecond, 2*time.Second), 2*failoverLimit)
			})
		})
	}
}

func TestCouncilStallKeepsMember(t *testing.T) {
	apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
		c, preferred := warmUp(t, council)
		council.IsHalted.Store(true)
		time.AfterFunc(500*time.Millisecond, func() { council.IsHalted.Store(false) })
		offerLoad(t, c, 5*time.Millisecond, time.Second)
		if member := requestApproval(t, c).Member; member != preferred.ID {
			t.Errorf("the preferred member changed from member %d to %d", preferred.ID, member)
		}
	})
}

func TestCloseEndsCalls(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, _ := warmUp(t, council)
		council.IsHalted.Store(true)
		startedAt := time.Now()
		time.AfterFunc(time.Second, c.Close)
		if _, err := c.Submit(apitest.NewContext(t), engineer, apitest.NewOpening(20)); !errors.Is(err, client.ErrUnknownOutcome) || time.Since(startedAt) > 2*time.Second {
			t.Errorf("got %v after %s, expected an unknown outcome at Close", err, time.Since(startedAt))
		}
	})
}

func TestRequestsSurviveHaltedCouncil(t *testing.T) {
	apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
		c, _ := warmUp(t, council)
		const outage = 40 * time.Second // longer than a member waits for a commit
		council.IsHalted.Store(true)
		time.AfterFunc(outage, func() { council.IsHalted.Store(false) })
		before := council.LogSize()
		latencies := offerLoad(t, c, 100*time.Millisecond, 2*time.Second)
		checkLatencies(t, "outage", latencies, outage+time.Second)
		if count := council.LogSize() - before; count != uint64(len(latencies)) {
			t.Errorf("%d requests gave %d entries", len(latencies), count)
		}
	})
}

func TestKeyRotationFailsNoRequest(t *testing.T) {
	apitest.Run(t, 7, func(t *testing.T, council *apitest.Council) {
		c, _ := warmUp(t, council)
		old := requestApproval(t, c)
		var group sync.WaitGroup
		group.Go(func() {
			checkLatencies(t, "rotation", offerLoad(t, c, 5*time.Millisecond, 2*time.Second), failoverLimit)
		})
		for range 2 {
			time.Sleep(300 * time.Millisecond)
			council.RotateKeys()
		}
		group.Wait()

		// This client knows none of the current TLS keys.
		fresh := requestApproval(t, council.Connect(client.Options{}))
		verifier := certificate.NewVerifier(council.Pinned)
		if err := verifier.Verify(fresh.Certificate); err != nil || verifier.Council().Membership().Sequence() != 2 {
			t.Fatalf("the certificate does not lead from genesis to membership 2: %v", err)
		}
		if err := verifier.Verify(old.Certificate); !errors.Is(err, certificate.ErrSupersededMembership) {
			t.Errorf("old certificate: got %v, expected a superseded membership", err)
		}
		// The device takes no part in the entry, but holds it.
		refreshed, err := c.Refresh(apitest.NewContext(t), device, old.Certificate)
		if err != nil || verifier.Verify(refreshed) != nil || refreshed.Index != old.Certificate.Index {
			t.Errorf("refreshing the old certificate failed: %v", err)
		}
		if _, err := council.Connect(client.Options{}).Get(apitest.NewContext(t), engineer, engineer.Principal(), old.ID); err != nil {
			t.Errorf("Get from genesis: %v", err)
		}
	})
}

func TestDroppedRequestsAreResentAfterTheLoadFalls(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c, _ := warmUp(t, council)
		// The hedges for 2 s of dropped requests use up the budget, and the few later calls cannot refill it.
		setAllFaults(council, apitest.Fault{DropsRequests: true})
		var group sync.WaitGroup
		group.Go(func() {
			checkLatencies(t, "dropped", offerLoad(t, c, 4*time.Millisecond, 2*time.Second), 10*time.Second)
		})
		time.Sleep(2 * time.Second)
		setAllFaults(council, apitest.Fault{})
		offerLoad(t, c, 500*time.Millisecond, 20*time.Second)
		group.Wait()

		preferred := council.Members[requestApproval(t, c).Member]
		preferred.SetFault(apitest.Fault{DropsRequests: true})
		checkLatencies(t, "next fault", offerLoad(t, c, time.Second, time.Second), failoverLimit)
	})
}

// startReviewerLoad submits 600 requests of the reviewer, one every 5 ms, and requires their approval.
func startReviewerLoad(t *testing.T, c *client.Client) *sync.WaitGroup {
	calls := new(sync.WaitGroup)
	calls.Go(func() {
		for range 600 {
			calls.Go(func() {
				apitest.Submit(t, c, reviewer.Principal(), apitest.NewOpening(20), certificate.OutcomeApproved)
			})
			time.Sleep(5 * time.Millisecond)
		}
	})
	return calls
}
