package consensus

import (
	"errors"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/signer"
)

// pruneInterval is the number of heights between two prunings of the rounds.
const pruneInterval = 16

func getBlockID(statement *certificate.Statement) signer.BlockID {
	return signer.BlockID{Height: statement.Height, Hash: statement.Hash}
}

// sendCommitVotes votes on every prepare QC in height order. Voting only on the
// highest would let members pick different heights, so that none gets a quorum.
func (c *Core) sendCommitVotes() {
	for len(c.view.prepareQCs) > 0 {
		qc := c.view.prepareQCs[0]
		if qc.Height > c.tree.root.block.Height && c.signer.CanCommit(qc) {
			chain, err := c.executeCertified(getBlockID(&qc.Statement))
			if err != nil {
				return
			}
			c.storeChain(chain)
			c.mustSign(c.signer.SignCommit(qc))
		}
		c.view.prepareQCs = c.view.prepareQCs[1:]
	}
}

// commitCertifiedBlocks applies the lowest commit QC, and reports whether its blocks were available.
func (c *Core) commitCertifiedBlocks() bool {
	if len(c.commitQCs) == 0 {
		return false
	}
	qc := c.commitQCs[0]
	switch chain, err := c.executeCertified(getBlockID(&qc.Statement)); {
	case errors.Is(err, errUnavailable):
		return false
	case err != nil:
		c.fail(fmt.Errorf("a quorum committed a block that this member rejects; check that all members run the same release: %w", err))
	case len(c.events) == 0: // otherwise the next step commits, after the caller has seen the executions
		c.commitQCs = c.commitQCs[1:]
		c.commit(chain, qc)
	}
	return true
}

func (c *Core) commit(chain []*blockNode, qc *certificate.QC) {
	commit := &Commit{QC: qc, Membership: c.epoch.membership}
	for _, node := range chain {
		commit.Blocks, commit.ArrivalTimes = append(commit.Blocks, node.block), append(commit.ArrivalTimes, node.arrivedAt)
		commit.Ordered = append(commit.Ordered, node.layer.Ordered()...)
	}
	c.storeChain(chain) // so that the WAL has no gap above the durable log when the member next votes
	if err := c.effects.Append(commit.Blocks, qc); err != nil {
		c.fail(fmt.Errorf("append height %d to the log: %w", qc.Height, err))
		return
	}
	for _, node := range chain {
		c.machine.Commit(node.layer)
		c.evidence.ObserveCommit(&node.block.Header, node.hash)
	}
	previousHeight := c.tree.root.block.Height
	c.tree.commit(chain)
	c.epoch.commitQC = qc
	c.signer.StoreCommitQC(qc)
	if base, _ := c.findBase(); qc.View == c.view.number && qc.Height > base.Height {
		c.view.hasCommitted = true
	}
	c.refreshConvictions()
	c.emitEvent(Event{Kind: EventCommit, Commit: commit})
	c.epoch.isSealed = c.Tip().Sealed
	if c.Tip().Height/pruneInterval != previousHeight/pruneInterval {
		c.pruneRounds()
	}
}
