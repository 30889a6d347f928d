package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// updateEachMillisecond calls UpdateCouncil for a second, and returns the longest wait.
func updateEachMillisecond(t *testing.T, c *client.Client) (longest time.Duration) {
	var mutex sync.Mutex
	var group sync.WaitGroup
	for range 1000 {
		group.Go(func() {
			startedAt := time.Now()
			require.Value(c.UpdateCouncil(apitest.NewContext(t)))
			mutex.Lock()
			defer mutex.Unlock()
			longest = max(longest, time.Since(startedAt))
			if confirmedAt := c.GetConfirmation().Time; confirmedAt.Before(startedAt) {
				t.Errorf("the members were asked %s before the call", startedAt.Sub(confirmedAt))
			}
		})
		time.Sleep(time.Millisecond)
	}
	group.Wait()
	return longest
}

func TestConfirmationsOfAGatewayArePacedAndOverlap(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
		apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
			setAllFaults(council, apitest.Fault{ResponseDelay: roundTrip})
			var callCount atomic.Int64
			c := council.Connect(client.Options{OnCall: func(string) { callCount.Add(1) }})
			updateEachMillisecond(t, c)
			startedAt := time.Now()
			require.Value(c.UpdateCouncil(apitest.NewContext(t)))
			single := time.Since(startedAt)
			callCount.Store(0)
			if longest := updateEachMillisecond(t, c); longest > single+10*time.Millisecond || callCount.Load() > 2*101 {
				t.Errorf("with a round trip of %s the longest wait is %s after %d calls, expected %s and 10 ms, and 2 calls each 10 ms", roundTrip, longest, callCount.Load(), single)
			}
		})
	}
}
