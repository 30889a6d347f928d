package enforce

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// A redemption that times out may have used its approval. So a burst waits before anything is
// sent, where a refusal costs nothing, and does not slow down the redemptions in progress.
const (
	// maxActiveRedemptionCount carries 7,000 redemptions a second on a national network, and needs under a second of one core.
	maxActiveRedemptionCount  = 512
	maxWaitingRedemptionCount = 4096
)

// ErrBusy means that the guard has too many redemptions in progress. Nothing was redeemed.
var ErrBusy = errors.New("too many redemptions are in progress; the approval is unused, so retry")

type redemptionLimiter struct {
	// slots has an element for each redemption in progress.
	slots        chan struct{}
	waitingCount atomic.Int64
}

func newRedemptionLimiter() *redemptionLimiter {
	return &redemptionLimiter{slots: make(chan struct{}, maxActiveRedemptionCount)}
}

// acquireSlot waits for at most half of the time until the deadline of ctx, so that the redemption has the other half.
func (l *redemptionLimiter) acquireSlot(ctx context.Context) error {
	select {
	case l.slots <- struct{}{}:
		return nil
	default:
	}
	defer l.waitingCount.Add(-1)
	if l.waitingCount.Add(1) > maxWaitingRedemptionCount {
		return fmt.Errorf("%w (%d are waiting)", ErrBusy, maxWaitingRedemptionCount)
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	select {
	case l.slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w (%w)", ErrBusy, context.Cause(ctx))
	}
}

func (l *redemptionLimiter) releaseSlot() { <-l.slots }
