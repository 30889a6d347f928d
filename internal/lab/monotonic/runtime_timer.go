package monotonic

import (
	"net"
	"os"
	"sync/atomic"
	"time"
)

// RuntimeTimer is a wait that Close and SetReadDeadline can interrupt. It sleeps in
// short steps, up to 1 ms too long in an idle process, and needs no file descriptor.
type RuntimeTimer struct {
	isClosed atomic.Bool
	deadline atomic.Pointer[time.Time]
}

// Close ends the current wait and all later ones.
func (t *RuntimeTimer) Close() error {
	t.isClosed.Store(true)
	return nil
}

// SetReadDeadline ends waits at deadline, unless it is zero.
func (t *RuntimeTimer) SetReadDeadline(deadline time.Time) error {
	t.deadline.Store(&deadline)
	return nil
}

// WaitUntil returns at due. When interrupted, it returns the error that a socket would.
func (t *RuntimeTimer) WaitUntil(due Instant) error {
	for due > Now() {
		if t.isClosed.Load() {
			return net.ErrClosed
		}
		if deadline := t.deadline.Load(); deadline != nil && !deadline.IsZero() && time.Now().After(*deadline) {
			return os.ErrDeadlineExceeded
		}
		time.Sleep(min(time.Duration(due-Now()), 5*time.Millisecond))
	}
	return nil
}
