package mempool

import (
	"maps"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// class orders the leader's queue.
type class uint8

const (
	classTimed class = iota
	// classReserved is for members' messages, governance and urgent requests.
	classReserved
	classNormal
	classCount
	// classProposed marks an input of an uncommitted block, whose copies are not queued again.
	classProposed = classCount
)

// maxVerifiedCount is more than a block takes of one principal. The rest of a flood waits unverified.
const maxVerifiedCount = 128

// Costly inputs go in portions of maxCostlyPortion, so that no block keeps the members busy for long.
const maxCostlyPortion = 2 * state.MaxActionCost

// queue holds the verified inputs that a leader has yet to propose.
type queue struct {
	queues [classCount]fairQueue
	// classes has the class of each input. A promoted one leaves a stale entry in its former class.
	classes     map[certificate.RequestKey]class
	queuedCount int
	// isBlockLimited reports that the last block had no room for an input within its principal's share, or that a new leader has taken no block yet.
	isBlockLimited bool
	// paidUntil has, by author, when its share will have paid for its proposed inputs.
	paidUntil map[string]time.Duration
}

func newQueue() *queue {
	return &queue{classes: make(map[certificate.RequestKey]class), paidUntil: make(map[string]time.Duration)}
}

// accepts reports whether a copy of an input would add something, and its origin has room for it.
func (q *queue) accepts(offered *entry) bool {
	held, found := q.classes[offered.input.Key()]
	if offered.mode == wire.ForwardTimed {
		return (!found || held != classTimed && held != classProposed) && q.queues[classTimed].hasRoom(offered.origin)
	}
	return !found && q.queues[classReserved].hasRoom(offered.origin) && q.queues[classNormal].hasRoom(offered.origin)
}

// hasBacklog reports that an unverified input would wait behind maxVerifiedCount others of its author.
func (q *queue) hasBacklog(author string, id certificate.RequestID) bool {
	held := q.queues[classNormal].flows[author]
	return held != nil && len(held.entries) >= maxVerifiedCount && isEarlier(held.entries[0].id, id)
}

// hasFlow reports whether any class holds an entry of author.
func (q *queue) hasFlow(author string) bool {
	for i := range q.queues {
		if q.queues[i].flows[author] != nil {
			return true
		}
	}
	return false
}

// countFlows returns the number of authors with entries, summed over the classes.
func (q *queue) countFlows() (flowCount int) {
	for i := range q.queues {
		flowCount += len(q.queues[i].rotation)
	}
	return flowCount
}

func (q *queue) setClass(key certificate.RequestKey, next class) {
	q.forget(key)
	q.classes[key] = next
	if next != classProposed {
		q.queuedCount++
	}
}

func (q *queue) forget(key certificate.RequestKey) {
	if held, found := q.classes[key]; found {
		delete(q.classes, key)
		if held != classProposed {
			q.queuedCount--
		}
	}
}

// forgetProposed admits proposed inputs again, when their blocks may be abandoned.
func (q *queue) forgetProposed() {
	maps.DeleteFunc(q.classes, func(_ certificate.RequestKey, held class) bool { return held == classProposed })
}

func (p *Pool) enqueue(added entry, isReserved bool) {
	key, chosen := added.input.Key(), classNormal
	if added.mode == wire.ForwardTimed {
		chosen = classTimed
	} else if isReserved && !p.isFlooding(p.getNow(), p.getPrincipal(added.input.Author())) {
		chosen = classReserved
	}
	if p.queue.accepts(&added) {
		p.queue.queues[chosen].push(added)
		p.queue.setClass(key, chosen)
	}
}

// QueueLen returns the number of inputs that await a proposal of this member.
func (p *Pool) QueueLen() int { return p.queue.queuedCount }

// HasTimedQueue reports whether the queue may hold an input on which members time this leader.
func (p *Pool) HasTimedQueue() bool { return len(p.queue.queues[classTimed].rotation) > 0 }

// CloseQueue drops what peers have sent this member as the leader.
func (p *Pool) CloseQueue() {
	if len(p.queue.classes) > 0 {
		p.queue = newQueue()
	}
	if len(p.intake.forwarded.rotation) > 0 {
		p.intake.forwarded = fairQueue{}
	}
}

// BlockLimits bounds the cost of one block.
type BlockLimits struct {
	// Cost may be exceeded by the last input and by timed ones that are no flood, up to MaxCost.
	Cost, MaxCost int
	// SpareCost is the cost up to which a few principals get more than their shares.
	SpareCost int
	// Interval is the time between two blocks.
	Interval time.Duration
	// MayRejoin reports that the leader has led for long enough to seal the epoch.
	MayRejoin bool
}

// Selection is the inputs of a block.
type Selection struct {
	Inputs []*state.Input
	// IsFull reports that BlockLimits.Cost kept an input out.
	IsFull bool

	entries []entry
	classes []class
	cost    int
	// shareCount is the number of inputs at the start that were charged to their principals' shares.
	shareCount int
}

// The passes over the queue that fill a block.
const (
	// passShort gives their shares to the principals without a backlog, so that floods bear any shortage.
	// A saturated leader makes no difference, or the busiest principals would wait for the whole backlog of a stall.
	passShort = iota
	passShare
	passSpare
	passCount
)

// TakeBlock removes the inputs of the next block from the queue. Each pass goes class by
// class. The caller must call FinishBlock.
func (p *Pool) TakeBlock(limits BlockLimits) *Selection {
	q, now, isSaturated, taken := p.queue, p.getNow(), p.IsSaturated(), new(Selection)
	maps.DeleteFunc(q.paidUntil, func(_ string, until time.Duration) bool { return until <= now })
	spareCost := p.getSpareCost(limits, q.countFlows())
	// A principal may run a quota ahead of its share, so that members see a backlog before they would rebroadcast it.
	interval := p.getServedInterval()
	burstEnd := now + time.Duration(p.limits.Quota+1)*interval
	costlyRoom, defersFloods := maxCostlyPortion, p.hasOverdueInputInFlight(now)
	q.isBlockLimited = false
	for step := range passCount {
		isSpare := step == passSpare
		for current := range classCount {
			q.queues[current].serve(func(author string, first *entry) action {
				if held, found := q.classes[first.input.Key()]; !found || held != current {
					return dropEntry
				}
				paidUntil := max(q.paidUntil[author], now)
				switch {
				case !limits.MayRejoin && first.input.IsRejoin(), isSpare && taken.cost+first.cost > spareCost, !isSpare && paidUntil >= burstEnd:
					return skipAuthor
				case (current != classTimed && defersFloods || current == classTimed && taken.cost >= limits.Cost) && p.mayFlood(now, p.getPrincipal(author)):
					return skipAuthor
				case step == passShort && current == classNormal && !isSaturated && q.queues[current].flows[author].cost > p.limits.Quota:
					return skipAuthor
				case p.hasExpired(first) || p.screenInput(first.input) != nil:
					q.forget(first.input.Key())
					return dropEntry
				case first.cost > cheapCost && costlyRoom <= 0, !p.machine.PrepareInput(first.input, first.cost):
					return skipAuthor
				case taken.IsFull || taken.cost >= limits.Cost && (isSpare || current != classTimed) || taken.cost >= limits.MaxCost || taken.cost+first.cost > state.MaxBlockCost:
					taken.IsFull, q.isBlockLimited = true, q.isBlockLimited || !isSpare
					return stopServing
				case !isSpare:
					q.paidUntil[author] = paidUntil + time.Duration(first.cost)*interval
					taken.shareCount++
				}
				if first.cost > cheapCost {
					costlyRoom -= first.cost
				}
				q.setClass(first.input.Key(), classProposed)
				taken.Inputs, taken.cost = append(taken.Inputs, first.input), taken.cost+first.cost
				taken.entries, taken.classes = append(taken.entries, *first), append(taken.classes, current)
				return takeEntry
			})
		}
	}
	return taken
}

// hasOverdueInputInFlight reports that an uncommitted block holds an input whose timer has little time left. An inherited one may
// have no extension. Later blocks delay that commit, so the untimed inputs of floods wait for it. A flood's own
// timers do not count, since its untimed inputs move them.
func (p *Pool) hasOverdueInputInFlight(now time.Duration) bool {
	for tracked := range iterateItems(&p.timed) {
		if tracked.isProposed && (tracked.isInherited || now-tracked.startedAt > p.limits.Late*2/3) && !p.hasProgress(now, tracked) && !p.mayFlood(now, tracked.principal) {
			return true
		}
	}
	return false
}

// FinishBlock takes the block that was built from a selection. It queues again the inputs that did not fit, and
// charges each principal's share only for what the block holds, since that is what members will credit.
func (p *Pool) FinishBlock(taken *Selection, layer *state.Layer) {
	q, interval := p.queue, p.getServedInterval()
	charges := make(map[certificate.RequestKey]int, len(taken.entries))
	for _, ordered := range layer.Ordered() {
		charges[ordered.Key] += computeCharge(ordered.Cost, ordered.Size) * min(ordered.Cost, 1)
	}
	deferredFrom := len(taken.entries) - len(layer.Deferred())
	for i, selected := range taken.entries {
		key := selected.input.Key()
		if refund := selected.cost - charges[key]; refund > 0 && i < taken.shareCount {
			q.paidUntil[selected.input.Author()] -= time.Duration(refund) * interval
		}
		if charges[key] == 0 {
			q.forget(key)
		}
		if i >= deferredFrom {
			p.enqueue(selected, taken.classes[i] == classReserved)
		}
	}
}

// getServedInterval returns the time for which one unit of cost uses a principal's share at this leader.
func (p *Pool) getServedInterval() time.Duration {
	return convertToDuration(1, addMargin(p.limits.MaxServiceRate))
}
