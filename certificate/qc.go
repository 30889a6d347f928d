package certificate

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// QC is a quorum certificate: matching votes of a quorum of members.
type QC struct {
	Statement
	// Signers is strictly increasing, and Signatures[i] belongs to Signers[i].
	Signers    []MemberID
	Signatures []Signature
}

// Vote returns the i-th vote of q.
func (q *QC) Vote(i int) SignedStatement {
	return SignedStatement{Statement: q.Statement, Signer: q.Signers[i], Signature: q.Signatures[i]}
}

// Verify checks that a quorum of distinct members of membership signed q.
func (q *QC) Verify(councilID Hash, membership *Membership) error {
	return q.VerifyWith(VerifyBatch, councilID, membership)
}

// VerifyWith is Verify with the given signature verifier.
func (q *QC) VerifyWith(verify VerifyFunc, councilID Hash, membership *Membership) error {
	if q.Kind != KindPrepare && q.Kind != KindCommit {
		return fmt.Errorf("a QC holds prepare or commit votes, found %s", q.Kind)
	}
	if len(q.Signers) != len(q.Signatures) {
		return fmt.Errorf("QC has %d signers and %d signatures", len(q.Signers), len(q.Signatures))
	}
	if len(q.Signers) < membership.QuorumSize() {
		return fmt.Errorf("QC has %d signers, below the quorum of %d", len(q.Signers), membership.QuorumSize())
	}
	message := q.SigningBytes(councilID)
	checks := make([]SignatureCheck, len(q.Signers))
	for i, id := range q.Signers {
		if i > 0 && id <= q.Signers[i-1] {
			return fmt.Errorf("QC signer %d is repeated or out of order", id)
		}
		member, found := membership.Find(id)
		if !found {
			return fmt.Errorf("QC signer %d is not a member", id)
		}
		checks[i] = SignatureCheck{Key: member.SigningKey, Message: message, Signature: q.Signatures[i]}
	}
	if invalid := slices.Index(verify(checks), false); invalid >= 0 {
		return fmt.Errorf("QC signature of member %d is invalid", q.Signers[invalid])
	}
	return nil
}

// Write adds the canonical encoding of q. The signers are a bitmap in which
// member ID i is bit i%8 of byte i/8, with no trailing zero byte.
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
		builder.AddBytes(q.Signatures[i][:])
	}
}

// Read is the inverse of Write.
func (q *QC) Read(input *cryptobyte.String) bool {
	var bitmap cryptobyte.String
	if !q.Statement.Read(input) || !input.ReadUint8LengthPrefixed(&bitmap) ||
		len(bitmap) == 0 || len(bitmap) > MaxMemberCount/8 || bitmap[len(bitmap)-1] == 0 {
		return false
	}
	q.Signers = make([]MemberID, 0, 8*len(bitmap))
	for id := range 8 * len(bitmap) {
		if bitmap[id/8]&(1<<(id%8)) != 0 {
			q.Signers = append(q.Signers, MemberID(id))
		}
	}
	q.Signatures = make([]Signature, len(q.Signers))
	for i := range q.Signatures {
		if !input.CopyBytes(q.Signatures[i][:]) {
			return false
		}
	}
	return true
}

// CertifiedHeader is a header with the commit QC that finalizes it.
type CertifiedHeader struct {
	Header Header
	QC     QC
}

// Verify checks that a quorum of membership committed the header.
func (c *CertifiedHeader) Verify(councilID Hash, membership *Membership) error {
	switch {
	case c.Header.CouncilID != councilID:
		return fmt.Errorf("header belongs to council %s, expected %s", c.Header.CouncilID, councilID)
	case c.Header.MembershipHash != membership.Hash():
		return fmt.Errorf("header names membership %s, expected %s", c.Header.MembershipHash, membership.Hash())
	case c.QC.Kind != KindCommit:
		return fmt.Errorf("QC holds %s votes, expected commit votes", c.QC.Kind)
	case c.QC.Epoch != c.Header.Epoch || c.QC.Height != c.Header.Height || c.QC.Hash != c.Header.Hash():
		return errors.New("QC is for another header")
	}
	return c.QC.Verify(councilID, membership)
}

// Write adds the canonical encoding of c.
func (c *CertifiedHeader) Write(builder *cryptobyte.Builder) {
	c.Header.Write(builder)
	c.QC.Write(builder)
}

// Read is the inverse of Write.
func (c *CertifiedHeader) Read(input *cryptobyte.String) bool {
	return c.Header.Read(input) && c.QC.Read(input)
}

// Encode returns the canonical encoding.
func (c *CertifiedHeader) Encode() []byte {
	return codec.Encode(HeaderSize+96+len(Signature{})*len(c.QC.Signatures), c.Write)
}

// ParseCertifiedHeader is the inverse of Encode. It verifies nothing.
func ParseCertifiedHeader(data []byte) (CertifiedHeader, error) {
	var certified CertifiedHeader
	err := codec.Parse("certified header", data, certified.Read)
	return certified, err
}
