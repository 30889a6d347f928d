package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// maxActiveCallCount bounds the submissions that are at members or on their way.
// It carries 30,000 requests/s at a latency of 60 ms.
const maxActiveCallCount = 2048

// minBacklogCallCount calls that have waited may be active at any latency, so that new calls do not starve them.
const minBacklogCallCount = 64

// window admits submissions. Without it, an overloaded client would copy its
// whole backlog to another member at each failover. A new call takes any free slot. The calls
// that wait get only as many as keep the council's queue short, so that latency is normal soon after an overload, whatever the backlog.
type window struct {
	// mutex guards the window and the calls' hasSlot and hasWaited. It is not the client's, since the calls of
	// an overload would queue for that ahead of the goroutines that send and receive.
	mutex       sync.Mutex
	activeCount atomic.Int64
	// activeCounts is indexed by principal, and has no zeros.
	activeCounts map[string]int
	waiting      fairQueue
	// backlogCount counts the active calls that have waited.
	backlogCount int
	// reservedCount is the number of slots that only new calls may take.
	reservedCount float64
}

func (w *window) countActive() int { return int(w.activeCount.Load()) }

// hasRoom lets a principal below its equal share into a second window, so that
// it does not wait for the calls of one that filled the first.
func (w *window) hasRoom(principal string) bool {
	return w.countActive() < maxActiveCallCount ||
		w.countActive() < 2*maxActiveCallCount && w.activeCounts[principal] < maxActiveCallCount/(len(w.activeCounts)+1)
}

func (w *window) admit(call *call) {
	call.hasSlot = true
	w.activeCount.Add(1)
	w.activeCounts[call.principal]++
}

// release frees the call's slot, if it has one.
func (w *window) release(call *call) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !call.hasSlot {
		return
	}
	call.hasSlot = false
	w.activeCount.Add(-1)
	if w.activeCounts[call.principal]--; w.activeCounts[call.principal] == 0 {
		delete(w.activeCounts, call.principal)
	}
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
		next := w.waiting.pop(nil, selectCall)
		if next == nil {
			return
		}
		w.admit(next)
		w.backlogCount++
		next.startedAt, next.hasWaited = time.Now(), true
		next.wakeup.Notify()
	}
}

func (w *window) hasRoomForBacklog() bool {
	freeCount := maxActiveCallCount - w.countActive()
	return freeCount > int(w.reservedCount) || freeCount > 0 && w.backlogCount < minBacklogCallCount
}

// acquireSlot waits until the window admits call. After an error the call holds no slot.
func (w *window) acquireSlot(ctx context.Context, call *call) error {
	w.mutex.Lock()
	if w.hasRoom(call.principal) {
		w.admit(call)
		w.mutex.Unlock()
		return nil
	}
	w.waiting.push(call, false)
	w.mutex.Unlock()
	select {
	case <-call.wakeup:
	case <-ctx.Done():
	}
	w.mutex.Lock()
	w.waiting.remove(call)
	hasSlot := call.hasSlot
	w.mutex.Unlock()
	err := context.Cause(ctx)
	if err != nil && hasSlot {
		w.release(call)
	}
	return err
}
