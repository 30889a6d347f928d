package mempool

import (
	"maps"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
)

// Every member receives and parses every batch. So a flood must wait at its origins, or be refused there.
const (
	// A principal adds nothing to the batches while overdueBlockCount blocks have passed over more than baseSize / 2 of its inputs.
	// Blocks, unlike time, do not pass in a stall or under a slow leader.
	overdueBlockCount = 3
	// An input that congestedBlockCount blocks have passed over shows a congestion, however fast they commit. No lone burst takes that many.
	congestedBlockCount = 32
	// A principal is throttled for throttleDuration after it was over its share, or was refused for that.
	throttleDuration = time.Second
	// throttledBatchInterval separates the small batches of principals at their limit, since each batch costs every member a signature.
	throttledBatchInterval = shareBurst
)

// principal is what the pool holds of one author.
type principal struct {
	// size is that of all its items. The others are parts of it.
	size, inlineSize, batchedSize, overdueSize int
	// charge is that of all its items, and reservedCharge that of the reserved ones.
	charge, reservedCharge int
	// committed measures its charges from all origins, and committedHere those that this pool held.
	committed, committedHere rateMeter

	// lastBatch is the last one that took an item of the principal.
	lastBatch *batch
	// checkedCommitCount is Pool.commitCount when a batched item of the principal last passed its check.
	checkedCommitCount int

	throttledUntil time.Duration
	// allowedRate is this origin's part of the principal's share, in units a second. It fills the token bucket credit, which limits a throttled principal.
	allowedRate, credit float64
	creditedAt          time.Duration
}

func (p *Pool) findOrAddPrincipal(name string) *principal {
	found := p.principals[name]
	if found == nil {
		found = new(principal)
		p.principals[name] = found
	}
	return found
}

func (p *principal) isThrottled(now time.Duration) bool { return now < p.throttledUntil }

func (p *Pool) throttle(now time.Duration, author *principal) {
	if !author.isThrottled(now) {
		author.credit, author.creditedAt = float64(max(2*author.getBurstSize()-author.charge, 0)), now
	}
	author.throttledUntil, p.shares.activeUntil = now+throttleDuration, now+throttleDuration
}

// updateAllowance scales what this origin has lately had committed by the ratio of the principal's share to its total rate.
// So the origins divide the share in proportion to their use, however many there are.
func (p *principal) updateAllowance(now, elapsed time.Duration, shareRate float64, debt int) {
	p.refill(now)
	p.committed.finishPeriod(elapsed)
	p.committedHere.finishPeriod(elapsed)
	// A throttled principal may get shareBurst ahead of its share, like any other. Its client leaves a part of the share
	// unused after each refusal, so the backlog of one that sends almost its share would otherwise never drain.
	catchUpRate := shareRate + max(state.MinPrincipalRate-float64(debt)/shareBurst.Seconds(), 0)
	// After a failover the principal has no use here yet, so one far below its share also gets what it leaves of half of that.
	failoverRate := catchUpRate / 2
	if p.overdueSize > 0 { // it has no debt only because the blocks pass over it
		failoverRate = shareRate / 2
	}
	p.allowedRate = max(p.committedHere.rate*catchUpRate/max(p.committed.rate, 1), failoverRate-p.committed.rate)
}

// getWindow returns what the principal may have in batches, by its recent rate. A leader can make commits slow, so stall extends that for a light principal.
func (p *principal) getWindow(stall time.Duration) int {
	rate := p.committedHere.rate
	return int(max(rate*shareBurst.Seconds(), min(rate*(shareBurst+stall).Seconds(), state.MinPrincipalRate*shareBurst.Seconds())))
}

func (p *principal) getBurstSize() int { return int(p.allowedRate * shareBurst.Seconds()) }

// isAtLimit reports that the principal uses up its allowance. One that is throttled for a catch-up, and sends less, does not.
func (p *principal) isAtLimit(now time.Duration) bool {
	return p.isThrottled(now) && p.credit < float64(p.getBurstSize())/2
}

// isUsingAllowance is false once a flood has ended. Its allowance then grows faster than its credit, so isAtLimit still holds.
func (p *principal) isUsingAllowance() bool { return 2*p.committedHere.rate >= p.allowedRate }

// getHeldLimit returns what the pool may hold of a throttled principal. One within its allowance also has what it sends during stall.
func (p *principal) getHeldLimit(now, stall time.Duration) int {
	if p.isAtLimit(now) {
		return p.getBurstSize()
	}
	return 2*p.getBurstSize() + int(p.allowedRate*stall.Seconds())
}

func (p *principal) refill(now time.Duration) {
	p.credit, p.creditedAt = min(p.credit+p.allowedRate*(now-p.creditedAt).Seconds(), float64(p.getBurstSize())), now
}

// chargeCredit reports whether the principal of added may submit it. One that holds nothing always may, so that it can move to another origin.
func (p *Pool) chargeCredit(now time.Duration, added *item) bool {
	author := added.principal
	if !author.isThrottled(now) || added.isExempt(added.charge) {
		return true
	}
	author.refill(now)
	if author.size > 0 && (author.credit <= 0 || author.charge > author.getHeldLimit(now, p.shares.stall)) {
		p.throttle(now, author)
		return false
	}
	author.credit = max(author.credit, 0) - float64(added.charge)
	return true
}

// isExempt reports one of the few reserved inputs that the principal's backlog must not keep out. added is 0 if the pool holds the item, and otherwise its charge.
func (i *item) isExempt(added int) bool {
	return i.input.Request() == nil || i.isReserved && i.principal.reservedCharge+added <= max(baseSize, i.charge)
}

// shedPrincipals refuses the newest inputs of each throttled principal that holds over twice its burst and over getHeldLimit, down to that.
func (p *Pool) shedPrincipals(now time.Duration) {
	for element := p.order.Back(); element != nil && now < p.shares.activeUntil; {
		newest, _ := element.Value.(*item)
		element = element.Prev()
		author := newest.principal
		if !author.isThrottled(now) || newest.isBuilt || newest.isExempt(0) {
			continue
		}
		if author.charge > max(2*author.getBurstSize(), author.getHeldLimit(now, p.shares.stall), newest.charge) {
			p.refuseItem(newest, ErrBacklog)
		}
	}
}

// getSpareWindow is what a burst may have in batches before any of it is committed. It vanishes if several principals burst at once, as floods do.
func (p *Pool) getSpareWindow() int {
	burstCount := 0
	for author := range p.queues[1].All() {
		if author.size > baseSize/2 {
			burstCount++
		}
	}
	return maxHeavySize / max(burstCount*burstCount*burstCount, 1)
}

// DropIdlePrincipals frees the records of the principals that hold nothing and send little.
func (p *Pool) DropIdlePrincipals() {
	now := p.getNow()
	maps.DeleteFunc(p.principals, func(_ string, known *principal) bool {
		return known.size == 0 && !known.isThrottled(now) && known.committed.rate < baseSize
	})
}
