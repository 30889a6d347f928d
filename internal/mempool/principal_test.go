package mempool

import (
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
)

// The principal's credit is below half of its burst in both cases, since its allowance has just grown.
func TestOnlyAPrincipalThatUsesItsAllowanceWaitsForAThrottledBatch(t *testing.T) {
	const allowedRate = 900
	for name, test := range map[string]struct {
		committedRate float64
		expectedCount int
	}{"in its flood": {allowedRate, 0}, "after its flood": {allowedRate / 4, 1}} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			input := h.submitMany(1, statetest.RequestSpec{}, forbidsInline)[0]
			author := h.principals[input.Principal()]
			h.throttle(h.now, author)
			author.allowedRate, author.committedHere.rate = allowedRate, test.committedRate
			h.nextThrottledBatchAt = h.now + throttledBatchInterval
			require.Equal(t, "isAtLimit", author.isAtLimit(h.now), true)
			require.Equal(t, "the batched inputs", len(h.takeBatch()), test.expectedCount)
		})
	}
}
