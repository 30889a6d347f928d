package failover

import (
	"container/list"
	"time"
)

// The pause after a tick grows with its work, so the client's CPU time does not grow with its backlog.
const (
	// tickPauseDivisor is the inverse of the precision of the ticks, relative to the usual latency.
	tickPauseDivisor  = 16
	minTickPause      = time.Millisecond
	tickPausePerCall  = 2 * time.Microsecond
	tickPausePerQueue = 20 * time.Microsecond
)

// ticker is the state of the client's only timer.
type ticker struct {
	// tickAt is the time at which the driver will call Tick, or zero.
	tickAt      time.Time
	pausedUntil time.Time
}

// selectEarlierTime takes zero for never.
func selectEarlierTime(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

func selectLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (r *Router) hasCalls() bool { return r.timelyCalls.Len() > 0 || r.lateCalls.backlogs.Len() > 0 }

// scheduleTick has Tick run at dueAt or sooner, unless dueAt is zero.
func (r *Router) scheduleTick(dueAt, now time.Time) {
	if dueAt.IsZero() || r.isClosed || !r.hasCalls() {
		return
	}
	dueAt = selectLaterTime(dueAt, r.pausedUntil)
	if r.tickAt.IsZero() || dueAt.Before(r.tickAt) {
		r.tickAt = dueAt
		r.driver.ScheduleTick(max(dueAt.Sub(now), 0))
	}
}

func (r *Router) stopTicks() {
	if !r.tickAt.IsZero() {
		r.tickAt = time.Time{}
		r.driver.CancelTick()
	}
}

func (r *Router) markLate(call *Call) {
	if call.timelyElement != nil {
		r.StopCopies(call)
		r.lateCalls.push(call)
	}
}

// Tick takes the expiry of the timer of Driver.ScheduleTick.
func (r *Router) Tick(now time.Time) {
	r.tickAt = time.Time{}
	if r.isClosed || !r.hasCalls() {
		return
	}
	dueAt := now.Add(maxBackoff)
	for r.timelyCalls.Len() > 0 {
		oldest := getFirstCall(&r.timelyCalls)
		if lateAt := oldest.startedAt.Add(r.getLateAge()); now.Before(lateAt) {
			dueAt = lateAt
			break
		}
		r.markLate(oldest)
	}
	r.MaintainPool(now)
	dueAt = selectEarlierTime(dueAt, r.checkLiveness(now))
	r.rankMembers(now)
	for _, e := range r.endpoints {
		if e.stream != nil {
			dueAt = selectEarlierTime(dueAt, e.stream.releaseQueue(now))
		} else if e.isPooled && now.Before(e.retryAt) {
			dueAt = selectEarlierTime(dueAt, e.retryAt)
		}
	}
	pause, servedPrincipals := minTickPause+min(r.usualLatency/tickPauseDivisor, timelyLatency/2), []string(nil)
	var oldestStart time.Time
	for principal, calls := range r.lateCalls.backlogs.All() {
		if oldest := getFirstCall(calls); oldest.isSubmission() {
			oldestStart = selectEarlierTime(oldestStart, oldest.startedAt)
		}
		nextAt, hasCopied := r.visitLateCalls(principal, calls, now)
		if hasCopied {
			servedPrincipals = append(servedPrincipals, principal)
		}
		dueAt = selectEarlierTime(dueAt, nextAt)
		pause += tickPausePerQueue + tickPausePerCall*time.Duration(calls.Len())
	}
	for _, principal := range servedPrincipals {
		r.lateCalls.backlogs.EndTurn(principal)
	}
	if !oldestStart.IsZero() {
		dueAt = selectEarlierTime(dueAt, r.completePool(oldestStart, now))
	}
	r.pausedUntil = now.Add(pause)
	r.scheduleTick(dueAt, now)
}

// visitLateCalls advances the calls of one principal, oldest first, and returns when they next need a tick.
func (r *Router) visitLateCalls(principal string, calls *list.List, now time.Time) (dueAt time.Time, hasCopied bool) {
	copier := r.newCopier(principal, now)
	for element := calls.Front(); element != nil; element = element.Next() {
		call := getCall(element)
		dueAt = selectEarlierTime(dueAt, r.routeCall(call, now))
		copier.visitCall(call)
	}
	return selectEarlierTime(dueAt, copier.dueAt), copier.hasCopied
}
