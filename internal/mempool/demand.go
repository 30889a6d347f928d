package mempool

import (
	"slices"
	"time"
)

// Demand is measured on the distinct verified inputs that a member sees, whether submitted, rebroadcast or proposed. So
// it shows a flood even while the leader is too slow to serve one, and no member can fake it without the principals' keys.

const (
	// shareBurstDuration is how much of its share a principal may send at once.
	shareBurstDuration = time.Second
	// overShareDuration is how long a principal counts as over its share after it was last further ahead, under any leader.
	overShareDuration = 2 * time.Second
	// busyQuotaCount is the number of quotas in Limits.Late from which machines may be short of CPU. An incident has fewer.
	busyQuotaCount = 11
	// overloadQuotaCount is more than the bounds allow honest and colluding principals within their shares.
	// A principal that is over its share is left out, with its quota.
	overloadQuotaCount = 2 * broadQuotaCount
	// A leader that misses the quotas of more than maxUnservedCount floods at once counts as short of CPU.
	maxUnservedCount = 3
)

// principalDemand is the demand of one principal.
type principalDemand struct {
	// drainedAt is when its share will have paid for its inputs.
	drainedAt time.Duration
	// From aheadSince it has been shareBurstDuration ahead of its share, with gaps of less than overShareDuration.
	aheadSince, aheadUntil time.Duration
	// isOverShare reports that the principal is in totalDemand.overShare.
	isOverShare bool
}

// meter detects that a cost per period has reached a threshold.
type meter struct {
	// cost decays with the period as its time constant, as of updatedAt.
	cost      float64
	updatedAt time.Duration
	// reachedUntil is two periods after the threshold was last reached.
	reachedUntil time.Duration
}

func (m *meter) add(now, period time.Duration, cost, threshold int) {
	m.cost, m.updatedAt = m.cost*max(1-float64(now-m.updatedAt)/float64(period), 0)+float64(cost), now
	if m.cost >= float64(threshold) {
		m.reachedUntil = now + 2*period
	}
}

// totalDemand is the demand of all principals.
type totalDemand struct {
	// overload leaves out the principals that are over their shares.
	busy, overload meter
	// overShare has the principals that are over their shares. starvedUntil is overShareDuration after too many were not served.
	overShare    []*principal
	starvedUntil time.Duration
}

// countDemand counts an input that the member sees for the first time.
func (p *Pool) countDemand(now time.Duration, author *principal, cost int) {
	total := &p.demand
	total.busy.add(now, p.limits.Late, cost, busyQuotaCount*p.limits.Quota)
	limit := now + convertToDuration(p.limits.Quota, p.limits.MinServiceRate)
	author.drainedAt = max(author.drainedAt, now) + convertToDuration(cost, p.limits.MinServiceRate)
	if author.drainedAt <= limit && !author.isOverShare {
		total.overload.add(now, p.limits.Late, cost, (overloadQuotaCount-min(len(total.overShare), colluderCount))*p.limits.Quota)
		return
	}
	if author.drainedAt > now+shareBurstDuration {
		author.drainedAt = now + shareBurstDuration
		p.markOverShare(now, author)
	}
}

func (p *Pool) markOverShare(now time.Duration, author *principal) {
	author.aheadUntil = now + overShareDuration
	if !author.isOverShare {
		author.aheadSince, author.isOverShare, p.demand.overShare = now, true, append(p.demand.overShare, author)
	}
}

// isOverloaded reports a broad load above that for which the wait is bounded, whether or not the leader can serve it.
func (p *Pool) isOverloaded(now time.Duration) bool {
	return now < p.demand.overload.reachedUntil || p.IsSaturated()
}

// isFlooding reports that a principal is over its share while machines may be short of CPU.
func (p *Pool) isFlooding(now time.Duration, author *principal) bool {
	return author.isOverShare && now < p.demand.busy.reachedUntil
}

// mayFlood is isFlooding on weaker evidence. At the start of a flood nobody is yet known to be over its share.
func (p *Pool) mayFlood(now time.Duration, author *principal) bool {
	return (author.isOverShare || author.drainedAt > now+p.limits.Rebroadcast) && now < p.demand.busy.reachedUntil
}

// updateFloods runs at each tick.
func (p *Pool) updateFloods(now time.Duration) {
	unservedCount := 0
	p.demand.overShare = slices.DeleteFunc(p.demand.overShare, func(author *principal) bool {
		author.isOverShare = now < author.aheadUntil
		if author.isOverShare && !p.isServed(now, author) {
			unservedCount++
		}
		return !author.isOverShare
	})
	if unservedCount > maxUnservedCount {
		p.demand.starvedUntil = now + overShareDuration
	}
}

// isStarvedFlood reports that a principal floods a leader that is short of CPU. That leader gets trickleRatio
// times as long for the principal's quota, since rebroadcasts of the floods would keep it from recovering.
func (p *Pool) isStarvedFlood(now time.Duration, author *principal) bool {
	return now < p.demand.starvedUntil && p.isFlooding(now, author)
}

// IsBusy reports a recent demand above that of an incident. Colluding principals can cause it.
func (p *Pool) IsBusy() bool { return p.WasBusyWithin(0) }

// WasBusyWithin reports that IsBusy held at some time in the last duration.
func (p *Pool) WasBusyWithin(duration time.Duration) bool {
	return p.getNow()-duration < p.demand.busy.reachedUntil
}
