package consensus

import (
	"github.com/bulwark-council/bulwark/certificate"
)

// sendPrepareVotes votes for the view's base and for each built block that the
// rules allow, in height order.
func (c *Core) sendPrepareVotes() {
	current, committed := c.signer.Current(), c.tree.root.block.Height
	base, hasBase := current.Base()
	if _, hasHead := current.Head(); hasBase && !hasHead && base.Height > c.fence.height {
		if chain, err := c.executeCertified(base); err == nil {
			c.prepare(chain, nil)
		}
	}
	c.view.hasUntimelyBlock, c.view.isVoteWithheld = false, false
	last, _ := current.LastPrepared()
	for height := max(last.Height, committed, min(c.fence.height, committed+VoteWindow)) + 1; height <= min(c.view.lastBuilt.Height, committed+VoteWindow); height++ {
		if round := c.findRoundInView(height); round != nil && round.built != nil {
			c.prepareBuilt(round.built)
		}
	}
}

// prepareBuilt votes for a new block if it may.
func (c *Core) prepareBuilt(built *builtBlock) {
	node := c.tree.nodes[built.hash]
	if node == nil {
		return
	}
	var parentQC *certificate.QC
	if parentRound := c.findRoundInView(node.block.Height - 1); parentRound != nil {
		parentQC = parentRound.findQC()
	}
	if !c.signer.CanPrepare(&node.block.Header, parentQC) {
		return
	}
	chain, err := c.executeChain(node.getID())
	if err != nil {
		return
	}
	c.view.hasUntimelyBlock = c.view.hasUntimelyBlock || !built.isTimely
	if !built.isTimely || node.layer.HasRejoin() && !c.host.MayRejoinSeal() || node.layer.HasRedemption() && !c.host.MayRedeem() {
		c.view.isVoteWithheld = true
		return
	}
	c.prepare(chain, parentQC)
}

// prepare votes for the last block of an executed chain. A base can be committed already, which leaves it empty.
func (c *Core) prepare(chain []*blockNode, parentQC *certificate.QC) {
	c.storeChain(chain)
	c.mustSign(c.signer.SignPrepare(c.findLast(chain).block, parentQC))
}
