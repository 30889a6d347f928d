package logserver

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Costs and rates are in bytes, or in the bytes that take as much CPU to send.
const (
	// storedTileCost is the cost of a request that reads a few stored hashes.
	storedTileCost = 16 << 10
	// decodedTileCost is the cost of a request that decompresses and hashes a frame.
	decodedTileCost = 128 << 10

	// The rate is idleRate up to idleGrowth new entries a second, and falls in
	// inverse proportion to the growth above that, down to busyRate.
	idleRate   = 1 << 30
	busyRate   = 4 << 20
	idleGrowth = 5

	burstSize = 1 << 20
	// maxThrottleDelay bounds the queue: a request that would wait longer is refused.
	maxThrottleDelay = 5 * time.Second
	// A sample of the growth covers at least minSamplePeriod. One that covers more
	// than maxSamplePeriod could hide a recent burst, so all its growth counts as
	// recent.
	minSamplePeriod = 250 * time.Millisecond
	maxSamplePeriod = 2 * time.Second
)

// throttle limits bulk reads, the more tightly the more requests the council is
// deciding. It samples the growth of the log when it is used.
type throttle struct {
	limiter    *rate.Limiter
	getLogSize func() uint64

	mutex       sync.Mutex
	sampledAt   time.Time
	sampledSize uint64
}

func newThrottle(getLogSize func() uint64) *throttle {
	return &throttle{limiter: rate.NewLimiter(busyRate, burstSize), getLogSize: getLogSize, sampledAt: time.Now(), sampledSize: getLogSize()}
}

func (t *throttle) updateRate() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	period := time.Since(t.sampledAt)
	if period < minSamplePeriod {
		return
	}
	logSize := t.getLogSize()
	growth := float64(logSize-t.sampledSize) / min(period, maxSamplePeriod).Seconds()
	t.sampledAt, t.sampledSize = time.Now(), logSize
	t.limiter.SetLimit(rate.Limit(max(busyRate, idleRate*idleGrowth/max(growth, idleGrowth))))
}

// wait blocks until cost is available, and reports false if that takes too long.
func (t *throttle) wait(ctx context.Context, cost int) bool {
	t.updateRate()
	ctx, cancel := context.WithTimeout(ctx, maxThrottleDelay)
	defer cancel()
	return t.limiter.WaitN(ctx, cost) == nil
}

// charge spends a cost that was not known in advance, and delays later requests.
func (t *throttle) charge(cost int) {
	for ; cost > 0; cost -= burstSize {
		t.limiter.ReserveN(time.Now(), min(cost, burstSize))
	}
}
