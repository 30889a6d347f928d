package peers

import (
	"cmp"
	"time"
)

const (
	// ProvenPeriod is how long something must work, or stay wrong, before a member acts on that:
	// a leader, a site, a relay, a peer that has flooded, or this member's own links and disk.
	ProvenPeriod     = 2 * time.Second
	maxHoldDownShift = 14
	// A HoldDown forgets its failures after forgetRatio times its length without one.
	forgetRatio = 16
)

// HoldDown is how long to avoid a site or a relay that has failed. It starts at
// FirstDuration and doubles with each failure, so that repeated attacks cost less and less.
type HoldDown struct {
	// FirstDuration is ProvenPeriod if it is 0.
	FirstDuration time.Duration

	failedAt     time.Duration
	failureCount int
}

// Duration returns the present length, which is 0 before the first failure.
func (h *HoldDown) Duration() time.Duration {
	if h.failureCount == 0 {
		return 0
	}
	return cmp.Or(h.FirstDuration, ProvenPeriod) << (h.failureCount - 1)
}

// IsOver reports whether the hold-down of the last failure has ended.
func (h *HoldDown) IsOver(now time.Duration) bool { return now-h.failedAt >= h.Duration() }

// RecordFailure starts another hold-down.
func (h *HoldDown) RecordFailure(now time.Duration) {
	if now-h.failedAt > forgetRatio*h.Duration() {
		h.failureCount = 0
	}
	h.failedAt, h.failureCount = now, min(h.failureCount+1, maxHoldDownShift)
}
