package mempool

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
)

// maxOvertakingCost is more than a correct leader commits before a timed input, which it serves first.
const maxOvertakingCost = 8192

// trickleRatio is how many times longer a leader may take for the quota of a principal that is over its share, before members rebroadcast its inputs.
const trickleRatio = 3

// progress counts cost towards a quota, which must be reached within one period.
type progress struct {
	cost int
	// reachedUntil is one period after the quota was last reached.
	periodEnd, reachedUntil time.Duration
}

// add reports whether cost completes the quota.
func (g *progress) add(now, period time.Duration, cost, quota int) (isReached bool) {
	return g.addWithin(now, period, cost, quota, 0)
}

// addWithin is add for a quota that may be missed by tolerance. It then holds for less than a period, in proportion.
func (g *progress) addWithin(now, period time.Duration, cost, quota, tolerance int) (isReached bool) {
	if now > g.periodEnd {
		g.cost, g.periodEnd = 0, now+period
	}
	g.cost += cost
	if g.cost < quota-tolerance {
		return false
	}
	*g = progress{periodEnd: now + period, reachedUntil: now + period*time.Duration(min(g.cost, quota))/time.Duration(quota)}
	return true
}

// addRounded is add with the quota rounded to whole inputs, or it could ask for nearly twice as much. Only a
// principal whose last quota still holds gets that, if isStrict.
func (g *progress) addRounded(now time.Duration, limits *Limits, cost int, isStrict bool) (isReached bool) {
	tolerance := 0
	if !isStrict || now < g.reachedUntil {
		tolerance = min(cost, limits.Quota) / 2
	}
	return g.addWithin(now, limits.Late, cost, limits.Quota, tolerance)
}

// service is what the leader has lately proposed of one principal.
type service struct {
	// all counts every input, and trickle the same over trickleRatio periods. untimed counts those that needed no rebroadcast.
	all, untimed, trickle progress
	proposedAt            time.Duration
	// resumesAt is when a correct leader, which lets a principal run one quota ahead, takes
	// its next input. debtUntil is the last such time that was further away than a deadline has to spare.
	resumesAt, debtUntil time.Duration
	// highestID is the highest ID that was lately proposed, at highestAt.
	highestID certificate.RequestID
	highestAt time.Duration
	// sampledAt is when this member last rebroadcast one of its inputs.
	sampledAt time.Duration
}

func isEarlier(first, second certificate.RequestID) bool {
	return bytes.Compare(first[:], second[:]) < 0
}

// isServed reports that the principal gets its quota, so that its backlog is its own. That must need no rebroadcasts,
// unless it may flood: those would then never end.
func (p *Pool) isServed(now time.Duration, author *principal) bool {
	return now < max(author.untimed.reachedUntil, author.debtUntil) || now < author.all.reachedUntil && p.mayFlood(now, author)
}

// isOvertaken reports that the leader has proposed a later input of the item's principal, well after it got the item.
func (p *Pool) isOvertaken(tracked *item) bool {
	author := tracked.principal
	return tracked.firstSentAt+p.limits.Rebroadcast < author.highestAt && isEarlier(tracked.id, author.highestID)
}

// IsSaturated reports that recent commits served a broad load: without one period's
// colluderCount busiest principals, they came to broadQuotaCount quotas.
func (p *Pool) IsSaturated() bool { return p.getNow() < p.broad.reachedUntil }

// countPrincipalProgress credits the leader with the inputs of a proposal. Those with earlier IDs move their principal's timers.
func (p *Pool) countPrincipalProgress(now time.Duration, ordered []state.Ordered) {
	rate := addMargin(p.limits.MinServiceRate)
	burst := convertToDuration(p.limits.Quota, rate)
	for i := range ordered {
		proposed := &ordered[i]
		if proposed.Cost == 0 || proposed.Principal == "" {
			continue
		}
		author, cost := p.getPrincipal(proposed.Principal), computeCharge(proposed.Cost, proposed.Size)
		author.proposedAt = now
		author.trickle.add(now, trickleRatio*p.limits.Late, cost, p.limits.Quota)
		author.all.addRounded(now, &p.limits, cost, true)
		known := p.items[proposed.Key]
		if known == nil {
			p.countDemand(now, author, cost)
		}
		if known == nil || known.timed == nil {
			author.untimed.addRounded(now, &p.limits, cost, true)
		}
		author.resumesAt = min(max(author.resumesAt, now-burst), now) + convertToDuration(cost, rate)
		if author.resumesAt > now+p.limits.Delay {
			author.debtUntil = author.resumesAt
		}
		if isEarlier(author.highestID, proposed.ID) || now > author.highestAt+p.limits.Late {
			author.highestID, author.highestAt = proposed.ID, now
		}
		for _, tracked := range author.timedItems {
			switch {
			case tracked.isProposed:
			case isEarlier(proposed.ID, tracked.id) && tracked.earlier.addRounded(now, &p.limits, cost, false):
				tracked.startedAt = max(tracked.creditProgress(now, tracked.earlier.reachedUntil-now), author.debtUntil)
			case author.debtUntil > now && (tracked.firstSentAt == 0 || now < tracked.firstSentAt+p.limits.Rebroadcast):
				tracked.startedAt = max(tracked.startedAt, author.debtUntil) // the leader may not have had this one yet
			}
		}
	}
}

// countBroadProgress credits the leader with a commit. A broad load moves the timers of
// ordinary inputs, until maxOvertakingCost has overtaken them.
func (p *Pool) countBroadProgress(now time.Duration, ordered []state.Ordered) {
	if now > p.broad.periodEnd || p.broadCosts == nil {
		p.broad.cost, p.broadCosts = 0, make(map[string]int)
	}
	for i := range ordered {
		if committed := &ordered[i]; committed.Cost > 0 && committed.Principal != "" {
			p.broadCosts[committed.Principal] += computeCharge(committed.Cost, committed.Size)
		}
	}
	sorted, broadCost := slices.Sorted(maps.Values(p.broadCosts)), -p.broad.cost
	for _, cost := range sorted[:max(len(sorted)-colluderCount, 0)] {
		broadCost += cost
	}
	// One batch after a pause proves no rate, so only a leader that was already saturated gets the credit.
	wasSaturated := p.IsSaturated()
	isReached := p.broad.add(now, p.limits.Late, broadCost, broadQuotaCount*p.limits.Quota)
	if isReached {
		clear(p.broadCosts)
	}
	for tracked := range iterateItems(&p.timed) {
		tracked.overtakingCost += broadCost
		if isReached && wasSaturated && tracked.overtakingCost < maxOvertakingCost &&
			!tracked.isInherited && tracked.priority == priorityOrdinary {
			tracked.startedAt = tracked.creditProgress(now, p.limits.Late)
		}
	}
}
