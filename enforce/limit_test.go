package enforce_test

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/enforce"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestBurstBeyondTheLimitLeavesApprovalsUnused(t *testing.T) {
	const activeCount, waitingCount, excessCount = 512, 4096, 10
	runWithFixture(t, func(t *testing.T, f *fixture) {
		repeated, last := f.approve().Encode(), f.approve()
		require.NoError(t, f.redeem(f.approve()))
		for _, member := range f.Members {
			member.SetFault(apitest.Fault{DropsRequests: true})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		var busyCount atomic.Int64
		var group sync.WaitGroup
		for range activeCount + waitingCount + excessCount {
			group.Go(func() {
				if _, err := f.guard.Redeem(ctx, repeated, apitest.OpenAction, apitest.GateResource); errors.Is(err, enforce.ErrBusy) {
					busyCount.Add(1)
				}
			})
		}
		time.Sleep(time.Millisecond)
		require.Equal(t, "the count of immediate refusals", busyCount.Load(), excessCount)
		handler := f.guard.Middleware(func(*http.Request) (string, string) { return apitest.OpenAction, apitest.GateResource }, http.NotFoundHandler())
		f.checkUpload(handler, http.StatusTooManyRequests, last, "/", 0, nil)
		time.Sleep(2 * time.Second)
		require.Equal(t, "the count of refusals after half of the timeout", busyCount.Load(), waitingCount+excessCount)
		cancel()
		group.Wait()
		for _, member := range f.Members {
			member.SetFault(apitest.Fault{})
		}
		require.NoError(t, f.redeem(last))
	})
}
