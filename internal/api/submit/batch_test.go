package submit

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
)

func TestConcurrentCallersShareBatchesAndGetTheirOwnErrors(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const callerCount = 100
		expected := map[*state.Input]error{}
		for range callerCount {
			expected[new(state.Input)] = errors.New("distinct")
		}
		batchCount := 0
		authenticator := newBatchAuthenticator(func(inputs []*state.Input) (errs []error) {
			batchCount++
			time.Sleep(time.Millisecond)
			for _, input := range inputs {
				errs = append(errs, expected[input])
			}
			return errs
		}, 1)
		var group sync.WaitGroup
		for input, err := range expected {
			group.Go(func() {
				if errs := authenticator.authenticateInputs([]*state.Input{input}); len(errs) != 1 || !errors.Is(errs[0], err) {
					t.Error("a caller got another caller's result")
				}
			})
		}
		group.Wait()
		if batchCount > 2 {
			t.Errorf("%d callers took %d batches, expected at most 2", callerCount, batchCount)
		}
	})
}
