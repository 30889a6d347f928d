// Package mempool holds the inputs that await ordering. It admits them, forwards them
// to the leader, times the leader on those that are slow, and fills the leader's blocks.
// It is bounded, fair between principals and deterministic.
//
// The two halves agree on what a leader owes (docs/protocol.md): queue.go serves at
// least what timing.go demands.
//
// Invariants:
//
//  1. A peer's input is verified only after the checks that need no signature, never on the
//     caller's goroutine, and in turn with the inputs of other principals.
//  2. An unverified input displaces and delays no other peer's copy of it.
//  3. The leader is timed only on a verified input that this member has sent to it, and
//     that any correct leader can order.
package mempool

import (
	"container/list"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/pacemaker"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Host is what a Pool needs from its caller. Its methods must not block or call the Pool.
type Host interface {
	// ReadOrderingClocks returns the monotonic time, and the time that a block proposed now would have.
	ReadOrderingClocks() (time.Duration, certificate.Timestamp)
	Timeouts() *pacemaker.Timeouts
	// LeaderTenure returns for how long the current leader has led.
	LeaderTenure() time.Duration
	IsLeader() bool
	// IsProposed reports whether the current leader's uncommitted blocks hold an input.
	IsProposed(key certificate.RequestKey) bool

	// Penalize reports a peer that sent a forged input. IsIgnoring then holds for a while.
	Penalize(peer certificate.MemberID, cause string)
	IsIgnoring(peer certificate.MemberID) bool
	// Refuse reports that a submitted input will not be ordered through this member.
	Refuse(input *state.Input, err error)
	// ObserveEvidence reports verified evidence from a peer.
	ObserveEvidence(evidence *certificate.Evidence)
	// ObserveWait reports how long a submitted input waited for its proposal, or for its commit.
	ObserveWait(isCommitted bool, wait time.Duration)
}

// item is a verified input that the member tracks until it is committed. It is local if
// it was submitted here, and timed if some member passed it on. It can be both.
type item struct {
	input     *state.Input
	cost      int
	principal *principal
	// local and timed are the item's elements in the Pool's lists, or nil.
	local, timed *list.Element

	isReserved bool
	// isProposed reports that a block of the current leader holds the item.
	isProposed bool
	// waitingSince is admittedAt, or the start of the current leader if later. sentAt is the last transmission.
	admittedAt, waitingSince, sentAt time.Duration
	timer
}

// Pool is one member's inputs. It belongs to one goroutine.
type Pool struct {
	self    certificate.MemberID
	machine *state.Machine
	host    Host

	items        map[certificate.RequestKey]*item
	local, timed list.List // oldest first
	principals   map[string]*principal
	admission
	service
	committed recentCost
	// timedLimit is the most items that are timed. broadcastUntil is when the broad rate will have paid for this member's broadcasts.
	timedLimit     int
	broadcastUntil time.Duration
	// probedAt is when the member last passed on its newest input.
	probedAt time.Duration
	// isProbeDue reports that the next submitted input is to be passed on at once.
	isProbeDue bool
	// pacedUntil is when the leader's blocks so far would have been proposed at the highest rate that it may use.
	pacedUntil time.Duration

	intake intake
	queue  *queue
	// unsent holds the inputs for TakeForwards, by mode.
	unsent [wire.ForwardTimed + 1][]*item
}

// New returns an empty pool.
func New(self certificate.MemberID, machine *state.Machine, host Host) *Pool {
	return &Pool{
		self: self, machine: machine, host: host, intake: newIntake(), queue: newQueue(),
		items: make(map[certificate.RequestKey]*item), principals: make(map[string]*principal),
	}
}

// Len returns the number of inputs that are local or timed.
func (p *Pool) Len() int { return len(p.items) }

// HasTimedInputs reports whether the leader is being timed on any input.
func (p *Pool) HasTimedInputs() bool { return p.timed.Len() > 0 }

// HoldsAny reports whether any of a block's inputs is local or timed.
func (p *Pool) HoldsAny(ordered []state.Ordered) bool {
	for i := 0; i < len(ordered) && len(p.items) > 0; i++ {
		if p.items[ordered[i].Key] != nil {
			return true
		}
	}
	return false
}

func (p *Pool) getNow() time.Duration {
	now, _ := p.host.ReadOrderingClocks()
	return now
}

func (p *Pool) screenInput(input *state.Input) error {
	_, orderingTime := p.host.ReadOrderingClocks()
	return p.machine.Screen(input, orderingTime)
}

// refuseIfUnorderable drops an item that the committed state no longer allows, and reports whether it did.
func (p *Pool) refuseIfUnorderable(tracked *item) bool {
	_, orderingTime := p.host.ReadOrderingClocks()
	_, err := p.machine.Check(tracked.input, orderingTime)
	if err != nil {
		p.refuseItem(tracked, err)
	}
	return err != nil
}

// RefuseUnorderable drops the inputs that the committed state no longer allows, as after a seal.
func (p *Pool) RefuseUnorderable() {
	for tracked := range p.allItems {
		p.refuseIfUnorderable(tracked)
	}
}

func (p *Pool) trackInput(input *state.Input, isReserved bool) *item {
	tracked := &item{
		input: input, cost: p.getCost(input), principal: p.getPrincipal(input.Author()),
		isReserved: isReserved, isProposed: p.host.IsProposed(input.Key()),
	}
	p.items[input.Key()] = tracked
	return tracked
}

func (p *Pool) removeItem(tracked *item) {
	delete(p.items, tracked.input.Key())
	if tracked.local != nil {
		p.local.Remove(tracked.local)
		p.updateUsage(tracked, -1)
	}
	p.stopTiming(tracked)
}

func (p *Pool) refuseItem(tracked *item, err error) {
	p.removeItem(tracked)
	if tracked.local != nil {
		p.host.Refuse(tracked.input, err)
	}
}

// iterateItems yields the items of a list in order. The loop body may remove the current one.
func iterateItems(items *list.List) func(func(*item) bool) {
	return func(yield func(*item) bool) {
		for element := items.Front(); element != nil; {
			current, _ := element.Value.(*item)
			element = element.Next()
			if !yield(current) {
				return
			}
		}
	}
}

// allItems iterates over each item once, the timed ones first.
func (p *Pool) allItems(yield func(*item) bool) {
	for tracked := range iterateItems(&p.timed) {
		if !yield(tracked) {
			return
		}
	}
	for tracked := range iterateItems(&p.local) {
		if tracked.timed == nil && !yield(tracked) {
			return
		}
	}
}

// MarkProposed records the inputs of a valid block.
func (p *Pool) MarkProposed(ordered []state.Ordered) {
	p.chargePace(ordered)
	for i := 0; i < len(ordered) && len(p.items) > 0; i++ {
		if tracked := p.items[ordered[i].Key]; tracked != nil && !tracked.isProposed {
			tracked.isProposed = true
			if tracked.local != nil {
				p.host.ObserveWait(false, p.getNow()-tracked.admittedAt)
			}
		}
	}
}

// MarkCommitted forgets the inputs of committed blocks, and counts them as the leader's service.
func (p *Pool) MarkCommitted(ordered []state.Ordered) {
	now := p.getNow()
	for i := range ordered {
		p.queue.forget(ordered[i].Key)
		if tracked := p.items[ordered[i].Key]; tracked != nil {
			p.removeItem(tracked)
			if tracked.local != nil {
				p.completed.add(now, p.host.Timeouts().Late, tracked.cost)
				p.host.ObserveWait(true, now-tracked.admittedAt)
			}
		}
	}
	p.committed.add(now, p.host.Timeouts().Late, SumCharges(ordered))
	p.countService(now, ordered)
}

// GetRecentCost returns the cost that was lately committed in Timeouts.Late.
func (p *Pool) GetRecentCost() int { return p.committed.get() }

// RefuseAll sends the waiting clients to other members.
func (p *Pool) RefuseAll(err error) {
	for tracked := range p.allItems {
		p.refuseItem(tracked, err)
	}
	p.CloseQueue()
	clear(p.unsent[:])
}
