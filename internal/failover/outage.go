package failover

import "time"

// When a site is cut off, its clients lose most of their pool, and regain it together. Every call that has waited meanwhile
// is then overdue at every member, and its copies would multiply the backlog by the size of the pool.

const (
	// The calls of an outage are retried in their order, replaySpeedFactor times as fast as they began. One site of five then at most doubles
	// the council's load. The windows alone would raise it until the council is slow, which delays the other sites' calls too.
	replaySpeedFactor = 5
	// maxReplayedAge is the age from which a call does not wait for that.
	maxReplayedAge = 30 * time.Second
)

// outage is the latest period in which a member that the client needed was missing.
type outage struct {
	// endedAt is zero while the outage lasts.
	startedAt, endedAt time.Time
}

// isMissing also covers a client that is cut off from all members, which takes none for frozen.
func (e *Endpoint) isMissing(now time.Time) bool {
	return !e.isUsable() || !e.probedAt.IsZero() && now.Sub(selectLaterTime(e.probedAt, e.respondedAt)) >= spareAge
}

// updateOutage precedes the copies of each tick. The end of an outage causes one.
func (r *Router) updateOutage(e *Endpoint, now time.Time) {
	isOngoing := !e.outage.startedAt.IsZero() && e.outage.endedAt.IsZero()
	switch isMissing := e.isMissing(now); {
	case isOngoing && !isMissing:
		e.outage.endedAt = now
		r.scheduleReplay(e.outage)
	case !isOngoing && isMissing && (e.isPooled || e.stream != nil):
		e.outage = outage{startedAt: now}
	}
}

// scheduleReplay sets Call.replayAt, only once, so that faulty members cannot postpone a call repeatedly.
func (r *Router) scheduleReplay(ended outage) {
	oldestStart := ended.endedAt
	for _, calls := range r.lateCalls.backlogs.All() {
		if oldest := getFirstCall(calls); oldest.isSubmission() {
			oldestStart = selectEarlierTime(oldestStart, oldest.startedAt)
		}
	}
	oldestStart = selectLaterTime(oldestStart, ended.endedAt.Add(-maxReplayedAge))
	for _, calls := range r.lateCalls.backlogs.All() {
		for element := calls.Front(); element != nil; element = element.Next() {
			if call := getCall(element); call.replayAt.IsZero() && ended.hasDelayed(call) {
				call.replayAt = ended.endedAt.Add(call.startedAt.Sub(oldestStart) / replaySpeedFactor)
			}
		}
	}
}

// hasDelayed reports that an ordinary call has waited for waitBound of the outage, which has ended.
// A faulty member can fake one, but that withholds copies only from itself.
func (o *outage) hasDelayed(call *Call) bool {
	return !call.isUrgent && !o.endedAt.IsZero() && o.endedAt.Sub(selectLaterTime(o.startedAt, call.startedAt)) >= waitBound
}
