package failover

import "time"

const (
	// lagFactor is the multiple of the council's latency after which a member lags.
	lagFactor = 2
	// distrustDuration is the time for which a member that was overtaken is avoided.
	distrustDuration = 30 * time.Second
)

// lag finds a member that forwards late or never while the council is slow. Such a member is not silent,
// since it answers the calls that others forward, and its penalties end with every slow period.
type lag struct {
	// servedSentAt is the send time of the newest successful call that only this member had.
	// An honest member holds older ones of a principal with a backlog, so those do not count.
	servedSentAt time.Time
	// isLagging sends new calls elsewhere, which costs nothing. If those succeed first, the member isOvertaken.
	isLagging, isOvertaken    bool
	judgedAt, distrustedUntil time.Time
}

// recordServed takes a submission that has succeeded.
func (r *Router) recordServed(call *Call) {
	first := call.attempts[0]
	if call.startedAt.After(r.selector.servedStartedAt) {
		r.selector.servedStartedAt = call.startedAt
	}
	if e := first.endpoint; len(call.attempts) == 1 && first.sentAt.After(e.servedSentAt) {
		e.servedSentAt, e.isLagging, e.isOvertaken = first.sentAt, false, false
	}
}

// updateLag judges a ready member by its oldest call that is newer than all that it has served.
func (r *Router) updateLag(e *Endpoint, now time.Time) {
	oldestAt := now
	for open := range e.stream.unanswered.all {
		if open.sentAt.After(e.servedSentAt) && open.sentAt.Before(oldestAt) {
			oldestAt = open.sentAt
		}
	}
	latency := max(r.probe.getCouncilDelay(now), minHedgeDelay)
	if !r.isBusy() { // a few calls may all be of principals with a backlog
		latency = max(latency, r.selector.getPeakSilence(now))
	}
	e.isLagging = now.Sub(oldestAt) > lagFactor*latency+r.getRoundTrip(e.member.Site)
	e.isOvertaken = e.isLagging && r.selector.servedStartedAt.Sub(oldestAt) > lagFactor*minHedgeDelay
	if e.isOvertaken {
		e.distrustedUntil = now.Add(distrustDuration)
	}
}

// computeLagScore outweighs a first penalty for a member that lags now. On a slow council honest
// members are overtaken at times too, so an earlier lag weighs little.
func (l *lag) computeLagScore(now time.Time) time.Duration {
	switch {
	case l.isLagging:
		return scoreMemory + maxHedgeDelay
	case now.Before(l.distrustedUntil):
		return lagFactor * minHedgeDelay
	}
	return 0
}
