package client

import (
	"container/list"
	"context"
	"sync"
)

// maxActiveCallCount bounds the calls that are at members or on their way. It
// carries 30,000 requests/s at a latency of 60 ms.
const maxActiveCallCount = 2048

// window admits calls. Without it, an overloaded client would copy its whole
// backlog to another member at each failover. The newest call goes first, so
// that latency is normal as soon as an overload ends, whatever the backlog.
type window struct {
	mutex       sync.Mutex
	activeCount int
	// waiting holds a channel for each call, which is closed to admit it.
	waiting list.List
}

// acquire waits for a slot.
func (w *window) acquire(ctx context.Context) error {
	w.mutex.Lock()
	if w.activeCount < maxActiveCallCount {
		w.activeCount++
		w.mutex.Unlock()
		return nil
	}
	admitted := make(chan struct{})
	element := w.waiting.PushFront(admitted)
	w.mutex.Unlock()
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	select {
	case <-admitted:
		w.releaseLocked()
	default:
		w.waiting.Remove(element)
	}
	return context.Cause(ctx)
}

func (w *window) release() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.releaseLocked()
}

func (w *window) releaseLocked() {
	if newest := w.waiting.Front(); newest != nil {
		admitted, _ := w.waiting.Remove(newest).(chan struct{})
		close(admitted)
	} else {
		w.activeCount--
	}
}
