package peers

import "testing"

func TestPenaltyEnds(t *testing.T) {
	h := startHarness(t)
	h.Penalize(1, "invalid signature")
	requireEqual(t, "IsIgnoring", h.IsIgnoring(1), true)
	h.runFor(PenaltyDuration)
	requireEqual(t, "IsIgnoring after PenaltyDuration", h.IsIgnoring(1), false)
	h.runFor(ProvenPeriod)
	requireEqual(t, "IsDependable", h.IsDependable(h.GetPeer(1)), true)
}
