// Package mempool holds inputs that await ordering. Pending is what a member
// has admitted or is timing, and Queue is what a leader will propose. Both are
// bounded, fair between principals and deterministic.
package mempool

import (
	"container/list"
	"errors"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
)

// ErrOverloaded means that admission control shed the request.
var ErrOverloaded = errors.New("member is overloaded; retry later")

const (
	// MaxPendingCount holds a few seconds of requests while the leader is replaced.
	MaxPendingCount = 4096
	// maxPendingBytes fits in this member's share of the leader's queue.
	maxPendingBytes = 5 << 20
	// Reserved inputs skip those limits, and have their own.
	maxReservedCount          = 1024
	maxPrincipalReservedCount = 64
	// MaxTimedCountPerOrigin bounds what one peer's broadcasts make a member hold.
	MaxTimedCountPerOrigin = 16
)

// Item is an input that a member tracks until it is committed.
type Item struct {
	Input *state.Input
	// AdmittedAt is when the item arrived. WaitingSince is that, or the start of
	// the current view if later. SentAt is when it was last forwarded.
	AdmittedAt, WaitingSince, SentAt time.Duration
	// TimedSince is when this member started to time the leader on the item.
	TimedSince time.Duration
	// IsProposed reports that a proposal of the current view holds the item.
	IsProposed bool

	isReserved   bool
	origin       certificate.MemberID
	local, timed *list.Element
}

// IsLocal reports whether the item was submitted at this member.
func (i *Item) IsLocal() bool { return i.local != nil }

// IsTimed reports whether this member is timing the leader on the item.
func (i *Item) IsTimed() bool { return i.timed != nil }

type usage struct{ count, bytes, reservedCount int }

func (u *usage) add(item *Item, sign int) {
	if item.isReserved {
		u.reservedCount += sign
		return
	}
	u.count += sign
	u.bytes += sign * estimateMemory(item.Input)
}

// Pending tracks local inputs, which were submitted at this member, and timed
// inputs, which some member broadcast. An input can be both.
type Pending struct {
	items        map[certificate.RequestKey]*Item
	local, timed list.List // oldest first
	total        usage
	principals   map[string]usage
	// busiestPrincipal held the most inputs when its count last changed.
	busiestPrincipal string
	timedCounts      [certificate.MaxMemberCount]int
}

// NewPending returns an empty set.
func NewPending() *Pending {
	return &Pending{items: make(map[certificate.RequestKey]*Item), principals: make(map[string]usage)}
}

// Len returns the number of tracked inputs.
func (p *Pending) Len() int { return len(p.items) }

// Find returns the item with the given key, or nil.
func (p *Pending) Find(key certificate.RequestKey) *Item { return p.items[key] }

// CountTimed returns the number of timed inputs that origin broadcast.
func (p *Pending) CountTimed(origin certificate.MemberID) int { return p.timedCounts[origin] }

// Admit adds a local input, within a budget of inputs that are not reserved. It
// returns nil and no error for one that is already tracked.
func (p *Pending) Admit(input *state.Input, isReserved bool, budget int, now time.Duration) (*Item, error) {
	item := p.items[input.Key()]
	isNew := item == nil
	if !isNew && item.IsLocal() {
		return nil, nil
	}
	if input.Principal() != "" && !p.hasCapacity(input.Principal(), isReserved, budget) {
		return nil, ErrOverloaded
	}
	if isNew {
		item = &Item{Input: input}
		p.items[input.Key()] = item
	}
	item.AdmittedAt, item.WaitingSince, item.isReserved = now, now, isReserved
	item.local = p.local.PushBack(item)
	p.updateUsage(item, 1)
	if !isNew {
		return nil, nil
	}
	return item, nil
}

// hasCapacity lets a principal hold as much as remains free. One principal can
// then take half of the budget, and the busiest are shed first, in equal shares.
func (p *Pending) hasCapacity(principal string, isReserved bool, budget int) bool {
	used := p.principals[principal]
	if isReserved {
		return p.total.reservedCount < maxReservedCount && used.reservedCount < maxPrincipalReservedCount
	}
	// A budget can shrink below what one flood holds, which must not lock the others out.
	if principal != p.busiestPrincipal {
		budget += p.principals[p.busiestPrincipal].count
	}
	return used.count < min(budget, MaxPendingCount)-p.total.count && used.bytes < maxPendingBytes-p.total.bytes
}

func (p *Pending) updateUsage(item *Item, sign int) {
	principal := item.Input.Principal()
	used := p.principals[principal]
	used.add(item, sign)
	p.total.add(item, sign)
	if used.count > p.principals[p.busiestPrincipal].count {
		p.busiestPrincipal = principal
	}
	if used == (usage{}) {
		delete(p.principals, principal)
	} else {
		p.principals[principal] = used
	}
}

// StartTiming starts to time an input that origin broadcast. It returns nil if
// the input is already timed or origin has too many.
func (p *Pending) StartTiming(input *state.Input, origin certificate.MemberID, now time.Duration) *Item {
	item := p.items[input.Key()]
	if item != nil && item.IsTimed() || p.timedCounts[origin] >= MaxTimedCountPerOrigin {
		return nil
	}
	if item == nil {
		item = &Item{Input: input}
		p.items[input.Key()] = item
	}
	item.origin, item.TimedSince = origin, now
	item.timed = p.timed.PushBack(item)
	p.timedCounts[origin]++
	return item
}

// Remove stops tracking the input with the given key, and returns its item or nil.
func (p *Pending) Remove(key certificate.RequestKey) *Item {
	item := p.items[key]
	if item == nil {
		return nil
	}
	delete(p.items, key)
	if item.IsLocal() {
		p.local.Remove(item.local)
		p.updateUsage(item, -1)
	}
	if item.IsTimed() {
		p.timed.Remove(item.timed)
		p.timedCounts[item.origin]--
	}
	return item
}

// Local iterates over the local items, oldest first. The loop body may remove
// the current item.
func (p *Pending) Local(yield func(*Item) bool) { iterateItems(&p.local, yield) }

// LocalBackward iterates over the local items, newest first.
func (p *Pending) LocalBackward(yield func(*Item) bool) {
	for element := p.local.Back(); element != nil; element = element.Prev() {
		if item, _ := element.Value.(*Item); !yield(item) {
			return
		}
	}
}

// Timed iterates over the timed items, oldest first. The loop body may remove
// the current item.
func (p *Pending) Timed(yield func(*Item) bool) { iterateItems(&p.timed, yield) }

func iterateItems(items *list.List, yield func(*Item) bool) {
	for element := items.Front(); element != nil; {
		item, _ := element.Value.(*Item)
		element = element.Next()
		if !yield(item) {
			return
		}
	}
}
