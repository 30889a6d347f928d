package clock

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// MaxLogLead is how far a committed block can be ahead of a correct member's clock.
	MaxLogLead = 2 * MaxSkew
	// leadStep rounds an estimate of the lead, so that members whose clocks and tips
	// differ by seconds compute the same one.
	leadStep = certificate.Timestamp(20 * time.Second / time.Microsecond)
	// The lead shrinks by one second in every slewDivisor.
	slewDivisor = 100
	// minRestoredLead is how far the log must be ahead at a start for a stored lead to apply. A smaller
	// one may mean that a slow clock was corrected, and restoring would add the correction to council time.
	minRestoredLead = time.Minute
)

// FollowLog returns the council time at now, after a committed block with the
// time tipTime. Block times never decrease, so a log that wrong clocks have
// taken into the future stays there. Time must then still pass in it, or
// nothing would expire. It passes a little more slowly than on the clock, until
// the clock has caught up.
func (c *Clock) FollowLog(now Reading, tipTime certificate.Timestamp) certificate.Timestamp {
	steady := c.CouncilTime(now)
	if !c.isLogAhead(now, tipTime) {
		return steady
	}
	return steady + (c.GetLeadEnd(now, tipTime)-steady)/slewDivisor
}

// SlewDuration returns how much time passes in a log that is ahead while elapsed does on the clock.
func SlewDuration(elapsed time.Duration) time.Duration { return elapsed - elapsed/slewDivisor }

// GetLeadEnd returns the steady time at which the lead ends, or 0 if tipTime is not ahead.
// A lead that is too small for tipTime grows by a multiple of leadStep.
func (c *Clock) GetLeadEnd(now Reading, tipTime certificate.Timestamp) certificate.Timestamp {
	if !c.isLogAhead(now, tipTime) {
		return 0
	}
	steady := c.CouncilTime(now)
	shortfall := max(0, tipTime.Add(-MaxLogLead)-steady-(c.leadEnd-steady)/slewDivisor)
	return c.leadEnd + (shortfall+leadStep-1)/leadStep*leadStep*slewDivisor
}

// RestoreLead resumes from leadEnd, which GetStoredLeadEnd returned in an earlier process, so that the
// time since then passes in the log too. That is only a lower bound, so any lead opens a discontinuity.
func (c *Clock) RestoreLead(now Reading, tipTime, leadEnd certificate.Timestamp) {
	c.discontinuity.isOpen = leadEnd != 0 || c.isLogAhead(now, tipTime)
	if tipTime.Sub(c.CouncilTime(now)) > minRestoredLead {
		c.leadEnd = leadEnd
	}
}

func (c *Clock) isLogAhead(now Reading, tipTime certificate.Timestamp) bool {
	return tipTime.Add(-MaxLogLead) > c.CouncilTime(now)
}

// updateLead records the lead that tipTime requires. Of a lead that has ended it keeps the
// remainder modulo leadStep, which gives the same lead if the next block is just over MaxLogLead ahead.
func (c *Clock) updateLead(now Reading, tipTime certificate.Timestamp) {
	if c.isLeadDropped(now, tipTime) {
		c.discontinuity = discontinuity{isOpen: true}
	}
	if c.isLogAhead(now, tipTime) {
		c.leadEnd = c.GetLeadEnd(now, tipTime)
	} else {
		c.leadEnd %= leadStep * slewDivisor
	}
}

func (c *Clock) setCouncilTime(now Reading, councilTime certificate.Timestamp) {
	steady := c.CouncilTime(now)
	c.leadEnd = steady + (councilTime-steady)*slewDivisor
}
