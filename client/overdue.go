package client

import "time"

const (
	// overdueAge exceeds the wait for an honest member under a leader that is slow, or that has crashed.
	overdueAge = 600 * time.Millisecond
	// A member is asked about its capacity every capacityQueryInterval while it has some to spare, and otherwise every maxRetryDelay.
	capacityQueryInterval = 100 * time.Millisecond
	// maxCopiesPerQuery lets a member withdraw its report before a whole backlog reaches it.
	maxCopiesPerQuery = 32
	// capacityLifetime is the time for which a report of spare capacity counts.
	capacityLifetime = 2 * capacityQueryInterval
)

// capacity is what a member has said about its load. To a client, members that withhold a request beside
// a slow leader look like an overload. The first needs ten copies, and the second allows none.
type capacity struct {
	// isQueryDue has the stream's sender ask in its next message.
	isQueryDue bool
	queriedAt  time.Time
	// copyCount counts the copies since the last query.
	copyCount int
	// spareAt is the time of the last report of spare capacity.
	spareAt time.Time
}

// copyOverdueSubmission sends an overdue submission, whatever the budget, to the members of the pool
// that report spare capacity. A faulty member's report brings copies only to itself.
// It reports whether the call awaits a report.
func (c *Client) copyOverdueSubmission(call *call, now time.Time) (isAwaitingReport bool) {
	isOverdue := now.Sub(call.startedAt) >= max(overdueAge, lagFactor*c.probe.getCouncilDelay(now))
	// A busy client's overload may so far have reached only its preferred member.
	isOverloading := call.wasShed() || c.isBusy() && now.Sub(c.budget.shedAt) < maxRetryDelay
	if !call.isSubmission() || !isOverdue || c.probe.isStalled(now) || isOverloading {
		return false
	}
	for _, e := range c.endpoints {
		if !e.isReady() || e.isFrozen || call.findAttempt(e) != nil {
			continue
		}
		s, interval := e.stream, maxRetryDelay
		if !s.spareAt.Before(s.queriedAt) {
			interval = capacityQueryInterval
		}
		if now.Sub(s.queriedAt) >= interval {
			s.isQueryDue, s.queriedAt, s.copyCount = true, now, 0
			s.queued.Notify()
		}
		if now.Sub(s.spareAt) >= capacityLifetime || s.copyCount == maxCopiesPerQuery {
			isAwaitingReport = isAwaitingReport || now.Sub(s.queriedAt) < capacityQueryInterval
		} else if c.budget.limiter.AllowN(now, 1) {
			s.copyCount++
			c.sendAttemptTo(call, e, now)
		}
	}
	return isAwaitingReport
}
