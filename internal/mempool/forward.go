package mempool

import (
	"slices"

	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// forward sends an item to the leader, unless a proposal already holds it.
func (p *Pool) forward(tracked *item) {
	tracked.sentAt = p.getNow()
	mode := wire.ForwardToLeader
	if tracked.timed != nil {
		mode = wire.ForwardTimed
	}
	switch {
	case tracked.isProposed:
	case p.host.IsLeader():
		p.enqueue(entry{input: tracked.input, cost: tracked.cost, origin: p.self, mode: mode}, tracked.isReserved)
	default:
		p.unsent[mode] = append(p.unsent[mode], tracked)
	}
}

// ResendAll forwards every input again, for a new leader or a new connection to it.
func (p *Pool) ResendAll() {
	p.unsent[wire.ForwardToLeader], p.unsent[wire.ForwardTimed] = nil, nil
	for tracked := range p.allItems {
		p.forward(tracked)
	}
}

// ResendStale sends inputs again whose copies may be lost, at intervals that double,
// and drops those that can no longer be ordered. The caller runs it several times a second.
func (p *Pool) ResendStale() {
	now, timeouts := p.getNow(), p.host.Timeouts()
	p.dropIdlePrincipals(now)
	for tracked := range p.allItems {
		// A lost input that is not timed is passed on long before this.
		since, interval := tracked.waitingSince, timeouts.Late+timeouts.MaxExcuse
		if tracked.timed != nil {
			since, interval = tracked.timedSince, timeouts.Late
		}
		if now-tracked.sentAt < min(max(interval, tracked.sentAt-since), 4*interval) {
			continue
		}
		if p.refuseIfUnorderable(tracked) {
			continue
		}
		if !tracked.isOwn || p.broadcastItem(tracked) {
			p.forward(tracked)
		}
	}
}

// TakeForwards returns the messages that have accumulated. Those of mode
// wire.ForwardTimedBroadcast are for every peer, and the others for the leader. What
// peers have passed on waits for a tick, since the leader most likely has it from them.
func (p *Pool) TakeForwards(isTickDue bool) (messages []*Forward) {
	for _, mode := range [...]wire.ForwardMode{wire.ForwardTimedBroadcast, wire.ForwardTimed, wire.ForwardToLeader} {
		if !isTickDue && !slices.ContainsFunc(p.unsent[mode], func(tracked *item) bool { return tracked.local != nil }) {
			continue
		}
		cost := state.MaxBlockCost // a message holds no more than a block
		for _, tracked := range p.unsent[mode] {
			if mode == wire.ForwardTimed && tracked.isProposed {
				continue
			}
			if cost += tracked.cost; cost > state.MaxBlockCost {
				messages, cost = append(messages, &Forward{Mode: mode}), tracked.cost
			}
			last := messages[len(messages)-1]
			last.Inputs = append(last.Inputs, tracked.input)
		}
		p.unsent[mode] = nil
	}
	return messages
}
