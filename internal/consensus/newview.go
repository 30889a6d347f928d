package consensus

import (
	"errors"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// sendNewView starts the view that this member leads, once a quorum has entered it.
func (c *Core) sendNewView() {
	if _, hasBase := c.findBase(); !hasBase && c.fence.height == 0 && len(c.view.viewChanges) >= c.epoch.membership.QuorumSize() {
		c.mustSign(c.signer.SignNewView(c.view.viewChanges[:c.epoch.membership.QuorumSize()], c.view.highestLock))
		c.view.newView = c.signer.Current().NewView
	}
}

func (c *Core) receiveNewView(sender *peer, message *wire.NewView) {
	statement := &message.Statement
	sender.recordOwnStatement(statement)
	if statement.Epoch == c.epoch.number+1 {
		sender.deferMessage(message)
		return
	}
	if statement.Epoch != c.epoch.number {
		return
	}
	if _, hasBase := c.findBase(); statement.View < c.view.number || statement.View == c.view.number && hasBase {
		return
	}
	if err := c.checkNewView(message); err != nil {
		c.penalize(sender, err.Error())
		return
	}
	if !c.verifyStatements(sender, *statement) || !c.verifyStatements(sender, message.ViewChanges...) ||
		message.HighestLock != nil && !c.verifyQC(sender, message.HighestLock) {
		return
	}
	if statement.View > c.view.number {
		c.EnterView(statement.View)
	}
	c.view.newView = message

	round := c.getRound(getRoundKey(&statement.Statement))
	for i := range message.ViewChanges {
		c.addStatement(round, sender, &message.ViewChanges[i], true)
	}
	c.addStatement(round, sender, statement, true)
	c.evidence.ObserveEffect(c.getNow(), statement)
}

// checkNewView checks everything in a new view but its signatures.
func (c *Core) checkNewView(message *wire.NewView) error {
	statement, lock := &message.Statement, message.HighestLock
	base := c.epoch.seal
	if lock != nil {
		base = getBlockID(&lock.Statement)
	}
	switch {
	case statement.Kind != certificate.KindNewView || statement.Signer != c.epoch.getLeader(statement.View):
		return errors.New("new view is not from the view's leader")
	case lock != nil && !isLockFor(lock, &statement.Statement):
		return errors.New("new view carries a QC that is not a lock of an earlier view")
	case base != getBlockID(&statement.Statement):
		return errors.New("base of the new view is not the block of its QC")
	case len(message.ViewChanges) < c.epoch.membership.QuorumSize():
		return errors.New("new view lacks a quorum of view changes")
	}
	var hasSigned [certificate.MaxMemberCount]bool
	for i := range message.ViewChanges {
		viewChange := &message.ViewChanges[i]
		if viewChange.Kind != certificate.KindViewChange || viewChange.Epoch != statement.Epoch ||
			viewChange.View != statement.View || hasSigned[viewChange.Signer] {
			return errors.New("new view holds a repeated or unrelated view change")
		}
		hasSigned[viewChange.Signer] = true
		if !isLockCovered(viewChange, lock) {
			return errors.New("new view ignores a higher lock")
		}
	}
	return nil
}
