package consensus

import (
	"errors"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/signer"
)

// pruneInterval is the number of heights between two prunings of the rounds.
const pruneInterval = 16

func blockIDOf(statement *certificate.Statement) signer.BlockID {
	return signer.BlockID{Height: statement.Height, Hash: statement.Hash}
}

// sendCommitVotes votes on every prepare QC in height order. Voting only on the
// highest would let members pick different heights, so that none gets a quorum.
func (r *Replica) sendCommitVotes() {
	for len(r.view.prepareQCs) > 0 {
		qc := r.view.prepareQCs[0]
		if qc.Height > r.tree.root.block.Height && r.signer.CanCommit(qc) {
			chain, err := r.executeChain(blockIDOf(&qc.Statement))
			if err != nil {
				return
			}
			r.storeChain(chain)
			r.mustSign(r.signer.SignCommit(qc))
			r.noteSignature()
		}
		r.view.prepareQCs = r.view.prepareQCs[1:]
	}
}

// commitCertifiedBlocks applies each commit QC whose blocks are available.
func (r *Replica) commitCertifiedBlocks() {
	for len(r.commitQCs) > 0 && r.failure == nil {
		qc := r.commitQCs[0]
		chain, err := r.executeChain(blockIDOf(&qc.Statement))
		if errors.Is(err, errUnavailable) {
			return
		}
		if err != nil {
			r.fail(fmt.Errorf("a quorum committed a block that this member rejects; check that all members run the same release: %w", err))
			return
		}
		r.commitQCs = r.commitQCs[1:]
		r.commit(chain, qc)
	}
}

func (r *Replica) commit(chain []*blockNode, qc *certificate.QC) {
	commit := &Commit{QC: qc, Membership: r.epoch.membership}
	for _, node := range chain {
		commit.Blocks = append(commit.Blocks, node.block)
		commit.Ordered = append(commit.Ordered, node.layer.Ordered()...)
	}
	if err := r.store.Append(commit.Blocks, qc); err != nil {
		r.fail(fmt.Errorf("append height %d to the log: %w", qc.Height, err))
		return
	}
	for _, node := range chain {
		r.machine.Commit(node.layer)
		r.evidence.ObserveCommit(&node.block.Header, node.hash)
		r.host.ObserveLatency(StageCommit, r.now-node.arrivedAt)
		r.proposer.observeCommitLatency(r.now - node.arrivedAt)
	}
	previousHeight := r.tree.root.block.Height
	r.tree.commit(chain)
	r.epoch.commitQC = qc
	r.signer.StoreCommitQC(qc)
	r.host.Commit(commit)

	header := &r.tree.root.block.Header
	r.clock.Confirm(r.reading, header.Time)
	r.finishRequests(commit.Ordered)
	r.noteCommit(qc)
	r.noteService(chain)
	r.refreshConvictions()
	if header.Sealed {
		r.enterEpoch(header)
	}
	if header.Height/pruneInterval != previousHeight/pruneInterval {
		r.pruneRounds()
	}
}
