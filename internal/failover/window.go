package failover

import "time"

// maxActiveCallCount bounds the submissions that are at members or on their way.
// It carries 30,000 requests/s at a latency of 60 ms.
const maxActiveCallCount = 2048

// minBacklogCallCount calls that have waited may be active at any latency, so that new calls do not starve them.
const minBacklogCallCount = 64

// A call that has waited gets no slot if the time to its deadline is less than both its wait and minRemainingTime.
const minRemainingTime = 500 * time.Millisecond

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
	if hasSucceeded := call.growthFactor > 0; hasSucceeded {
		selectCall = getFirstCall
		w.reservedCount = min(max(w.reservedCount+1-call.growthFactor, 0), maxActiveCallCount)
	}
	for w.hasRoomForBacklog() {
		next := w.waiting.pop(selectCall)
		if next == nil {
			return
		}
		if next.isDueWithin(min(now.Sub(next.startedAt), minRemainingTime), now) {
			continue
		}
		w.admit(next)
		w.backlogCount++
		next.startedAt, next.hasWaited = now, true
		next.caller.Wake()
	}
}

func (w *Window) hasRoomForBacklog() bool {
	freeCount := maxActiveCallCount - w.CountActive()
	return freeCount > int(w.reservedCount) || freeCount > 0 && w.backlogCount < minBacklogCallCount
}

// Acquire gives call a slot, or else reports false. Release wakes the call when it gets one, unless it is too near its deadline.
func (w *Window) Acquire(call *Call) bool {
	if !w.admits(call.principal, maxActiveCallCount) {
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
