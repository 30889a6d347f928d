// Package clock derives a member's council time from its clocks.
//
// Steady time starts at the wall clock and then follows the monotonic clock.
// A step of the wall clock is followed only once f + 1 peers or, for a step forward,
// a certified block confirm it, or an operator does by restarting the member. So a bad time
// source cannot make the council expire every approval or run its log into the future.
//
// Council time is steady time, plus the lead of a log that is ahead of it.
package clock

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// MaxSkew is how far a block's time may differ from a voter's council time.
const MaxSkew = 3 * time.Second

const (
	// stepTolerance is how far the wall clock may be from a time that confirms it. It also bounds Clock.netStep.
	stepTolerance = MaxSkew / 2
	// Clock.netStep decays by one second in every stepDecayDivisor.
	stepDecayDivisor = 1000
)

// Reading is a simultaneous reading of both clocks.
type Reading struct {
	// Monotonic is positive and never decreases within a process.
	Monotonic time.Duration
	Wall      certificate.Timestamp
}

// Clock converts readings to steady time and council time.
type Clock struct {
	anchor Reading
	// netStep is the decayed sum of the adopted steps, as of anchor.
	netStep time.Duration
	// leadEnd is the steady time at which the lead of the log has shrunk to 0.
	leadEnd certificate.Timestamp
	// recordedStep is the lowest unconfirmed step since steppedAt.
	recordedStep  time.Duration
	steppedAt     certificate.Timestamp
	discontinuity discontinuity
}

// New returns a clock that trusts the wall time of start.
func New(start Reading) Clock { return Clock{anchor: start} }

// CouncilTime returns the steady time at now, which is the council time unless the log is ahead.
func (c *Clock) CouncilTime(now Reading) certificate.Timestamp {
	return c.anchor.Wall.Add(now.Monotonic - c.anchor.Monotonic)
}

// UnconfirmedStep returns how far the wall clock is ahead of steady time.
func (c *Clock) UnconfirmedStep(now Reading) time.Duration {
	return now.Wall.Sub(c.CouncilTime(now))
}

// RecordStep dates a step forward of the wall clock, which is also how a suspension of the host
// appears. Smaller steps than stepTolerance add up until they exceed it.
func (c *Clock) RecordStep(now Reading) {
	step := c.UnconfirmedStep(now)
	if step > c.recordedStep+stepTolerance {
		c.recordedStep, c.steppedAt = step, c.CouncilTime(now)
	}
	c.recordedStep = min(c.recordedStep, step)
}

// GetStepTime returns the steady time of the last step that RecordStep found, or 0.
// Steady time has omitted no time since then.
func (c *Clock) GetStepTime() certificate.Timestamp { return c.steppedAt }

// Confirm moves steady time towards the wall clock if that agrees with blockTime, the time
// of a block that was just committed. A block that also fits steady time is no evidence
// for the step, so such steps are adopted only while netStep is within stepTolerance.
// Nor is an earlier block, which may have been delayed: only a Poll confirms a larger step back.
func (c *Clock) Confirm(now Reading, blockTime certificate.Timestamp) {
	c.updateLead(now, blockTime)
	steady, target := c.CouncilTime(now), now.Wall
	if now.Wall.Sub(blockTime).Abs() > stepTolerance || steady.Sub(blockTime) > MaxLogLead {
		return
	}
	if steady.Sub(blockTime).Abs() <= MaxLogLead {
		unstepped := steady.Add(-c.getNetStep(now))
		target = min(max(target, unstepped.Add(-stepTolerance)), unstepped.Add(stepTolerance))
	}
	c.setSteadyTime(now, blockTime, target)
}

func (c *Clock) getNetStep(now Reading) time.Duration {
	decay := (now.Monotonic - c.anchor.Monotonic) / stepDecayDivisor
	return c.netStep - min(max(c.netStep, -decay), decay)
}

// setSteadyTime leaves council time unchanged if tipTime is still ahead of steady.
func (c *Clock) setSteadyTime(now Reading, tipTime, steady certificate.Timestamp) {
	c.updateLead(now, tipTime)
	councilTime, earlier := c.FollowLog(now, tipTime), c.discontinuity
	netStep := steady.Add(c.getNetStep(now)).Sub(c.CouncilTime(now))
	c.anchor, c.netStep = Reading{now.Monotonic, steady}, min(max(netStep, -stepTolerance), stepTolerance)
	if c.isLogAhead(now, tipTime) {
		c.setCouncilTime(now, councilTime)
	}
	c.updateLead(now, tipTime)
	if councilTime.Sub(c.FollowLog(now, tipTime)) <= maxDroppedLead { // the step has replaced the lead
		c.discontinuity = earlier
	}
}
