package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// To the client, a machine that withholds its cores is the same as members that all answer late.
func TestClientThatGetsLateAnswersFromAllMembersSendsEveryCall(t *testing.T) {
	const callCount, timeout = 200, 2 * time.Second
	apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
		c, _ := warmUp(t, council)
		setAllFaults(council, apitest.Fault{ResponseDelay: 600 * time.Millisecond})
		var calls sync.WaitGroup
		errs := make([]error, callCount)
		for i := range errs {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				_, errs[i] = c.Submit(ctx, engineer, apitest.NewOpening(20))
			})
			time.Sleep(50 * time.Millisecond)
		}
		calls.Wait()
		for _, err := range errs {
			require.NoError(t, err)
		}
	})
}
