package replica

import (
	"time"

	"golang.org/x/time/rate"
)

// byteRate is a sustained rate in bytes per second, and the duration at that rate which makes a burst.
type byteRate struct {
	perSecond int
	burst     time.Duration
}

// byteBudget is a rate.Limiter on the replica's monotonic time. A message may
// overdraw it, so that none is too large. Its zero value is a full budget.
type byteBudget struct{ limiter *rate.Limiter }

// spend charges byteCount, and returns how far the spending is ahead of limit.
// Every call on one budget must pass the same limit.
func (b *byteBudget) spend(now time.Duration, byteCount int, limit byteRate) (lead time.Duration) {
	at, burstSize := time.Unix(0, int64(now)), int(limit.burst.Seconds()*float64(limit.perSecond))
	if b.limiter == nil {
		b.limiter = rate.NewLimiter(rate.Limit(limit.perSecond), burstSize)
	}
	for ; byteCount > 0; byteCount -= burstSize {
		b.limiter.ReserveN(at, min(byteCount, burstSize))
	}
	return time.Duration((float64(burstSize) - b.limiter.TokensAt(at)) / float64(limit.perSecond) * float64(time.Second))
}

// trySpend is spend, unless the burst is used up.
func (b *byteBudget) trySpend(now time.Duration, byteCount int, limit byteRate) bool {
	if b.spend(now, 0, limit) >= limit.burst {
		return false
	}
	b.spend(now, byteCount, limit)
	return true
}
