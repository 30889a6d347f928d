package wait

import (
	"math/rand/v2"
	"time"
)

// Backoff is a retry delay that starts at Initial and doubles with each retry, up to Max.
type Backoff struct {
	Initial, Max time.Duration
}

// ComputeDelay returns min(Initial * 2^retryCount, Max). It does not overflow for any retryCount.
func (b Backoff) ComputeDelay(retryCount int) time.Duration {
	shift := max(retryCount, 0)
	if b.Initial > b.Max>>shift {
		return b.Max
	}
	return b.Initial << shift
}

// DrawDelay returns ComputeDelay with up to half of it removed at random, so
// that callers that failed together do not retry together.
func (b Backoff) DrawDelay(retryCount int) time.Duration {
	delay := b.ComputeDelay(retryCount)
	return delay - rand.N(delay/2+1)
}
