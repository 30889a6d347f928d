// Package wait has the context-aware sleep, the backoff and the wake-up signal
// that the standard library lacks.
package wait

import (
	"context"
	"time"
)

// Sleep waits for duration. If ctx ends first, it returns the context's cause.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Signal wakes one goroutine, which receives from it. Notifications that have
// not been received yet are merged into one.
type Signal chan struct{}

// NewSignal returns a Signal with no unreceived notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify wakes the receiver. It never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}
