package admission

import "time"

// A member whose machine is slow tells all its clients, since one with two calls a second would take
// many slow calls to find out. journal/slow-origins.md has the measurements.
const (
	// lagFactor is the ratio of a slow call's extra wait to that of an average message.
	lagFactor = 4
	// A reported lag is 0, or minReportedLag doubled up to maxReportedLag. The first makes a client
	// prefer another member of the site, and the last any other member.
	minReportedLag = 15 * time.Millisecond
	maxReportedLag = 8 * minReportedLag
	// lagHoldTime is the time for which a reported lag outlasts its cause. Each change costs a message on every stream.
	lagHoldTime = 5 * time.Second
	// minLagInterval separates two changes, since a measurement takes about that long to rise.
	minLagInterval = time.Second
)

// LagFilter turns a member's measurements of its lag into a value that seldom changes. The zero value reports no lag.
type LagFilter struct {
	reported time.Duration
	// heldUntil is lagHoldTime after the last measurement of over half of reported.
	heldUntil time.Time
	changedAt time.Time
}

// GetLag returns the value for a load report.
func (f *LagFilter) GetLag() time.Duration { return f.reported }

// Update takes the result of Replica.GetLag. It reports whether GetLag has changed, and the driver then owes every stream a report.
func (f *LagFilter) Update(measured time.Duration, now time.Time) (hasChanged bool) {
	var level time.Duration
	for next := minReportedLag; next <= min(lagFactor*measured, maxReportedLag); next *= 2 {
		level = next
	}
	hasChanged = level > f.reported && now.Sub(f.changedAt) >= minLagInterval || level < f.reported && !now.Before(f.heldUntil)
	if hasChanged {
		f.reported, f.changedAt = level, now
	}
	if 2*lagFactor*measured > f.reported {
		f.heldUntil = now.Add(lagHoldTime)
	}
	return hasChanged
}
