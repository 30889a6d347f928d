package consensus

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	maxDeferredCount = 64
	maxDeferredBytes = 4 << 20
)

// peer is what this member holds from another member, or from itself.
type peer struct {
	id          certificate.MemberID
	isConvicted bool
	// hasQueuedPenalty reports an EventPenalty that the caller has yet to take.
	hasQueuedPenalty bool
	// highest holds the peer's highest statement of each kind, for its recovery.
	highest [certificate.KindWatermark + 1]certificate.SignedStatement
	// deferred holds messages that arrived just before their view or epoch.
	deferred      []wire.Message
	deferredBytes int
}

func (c *Core) getPeer(id certificate.MemberID) *peer {
	if c.peers[id] == nil {
		c.peers[id] = &peer{id: id}
	}
	return c.peers[id]
}

func (c *Core) penalize(peer *peer, cause string) {
	if peer.id != c.self {
		peer.hasQueuedPenalty = true
		c.emitEvent(Event{Kind: EventPenalty, Member: peer.id, Cause: cause})
	}
}

func (c *Core) isIgnoring(peer *peer) bool {
	return peer.hasQueuedPenalty || c.host.IsIgnoring(peer.id)
}

// recordOwnStatement keeps statement if it is the peer's own highest of its
// kind. It is not verified: a peer that sends invalid signatures only misleads its own recovery.
func (p *peer) recordOwnStatement(statement *certificate.SignedStatement) {
	if statement.Signer != p.id || int(statement.Kind) >= len(p.highest) {
		return
	}
	if highest := &p.highest[statement.Kind]; highest.Kind == 0 || statement.Rank().Compare(highest.Rank()) > 0 {
		*highest = *statement
	}
}

// isEarly reports whether a statement is for a later view or the next epoch.
func (c *Core) isEarly(statement *certificate.Statement) bool {
	return statement.Epoch == c.epoch.number+1 || statement.Epoch == c.epoch.number && statement.View > c.view.number
}

// deferMessage keeps an early message, in place of the peer's oldest ones.
func (p *peer) deferMessage(message wire.Message) {
	p.deferred = append(p.deferred, message)
	p.deferredBytes += wire.EstimateSize(message)
	for len(p.deferred) > maxDeferredCount || p.deferredBytes > maxDeferredBytes {
		p.deferredBytes -= wire.EstimateSize(p.deferred[0])
		p.deferred[0] = nil
		p.deferred = p.deferred[1:]
	}
}

// deferredMessage is an element of Core.replayQueue.
type deferredMessage struct {
	sender  *peer
	message wire.Message
}

// queueDeferredMessages has the deferred messages handled again, and reports whether a change of view or epoch called for that.
func (c *Core) queueDeferredMessages() bool {
	if !c.hasDeferredMessages {
		return false
	}
	c.hasDeferredMessages = false
	for _, peer := range c.peers {
		if peer == nil {
			continue
		}
		for _, message := range peer.deferred {
			c.replayQueue = append(c.replayQueue, deferredMessage{peer, message})
		}
		peer.deferred, peer.deferredBytes = nil, 0
	}
	return true
}

func (c *Core) replayMessage() {
	next := c.replayQueue[0]
	c.replayQueue[0], c.replayQueue = deferredMessage{}, c.replayQueue[1:]
	c.dispatch(next.sender, next.message)
	if next.sender.id != c.self && !c.isSuspended {
		c.observeMessage(next.sender, next.message) // its votes may be current now
	}
}
