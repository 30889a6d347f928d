//go:build !linux

package nonblock

import (
	"net"
	"sync"
	"time"
)

// Timer is a runtime timer on this system.
type Timer struct {
	timer     *time.Timer
	closed    chan struct{}
	closeOnce sync.Once
}

// NewTimer returns a timer that is not armed. The caller must close it.
func NewTimer() (*Timer, error) {
	t := &Timer{timer: time.NewTimer(time.Hour), closed: make(chan struct{})}
	t.timer.Stop()
	return t, nil
}

// Reset makes the timer expire once, after duration, and discards an expiry that Wait has not returned.
func (t *Timer) Reset(duration time.Duration) { t.timer.Reset(duration) }

// Wait returns at the next expiry, or net.ErrClosed after Close.
func (t *Timer) Wait() error {
	select {
	case <-t.timer.C:
		return nil
	case <-t.closed:
		return net.ErrClosed
	}
}

// Close ends the current Wait and all later ones.
func (t *Timer) Close() error {
	t.closeOnce.Do(func() { close(t.closed) })
	return nil
}
