package peers

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestPenaltyEnds(t *testing.T) {
	h := startHarness(t)
	h.Penalize(1, "invalid signature")
	require.Equal(t, "IsIgnoring", h.IsIgnoring(1), true)
	h.runFor(PenaltyDuration)
	require.Equal(t, "IsIgnoring after PenaltyDuration", h.IsIgnoring(1), false)
	h.runFor(ProvenPeriod)
	require.Equal(t, "IsDependable", h.IsDependable(h.GetPeer(1)), true)
}

func TestRepeatedPenaltiesDoubleUpToALimitAndAreForgotten(t *testing.T) {
	h := startHarness(t)
	requirePenalty := func(expected time.Duration) {
		t.Helper()
		h.Penalize(1, "invalid signature")
		h.runFor(expected - PenaltyDuration/2)
		require.Equal(t, "IsIgnoring just before "+expected.String(), h.IsIgnoring(1), true)
		h.runFor(PenaltyDuration / 2)
		require.Equal(t, "IsIgnoring after "+expected.String(), h.IsIgnoring(1), false)
		require.Equal(t, "IsDependable after "+expected.String(), h.IsDependable(h.GetPeer(1)), false)
	}
	requirePenalty(PenaltyDuration)
	h.runFor(forgetRatio * ProvenPeriod)
	for _, factor := range []time.Duration{1, 2, 4, 8, 8} {
		requirePenalty(factor * PenaltyDuration)
	}
}
