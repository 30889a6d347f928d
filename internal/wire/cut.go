package wire

import (
	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// Entry names one manifest of an origin. Hash is zero if the manifest lists no batch.
type Entry struct {
	Origin   certificate.MemberID
	Sequence uint64
	Hash     certificate.Hash
}

// IsEmpty reports that the manifest lists no batch.
func (e *Entry) IsEmpty() bool { return e.Hash == certificate.Hash{} }

func (e *Entry) write(builder *cryptobyte.Builder) {
	builder.AddUint8(uint8(e.Origin))
	builder.AddUint64(e.Sequence)
	codec.AddBool(builder, !e.IsEmpty())
	if !e.IsEmpty() {
		builder.AddBytes(e.Hash[:])
	}
}

func (e *Entry) read(input *cryptobyte.String) bool {
	var hasHash bool
	return codec.ReadByte(input, &e.Origin) && input.ReadUint64(&e.Sequence) && codec.ReadBool(input, &hasHash) &&
		(!hasHash || input.CopyBytes(e.Hash[:]) && !e.IsEmpty())
}

// InlineGroup is the inputs that, by the leader's word, one member has forwarded.
type InlineGroup struct {
	Origin certificate.MemberID
	Inputs Inputs
}

// Cut is all that a leader decides about the block at Height. Every member builds that block from its parent and the cut.
type Cut struct {
	ViewID
	Height uint64
	// Time is the leader's council time. The block has this time, or the one just after its parent's if that is later.
	Time certificate.Timestamp
	// These keep rejoins and redemptions out of the block.
	DefersRejoins, DefersRedemptions bool
	// Entries and Inline are in the order of their origins, and name none twice.
	Entries []Entry
	Inline  []InlineGroup
	// Overdue is the input of one OverdueForward, or empty.
	Overdue []byte
	// InheritedPart is the next part of a successor council's inherited state, or empty.
	InheritedPart []byte
	// Signature is the leader's, of GetStatement.
	Signature certificate.Signature
}

// Hash covers every field but Signature.
func (m *Cut) Hash() certificate.Hash { return hashFields(typeCut, EstimateSize(m), m.writeSigned) }

// GetStatement returns what the leader signs for m, whose Hash is hash. It is a prepare vote of epoch 0, which no council has. So it
// counts in no QC and conflicts with no vote, and yet two for one height are evidence that every release verifies.
func (m *Cut) GetStatement(hash certificate.Hash) certificate.Statement {
	return certificate.Statement{Kind: certificate.KindPrepare, View: m.Epoch<<certificate.CutViewBits | m.View, Height: m.Height, Hash: hash}
}

// HasDistinctStatement reports whether the cuts of no other view have the statements of m's view.
func (m *Cut) HasDistinctStatement() bool { return max(m.Epoch, m.View)>>certificate.CutViewBits == 0 }

func (*Cut) messageType() messageType { return typeCut }

func (m *Cut) writeSigned(builder *cryptobyte.Builder) {
	m.writeViewID(builder)
	builder.AddUint64(m.Height)
	builder.AddUint64(uint64(m.Time))
	codec.AddBool(builder, m.DefersRejoins)
	codec.AddBool(builder, m.DefersRedemptions)
	codec.AddList(builder, m.Entries, (*Entry).write)
	codec.AddList(builder, m.Inline, func(group *InlineGroup, builder *cryptobyte.Builder) {
		builder.AddUint8(uint8(group.Origin))
		group.Inputs.write(builder)
	})
	codec.AddBytes24(builder, m.Overdue)
	codec.AddBytes24(builder, m.InheritedPart)
}

func (m *Cut) write(builder *cryptobyte.Builder) {
	m.writeSigned(builder)
	builder.AddBytes(m.Signature[:])
}

func (m *Cut) read(input *cryptobyte.String) bool {
	inlineSize := 0
	readGroup := func(group *InlineGroup, input *cryptobyte.String) bool {
		isValid := codec.ReadByte(input, &group.Origin) && readInputs(input, &group.Inputs, min(MaxInlineSize, MaxCutInlineSize-inlineSize))
		inlineSize += group.Inputs.GetSize()
		return isValid
	}
	return m.readViewID(input) && input.ReadUint64(&m.Height) && codec.ReadInt64(input, &m.Time) &&
		codec.ReadBool(input, &m.DefersRejoins) && codec.ReadBool(input, &m.DefersRedemptions) &&
		codec.ReadList(input, &m.Entries, certificate.MaxMemberCount, (*Entry).read) &&
		codec.ReadList(input, &m.Inline, certificate.MaxMemberCount, readGroup) &&
		readOverdueInput(input, &m.Overdue) && codec.ReadBytes24(input, &m.InheritedPart) && input.CopyBytes(m.Signature[:]) && m.isSorted()
}

// areEntriesSorted reports that the origins are distinct and ascending.
func areEntriesSorted(entries []Entry) bool {
	for i := 1; i < len(entries); i++ {
		if entries[i].Origin <= entries[i-1].Origin {
			return false
		}
	}
	return true
}

func (m *Cut) isSorted() bool {
	for i := 1; i < len(m.Inline); i++ {
		if m.Inline[i].Origin <= m.Inline[i-1].Origin {
			return false
		}
	}
	return areEntriesSorted(m.Entries)
}

// CutRequest asks for the cuts above AboveHeight. It also asks a leader to make cuts up to DemandedHeight, which may be 0.
type CutRequest struct {
	ViewID
	AboveHeight, DemandedHeight uint64
	// Timed has the newest manifest of each origin on which the sender times the leader, sorted by origin. The leader asks for the QCs that it lacks.
	Timed []Entry
}

func (*CutRequest) messageType() messageType { return typeCutRequest }

func (m *CutRequest) write(builder *cryptobyte.Builder) {
	m.writeViewID(builder)
	builder.AddUint64(m.AboveHeight)
	builder.AddUint64(m.DemandedHeight)
	codec.AddList(builder, m.Timed, (*Entry).write)
}

func (m *CutRequest) read(input *cryptobyte.String) bool {
	return m.readViewID(input) && input.ReadUint64(&m.AboveHeight) && input.ReadUint64(&m.DemandedHeight) &&
		codec.ReadList(input, &m.Timed, certificate.MaxMemberCount, (*Entry).read) && areEntriesSorted(m.Timed)
}
