package monotonic

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/transport/nonblock"
)

// Timer is a precise wait that Close and SetReadDeadline can interrupt (journal/wan-emulation.md).
type Timer struct{ *nonblock.Timer }

// NewTimer returns a timer, which the caller must close.
func NewTimer() (*Timer, error) {
	timer, err := nonblock.NewTimer()
	if err != nil {
		return nil, err
	}
	return &Timer{timer}, nil
}

// WaitUntil returns at due. When interrupted, it returns the error that a socket would.
func (t *Timer) WaitUntil(due Instant) error {
	for due > 0 && due > Now() {
		t.Reset(time.Duration(due - Now()))
		if err := t.Wait(); err != nil {
			return err
		}
	}
	return nil
}
