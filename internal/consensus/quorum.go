package consensus

import (
	"cmp"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// minEarlyVoteCount is the smallest batch of votes that is verified before they make a quorum.
const minEarlyVoteCount = 4

// checkQuorum schedules round for formQC if the new vote may complete a quorum.
// With VerifiesEarly it also does so whenever the unverified votes are as many as the missing
// ones, so that little verification is left when the last vote arrives.
func (c *Core) checkQuorum(round *round, vote *heldStatement) {
	phase := getPhase(vote.Kind)
	if !isVote(vote.Kind) || vote.Epoch != c.epoch.number || round.qcs[phase] != nil {
		return
	}
	missingCount, unverifiedCount := c.epoch.membership.QuorumSize(), 0
	for _, held := range round.statements[phase] {
		if held != nil && held.Hash == vote.Hash {
			missingCount--
			if !held.isVerified {
				unverifiedCount++
			}
		}
	}
	isScheduled := round.quorumHashes[phase] != nil
	isWorthVerifying := !isScheduled && c.VerifiesEarly && unverifiedCount >= max(missingCount, minEarlyVoteCount)
	if missingCount <= 0 || isWorthVerifying {
		round.quorumHashes[phase] = &vote.Hash
		if !isScheduled {
			c.quorumRounds = append(c.quorumRounds, round)
		}
	}
}

// formQC verifies the quorums that have arrived until one gives a QC, and reports whether one did.
// It starts with the highest commit quorum, which makes every lower one unnecessary.
func (c *Core) formQC() bool {
	slices.SortFunc(c.quorumRounds, func(a, b *round) int { return b.key.Compare(a.key) })
	for _, phase := range [...]int{secondPhase, firstPhase} {
		for _, round := range c.quorumRounds {
			hash := round.quorumHashes[phase]
			round.quorumHashes[phase] = nil
			if hash == nil || round.qcs[phase] != nil || !c.isQCNeeded(phase, round.key) {
				continue
			}
			if qc := c.assembleQC(round.statements[phase], *hash); qc != nil {
				c.adoptQC(qc)
				return true
			}
		}
	}
	c.quorumRounds = nil
	return false
}

// isQCNeeded reports whether a QC for a slot would tell this member anything.
func (c *Core) isQCNeeded(phase int, key certificate.Rank) bool {
	if key.Epoch != c.epoch.number || key.View > c.view.number {
		return key.Epoch == c.epoch.number
	}
	if round := c.rounds[key]; round != nil && round.qcs[phase] != nil {
		return false
	}
	certified := c.CertifiedHeight()
	// A QC of this view for the committed block lets a member without the base resume.
	isFirstOfView := key.View == c.view.number && key.Height == certified && c.view.highestQC == nil
	return isFirstOfView || key.Height > certified && (phase == secondPhase || key.View == c.view.number)
}

// IsAwaitingQC reports whether the QC for one of this member's votes would tell it anything.
func (c *Core) IsAwaitingQC(vote *certificate.SignedStatement) bool {
	return c.IsInView(vote) && c.isQCNeeded(getPhase(vote.Kind), vote.Rank())
}

func (c *Core) receiveQC(sender *peer, qc *certificate.QC) {
	switch {
	case qc.Epoch == c.epoch.number+1:
		sender.deferMessage(&wire.QC{QC: *qc})
	case isVote(qc.Kind) && c.isQCNeeded(getPhase(qc.Kind), qc.Rank()) && c.verifyQC(sender, qc):
		c.adoptQC(qc)
	}
}

// verifyQC checks a QC of the current epoch, and penalizes the sender of a bad one.
func (c *Core) verifyQC(sender *peer, qc *certificate.QC) bool {
	err := qc.VerifyWith(func(checks []certificate.SignatureCheck) []bool { return c.verifyNewVotes(qc, checks) }, c.councilID, c.epoch.membership)
	if err != nil {
		c.penalize(sender, err.Error())
	}
	return err == nil
}

// verifyNewVotes gives the results of checks, which are those of the votes of qc. It verifies
// only the ones that the member does not hold as verified, as it does its own.
func (c *Core) verifyNewVotes(qc *certificate.QC, checks []certificate.SignatureCheck) []bool {
	round, results := c.rounds[qc.Rank()], make([]bool, len(checks))
	unknown := make([]certificate.SignatureCheck, 0, len(checks))
	for i, id := range qc.Signers {
		if round != nil {
			held := round.statements[getPhase(qc.Kind)][c.epoch.positions[id]]
			results[i] = held != nil && held.isVerified && held.SignedStatement == qc.Vote(i)
		}
		if !results[i] {
			unknown = append(unknown, checks[i])
		}
	}
	if len(unknown) > 0 {
		verified := c.verify(unknown)
		for i := range results {
			if !results[i] {
				results[i], verified = verified[0], verified[1:]
			}
		}
	}
	return results
}

// adoptQC records a verified QC of the current epoch.
func (c *Core) adoptQC(qc *certificate.QC) {
	if qc.View > c.view.number {
		c.EnterView(qc.View)
	}
	round, phase := c.getRound(qc.Rank()), getPhase(qc.Kind)
	round.qcs[phase] = qc
	c.emitEvent(Event{Kind: EventQC, QC: qc})
	for i, id := range qc.Signers {
		vote := qc.Vote(i)
		c.getPeer(id).recordOwnStatement(&vote)
		c.addStatement(round, c.getPeer(c.self), &vote, true)
	}
	c.evidence.ObserveQC(c.getNow(), qc)

	if qc.View == c.view.number && (c.view.highestQC == nil || qc.Height > c.view.highestQC.Height) {
		c.view.highestQC = qc
	}
	switch {
	case qc.Height <= c.tree.root.block.Height:
	case qc.Kind == certificate.KindCommit:
		c.commitQCs = insertByHeight(c.commitQCs, qc)
	case qc.View == c.view.number:
		c.view.prepareQCs = insertByHeight(c.view.prepareQCs, qc)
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
	if len(qcs) > HistoryWindow {
		qcs = slices.Delete(qcs, len(qcs)-2, len(qcs)-1)
	}
	return qcs
}

// assembleQC verifies votes for hash until a quorum is valid, and returns their QC,
// or nil if there are too few. It discards invalid votes.
func (c *Core) assembleQC(slots []*heldStatement, hash certificate.Hash) *certificate.QC {
	var verified, unverified []*heldStatement
	for _, held := range slots {
		switch {
		case held == nil || held.Hash != hash:
		case held.isVerified:
			verified = append(verified, held)
		default:
			unverified = append(unverified, held)
		}
	}
	quorumSize := c.epoch.membership.QuorumSize()
	for len(verified) < quorumSize {
		count := min(quorumSize-len(verified), len(unverified))
		if count == 0 {
			return nil
		}
		verified = append(verified, c.verifyVotes(slots, unverified[:count])...)
		unverified = unverified[count:]
	}
	votes := verified[:quorumSize]
	slices.SortFunc(votes, func(a, b *heldStatement) int { return cmp.Compare(a.Signer, b.Signer) })
	return new(joinVotes(votes))
}

// joinVotes lists the signatures of matching votes, which are in the order of their signers.
func joinVotes(votes []*heldStatement) certificate.QC {
	qc := certificate.QC{
		Statement: votes[0].Statement,
		Signers:   make([]certificate.MemberID, len(votes)), Signatures: make([]certificate.Signature, len(votes)),
	}
	for i, vote := range votes {
		qc.Signers[i], qc.Signatures[i] = vote.Signer, vote.Signature
	}
	return qc
}

// verifyVotes verifies matching votes in one batch, and returns the good ones.
func (c *Core) verifyVotes(slots, votes []*heldStatement) (valid []*heldStatement) {
	if len(votes) == 0 {
		return nil
	}
	members, message := c.epoch.membership.Members(), votes[0].SigningBytes(c.councilID)
	checks := make([]certificate.SignatureCheck, len(votes))
	for i, vote := range votes {
		checks[i] = certificate.SignatureCheck{Key: members[c.epoch.positions[vote.Signer]].SigningKey, Message: message, Signature: vote.Signature}
	}
	for i, isValid := range c.verify(checks) {
		if vote := votes[i]; isValid {
			vote.isVerified = true
			valid = append(valid, vote)
		} else {
			slots[c.epoch.positions[vote.Signer]] = nil
			c.penalize(c.getPeer(vote.source), "invalid vote signature")
		}
	}
	return valid
}
