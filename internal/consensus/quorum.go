package consensus

import (
	"cmp"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// minEarlyVoteCount is the smallest batch of votes that is verified before they make a quorum.
const minEarlyVoteCount = 4

// checkQuorum schedules round for formQCs if the new vote may complete a quorum.
// Over a WAN it also does so whenever the unverified votes are as many as the missing
// ones, so that little verification is left when the last vote arrives.
func (r *Replica) checkQuorum(round *round, vote *heldStatement) {
	phase := phaseOf(vote.Kind)
	if !isVote(vote.Kind) || vote.Epoch != r.epoch.number || round.qcs[phase] != nil {
		return
	}
	missingCount, unverifiedCount := r.epoch.membership.QuorumSize(), 0
	for _, held := range round.statements[phase] {
		if held != nil && held.Hash == vote.Hash {
			missingCount--
			if !held.isVerified {
				unverifiedCount++
			}
		}
	}
	isScheduled := round.quorumHashes[phase] != nil
	isWorthVerifying := !isScheduled && !r.monitor.isSingleSite && unverifiedCount >= max(missingCount, minEarlyVoteCount)
	if missingCount <= 0 || isWorthVerifying {
		round.quorumHashes[phase] = &vote.Hash
		if !isScheduled {
			r.quorumRounds = append(r.quorumRounds, round)
		}
	}
}

// formQCs verifies the quorums that have arrived. It starts with the highest
// commit quorum, which makes every lower one unnecessary.
func (r *Replica) formQCs() {
	rounds := r.quorumRounds
	r.quorumRounds = nil
	slices.SortFunc(rounds, func(a, b *round) int { return b.key.Compare(a.key) })
	for _, phase := range [...]int{secondPhase, firstPhase} {
		for _, round := range rounds {
			hash := round.quorumHashes[phase]
			round.quorumHashes[phase] = nil
			if hash == nil || round.qcs[phase] != nil || !r.isQCNeeded(phase, round.key) {
				continue
			}
			if qc := r.assembleQC(round.statements[phase], *hash); qc != nil {
				r.adoptQC(qc)
			}
		}
	}
}

// isQCNeeded reports whether a QC for a slot would tell this member anything.
func (r *Replica) isQCNeeded(phase int, key certificate.Rank) bool {
	if key.Epoch != r.epoch.number || key.View > r.view.number {
		return key.Epoch == r.epoch.number
	}
	if round := r.rounds[key]; round != nil && round.qcs[phase] != nil {
		return false
	}
	certified := r.tree.root.block.Height
	if len(r.commitQCs) > 0 {
		certified = r.commitQCs[len(r.commitQCs)-1].Height
	}
	// A QC of this view for the committed block lets a member without the base resume.
	isFirstOfView := key.View == r.view.number && key.Height == certified && r.view.highestQC == nil
	return isFirstOfView || key.Height > certified && (phase == secondPhase || key.View == r.view.number)
}

func (r *Replica) receiveQC(sender *peer, qc *certificate.QC) {
	switch {
	case qc.Epoch == r.epoch.number+1:
		sender.deferMessage(&wire.QC{QC: *qc})
	case isVote(qc.Kind) && r.isQCNeeded(phaseOf(qc.Kind), qc.Rank()) && r.verifyQC(sender, qc):
		r.adoptQC(qc)
	}
}

// verifyQC checks a QC of the current epoch, and penalizes the sender of a bad one.
func (r *Replica) verifyQC(sender *peer, qc *certificate.QC) bool {
	err := qc.VerifyWith(r.verify, r.councilID, r.epoch.membership)
	if err != nil {
		r.penalize(sender, err.Error())
	}
	return err == nil
}

// adoptQC records a verified QC of the current epoch.
func (r *Replica) adoptQC(qc *certificate.QC) {
	if qc.View > r.view.number {
		r.enterView(qc.View)
	}
	round, phase := r.getRound(qc.Rank()), phaseOf(qc.Kind)
	round.qcs[phase] = qc
	r.relayQC(qc)
	for i, id := range qc.Signers {
		vote := qc.Vote(i)
		r.getPeer(id).recordOwnStatement(&vote)
		r.addStatement(round, r.getPeer(r.self), &vote, true)
	}
	r.evidence.ObserveQC(r.now, qc)

	if qc.View == r.view.number && (r.view.highestQC == nil || qc.Height > r.view.highestQC.Height) {
		r.view.highestQC = qc
	}
	switch {
	case qc.Height <= r.tree.root.block.Height:
	case qc.Kind == certificate.KindCommit:
		r.commitQCs = insertByHeight(r.commitQCs, qc)
	case qc.View == r.view.number:
		r.view.prepareQCs = insertByHeight(r.view.prepareQCs, qc)
		if node := r.tree.nodes[qc.Hash]; node != nil {
			r.host.ObserveLatency(StagePrepare, r.now-node.arrivedAt)
		}
	}
}

// insertByHeight adds qc to a list in height order. A full list keeps its
// lowest QCs, which are next to be used, and its highest.
func insertByHeight(qcs []*certificate.QC, qc *certificate.QC) []*certificate.QC {
	index, found := slices.BinarySearchFunc(qcs, qc.Height, func(held *certificate.QC, height uint64) int {
		return cmp.Compare(held.Height, height)
	})
	if !found {
		qcs = slices.Insert(qcs, index, qc)
	}
	if len(qcs) > historyWindow {
		qcs = slices.Delete(qcs, len(qcs)-2, len(qcs)-1)
	}
	return qcs
}
