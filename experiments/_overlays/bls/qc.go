package certificate

import (
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/experiments/bls"
)

// QC is a quorum certificate with one aggregate signature.
type QC struct {
	Statement
	// Signers is strictly increasing.
	Signers []MemberID
	// Signatures has one element: the padded aggregate.
	Signatures []Signature
}

// Vote returns a vote of an unused member ID, which consensus discards, because
// an aggregate does not yield the individual votes.
func (q *QC) Vote(int) SignedStatement {
	return SignedStatement{Statement: q.Statement, Signer: MaxMemberCount - 1}
}

// VerifyWith is Verify, since a VerifyFunc cannot verify an aggregate.
func (q *QC) VerifyWith(_ VerifyFunc, councilID Hash, membership *Membership) error {
	return q.Verify(councilID, membership)
}

// Verify checks that a quorum of distinct members of membership signed q.
func (q *QC) Verify(councilID Hash, membership *Membership) error {
	if !q.IsVote() || len(q.Signers) < membership.QuorumSize() || len(q.Signatures) != 1 {
		return fmt.Errorf("%s QC with %d signers and %d aggregates is malformed", q.Kind, len(q.Signers), len(q.Signatures))
	}
	signers := make([]bls.Identity, len(q.Signers))
	for i, id := range q.Signers {
		member, found := membership.Find(id)
		if !found || i > 0 && id <= q.Signers[i-1] {
			return fmt.Errorf("QC signer %d is not a member, or is out of order", id)
		}
		signers[i] = member.SigningKey
	}
	if !bls.VerifyAggregate(signers, q.SigningBytes(councilID), bls.Signature(q.Signatures[0][:])) {
		return errors.New("QC aggregate is invalid")
	}
	return nil
}

// Write adds the statement, the signer bitmap and the aggregate.
func (q *QC) Write(builder *cryptobyte.Builder) {
	q.Statement.Write(builder)
	var bitmap [MaxMemberCount / 8]byte
	length := 0
	for _, id := range q.Signers {
		bitmap[id/8] |= 1 << (id % 8)
		length = max(length, int(id/8)+1)
	}
	builder.AddUint8(uint8(length))
	builder.AddBytes(bitmap[:length])
	for i := range q.Signatures {
		builder.AddBytes(q.Signatures[i][:bls.SignatureSize])
	}
}

// Read is the inverse of Write.
func (q *QC) Read(input *cryptobyte.String) bool {
	var bitmap cryptobyte.String
	if !q.Statement.Read(input) || !input.ReadUint8LengthPrefixed(&bitmap) ||
		len(bitmap) == 0 || len(bitmap) > MaxMemberCount/8 || bitmap[len(bitmap)-1] == 0 {
		return false
	}
	q.Signers, q.Signatures = make([]MemberID, 0, 8*len(bitmap)), make([]Signature, 1)
	for id := range 8 * len(bitmap) {
		if bitmap[id/8]&(1<<(id%8)) != 0 {
			q.Signers = append(q.Signers, MemberID(id))
		}
	}
	return input.CopyBytes(q.Signatures[0][:bls.SignatureSize])
}
