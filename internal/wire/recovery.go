package wire

import (
	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// RecoveryRequest asks a peer for its position, and for what it has seen the sender sign.
type RecoveryRequest struct {
	Nonce certificate.Hash
	Epoch uint64
}

func (*RecoveryRequest) messageType() messageType { return typeRecoveryRequest }

func (m *RecoveryRequest) write(builder *cryptobyte.Builder) {
	builder.AddBytes(m.Nonce[:])
	builder.AddUint64(m.Epoch)
}

func (m *RecoveryRequest) read(input *cryptobyte.String) bool {
	return input.CopyBytes(m.Nonce[:]) && input.ReadUint64(&m.Epoch)
}

// SignerPosition is an upper bound on the view changes and commit votes that a member has signed.
type SignerPosition struct {
	Epoch, View uint64
	// LockHeight is the height of the member's lock, or without one of the seal before Epoch.
	LockHeight uint64
	// IsFirstProcess reports that the member is a founder in epoch 1, and has answered no other process of the requester.
	IsFirstProcess bool
}

func (p *SignerPosition) write(builder *cryptobyte.Builder) {
	builder.AddUint64(p.Epoch)
	builder.AddUint64(p.View)
	builder.AddUint64(p.LockHeight)
	codec.AddBool(builder, p.IsFirstProcess)
}

func (p *SignerPosition) read(input *cryptobyte.String) bool {
	return input.ReadUint64(&p.Epoch) && input.ReadUint64(&p.View) && input.ReadUint64(&p.LockHeight) && codec.ReadBool(input, &p.IsFirstProcess)
}

// RecoveryReply answers a RecoveryRequest.
type RecoveryReply struct {
	Nonce certificate.Hash
	// Statements holds the requester's highest statement of each kind.
	Statements []certificate.SignedStatement
	// CommitQC is the sender's highest in the requester's epoch, or nil.
	CommitQC *certificate.QC
	// Position is nil if the sender is an observer, which does not know what it has signed.
	Position *SignerPosition
}

func (*RecoveryReply) messageType() messageType { return typeRecoveryReply }

func (m *RecoveryReply) write(builder *cryptobyte.Builder) {
	builder.AddBytes(m.Nonce[:])
	writeStatements(builder, m.Statements)
	codec.AddOptional(builder, m.CommitQC, (*certificate.QC).Write)
	codec.AddOptional(builder, m.Position, (*SignerPosition).write)
}

func (m *RecoveryReply) read(input *cryptobyte.String) bool {
	return input.CopyBytes(m.Nonce[:]) && readStatements(input, &m.Statements, int(certificate.KindWatermark)) &&
		codec.ReadOptional(input, &m.CommitQC, (*certificate.QC).Read) && codec.ReadOptional(input, &m.Position, (*SignerPosition).read)
}
