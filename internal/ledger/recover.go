package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// RecoverCertified appends and applies the blocks of a WAL that are certified
// but missing from the log, and makes them durable. They are certified if they
// lead from the tip to the next known membership change, or to commitQC, which
// may be nil. It needs exclusive use of Machine and of Store.Append.
func (l *Ledger) RecoverCertified(blocks []*certificate.Block, commitQC *certificate.QC) error {
	var run Run
	if transition, found := l.FindNextTransition(); found {
		run = Run{Blocks: l.findChain(blocks, &transition.QC), QC: &transition.QC}
	}
	if len(run.Blocks) == 0 {
		run = Run{Blocks: l.findChain(blocks, commitQC), QC: commitQC}
	}
	if len(run.Blocks) == 0 {
		return nil
	}
	certified := certificate.CertifiedHeader{Header: run.Blocks[len(run.Blocks)-1].Header, QC: *run.QC}
	if err := l.Council().VerifyQC(&certified); errors.Is(err, certificate.ErrUnknownMembership) && !l.HasState() {
		return nil // the stored membership changes are lost, and catch-up fetches them first
	} else if err != nil {
		return fmt.Errorf("recover blocks from the WAL: %w", err)
	}
	l.options.Logger.Info("recovering certified blocks from the WAL", "first_height", run.Blocks[0].Height, "last_height", run.QC.Height)
	if _, err := l.AppendRun(run); err != nil {
		return err
	}
	if l.HasState() {
		if err := l.applyBlocks(l.Machine, run); err != nil {
			return err
		}
	}
	_, err := l.Sync()
	return err
}

// ApplyLocked verifies the tip, and returns the last header for which a client
// may hold a certificate, with the view of its QC. That is the header of lock, a
// prepare QC or nil, if lock outranks the tip and blocks lead to it: the commit QC
// may have reached no disk. Those blocks go to Machine but not to Store, so
// afterwards the ledger may only be read and closed.
func (l *Ledger) ApplyLocked(blocks []*certificate.Block, lock *certificate.QC) (header certificate.Header, view uint64, err error) {
	tip, chain := l.Store.Tip(), l.findChain(blocks, lock)
	if tip.Header.Height > 0 {
		if err := l.Council().VerifyQC(&tip); err != nil {
			return header, 0, err
		}
	}
	if len(chain) == 0 || lock.Rank().Compare(tip.QC.Rank()) <= 0 {
		return tip.Header, tip.QC.View, nil
	}
	err = certificate.ErrUnknownMembership
	if membership, found := l.Council().FindMembership(tip.Header.NextMembershipHash); found {
		err = lock.Verify(l.Council().ID(), membership)
	}
	for index := 0; err == nil && l.HasState() && index < len(chain); index++ {
		err = l.Machine.ApplyBlock(chain[index])
	}
	if err != nil {
		return header, 0, fmt.Errorf("lock at height %d: %w", lock.Height, err)
	}
	return chain[len(chain)-1].Header, lock.View, nil
}

// findChain returns the blocks of one epoch that lead from the tip to the
// block of qc, or none if one is missing or qc is nil.
func (l *Ledger) findChain(blocks []*certificate.Block, qc *certificate.QC) []*certificate.Block {
	tip := l.Store.Tip().Header
	if qc == nil || qc.Epoch != tip.ChildEpoch() {
		return nil
	}
	return LinkBlocks(blocks, &tip, qc.Hash)
}

// LinkBlocks returns those of blocks that lead from tip to the block with lastHash, or none if one is missing.
func LinkBlocks(blocks []*certificate.Block, tip *certificate.Header, lastHash certificate.Hash) (chain []*certificate.Block) {
	blocksByHash := make(map[certificate.Hash]*certificate.Block)
	for _, block := range blocks {
		if block.Height > tip.Height {
			blocksByHash[block.Hash()] = block
		}
	}
	for hash, tipHash := lastHash, tip.Hash(); hash != tipHash; {
		block := blocksByHash[hash]
		if block == nil {
			return nil
		}
		chain, hash = append(chain, block), block.Parent
	}
	slices.Reverse(chain)
	return chain
}
