package cli

import (
	"context"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// timedKey measures the time that a key spends signing. That may be a user's
// confirmation in ssh-agent, so it does not count against --timeout.
type timedKey struct {
	certificate.RequestSigner

	mutex sync.Mutex
	// activeCount signatures have been in progress since activeSince.
	activeCount int
	activeSince time.Time
	signingTime time.Duration
}

func (k *timedKey) Sign(message []byte) ([64]byte, error) {
	k.updateSigningTime(1)
	defer k.updateSigningTime(-1)
	return k.RequestSigner.Sign(message)
}

func (k *timedKey) SignWithAssertion(message []byte) ([64]byte, *certificate.Assertion, error) {
	k.updateSigningTime(1)
	defer k.updateSigningTime(-1)
	return certificate.SignMessage(k.RequestSigner, message)
}

// updateSigningTime adds delta to activeCount, and returns the total time with a signature in progress.
func (k *timedKey) updateSigningTime(delta int) time.Duration {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	now := time.Now()
	if k.activeCount > 0 {
		k.signingTime += now.Sub(k.activeSince)
	}
	k.activeCount, k.activeSince = k.activeCount+delta, now
	return k.signingTime
}

// newContext returns a context that ends with the cause context.DeadlineExceeded
// when timeout has passed with no signature in progress.
func (k *timedKey) newContext(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	deadline := time.Now().Add(timeout - k.updateSigningTime(0))
	go func() {
		for remaining := timeout; remaining > 0; remaining = time.Until(deadline.Add(k.updateSigningTime(0))) {
			select {
			case <-time.After(max(remaining, time.Millisecond)):
			case <-ctx.Done():
				return
			}
		}
		cancel(context.DeadlineExceeded)
	}()
	return ctx, func() { cancel(nil) }
}
