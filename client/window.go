package client

import (
	"context"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/internal/failover"
)

// window is a failover.Window that is safe for concurrent use.
type window struct {
	// mutex is not the client's, since the calls of an overload would queue
	// for that ahead of the goroutines that send and receive.
	mutex sync.Mutex
	slots failover.Window
}

func (w *window) Release(route *failover.Call, now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.slots.Release(route, now)
}

// acquireSlot waits until the window admits call. After an error the call holds no slot.
func (w *window) acquireSlot(ctx context.Context, call *call) error {
	w.mutex.Lock()
	hasSlot := w.slots.Acquire(&call.route)
	w.mutex.Unlock()
	if hasSlot {
		return nil
	}
	select {
	case <-call.wakeup:
	case <-ctx.Done():
	}
	w.mutex.Lock()
	hasSlot = w.slots.StopWaiting(&call.route)
	w.mutex.Unlock()
	err := context.Cause(ctx)
	if err != nil && hasSlot {
		w.Release(&call.route, time.Now())
	}
	return err
}
