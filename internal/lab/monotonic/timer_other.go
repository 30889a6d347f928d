//go:build !linux

package monotonic

// Timer is the most precise timer of this platform.
type Timer = RuntimeTimer

// NewTimer returns a timer, which the caller must close.
func NewTimer() (*Timer, error) { return new(Timer), nil }
