package failover

import (
	"math"
	"time"
)

// maxActiveCallCount bounds the submissions that are at members or on their way.
// It carries 30,000 requests/s at a latency of 60 ms.
const maxActiveCallCount = 2048

// minBacklogCallCount calls that have waited may be active at any latency, so that new calls do not starve them.
const minBacklogCallCount = 64

// While its whole pool answers late, a client has as many calls active as succeed in overloadLatency and the council's delay, and at least
// minActiveCallCount. The queues of a thousand clients then add up to about overloadLatency. Otherwise every call would time out in them.
const (
	overloadLatency    = 500 * time.Millisecond
	minActiveCallCount = 4
	// successDecay is the factor by which the estimate of the successes may fall in each overloadLatency, so that a stall does not close the window.
	successDecay = 0.75
)

// Window admits submissions. Without it, an overloaded client would copy its
// whole backlog to another member at each failover. A new call takes any free slot. The calls
// that wait get only as many as keep the council's queue short, so that latency is normal soon after an overload, whatever the backlog.
//
// It shares no state with the Router, so a driver can give it a lock of its own. The zero value is empty.
type Window struct {
	shares
	waiting fairQueue
	// backlogCount counts the active calls that have waited.
	backlogCount int
	// reservedCount is the number of slots that only new calls may take.
	reservedCount float64

	// hasOverloadBacklog reports that calls have waited since an overload. Many clients may have such a backlog,
	// so each may then have only as many of those calls active as new ones, in place of minBacklogCallCount.
	hasOverloadBacklog bool
	// overloadedUntil ends the lower limit of an overload.
	overloadedUntil time.Time
	// Until then, a call gets no slot within minRemainingTime of its deadline.
	minRemainingTime time.Duration
	councilDelay     time.Duration
	// successCount counts the successes in the period of overloadLatency from periodStart. peakSuccessCount is the highest of the earlier periods, after successDecay.
	periodStart                    time.Time
	successCount, peakSuccessCount float64
}

// MarkOverloaded reports that the whole pool answers late, and that calls take about latency, of which councilDelay is not the client's.
func (w *Window) MarkOverloaded(latency, councilDelay time.Duration, now time.Time) {
	w.overloadedUntil, w.minRemainingTime = now.Add(overloadLatency/2), min(2*latency, 2*overloadLatency)
	w.councilDelay = councilDelay
}

// updateLimit returns the number of slots.
func (w *Window) updateLimit(now time.Time) int {
	if periodCount := now.Sub(w.periodStart) / overloadLatency; periodCount > 0 {
		w.peakSuccessCount = max(w.successCount, w.peakSuccessCount*successDecay) * math.Pow(successDecay, float64(periodCount-1))
		w.periodStart, w.successCount = now, 0
	}
	if !now.Before(w.overloadedUntil) {
		w.hasOverloadBacklog = w.hasOverloadBacklog && w.waiting.backlogs.Len() > 0
		return maxActiveCallCount
	}
	servedCount := max(w.successCount, w.peakSuccessCount) * (1 + w.councilDelay.Seconds()/overloadLatency.Seconds())
	limit := min(max(int(servedCount), minActiveCallCount), maxActiveCallCount)
	w.hasOverloadBacklog, w.reservedCount = true, float64(maxActiveCallCount-limit)
	return limit
}

// CountActive returns the number of calls that hold a slot.
func (w *Window) CountActive() int { return w.activeCount }

func (w *Window) admit(call *Call) {
	call.hasSlot = true
	w.add(call.principal)
}

// Release frees the call's slot, if it has one, and wakes the waiting calls that it admits.
func (w *Window) Release(call *Call, now time.Time) {
	if !call.hasSlot {
		return
	}
	call.hasSlot = false
	w.remove(call.principal)
	if call.hasWaited {
		w.backlogCount--
	}
	// The oldest calls may be about to time out. If each passed its slot to the next, the window would limit nothing.
	selectCall := getLastCall
	w.updateLimit(now)
	if hasSucceeded := call.growthFactor > 0; hasSucceeded {
		w.successCount++
		if !now.Before(w.overloadedUntil) {
			selectCall = getFirstCall
		}
		w.reservedCount = min(max(w.reservedCount+1-call.growthFactor, 0), maxActiveCallCount)
	}
	for w.hasRoomForBacklog() {
		next := w.waiting.pop(selectCall)
		if next == nil {
			return
		}
		if w.isTooLate(next, now) || next.isDueWithin(min(now.Sub(next.startedAt), overloadLatency), now) {
			continue
		}
		w.admit(next)
		w.backlogCount++
		next.startedAt, next.hasWaited = now, true
		next.caller.Wake()
	}
}

func (w *Window) hasRoomForBacklog() bool {
	freeCount, minCount := maxActiveCallCount-w.CountActive(), minBacklogCallCount
	if w.hasOverloadBacklog {
		minCount = min(max(w.activeCount-w.backlogCount, 1), minCount)
	}
	return freeCount > int(w.reservedCount) || freeCount > 0 && w.backlogCount < minCount
}

// isTooLate reports that call would probably time out in the overload, after it had used the capacity of one that would not.
func (w *Window) isTooLate(call *Call, now time.Time) bool {
	return now.Before(w.overloadedUntil) && call.isDueWithin(w.minRemainingTime, now)
}

// Acquire gives call a slot, or else reports false. Release wakes the call when it gets one, unless it is too near its deadline.
func (w *Window) Acquire(call *Call) bool {
	limit := w.updateLimit(call.startedAt)
	if w.isTooLate(call, call.startedAt) {
		return false
	}
	if !w.admits(call.principal, limit) {
		w.waiting.push(call)
		return false
	}
	w.admit(call)
	return true
}

// StopWaiting takes a call that Acquire has queued out of the queue, and reports whether it has got a slot.
func (w *Window) StopWaiting(call *Call) (hasSlot bool) {
	w.waiting.remove(call)
	return call.hasSlot
}
