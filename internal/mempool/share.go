package mempool

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// The builder is fair within each block, but floods would still take all the CPU time that is left, and every request would
// wait behind their blocks. So each member replays the committed charges through a virtual fair queue, which serves the busiest
// principals at a limited rate. All members read the same log, so in a congestion they throttle the same principals.
const (
	// The heavyCount busiest principals share a budget, which is at least what all the others use. It brings the council to
	// targetUtilization of its rate in the congestion. That target then grows by targetDriftRate a second.
	heavyCount        = 10
	targetUtilization = 0.53
	targetDriftRate   = 0.05
	// sharePeriod is the least time between two updates of the shares.
	sharePeriod = 100 * time.Millisecond
	// shareBurst is how far a principal may be ahead of its share, and the time over which rates are averaged.
	shareBurst = 400 * time.Millisecond
	// maxStall is the longest gap between commits that ten Byzantine leaders can cause.
	maxStall = 5 * time.Second
)

// shareMeter is that queue. Its rates are in units a second.
type shareMeter struct {
	updatedAt time.Duration
	// debts has each principal's committed units that the queue has yet to serve. periodCharges has those since updatedAt.
	debts, periodCharges map[string]int
	// light leaves out the heavyCount busiest principals.
	total, light rateMeter
	// capacity is a moving average of the total rate while commits are slow. targetRate is the one that the shares aim at.
	capacity, peakCapacity, targetRate float64
	// stall extends shareBurst after a gap between commits or a slow one, since a principal within its share then catches up too.
	stall time.Duration
	// Shares apply from a congestion until activeUntil, which each throttled principal extends. Otherwise a flood may use the spare capacity.
	activeUntil time.Duration
	// commits has those of the last throttleDuration.
	commits []commitRecord
}

type commitRecord struct {
	committedAt time.Duration
	charge      int
}

// rateMeter is a moving average of units a second.
type rateMeter struct {
	rate float64
	// periodTotal is not in rate yet.
	periodTotal int
}

func (m *rateMeter) finishPeriod(elapsed time.Duration) {
	m.rate = (m.rate*shareBurst.Seconds()/2 + float64(m.periodTotal)) / (shareBurst/2 + elapsed).Seconds()
	m.periodTotal = 0
}

// MarkCongested records that the last commit came latency after its cut, which is much longer than the network
// and the disks explain. The council was then busy for all of that time, so what it has committed meanwhile shows its capacity.
func (p *Pool) MarkCongested(latency time.Duration) {
	meter, now, total := &p.shares, p.getNow(), 0
	// A sample of one or two blocks is noise. The work on the first may have begun at the commit before it.
	window := max(latency, sharePeriod)
	startedAt := now - 2*window
	for _, commit := range meter.commits {
		if commit.committedAt > now-window {
			total += commit.charge
		} else {
			startedAt = max(startedAt, commit.committedAt)
		}
	}
	sample := float64(total) / (now - startedAt).Seconds()
	if now >= meter.activeUntil {
		meter.capacity, meter.peakCapacity = sample, 0
	}
	// The first samples include time before the load began, and a short congestion ends before an average has outgrown them.
	if sample > meter.capacity {
		meter.capacity += (sample - meter.capacity) * 3 / 4
	} else {
		meter.capacity += (sample - meter.capacity) / 4
	}
	meter.peakCapacity = max(meter.peakCapacity, meter.capacity)
	// If the delay has another cause, the samples show only what the shares have allowed.
	meter.targetRate, meter.activeUntil = targetUtilization*max(meter.capacity, meter.peakCapacity*2/3), now+throttleDuration
	meter.stall = max(meter.stall, min(latency, maxStall))
}

// GetLightRate returns the units a second that the council commits for all but its ten busiest principals.
func (p *Pool) GetLightRate() float64 { return p.shares.light.rate }

// chargeShare takes an input of the last of shareMeter.commits. isLocal reports that the pool held it.
func (p *Pool) chargeShare(committed *state.Ordered, isLocal bool) {
	charge := max(committed.Cost, wire.GetUnitCount(committed.Size))
	p.shares.debts[committed.Principal] += charge
	p.shares.periodCharges[committed.Principal] += charge
	p.shares.total.periodTotal += charge
	p.shares.commits[len(p.shares.commits)-1].charge += charge
	if author := p.principals[committed.Principal]; author != nil {
		author.committed.periodTotal += charge
		if isLocal {
			author.committedHere.periodTotal += charge
		}
	}
}

// updateShares follows each commit. No result depends on the order of the maps.
func (p *Pool) updateShares(now time.Duration) {
	meter := &p.shares
	elapsed := now - meter.updatedAt
	if elapsed < sharePeriod {
		return
	}
	meter.finishPeriod(now)
	share := meter.computeShare(elapsed)
	shareRate := float64(share) / elapsed.Seconds()
	maxDebt := int(state.MinPrincipalRate * (shareBurst + meter.stall).Seconds())
	for name, debt := range meter.debts {
		if debt <= share {
			delete(meter.debts, name)
		} else {
			meter.debts[name] = min(debt-share, maxDebt+1)
		}
	}
	for name, author := range p.principals {
		debt := meter.debts[name]
		author.updateAllowance(now, elapsed, shareRate, debt)
		// A principal that the blocks cannot give much more than its share has little debt, but a queue. Other origins hold more of that.
		if (debt > 0 || author.overdueSize > 0) && debt+2*author.charge > maxDebt && now < meter.activeUntil {
			p.throttle(now, author)
		}
	}
	p.shedPrincipals(now)
}

func (m *shareMeter) finishPeriod(now time.Duration) {
	elapsed := now - m.updatedAt
	drift := 1 + targetDriftRate*min(elapsed, maxStall).Seconds()
	m.peakCapacity, m.targetRate = m.peakCapacity/drift, m.targetRate*drift
	if now >= m.activeUntil {
		m.targetRate = 0
	}
	m.total.finishPeriod(elapsed)
	_, m.light.periodTotal = splitHeaviest(m.periodCharges) // debts would count an eleventh busy principal's units in every period
	m.light.finishPeriod(elapsed)
	clear(m.periodCharges)
	m.commits = slices.DeleteFunc(m.commits, func(commit commitRecord) bool { return commit.committedAt < now-throttleDuration })
	m.updatedAt, m.stall = now, max(m.stall-elapsed/2, min(elapsed-sharePeriod, maxStall))
}

// splitHeaviest returns the heavyCount highest amounts in ascending order, and the sum of the others.
func splitHeaviest(amounts map[string]int) (highest [heavyCount]int, otherTotal int) {
	for _, amount := range amounts {
		otherTotal += min(amount, highest[0])
		if amount > highest[0] {
			highest[0] = amount
			slices.Sort(highest[:])
		}
	}
	return highest, otherTotal
}

// computeShare returns the most that the queue serves of one principal's debt in elapsed. The heavy ones get max-min fair parts of their budget.
func (m *shareMeter) computeShare(elapsed time.Duration) int {
	highest, otherTotal := splitHeaviest(m.debts)
	budget, share := max(int(m.targetRate*elapsed.Seconds())-otherTotal, otherTotal), int(state.MinPrincipalRate*elapsed.Seconds())
	for i, debt := range highest {
		share = max(share, budget/(heavyCount-i))
		budget -= debt
	}
	return share
}
