package peers

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestHoldDownDoublesAndIsForgotten(t *testing.T) {
	var holdDown HoldDown
	for _, expected := range []time.Duration{ProvenPeriod, 2 * ProvenPeriod, 4 * ProvenPeriod} {
		holdDown.RecordFailure(time.Second)
		require.Equal(t, "IsOver just before the end", holdDown.IsOver(time.Second+expected-1), false)
		require.Equal(t, "IsOver at the end", holdDown.IsOver(time.Second+expected), true)
	}
	holdDown.RecordFailure(time.Hour)
	require.Equal(t, "Duration after an hour without a failure", holdDown.Duration(), ProvenPeriod)
	for range 100 {
		holdDown.RecordFailure(time.Hour)
	}
	require.Equal(t, "Duration after 100 failures", holdDown.Duration(), ProvenPeriod<<(maxHoldDownShift-1))
}
