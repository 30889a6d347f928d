package consensus

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/experiments/bls"
)

// assembleQC aggregates a quorum of votes for hash and verifies the aggregate once.
// Only if that fails does it verify each vote, and discard the invalid ones. Called
// before there is a quorum, it caches the decompressed votes and returns nil.
func (r *Replica) assembleQC(slots []*heldStatement, hash certificate.Hash) *certificate.QC {
	qc, quorumSize := new(certificate.QC), r.epoch.membership.QuorumSize()
	var signatures []bls.Signature
	for _, held := range slots {
		if held != nil && held.Hash == hash && len(signatures) < quorumSize {
			qc.Statement, qc.Signers = held.Statement, append(qc.Signers, held.Signer)
			signatures = append(signatures, bls.Signature(held.Signature[:]))
		}
	}
	aggregate, ok := bls.AggregateSignatures(signatures)
	if len(signatures) < quorumSize {
		return nil
	}
	qc.Signatures = []certificate.Signature{certificate.PadSignature(aggregate)}
	if ok && qc.Verify(r.councilID, r.epoch.membership) == nil {
		return qc
	}
	hasInvalidVote := false
	for position, held := range slots {
		if held != nil && held.Hash == hash && !r.verifyHeld(held) {
			slots[position], hasInvalidVote = nil, true
		}
	}
	if !hasInvalidVote {
		return nil
	}
	return r.assembleQC(slots, hash)
}
