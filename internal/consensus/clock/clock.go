// Package clock derives a member's council time from its clocks.
//
// Council time starts at the wall clock and then follows the monotonic clock.
// A step of the wall clock is followed only once a certified block confirms it,
// or an operator does by restarting the member. So a bad time source cannot
// make the council expire every approval or run its log into the future.
package clock

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// MaxSkew is how far a block's time may differ from a voter's council time.
const MaxSkew = 3 * time.Second

const (
	// MaxLogLead is how far a committed block can be ahead of a correct member's clock.
	MaxLogLead = 2 * MaxSkew
	// leadStep rounds the lead of a log, so that members whose clocks and tips
	// differ by seconds compute the same one.
	leadStep = 20 * time.Second
	// The lead shrinks by one second in every slewDivisor.
	slewDivisor = 100
)

// FollowLog returns the council time for a clock that reads now, after a
// committed block with the time tipTime. Block times never decrease, so a log
// that wrong clocks have taken into the future stays there. Time must then
// still pass in it, or nothing would expire. It passes a little more slowly
// than on the clock, until the clock has caught up.
func FollowLog(now, tipTime certificate.Timestamp) certificate.Timestamp {
	earliest := tipTime.Add(-MaxLogLead)
	if earliest <= now {
		return now
	}
	slowNow, step := now-now/slewDivisor, certificate.Timestamp(leadStep.Microseconds())
	return slowNow + (earliest-slowNow+step-1)/step*step
}

// Reading is a simultaneous reading of both clocks.
type Reading struct {
	// Monotonic is positive and never decreases within a process.
	Monotonic time.Duration
	Wall      certificate.Timestamp
}

// Clock converts readings to council time.
type Clock struct {
	anchor Reading
}

// New returns a clock that trusts the wall time of start.
func New(start Reading) Clock { return Clock{anchor: start} }

// CouncilTime returns the council time at now.
func (c *Clock) CouncilTime(now Reading) certificate.Timestamp {
	return c.anchor.Wall.Add(now.Monotonic - c.anchor.Monotonic)
}

// UnconfirmedStep returns how far the wall clock is ahead of council time.
func (c *Clock) UnconfirmedStep(now Reading) time.Duration {
	return now.Wall.Sub(c.CouncilTime(now))
}

// Confirm adopts the wall clock if it agrees with the time of a block that was
// just certified.
func (c *Clock) Confirm(now Reading, blockTime certificate.Timestamp) {
	if now.Wall.Sub(blockTime).Abs() <= MaxSkew/2 {
		c.anchor = now
	}
}
