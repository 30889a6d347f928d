package certificate

import (
	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/experiments/bls"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// SignedStatement is a statement with one member's signature. The signature of
// a vote is a BLS signature, padded with zeros that are not encoded.
type SignedStatement struct {
	Statement
	Signer    MemberID
	Signature Signature
}

// IsVote reports whether s is signed with BLS.
func (s *Statement) IsVote() bool { return s.Kind == KindPrepare || s.Kind == KindCommit }

// PadSignature returns signature followed by zeros.
func PadSignature(signature bls.Signature) (padded Signature) {
	copy(padded[:], signature[:])
	return padded
}

func (s *SignedStatement) getSignatureBytes() []byte {
	if s.IsVote() {
		return s.Signature[:bls.SignatureSize]
	}
	return s.Signature[:]
}

// SignatureCheck returns the check that key signed s.
func (s *SignedStatement) SignatureCheck(councilID Hash, key PublicKey) SignatureCheck {
	return SignatureCheck{Key: key, Message: s.SigningBytes(councilID), Signature: s.Signature}
}

// Write adds the canonical encoding of s.
func (s *SignedStatement) Write(builder *cryptobyte.Builder) {
	s.Statement.Write(builder)
	builder.AddUint8(uint8(s.Signer))
	builder.AddBytes(s.getSignatureBytes())
}

// Read is the inverse of Write.
func (s *SignedStatement) Read(input *cryptobyte.String) bool {
	s.Signature = Signature{}
	return s.Statement.Read(input) && codec.ReadByte(input, &s.Signer) && input.CopyBytes(s.getSignatureBytes())
}
