package client_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func checkLongestWait(latencies []time.Duration, limit time.Duration) error {
	if longest := slices.Max(latencies); longest > limit {
		return fmt.Errorf("the longest wait is %s, expected at most %s", longest, limit)
	}
	return nil
}

// The backlog is eight seconds of the council's capacity, and none of it times out.
func TestRetriesYieldToNewCallsWithoutStarving(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{Site: apitest.HomeSite})
		offerLoad(t, c, 20*time.Millisecond, time.Second)
		council.Capacity.Store(250)
		setAllFaults(council, apitest.Fault{Refusal: mempool.ErrOverloaded})
		var backlog sync.WaitGroup
		defer backlog.Wait()
		backlog.Go(func() {
			checkLatencies(t, "backlog", offerLoad(t, c, 500*time.Microsecond, time.Second), 15*time.Second)
		})
		time.Sleep(time.Second)
		setAllFaults(council, apitest.Fault{})
		fromThirdSecond := offerLoad(t, c, 20*time.Millisecond, 10*time.Second)[150:]
		require.NoError(t, checkLongestWait(fromThirdSecond, 250*time.Millisecond))
	})
}

// After the refusals, floods keep the latency above any that the client has seen, although the council has capacity.
func TestShedBacklogDrainsBesideNewCallsOnSlowerCouncil(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{Site: apitest.HomeSite})
		offerLoad(t, c, 20*time.Millisecond, time.Second)
		setAllFaults(council, apitest.Fault{Refusal: mempool.ErrOverloaded})
		var backlog sync.WaitGroup
		defer backlog.Wait()
		backlog.Go(func() {
			checkLatencies(t, "backlog", offerLoad(t, c, 10*time.Millisecond, 2*time.Second), 5*time.Second)
		})
		time.Sleep(2 * time.Second)
		council.ExtraCommitDelay.Store(int64(200 * time.Millisecond))
		setAllFaults(council, apitest.Fault{})
		offerLoad(t, c, 10*time.Millisecond, 4*time.Second)
	})
}

// At the 500 copies a second that other hedges get, this backlog would take 12 s beyond the limiter's burst.
func TestShedBacklogDrainsAtCouncilCapacity(t *testing.T) {
	if testing.Short() {
		t.Skip("signs thousands of requests")
	}
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{Site: apitest.HomeSite})
		offerLoad(t, c, 20*time.Millisecond, time.Second)
		setAllFaults(council, apitest.Fault{Refusal: mempool.ErrOverloaded})
		time.AfterFunc(2*time.Second, func() { setAllFaults(council, apitest.Fault{}) })
		checkLatencies(t, "backlog", offerLoad(t, c, 250*time.Microsecond, 2*time.Second), 8*time.Second)
	})
}

// The backlog is eight seconds of the council's capacity. Newest first, its oldest calls would end last.
func TestShedBacklogDrainsOldestFirst(t *testing.T) {
	if testing.Short() {
		t.Skip("signs thousands of requests")
	}
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{Site: apitest.HomeSite})
		offerLoad(t, c, 20*time.Millisecond, time.Second)
		council.Capacity.Store(250)
		setAllFaults(council, apitest.Fault{Refusal: mempool.ErrOverloaded})
		time.AfterFunc(10*time.Second, func() { setAllFaults(council, apitest.Fault{}) })
		checkLatencies(t, "backlog", offerLoad(t, c, 5*time.Millisecond, 10*time.Second), 15*time.Second)
	})
}

// All calls have one ID, so without a refusal one succeeds and the others conflict.
// The budget alone would end about 25 of them before their timeout.
func TestShedBacklogDrainsWithoutSuccesses(t *testing.T) {
	if testing.Short() {
		t.Skip("signs hundreds of requests")
	}
	const callCount = 300
	for expected, fault := range map[error]apitest.Fault{client.ErrRefused: {Refusal: state.ErrBadSignature}, client.ErrConflict: {}} {
		t.Run(expected.Error(), func(t *testing.T) {
			apitest.Run(t, 7, func(t *testing.T, council *apitest.Council) {
				c, ctx := council.Connect(client.Options{Site: apitest.HomeSite}), apitest.NewContext(t)
				offerLoad(t, c, 20*time.Millisecond, 100*time.Millisecond)
				id := require.Value(c.Sign(engineer, apitest.NewOpening(20))).ID
				setAllFaults(council, apitest.Fault{Refusal: mempool.ErrOverloaded})
				var calls sync.WaitGroup
				for index := range callCount {
					calls.Go(func() {
						request := apitest.NewOpening(20)
						request.ID, request.Justification = id, fmt.Sprint("call ", index)
						if _, err := c.Submit(ctx, engineer, request); err != nil && !errors.Is(err, expected) {
							t.Errorf("call %d gave %v, expected %v", index, err, expected)
						}
					})
				}
				time.Sleep(2 * time.Second)
				// A member that sheds another principal reports no spare capacity, so there are no overdue copies.
				fault.ShedPrincipal = reviewer.Principal()
				setAllFaults(council, fault)
				for _, member := range council.Members {
					defer startBackgroundLoad(t, council.Connect(client.Options{Members: []certificate.MemberID{member.ID}}), 250*time.Millisecond)()
				}
				calls.Wait()
			})
		})
	}
}
