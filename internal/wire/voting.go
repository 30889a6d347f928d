package wire

import (
	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// Votes carries prepare and commit votes.
type Votes struct {
	Votes []certificate.SignedStatement
	// DefersCommit tells the sender's relay that it does not need the QCs of these commit votes.
	DefersCommit bool
}

func (*Votes) messageType() messageType { return typeVotes }

func (m *Votes) write(builder *cryptobyte.Builder) {
	writeStatements(builder, m.Votes)
	codec.AddBool(builder, m.DefersCommit)
}

func (m *Votes) read(input *cryptobyte.String) bool {
	return readStatements(input, &m.Votes, MaxStatementCount) && codec.ReadBool(input, &m.DefersCommit)
}

// Gossip carries other members' statements that may be half of an equivocation.
type Gossip struct {
	Statements []certificate.SignedStatement
	// IsOverflow marks votes that exceed the limit on gossip. The receiver compares them, and retains only those that contradict a built block.
	IsOverflow bool
}

func (*Gossip) messageType() messageType { return typeGossip }
func (m *Gossip) write(builder *cryptobyte.Builder) {
	writeStatements(builder, m.Statements)
	codec.AddBool(builder, m.IsOverflow)
}

func (m *Gossip) read(input *cryptobyte.String) bool {
	return readStatements(input, &m.Statements, MaxStatementCount) && codec.ReadBool(input, &m.IsOverflow)
}

// QC carries a prepare or commit QC.
type QC struct {
	certificate.QC
}

func (*QC) messageType() messageType             { return typeQC }
func (m *QC) write(builder *cryptobyte.Builder)  { m.Write(builder) }
func (m *QC) read(input *cryptobyte.String) bool { return m.Read(input) }

// ViewChange announces that a member entered a view.
type ViewChange struct {
	Statement certificate.SignedStatement
	// Lock is the prepare QC that Statement reports, or nil if it reports none.
	Lock *certificate.QC
}

func (*ViewChange) messageType() messageType { return typeViewChange }

func (m *ViewChange) write(builder *cryptobyte.Builder) {
	m.Statement.Write(builder)
	codec.AddOptional(builder, m.Lock, (*certificate.QC).Write)
}

func (m *ViewChange) read(input *cryptobyte.String) bool {
	return m.Statement.Read(input) && codec.ReadOptional(input, &m.Lock, (*certificate.QC).Read)
}

// NewView starts a view from the highest lock among a quorum of view changes.
type NewView struct {
	Statement   certificate.SignedStatement
	ViewChanges []certificate.SignedStatement
	// HighestLock is the prepare QC of the base, or nil if no view change
	// reports a lock and the base is the block that sealed the previous epoch.
	HighestLock *certificate.QC
}

func (*NewView) messageType() messageType { return typeNewView }

func (m *NewView) write(builder *cryptobyte.Builder) {
	m.Statement.Write(builder)
	writeStatements(builder, m.ViewChanges)
	codec.AddOptional(builder, m.HighestLock, (*certificate.QC).Write)
}

func (m *NewView) read(input *cryptobyte.String) bool {
	return m.Statement.Read(input) && readStatements(input, &m.ViewChanges, certificate.MaxMemberCount) &&
		codec.ReadOptional(input, &m.HighestLock, (*certificate.QC).Read)
}

// Cosignature carries a checkpoint cosignature. Consensus only compares it, for evidence.
type Cosignature struct {
	certificate.SignedStatement
}

func (*Cosignature) messageType() messageType             { return typeCosignature }
func (m *Cosignature) write(builder *cryptobyte.Builder)  { m.Write(builder) }
func (m *Cosignature) read(input *cryptobyte.String) bool { return m.Read(input) }
