package mempool

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// The leader copies inline inputs into its cut, which saves them the round trip of a batch. That only shortens the usual wait.

// minLightInlineRate is above an incident's rate. Beside ten floods that is all light, and Byzantine members can lower inlineRate by using no relay.
const minLightInlineRate = 6000

// mayInline keeps a member's own inputs out of cuts, so that every member sees evidence against the leader. Floods can raise
// the total rate, so above inlineRate it still allows the light principals while their own rate is low.
func (p *Pool) mayInline(now time.Duration, added *item, inlineRate float64) bool {
	author := added.principal
	hasBacklog := author.isThrottled(now) || author.overdueSize > 0 || author.size-author.inlineSize > baseSize
	isLoadLow := p.shares.total.rate < inlineRate || p.GetLightRate() < max(inlineRate*2/3, min(inlineRate, minLightInlineRate)) && author.committed.rate < state.MinPrincipalRate
	return isLoadLow && !hasBacklog && p.congestion.blockedAt == 0 && added.input.Request() != nil && p.unbuiltInlineSize+added.size <= wire.MaxInlineSize
}

func (p *Pool) addInline(added *item) {
	added.isInline, added.wasInline = true, true
	added.principal.inlineSize += added.size
	p.unbuiltInlineSize += added.size
	p.inline = append(p.inline, added)
}

func (p *Pool) leaveInline(held *item) {
	if !held.isInline {
		return
	}
	held.isInline = false
	held.principal.inlineSize -= held.size
	if !held.isBuilt {
		p.unbuiltInlineSize -= held.size
	}
}

// TakeInline returns the inputs to forward to the leader. Their size is at most wire.MaxInlineSize.
func (p *Pool) TakeInline() (inputs wire.Inputs) {
	start := len(p.inline)
	for start > 0 && p.inline[start-1].sentAt == 0 {
		start--
	}
	now := max(p.getNow(), 1)
	for _, held := range p.inline[start:] {
		held.sentAt = now
		if held.isInline && !held.isBuilt {
			inputs = append(inputs, held.input.Bytes())
		}
	}
	return inputs
}

// ExpireInline queues the inputs that are in no block timeout after their Forward.
func (p *Pool) ExpireInline(timeout time.Duration) {
	now := p.getNow()
	for len(p.inline) > 0 && p.inline[0].sentAt != 0 && now-p.inline[0].sentAt >= timeout {
		oldest := p.inline[0]
		p.inline[0], p.inline = nil, p.inline[1:]
		if oldest.isInline && !oldest.isBuilt {
			p.leaveInline(oldest)
			p.enqueue(oldest)
		}
	}
}
