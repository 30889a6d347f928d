package mempool

import "time"

// In an overload by many principals none has a backlog of its own, and the blocks take the oldest requests first. So every
// request would wait for all that the origins hold. Ten floods cannot fill a block, so only honest load starts these limits.
const (
	// After a full block, the batches hold what the pool has lately completed in windowTime. Once the
	// queue behind them has waited for as long, the whole pool holds twice that.
	windowTime = 400 * time.Millisecond
	// lightSize is the most that one principal counts for in that window, so that ten floods cannot close minWindow.
	lightSize = 8
	minWindow = 16 * lightSize
)

// congestion is the state of those limits.
type congestion struct {
	// The window applies until windowUntil, and the limit on the pool until limitedUntil.
	windowUntil, limitedUntil time.Duration
	// blockedAt is since when the window has kept inputs out of batches, or 0.
	blockedAt time.Duration
	// completedSize has been committed since periodStart. window follows from the periods before.
	periodStart           time.Duration
	completedSize, window int
}

// MarkFull records that the council is at its capacity: its blocks are full, or its machines are short of CPU.
func (p *Pool) MarkFull() { p.congestion.windowUntil = p.getNow() + throttleDuration }

func (c *congestion) getWindow() int { return max(c.window, minWindow) }

// observeCompletion follows each commit, which has removed completedSize from the pool.
func (p *Pool) observeCompletion(now time.Duration, completedSize int) {
	c := &p.congestion
	c.completedSize += completedSize
	if elapsed := now - c.periodStart; elapsed >= windowTime/2 {
		measured := int(time.Duration(c.completedSize) * windowTime / elapsed)
		c.periodStart, c.completedSize, c.window = now, 0, max(measured, (3*c.window+measured)/4)
	}
	if c.blockedAt == 0 || now-c.blockedAt < windowTime {
		return
	}
	c.limitedUntil = now + throttleDuration
	// The oldest inputs stay, since they are next.
	for element := p.order.Back(); element != nil && p.size > 4*c.getWindow(); {
		newest, _ := element.Value.(*item)
		element = element.Prev()
		if newest.batch == nil && !newest.isReserved && !newest.isBuilt {
			p.refuseItem(newest, ErrOverloaded)
		}
	}
}

// isOverLimit keeps a part of the limit for the principals that hold nothing.
func (p *Pool) isOverLimit(now time.Duration, author *principal) bool {
	window := p.congestion.getWindow()
	return now < p.congestion.limitedUntil && (p.size >= 2*window || author.size > 0 && p.size >= 3*window/2)
}

// isKeptOut reports whether the window keeps next out of a batch. It lets the backlog of a stall pass, whose wait is already long.
func (p *Pool) isKeptOut(now time.Duration, next *item) bool {
	c := &p.congestion
	isInherited := next.admittedAt < p.viewStartedAt && now >= c.limitedUntil
	return now < c.windowUntil && p.lightTotal >= c.getWindow() && !next.isReserved && !isInherited
}

// observeWindow follows each attempt to fill a batch.
func (c *congestion) observeWindow(now time.Duration, isClosed bool) {
	if !isClosed {
		c.blockedAt = 0
		return
	}
	if c.blockedAt == 0 {
		c.blockedAt = now
	}
}

func (p *Pool) addBatchedSize(author *principal, difference int) {
	p.lightTotal -= min(author.batchedSize, lightSize)
	author.batchedSize += difference
	p.lightTotal += min(author.batchedSize, lightSize)
}
