package client_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
)

// tokenDecayTime leaves an idle client with 20 tokens.
const tokenDecayTime = 10 * time.Second

// nearestMembers are all of the home site of 31 members, and three of the next.
var nearestMembers = []int{0, 5, 10, 15, 20, 25, 30, 1, 6, 11}

// measureBurst runs count concurrent calls, each with a timeout of 10 s, and returns their latencies.
func measureBurst(t *testing.T, count int, runCall func(context.Context) error) []time.Duration {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	latencies, startedAt := make([]time.Duration, count), time.Now()
	var group sync.WaitGroup
	var reportOnce sync.Once
	for i := range latencies {
		group.Go(func() {
			if err := runCall(ctx); err != nil {
				reportOnce.Do(func() { t.Errorf("call %d: %v", i, err) })
			}
			latencies[i] = time.Since(startedAt)
		})
	}
	group.Wait()
	return latencies
}

func TestBurstOfReadsLeavesUnresponsiveMembers(t *testing.T) {
	for name, fault := range map[string]apitest.Fault{
		"frozen":      {IsFrozen: true},
		"withholding": {Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })},
	} {
		t.Run(name+"/agreement", func(t *testing.T) {
			apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
				c, _ := warmUp(t, council)
				time.Sleep(tokenDecayTime)
				for _, id := range nearestMembers {
					council.Members[id].SetFault(fault)
				}
				checkLatencies(t, "burst", measureBurst(t, 100, func(ctx context.Context) error {
					_, err := c.GetIdentity(ctx, engineer)
					return err
				}), 1500*time.Millisecond)
			})
		})
		t.Run(name+"/certificate", func(t *testing.T) {
			apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
				c, _ := warmUp(t, council)
				id := requestApproval(t, c).ID
				time.Sleep(tokenDecayTime)
				setHomeFault(council, fault)
				checkLatencies(t, "burst", measureBurst(t, 200, func(ctx context.Context) error {
					_, err := c.Get(ctx, engineer, engineer.Principal(), id)
					return err
				}), time.Second)
			})
		})
	}
}

// The farthest member fails for a second, and the others keep every call. The probe starts meanwhile.
func TestProbeReachesMemberThatHasRecovered(t *testing.T) {
	for _, name := range []string{"frozen", "drops requests"} {
		t.Run(name, func(t *testing.T) {
			apitest.Run(t, 5, func(t *testing.T, council *apitest.Council) {
				c, _ := warmUp(t, council)
				time.Sleep(time.Second)
				restarted := council.Members[4]
				restarted.SetFault(apitest.Fault{IsSyncing: true})
				time.Sleep(16 * time.Second) // the member ends an idle stream within 15 s
				for _, member := range council.Members[:4] {
					member.SetFault(memberFaults[name])
				}
				time.AfterFunc(time.Second, func() { restarted.SetFault(apitest.Fault{}) })
				checkLatencies(t, "recovery", offerLoad(t, c, 50*time.Millisecond, 3*time.Second), 4*time.Second)
			})
		})
	}
}

// Every member serves the reviewer, so the withholding ones always qualify for a repeated copy.
func TestCallReturnsToMemberThatOnceFailedIt(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c, a := connectToAdversary(t, council, apitest.HomeSite)
		defer startBackgroundLoad(t, c, 50*time.Millisecond)()
		time.Sleep(time.Second)
		a.setFault(apitest.Fault{CensoredPrincipal: engineer.Principal()})
		a.honest.SetFault(apitest.Fault{Refusal: replica.ErrNotReady})
		time.AfterFunc(2*time.Second, func() { a.honest.SetFault(apitest.Fault{}) })
		checkLatencies(t, "retry", measureBurst(t, 1, func(ctx context.Context) error {
			_, err := c.Submit(ctx, engineer, apitest.NewOpening(20))
			return err
		}), 5*time.Second)
	})
}

// Each call fails at the preferred member, and then goes to a frozen one. No later call pays for copies.
func TestBacklogWithFailedAttemptsLeavesFrozenMembers(t *testing.T) {
	apitest.Run(t, 13, func(t *testing.T, council *apitest.Council) {
		c, preferred := warmUp(t, council)
		time.Sleep(tokenDecayTime)
		setAllFaults(council, apitest.Fault{IsFrozen: true})
		preferred.SetFault(apitest.Fault{Refusal: replica.ErrNotReady})
		time.AfterFunc(2*time.Second, func() { preferred.SetFault(apitest.Fault{}) })
		checkLatencies(t, "backlog", measureBurst(t, 200, func(ctx context.Context) error {
			_, err := c.Submit(ctx, engineer, apitest.NewOpening(20))
			return err
		}), 3500*time.Millisecond)
	})
}

func TestWaitLeavesFrozenMembers(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, preferred := warmUp(t, council)
		pending := apitest.Submit(t, c, engineer.Principal(), apitest.NewFirmwarePush(), certificate.OutcomePending)
		preferred.SetFault(apitest.Fault{IsFrozen: true})
		// The other member's long poll ends after 25 s.
		const decisionDelay = 26 * time.Second
		var group sync.WaitGroup
		defer group.Wait()
		group.Go(func() {
			time.Sleep(decisionDelay)
			if _, err := council.Connect(client.Options{}).Cancel(apitest.NewContext(t), engineer, pending.Entry.Request, ""); err != nil {
				t.Error(err)
			}
		})
		startedAt := time.Now()
		if _, err := c.Wait(apitest.NewContext(t), engineer, engineer.Principal(), pending.ID); err != nil || time.Since(startedAt) > decisionDelay+time.Second {
			t.Errorf("got %v after %s, expected the decision within 1s of %s", err, time.Since(startedAt), decisionDelay)
		}
	})
}
