package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
)

const gatewayInterval = 2500 * time.Microsecond

// startBackgroundLoad submits a request of the reviewer every interval, and ignores the results.
func startBackgroundLoad(t *testing.T, c *client.Client, interval time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	calls.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(interval) {
			calls.Go(func() { _, _ = c.Submit(ctx, reviewer, apitest.NewOpening(20)) })
		}
	})
	return func() {
		cancel()
		calls.Wait()
	}
}

// The council is loaded, so no call is timely, before or after the 500 ms in which it refuses everything.
func TestShortCongestionDelaysNoCallForLong(t *testing.T) {
	const congestion = 500 * time.Millisecond
	for name, fault := range map[string]apitest.Fault{"alone": {}, "beside a shed principal": {ShedPrincipal: reviewer.Principal()}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
				c := council.Connect(client.Options{Site: apitest.HomeSite})
				offerLoad(t, c, 4*gatewayInterval, 500*time.Millisecond)
				council.ExtraCommitDelay.Store(int64(100 * time.Millisecond))
				setAllFaults(council, fault)
				defer startBackgroundLoad(t, c, 20*time.Millisecond)()
				offerLoad(t, c, gatewayInterval, time.Second)
				setAllFaults(council, apitest.Fault{Refusal: mempool.ErrOverloaded})
				time.AfterFunc(congestion, func() { setAllFaults(council, fault) })
				checkLatencies(t, "congestion", offerLoad(t, c, gatewayInterval, 2*time.Second), congestion+time.Second)
			})
		})
	}
}

// The first attempts are at a frozen site, and the other members refuse the copies.
func TestShedCallsDoNotWaitForFrozenMembers(t *testing.T) {
	const congestion = 500 * time.Millisecond
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{Site: apitest.HomeSite})
		council.ExtraCommitDelay.Store(int64(100 * time.Millisecond))
		offerLoad(t, c, gatewayInterval, time.Second)
		setOtherFaults := func(fault apitest.Fault) {
			for _, member := range council.Members {
				if member.Site != apitest.HomeSite {
					member.SetFault(fault)
				}
			}
		}
		setHomeFault(council, apitest.Fault{IsFrozen: true})
		setOtherFaults(apitest.Fault{Refusal: mempool.ErrOverloaded})
		time.AfterFunc(congestion, func() { setOtherFaults(apitest.Fault{}) })
		checkLatencies(t, "congestion", offerLoad(t, c, gatewayInterval, 2*time.Second), congestion+time.Second)
	})
}

// The backlog is two seconds of the council's capacity.
func TestShedBacklogCausesNoSecondOverload(t *testing.T) {
	runClientGroups(t, 100, func(t *testing.T, g *clientGroup) {
		g.council.Capacity.Store(500)
		setAllFaults(g.council, apitest.Fault{Refusal: mempool.ErrOverloaded})
		g.startCalls(1000, time.Second)
		setAllFaults(g.council, apitest.Fault{})
		latencies := g.startCalls(100, 3*time.Second)
		g.calls.Wait()
		checkLatencies(t, "new calls", latencies, 500*time.Millisecond)
	})
}
