package consensus

import (
	"cmp"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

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
