package peers

import (
	"testing"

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
