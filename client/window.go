package client

import (
	"context"
	"time"
)

// maxActiveCallCount bounds the submissions that are at members or on their way.
// It carries 30,000 requests/s at a latency of 60 ms.
const maxActiveCallCount = 2048

// window admits submissions. Without it, an overloaded client would copy its
// whole backlog to another member at each failover. The newest call goes first, so
// that latency is normal as soon as an overload ends, whatever the backlog.
type window struct {
	activeCount int
	// activeCounts is indexed by principal, and has no zeros.
	activeCounts map[string]int
	waiting      fairQueue
}

// hasRoom lets a principal below its equal share into a second window, so that
// it does not wait for the calls of one that filled the first.
func (w *window) hasRoom(principal string) bool {
	return w.activeCount < maxActiveCallCount ||
		w.activeCount < 2*maxActiveCallCount && w.activeCounts[principal] < maxActiveCallCount/(len(w.activeCounts)+1)
}

func (w *window) admit(call *call) {
	call.hasSlot = true
	w.activeCount++
	w.activeCounts[call.principal]++
}

// release frees the call's slot, if it has one.
func (w *window) release(call *call) {
	if !call.hasSlot {
		return
	}
	call.hasSlot = false
	w.activeCount--
	if w.activeCounts[call.principal]--; w.activeCounts[call.principal] == 0 {
		delete(w.activeCounts, call.principal)
	}
	if w.activeCount >= maxActiveCallCount {
		return
	}
	if next := w.waiting.pop(nil); next != nil {
		w.admit(next)
		next.startedAt = time.Now()
		next.wakeup.Notify()
	}
}

// acquireSlot waits until the window admits call. After an error the call may still hold a slot.
func (c *Client) acquireSlot(ctx context.Context, call *call) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.window.hasRoom(call.principal) {
		c.window.admit(call)
		return nil
	}
	c.window.waiting.push(call, true)
	c.mutex.Unlock()
	select {
	case <-call.wakeup:
	case <-ctx.Done():
	}
	c.mutex.Lock()
	c.window.waiting.remove(call)
	return context.Cause(ctx)
}
