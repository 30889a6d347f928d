package failover

import (
	"cmp"
	"time"
)

const (
	// overdueAge exceeds the wait for an honest member under a leader that is slow, or that has crashed.
	overdueAge = 600 * time.Millisecond
	// A member is asked about its capacity every capacityQueryInterval while it has some to spare, and otherwise every maxRetryDelay.
	// After a stall, whose backlog may soon be gone, the interval grows from the first to the second.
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

// getOverdueTime returns the time from which call is overdue. The duration of a stall says nothing about the
// latency after it, so the lowest recent latency replaces it, and the members get minHedgeDelay for the stall's calls.
func (r *Router) getOverdueTime(call *Call, now time.Time) time.Time {
	latency, earliest := r.probe.getCouncilDelay(now), time.Time{}
	if r.probe.includesStall && !r.probe.isLate(now) && lagFactor*latency > overdueAge {
		latency, earliest = min(latency, r.budget.minLatency.getMinimum()), r.probe.resumedAt.Add(minHedgeDelay)
	}
	return selectLaterTime(call.startedAt.Add(max(overdueAge, lagFactor*latency)), earliest)
}

// copyOverdueSubmission sends an overdue submission, whatever the budget, to the members of the pool
// that report spare capacity. A faulty member's report brings copies only to itself.
// A refusal for overload may be false, so it does not stop the copies. One then goes ahead, and the others need
// reports from after its arrival, which a backlog that overloads the council again does not get.
// It reports whether the call awaits a report.
func (r *Router) copyOverdueSubmission(call *Call, now time.Time) (isAwaitingReport bool) {
	// A busy client's overload may so far have reached only its preferred member.
	isOverloading := call.wasShed() || r.isBusy() && now.Sub(r.budget.shedAt) < maxRetryDelay
	dueAt := r.getOverdueTime(call, now)
	if isOverloading && call.overdueCopyAt.IsZero() {
		dueAt = dueAt.Add(-capacityLifetime)
	}
	// On a fast council the successes pace the retries. Copies of that backlog would be a second overload.
	isPaced := isOverloading && now.Sub(r.probe.timelyAt) < overdueAge
	if !call.isSubmission() || now.Before(dueAt) || r.probe.isStalled(now) || isPaced {
		return false
	}
	for _, e := range r.endpoints {
		if !e.IsReady() || e.isFrozen || call.findAttempt(e) != nil {
			continue
		}
		s, interval := e.stream, min(max(now.Sub(r.probe.resumedAt)/4, capacityQueryInterval), maxRetryDelay)
		if !s.spareAt.Before(s.queriedAt) {
			interval = capacityQueryInterval
		}
		if now.Sub(s.queriedAt) >= interval {
			s.isQueryDue, s.queriedAt, s.copyCount = true, now, 0
			s.sender.Wake()
		}
		isOutdated := now.Sub(s.spareAt) >= capacityLifetime || !s.spareAt.After(e.shedAt) ||
			isOverloading && s.spareAt.Sub(call.overdueCopyAt) < minHedgeDelay
		if isOutdated || s.copyCount == maxCopiesPerQuery {
			isAwaitingReport = isAwaitingReport || now.Sub(s.queriedAt) < capacityQueryInterval
		} else if r.budget.limiter.AllowN(now, 1) {
			s.copyCount++
			r.sendAttemptTo(call, e, now)
			call.overdueCopyAt = cmp.Or(call.overdueCopyAt, now)
		}
	}
	return isAwaitingReport
}
