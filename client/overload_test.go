package client_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
)

func TestHealthyCouncilSeesFewCopies(t *testing.T) {
	apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
		c, _ := warmUp(t, council)
		before := council.CountSubmissions()
		latencies := offerLoad(t, c, 2*time.Millisecond, 2*time.Second)
		checkLatencies(t, "steady", latencies, homeLatency)
		if count := council.CountSubmissions() - before; count > len(latencies)*102/100 {
			t.Errorf("%d requests caused %d submissions, expected at most 2%% more", len(latencies), count)
		}
	})
}

func TestOverloadCausesNoRetryStorm(t *testing.T) {
	apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
		c, _ := warmUp(t, council)
		setAllFaults(council, apitest.Fault{Refusal: mempool.ErrOverloaded})
		const requestCount = 3000
		var group sync.WaitGroup
		for range requestCount {
			group.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				defer cancel()
				if _, err := c.Submit(ctx, engineer, apitest.NewOpening(20)); !errors.Is(err, client.ErrUnknownOutcome) || errors.Is(err, client.ErrRefused) {
					t.Errorf("got %v, expected an unknown outcome", err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		group.Wait()
		count := council.CountSubmissions()
		t.Logf("%d submissions for %d requests", count, requestCount)
		if count > requestCount*115/100 {
			t.Errorf("%d requests caused %d submissions, expected at most 15%% more", requestCount, count)
		}
		setAllFaults(council, apitest.Fault{})
		checkLatencies(t, "afterwards", offerLoad(t, c, 10*time.Millisecond, time.Second), remoteLatency)
	})
}

func TestManySlowClientsCauseNoStormInStall(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		const clientCount, requestCount, stall = 10, 20, 10 * time.Second
		var clients []*client.Client
		for range clientCount {
			c, _ := warmUp(t, council)
			clients = append(clients, c)
		}
		submissionsBefore, connectionsBefore := council.CountSubmissions(), council.ConnectionCount.Load()
		council.IsHalted.Store(true)
		time.AfterFunc(stall, func() { council.IsHalted.Store(false) })
		var group sync.WaitGroup
		for _, c := range clients {
			group.Go(func() { offerLoad(t, c, stall/requestCount, stall) })
		}
		group.Wait()
		submissions, connections := (council.CountSubmissions()-submissionsBefore)/clientCount, (council.ConnectionCount.Load()-connectionsBefore)/clientCount
		t.Logf("each client made %d submissions and %d connections", submissions, connections)
		if submissions > 3*requestCount || connections > 7 {
			t.Errorf("expected at most %d submissions and 7 connections", 3*requestCount)
		}
	})
}

func TestViewChangeCausesNoHandshake(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c, _ := warmUp(t, council)
		connectionsBefore := council.ConnectionCount.Load()
		council.IsHalted.Store(true)
		time.AfterFunc(250*time.Millisecond, func() { council.IsHalted.Store(false) })
		offerLoad(t, c, 500*time.Millisecond, time.Second)
		if count := council.ConnectionCount.Load() - connectionsBefore; count > 0 {
			t.Errorf("a stall of 250 ms caused %d connections, expected none", count)
		}
	})
}

// The backlog is larger than the window of calls that poll for a retry.
func TestLargeShedBacklogDrainsOrEndsWithClient(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
			c, _ := warmUp(t, council)
			setAllFaults(council, apitest.Fault{Refusal: mempool.ErrOverloaded})
			var group sync.WaitGroup
			for range 3000 {
				group.Go(func() {
					if _, err := c.Submit(t.Context(), engineer, apitest.NewOpening(20)); (err != nil) != isClosed {
						t.Errorf("got error %v with isClosed = %t", err, isClosed)
					}
				})
				time.Sleep(500 * time.Microsecond)
			}
			if isClosed {
				c.Close()
			}
			setAllFaults(council, apitest.Fault{})
			endedAt := time.Now()
			if group.Wait(); time.Since(endedAt) > 5*time.Second {
				t.Errorf("the backlog took %s to end, expected at most 5s", time.Since(endedAt))
			}
		})
	}
}

func TestShedRequestsRecoverSoonAfterOverload(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, _ := warmUp(t, council)
		for _, member := range council.Members {
			member.SetFault(apitest.Fault{Refusal: mempool.ErrOverloaded})
			time.AfterFunc(2*time.Second, func() { member.SetFault(apitest.Fault{}) })
		}
		checkLatencies(t, "backlog", offerLoad(t, c, time.Millisecond, 2*time.Second), 5*time.Second)
	})
}

// Each preferred member in turn sheds the client's calls, and another member takes their retries.
func TestOverloadCausesFewEvictions(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c, _ := warmUp(t, council)
		for _, member := range council.Members {
			member.SetFault(apitest.Fault{Capacity: rate.NewLimiter(180, 10)})
		}
		connectionsBefore := council.ConnectionCount.Load()
		offerLoad(t, c, 5*time.Millisecond, 10*time.Second)
		if count := council.ConnectionCount.Load() - connectionsBefore; count > 6 {
			t.Errorf("the client replaced %d streams in 10 s, expected at most 6", count)
		}
	})
}

func TestBacklogWaitsInClientAndUrgentRequestDoesNot(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{Members: []certificate.MemberID{0}})
		requestApproval(t, c)
		council.IsHalted.Store(true)
		var group sync.WaitGroup
		group.Go(func() { offerLoad(t, c, 100*time.Microsecond, 300*time.Millisecond) })
		time.Sleep(time.Second)
		urgent := apitest.NewOpening(20)
		urgent.Urgent = true
		group.Go(func() {
			if _, err := c.Submit(apitest.NewContext(t), engineer, urgent); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(time.Second)
		if count := council.CountSubmissions(); count != 1+2048+1 {
			t.Errorf("the member got %d requests, expected the first, a window of 2048 and the urgent one", count)
		}
		council.IsHalted.Store(false)
		group.Wait()
	})
}
