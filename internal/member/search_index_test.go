package member

import (
	"context"
	"fmt"
	"testing"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestOnlyTheNewestSegmentIsIndexedSlowly(t *testing.T) {
	sealed := make([]logstore.SealedSegment, 2)
	sealed[1].Start.BlockCount = 100
	// At 200 every root is certified, so the member builds a file that it lacks.
	for endHeight, expected := range map[uint64]string{0: "fast", 100: "slow", 200: "fast"} {
		var called string
		newRecorder := func(name string) logstore.Throttle {
			return func(context.Context, int) error { called = name; return nil }
		}
		throttle := newIndexThrottle(newRecorder("slow"), newRecorder("fast"), func() []logstore.SealedSegment { return sealed }, func() uint64 { return endHeight })
		require.NoError(t, throttle(t.Context(), 1))
		require.Equal(t, fmt.Sprint("the throttle with roots up to height ", endHeight), called, expected)
	}
}
