package clock

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// A member that starts with a lead cannot tell elapsed time from a correction of its clock, and one that
// drops its lead in a halt sets its council time back. Either way, council time may omit an outage of any
// length. That is a discontinuity. It stays open until f + 1 peers without one confirm the member's council
// time, or until the log has ended the approvals from before it.

const (
	// maxDroppedLead exceeds the lead that remains when the clock reaches a log that is growing.
	maxDroppedLead = MaxLogLead + 10*time.Second
	// endedLead is a value of Clock.leadEnd that is not 0, and has the same effect.
	endedLead = leadStep * slewDivisor
	// reportDelay lets the peers close a discontinuity before the member reports it to the log.
	reportDelay = 2 * pollInterval
)

type discontinuity struct {
	isOpen bool
	// logSize is that of the first commit after the outage, or 0 until then. committedAt is its monotonic time.
	logSize     uint64
	committedAt time.Duration
}

// HasDiscontinuity reports whether council time may have omitted an outage.
func (c *Clock) HasDiscontinuity(now Reading, tipTime certificate.Timestamp) bool {
	return c.discontinuity.isOpen || c.isLeadDropped(now, tipTime)
}

// isLeadDropped reports whether the clock has reached tipTime although much of the lead remains, which happens only in a halt.
func (c *Clock) isLeadDropped(now Reading, tipTime certificate.Timestamp) bool {
	steady := c.CouncilTime(now)
	return !c.isLogAhead(now, tipTime) && (steady+(c.leadEnd-steady)/slewDivisor).Sub(steady) > maxDroppedLead
}

// GetStoredLeadEnd returns the argument for RestoreLead in the next process. It is 0 only without a lead or a discontinuity.
func (c *Clock) GetStoredLeadEnd(now Reading, tipTime certificate.Timestamp) certificate.Timestamp {
	leadEnd := c.GetLeadEnd(now, tipTime)
	if leadEnd == 0 && c.HasDiscontinuity(now, tipTime) {
		return endedLead
	}
	return leadEnd
}

// ObserveCommit takes a commit of the current view, after which the log has logSize entries and has ended the approvals before endedIndex.
func (c *Clock) ObserveCommit(now Reading, logSize, endedIndex uint64) {
	open := &c.discontinuity
	if !open.isOpen {
		return
	}
	if open.logSize == 0 {
		open.logSize, open.committedAt = logSize, now.Monotonic
	}
	if endedIndex >= open.logSize {
		c.CloseDiscontinuity()
	}
}

// CloseDiscontinuity is for a caller that knows that no approval precedes it.
func (c *Clock) CloseDiscontinuity() { c.discontinuity = discontinuity{} }

// FindDueDiscontinuity returns the log size that the member must report, if its discontinuity has stayed open for reportDelay.
func (c *Clock) FindDueDiscontinuity(now Reading) (logSize uint64, isDue bool) {
	open := c.discontinuity
	return open.logSize, open.logSize != 0 && now.Monotonic-open.committedAt >= reportDelay
}

// ConfirmContinuity closes the discontinuity of c if its council time has reached that of over faultLimit peers without one.
func (p *Poll) ConfirmContinuity(c *Clock, now Reading, tipTime certificate.Timestamp, faultLimit int) {
	confirmingCount, latest := 0, c.FollowLog(now, tipTime).Add(MaxLogLead)
	for _, sample := range p.samples {
		if _, upper := sample.getCouncilBounds(now); !sample.HasDiscontinuity && upper <= latest {
			confirmingCount++
		}
	}
	if confirmingCount > faultLimit {
		c.CloseDiscontinuity()
	}
}
