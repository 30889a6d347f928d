package client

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
func (c *Client) recordServed(call *call) {
	first := call.attempts[0]
	if call.startedAt.After(c.router.servedStartedAt) {
		c.router.servedStartedAt = call.startedAt
	}
	if e := first.endpoint; len(call.attempts) == 1 && first.sentAt.After(e.servedSentAt) {
		e.servedSentAt, e.isLagging, e.isOvertaken = first.sentAt, false, false
	}
}

// updateLag judges a ready member by its oldest call that is newer than all that it has served.
func (c *Client) updateLag(e *endpoint, now time.Time) {
	oldestAt := now
	for _, open := range e.stream.unanswered {
		if open.sentAt.After(e.servedSentAt) && open.sentAt.Before(oldestAt) {
			oldestAt = open.sentAt
		}
	}
	latency := max(c.probe.getCouncilDelay(now), minHedgeDelay)
	if !c.isBusy() { // a few calls may all be of principals with a backlog
		latency = max(latency, c.router.getPeakSilence(now))
	}
	e.isLagging = now.Sub(oldestAt) > lagFactor*latency+c.getRoundTrip(e.member.Site)
	if e.isOvertaken = e.isLagging && c.router.servedStartedAt.Sub(oldestAt) > lagFactor*minHedgeDelay; e.isOvertaken {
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
