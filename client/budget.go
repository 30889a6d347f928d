package client

import (
	"math"
	"time"
)

const (
	// baseBurst gets one call past ten faulty members. The rest of a burst is in
	// proportion to the client's rate, because a thousand clients with little to
	// send may each be spending theirs.
	baseBurst    = 20
	burstPerCall = 3
	// maxOverspend bounds the excess of spent over a capacity that has shrunk. It is more
	// than the capacity of a slow client falls between two calls.
	maxOverspend = 2 * burstPerCall

	// In the long run, extra attempts are a tenth of the calls plus one a second.
	refillPerCall   = 0.1
	refillPerSecond = 1
	// refillPerTimelyCall is for a call that succeeded before a hedge was due, which a slow council does not allow.
	refillPerTimelyCall = 0.4
	// refillPerRecovery is for a success while no call is being shed. It makes
	// the retries speed up once an overload has ended.
	refillPerRecovery = 2
)

// budget is a leaky bucket that keeps hedges, retries and reconnections from
// multiplying the load on a council that is already slow.
type budget struct {
	// maxBurst bounds the part of a burst beyond baseBurst.
	maxBurst float64

	spent float64
	// callRate is a moving average of the calls per second.
	callRate  float64
	updatedAt time.Time
}

func (b *budget) advanceTo(now time.Time) {
	seconds := now.Sub(b.updatedAt).Seconds()
	b.spent, b.callRate, b.updatedAt = max(b.spent-seconds*refillPerSecond, 0), b.callRate*math.Exp(-seconds), now
	// Otherwise a burst at a high rate would leave no budget for minutes at a low one.
	b.spent = min(b.spent, b.getCapacity()+maxOverspend)
}

func (b *budget) getCapacity() float64 { return baseBurst + min(burstPerCall*b.callRate, b.maxBurst) }

// recordCall counts a call toward the rate, and refills the budget by amount.
func (b *budget) recordCall(now time.Time, amount float64) {
	b.advanceTo(now)
	b.refill(amount)
	b.callRate++
}

func (b *budget) refill(amount float64) { b.spent = max(b.spent-amount, 0) }

// spend reports whether amount was available.
func (b *budget) spend(now time.Time, amount float64) bool {
	b.advanceTo(now)
	if b.spent+amount > b.getCapacity() {
		return false
	}
	b.spent += amount
	return true
}
