package mempool

import (
	"maps"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Every member receives and parses every batch. So a flood must wait at its origins, and each principal has a window
// for its inputs in batches. The window grows by what is committed, and is halved if the blocks cannot take that much.
const (
	initialWindow = 2 * baseSize
	// A window is halved once the blocks have passed over one of its inputs for overdueBlockCount heights.
	// Blocks, unlike time, do not pass in a stall or under a slow leader.
	overdueBlockCount = 6
	// It is also halved while the blocks are slow, if principals above shareRate units a second have most of them and its own is one of those.
	shareRate = 300
	// A share is less if the blocks hold fewer than minShareCount of them.
	minShareCount = 16
	// sharePeriod is the time over which that is measured, and the least time between two halvings.
	sharePeriod = 200 * time.Millisecond
	// For throttleDuration after a halving the window grows slowly, and the principal may hold only twice that, or baseSize.
	throttleDuration = 2 * time.Second
)

// principal is what the pool holds of one author.
type principal struct {
	name string
	// size is that of all its items. The others are parts of it.
	size, reservedSize, inlineSize, batchedSize int
	window                                      int
	// throttledUntil is throttleDuration after the last halving.
	throttledUntil time.Duration
	// completedSize is what has been committed without yet raising the window.
	completedSize int
	isShed        bool
}

// halveWindow sheds a principal whose window is halved again while it holds several times that. One halving can follow a stall or a burst.
func (p *Pool) halveWindow(now time.Duration, author *principal) {
	if author.throttledUntil-now > throttleDuration-sharePeriod {
		return
	}
	isRepeated := now < author.throttledUntil
	if !isRepeated {
		author.window = max(author.window, author.batchedSize) // a spare window may have allowed that
	}
	author.window = max(min(author.window, max(author.batchedSize, baseSize))/2, 1)
	author.throttledUntil, author.completedSize = now+throttleDuration, 0
	author.isShed = isRepeated && author.size > 2*author.getHeldLimit()
	p.hasShedPrincipal = p.hasShedPrincipal || author.isShed
}

// shedPrincipals refuses the newest inputs of those principals, down to what they may hold.
func (p *Pool) shedPrincipals() {
	if !p.hasShedPrincipal {
		return
	}
	p.hasShedPrincipal = false
	for element := p.order.Back(); element != nil; {
		newest, _ := element.Value.(*item)
		element = element.Prev()
		author := newest.principal
		author.isShed = author.isShed && author.size > max(author.getHeldLimit(), newest.size)
		if author.isShed && !newest.isReserved && !newest.isBuilt {
			p.refuseItem(newest, ErrBacklog)
		}
	}
}

func (p *principal) getHeldLimit() int { return max(2*p.window, baseSize) }

func (p *principal) observeCompletion(now time.Duration, size int) {
	const throttledRatio = 8
	if now < p.throttledUntil {
		p.completedSize += size
		size, p.completedSize = p.completedSize/throttledRatio, p.completedSize%throttledRatio
	}
	p.window = min(p.window+size, wire.MaxBatchSize)
}

// hasBacklog reports that the principal is throttled, and would hold too much with size more.
func (p *principal) hasBacklog(now time.Duration, size int) bool {
	return now < p.throttledUntil && p.size > 0 && p.size+size > p.getHeldLimit()
}

// getSpareWindow divides the first windows of ten floods between the principals that want more than baseSize, so that a lone burst need not wait for its own to grow.
func (p *Pool) getSpareWindow() int {
	heavyCount := 0
	for author := range p.queues[1].All() {
		if author.size > baseSize {
			heavyCount++
		}
	}
	return 10 * initialWindow / max(heavyCount, 1)
}

// shareMeter adds up each principal's committed inputs, from all origins, while the blocks are slow.
type shareMeter struct {
	periodStart time.Duration
	charges     map[string]int
	// excesses has what each principal has lately had above its share.
	excesses map[string]int
}

// SetSlow says whether the blocks take much longer to commit than the network and the disks explain.
func (p *Pool) SetSlow(isSlow bool) { p.isSlow = isSlow }

// limitShares takes the inputs of a commit. The loops over the map are independent of its order.
func (p *Pool) limitShares(now time.Duration, ordered []state.Ordered) {
	meter := &p.shares
	if !p.isSlow || len(p.items) == 0 {
		clear(meter.charges)
		meter.periodStart = now
		return
	}
	for i := range ordered {
		meter.charges[ordered[i].Principal] += max(ordered[i].Cost, wire.GetUnitCount(ordered[i].Size))
	}
	if now-meter.periodStart < sharePeriod {
		return
	}
	elapsed, total, balance := now-meter.periodStart, 0, 0
	for _, charge := range meter.charges {
		total += charge
	}
	// Slow machines cannot give ten floods their shares, and still leave room for the others.
	share := max(min(int(shareRate*elapsed/time.Second), total/minShareCount), 1)
	burst := int(time.Duration(share) * time.Second / elapsed)
	maps.DeleteFunc(meter.excesses, func(name string, _ int) bool { return meter.charges[name] == 0 })
	for name, charge := range meter.charges {
		// A second's share is allowed on top, since a principal within its share also catches up after a delay.
		excess := min(meter.excesses[name]+charge-share, burst+share)
		if excess > 0 {
			meter.excesses[name] = excess
		} else {
			delete(meter.excesses, name)
		}
		if excess > burst {
			balance += charge
		} else {
			balance -= charge
		}
	}
	for name, excess := range meter.excesses {
		if author := p.principals[name]; author != nil && excess > burst && meter.charges[name] > share && balance > 0 {
			p.halveWindow(now, author)
		}
	}
	clear(meter.charges)
	meter.periodStart = now
}

// DropIdlePrincipals frees the records that hold nothing.
func (p *Pool) DropIdlePrincipals() {
	now := p.getNow()
	maps.DeleteFunc(p.principals, func(_ string, known *principal) bool { return known.size == 0 && now >= known.throttledUntil })
}
