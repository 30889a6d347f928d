package member

import (
	"context"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestBatchThrottleChargesEveryByteInFewCalls(t *testing.T) {
	var charges []int
	throttle := batchThrottle(func(_ context.Context, byteCount int) error { charges = append(charges, byteCount); return nil }, 100)
	for _, byteCount := range []int{60, 30, 30, 250, 99} {
		require.NoError(t, throttle(t.Context(), byteCount))
	}
	if !slices.Equal(charges, []int{120, 250}) {
		t.Errorf("got the charges %v, expected 120 and 250", charges)
	}
}
