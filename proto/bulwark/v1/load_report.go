package bulwarkv1

import (
	"math"
	"time"
)

// NewLoadReport returns a report, with delay rounded down to a millisecond.
func NewLoadReport(delay time.Duration, isStalled, isOverloaded bool) *LoadReport {
	delayMs := uint32(min(max(delay.Milliseconds(), 0), math.MaxUint32)) //nolint:gosec // it is within the range
	return &LoadReport{DelayMs: delayMs, IsStalled: isStalled, IsOverloaded: isOverloaded}
}
