package certificate

import (
	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// SignedStatement is a statement with one member's signature.
type SignedStatement struct {
	Statement
	Signer    MemberID
	Signature Signature
}

// SignatureCheck returns the check that key signed s.
func (s *SignedStatement) SignatureCheck(councilID Hash, key PublicKey) SignatureCheck {
	return SignatureCheck{Key: key, Message: s.SigningBytes(councilID), Signature: s.Signature}
}

// Write adds the canonical encoding of s.
func (s *SignedStatement) Write(builder *cryptobyte.Builder) {
	s.Statement.Write(builder)
	builder.AddUint8(uint8(s.Signer))
	builder.AddBytes(s.Signature[:])
}

// Read is the inverse of Write.
func (s *SignedStatement) Read(input *cryptobyte.String) bool {
	return s.Statement.Read(input) && codec.ReadByte(input, &s.Signer) && input.CopyBytes(s.Signature[:])
}
