package consensus

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/evidence"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// This file connects package evidence to the messages and the log. No rule of
// voting depends on it.

// Evidence returns the detector, from which the caller takes gossip, lookups and proofs.
func (c *Core) Evidence() *evidence.Detector { return c.evidence }

// IsConvicted reports whether the log convicts a member's key.
func (c *Core) IsConvicted(id certificate.MemberID) bool { return c.getPeer(id).isConvicted }

// IsAccused reports whether this member or the log holds evidence that convicts a member's key.
func (c *Core) IsAccused(id certificate.MemberID) bool {
	proof := c.evidence.Proof(id)
	return proof != nil && !proof.MayBeRollback() || c.IsConvicted(id)
}

// observeMessage shows the detector every statement of a peer's message, whatever
// its view or age. It runs after consensus, so what consensus verified is a duplicate.
func (c *Core) observeMessage(sender *peer, message wire.Message) {
	now := c.getNow()
	observe := func(statements ...certificate.SignedStatement) {
		for i := range statements {
			if c.isCurrentVote(&statements[i]) {
				c.evidence.ObserveCurrentVote(now, sender.id, &statements[i])
			} else {
				c.evidence.Observe(now, sender.id, &statements[i])
			}
		}
	}
	switch message := message.(type) {
	case *wire.Votes:
		observe(message.Votes...)
	case *wire.ViewChange:
		observe(message.Statement)
	case *wire.NewView:
		observe(message.Statement)
		observe(message.ViewChanges...)
	case *wire.Cosignature:
		observe(message.SignedStatement)
	case *wire.Gossip:
		if message.IsOverflow {
			c.evidence.ObserveOverflow(now, sender.id, message.Statements)
		} else {
			c.evidence.ObserveGossip(now, sender.id, message.Statements)
		}
	}
}

// isCurrentVote reports whether statement is a vote in this member's view and window of heights.
func (c *Core) isCurrentVote(statement *certificate.SignedStatement) bool {
	return isVote(statement.Kind) && statement.Epoch == c.epoch.number && statement.View == c.view.number && c.admitRound(statement) != nil
}

func (c *Core) refreshConvictions() {
	c.evidence.SetMembership(c.machine.Membership(), c.machine)
	for _, member := range c.machine.Membership().Members() {
		c.getPeer(member.ID).isConvicted = c.machine.IsConvicted(member.SigningKey)
		if member.ID == c.self {
			c.checkLoggedRollback(member.SigningKey)
		}
	}
}
