package failover

import (
	"cmp"
	"time"

	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// A call may exceed a member's delay by minTolerance and a quarter of that delay, up to timelyLatency.
	minTolerance = 20 * time.Millisecond
	// maxQueueTime exceeds the 800 ms of work that an overloaded member holds before it refuses more.
	maxQueueTime = time.Second
	// maxReportedDelay bounds what a faulty member's report can add to a time.
	maxReportedDelay = time.Minute
)

// report is what a member has said about the council, on its current stream.
type report struct {
	// lag is about the member itself, and holds until its next report.
	delay, lag              time.Duration
	isStalled, isOverloaded bool
	// receivedAt is zero for a member of an earlier release, which sends no reports.
	receivedAt time.Time
	// horizon is the time before which a request must have reached an honest member to be committed by now.
	horizon time.Time
	// queriedAt is the time of the last query, and observedAt that of the last one that the member has answered.
	queriedAt, observedAt time.Time
	// stallEndedAt is the arrival of the last report that ended a stall, or zero.
	stallEndedAt time.Time
	// delayRoseAt is the arrival of the last report whose delay exceeded the tolerance of the expected one, without an overload, or zero.
	delayRoseAt time.Time
}

// getExpiry returns the time from which a long delay may be out of date. Just after a stall it is the stall's length, and falls with the next few commits.
// A client that has asked only just before or after a stall sees nothing of it but a delay that has risen.
func (p *report) getExpiry() time.Time {
	return p.receivedAt.Add(min(max(p.receivedAt.Sub(selectLaterTime(p.stallEndedAt, p.delayRoseAt)), timelyLatency), maxBackoff))
}

// isCongested reports that the member will send its next report unasked.
func (p *report) isCongested() bool { return p.isStalled || p.isOverloaded }

func (e *Endpoint) isOverloaded() bool { return e.stream != nil && e.stream.report.isOverloaded }

// addQueueTime returns the time by which an honest member has spread or refused a request from arrivedAt, by the reports of e.
// Their delay does not cover the wait in an origin's queue, which only an overload causes, and which the client's other calls share.
func (r *Router) addQueueTime(e *Endpoint, arrivedAt time.Time) time.Time {
	latestAt := arrivedAt.Add(min(cmp.Or(2*r.usualLatency, maxQueueTime), maxQueueTime))
	if e.isOverloaded() {
		return latestAt
	}
	return selectEarlierTime(selectLaterTime(arrivedAt, e.overloadedAt), latestAt)
}

// addTolerance returns the age at which a call is overdue, if the council has the given delay.
func addTolerance(delay time.Duration) time.Duration {
	return delay + min(minTolerance+delay/4, timelyLatency)
}

// recordReport dates the answer to a query from the time of the query. So a client that is short of CPU does not take its own delay for a member's.
func (r *Router) recordReport(e *Endpoint, received *bulwarkv1.LoadReport, now time.Time) {
	p := &e.stream.report
	if p.isOverloaded || received.GetIsOverloaded() {
		e.overloadedAt = now
	}
	if p.isOverloaded && !received.GetIsOverloaded() {
		r.trials.failureCount = min(r.trials.failureCount, 1)
		e.stream.heldUntil = time.Time{}
		e.stream.sender.Wake()
	}
	if p.isStalled && !received.GetIsStalled() {
		p.stallEndedAt = now
	}
	delay := min(time.Duration(received.GetDelayMs())*time.Millisecond, maxReportedDelay)
	if delay > addTolerance(r.getExpectedDelay(e, now)) && !received.GetIsOverloaded() {
		p.delayRoseAt = now
	}
	p.delay = delay
	if lag := min(time.Duration(received.GetLagMs())*time.Millisecond, maxReportedDelay); lag != p.lag {
		p.lag, r.rankedAt = lag, time.Time{}
	}
	p.isStalled, p.isOverloaded, p.receivedAt = received.GetIsStalled(), received.GetIsOverloaded(), now
	if !e.probedAt.IsZero() {
		p.observedAt = e.probedAt
		p.horizon = selectLaterTime(p.horizon, e.probedAt.Add(r.getRoundTrip(e.member.Site)/2-addTolerance(p.delay)))
	}
}

// getExpectedDelay returns the delay that e would probably report now, or 0 if it has no stream.
func (r *Router) getExpectedDelay(e *Endpoint, now time.Time) time.Duration {
	if e.stream == nil {
		return 0
	}
	p := &e.stream.report
	switch {
	case now.Sub(p.receivedAt) > scoreMemory:
		return 0
	case r.timelyAt.After(p.receivedAt) && p.delay >= timelyLatency:
		return 0
	}
	return p.delay
}

// queryLoad asks e for a report at queryAt, or as soon after it as the last query allows. It returns the time at which to call it again, or zero.
func (r *Router) queryLoad(e *Endpoint, queryAt, now time.Time) time.Time {
	p := &e.stream.report
	if !e.probedAt.IsZero() { // the answer causes a tick
		return time.Time{}
	}
	if queryAt = selectLaterTime(queryAt, p.queriedAt.Add(addTolerance(p.delay)-p.delay)); now.Before(queryAt) {
		return queryAt
	}
	e.sendProbe(now)
	return time.Time{}
}
