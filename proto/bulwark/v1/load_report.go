package bulwarkv1

import (
	"math"
	"time"
)

// NewLoadReport returns a report, with delay rounded down to a millisecond.
func NewLoadReport(delay time.Duration, isStalled, isOverloaded bool) *LoadReport {
	return &LoadReport{DelayMs: convertToMilliseconds(delay), IsStalled: isStalled, IsOverloaded: isOverloaded}
}

// SetLag sets LagMs to lag, rounded down to a millisecond.
func (x *LoadReport) SetLag(lag time.Duration) { x.LagMs = convertToMilliseconds(lag) }

func convertToMilliseconds(duration time.Duration) uint32 {
	return uint32(min(max(duration.Milliseconds(), 0), math.MaxUint32)) //nolint:gosec // it is within the range
}
