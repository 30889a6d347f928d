package certificate

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

const (
	inheritanceDomain = "bulwark/inheritance/v1\x00"
	// inheritanceLinkSize is the size of an encoded InheritanceLink, with which a part starts.
	inheritanceLinkSize = 4 + len(Hash{})
)

// InheritanceLink commits to the parts of a successor's inherited state that are still to come.
type InheritanceLink struct {
	RemainingCount uint32 `json:"remaining_count"`
	// NextDigest is the HashInheritancePart of the next part, or zero if RemainingCount is 0.
	NextDigest Hash `json:"next_digest,omitzero"`
}

func (l *InheritanceLink) write(builder *cryptobyte.Builder) {
	builder.AddUint32(l.RemainingCount)
	builder.AddBytes(l.NextDigest[:])
}

func (l *InheritanceLink) read(input *cryptobyte.String) bool {
	return input.ReadUint32(&l.RemainingCount) && input.CopyBytes(l.NextDigest[:])
}

// Follow returns the link in the encoded part, which must be the next part of l.
func (l InheritanceLink) Follow(part []byte) (next InheritanceLink, err error) {
	digest := HashInheritancePart(part)
	if digest != l.NextDigest {
		return next, fmt.Errorf("the next part of the inherited state has the digest %s, but the %d bytes found have %s", l.NextDigest, len(part), digest)
	}
	input := cryptobyte.String(part)
	if !next.read(&input) || next.RemainingCount+1 != l.RemainingCount {
		return next, fmt.Errorf("the part of the inherited state has the remaining count %d, expected %d", next.RemainingCount, l.RemainingCount-1)
	}
	return next, nil
}

// CheckParts checks that parts are exactly those to which l commits.
func (l InheritanceLink) CheckParts(parts [][]byte) (err error) {
	if len(parts) != int(l.RemainingCount) {
		return fmt.Errorf("found %d parts of the inherited state, expected %d", len(parts), l.RemainingCount)
	}
	for i := 0; i < len(parts) && err == nil; i++ {
		l, err = l.Follow(parts[i])
	}
	return err
}

// ReadInheritanceLink returns the link with which genesisEntries end. It is zero
// unless they are those of a successor that loads its state in blocks.
func ReadInheritanceLink(genesisEntries [][]byte) (link InheritanceLink, err error) {
	encoded := JoinInheritancePart(genesisEntries[max(len(genesisEntries)-1, 0):])
	if encoded == nil {
		return link, nil
	}
	part, err := ParseInheritancePart(encoded)
	if err != nil {
		return link, err
	}
	if len(part.Rows)+len(part.Changes) > 0 {
		return link, errors.New("the part of the inherited state in the genesis is not empty")
	}
	return part.InheritanceLink, nil
}

// InheritedRowKind names the table of the state to which an InheritedRow belongs.
type InheritedRowKind uint8

// The kinds of row, with the meaning of their fields.
const (
	// InheritedLease gives Holder the resource Key for Durations[0].
	InheritedLease InheritedRowKind = iota + 1
	// InheritedFreeze freezes the resource Key for Durations[0].
	InheritedFreeze
	// InheritedQuota uses one unit of the quota Key for each of Durations.
	InheritedQuota
	// InheritedMemberKey retires Key, the text of a signing key that the member Member has had.
	InheritedMemberKey
)

var inheritedRowKindNames = []string{"", "lease", "freeze", "quota", "member-key"}

func (k InheritedRowKind) String() string { return formatEnum(inheritedRowKindNames, k) }

// MarshalText implements encoding.TextMarshaler.
func (k InheritedRowKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// InheritedRow is a restriction that was in force in the predecessor's last block.
// Fields that its Kind does not use are zero.
type InheritedRow struct {
	Kind   InheritedRowKind `json:"kind"`
	Key    string           `json:"key"`
	Holder string           `json:"holder,omitzero"`
	Member MemberID         `json:"member,omitzero"`
	// ChargedPrincipal is set if the row counts against that principal's reserved rows.
	ChargedPrincipal string `json:"charged_principal,omitzero"`
	// Durations are in ascending order, and start at the time of the row's entry.
	Durations []time.Duration `json:"durations_ns,omitempty"`
}

// Write adds the canonical encoding of r.
func (r *InheritedRow) Write(builder *cryptobyte.Builder) {
	builder.AddUint8(uint8(r.Kind))
	codec.AddBytes16(builder, []byte(r.Key))
	codec.AddString8(builder, r.Holder)
	builder.AddUint8(uint8(r.Member))
	codec.AddString8(builder, r.ChargedPrincipal)
	codec.AddList(builder, r.Durations, func(duration *time.Duration, builder *cryptobyte.Builder) { builder.AddUint64(uint64(*duration)) })
}

func (r *InheritedRow) read(input *cryptobyte.String) bool {
	readDuration := func(duration *time.Duration, input *cryptobyte.String) bool { return codec.ReadInt64(input, duration) }
	return codec.ReadByte(input, &r.Kind) && isEnumKnown(inheritedRowKindNames, r.Kind) &&
		readString16(input, &r.Key) && codec.ReadString8(input, &r.Holder) &&
		codec.ReadByte(input, &r.Member) && codec.ReadString8(input, &r.ChargedPrincipal) &&
		codec.ReadList(input, &r.Durations, math.MaxUint16, readDuration) && slices.IsSorted(r.Durations)
}

// InheritancePart is what one block adds to the state that a successor council
// inherits. The parts form a hash chain, whose first part is empty and in the genesis.
type InheritancePart struct {
	InheritanceLink
	Rows []InheritedRow `json:"rows,omitempty"`
	// Changes registers resources and principals.
	Changes ChangeSet `json:"-"`
}

// Encode returns the canonical encoding.
func (p *InheritancePart) Encode() ([]byte, error) {
	changes, err := p.Changes.Encode()
	if err != nil {
		return nil, err
	}
	var builder cryptobyte.Builder
	p.write(&builder)
	codec.AddList(&builder, p.Rows, (*InheritedRow).Write)
	builder.AddBytes(changes)
	return builder.Bytes()
}

// ParseInheritancePart is the inverse of InheritancePart.Encode.
func ParseInheritancePart(data []byte) (*InheritancePart, error) {
	part, input := new(InheritancePart), cryptobyte.String(data)
	if !part.read(&input) || !codec.ReadList(&input, &part.Rows, math.MaxUint16, (*InheritedRow).read) {
		return nil, fmt.Errorf("malformed part of the inherited state, of %d bytes", len(data))
	}
	var err error
	part.Changes, err = ParseChangeSet(input)
	if err != nil {
		return nil, fmt.Errorf("malformed part of the inherited state: %w", err)
	}
	return part, nil
}

// JoinInheritancePart concatenates the payloads of the inheritance entries with which entries start.
func JoinInheritancePart(entries [][]byte) (part []byte) {
	for _, encoded := range entries {
		entry, err := ParseEntry(encoded)
		if err != nil || entry.Kind != EntryInheritance {
			break
		}
		part = append(part, entry.Payload...)
	}
	return part
}

// HashInheritancePart returns the digest of an encoded part, which covers all later parts.
func HashInheritancePart(part []byte) Hash { return hashWithDomain(inheritanceDomain, part) }

// LinkInheritanceParts overwrites the link in each of the encoded parts, so that
// they form a chain, and returns the link to the first.
func LinkInheritanceParts(parts [][]byte) (link InheritanceLink) {
	for _, part := range slices.Backward(parts) {
		copy(part, codec.Encode(inheritanceLinkSize, link.write))
		link = InheritanceLink{RemainingCount: link.RemainingCount + 1, NextDigest: HashInheritancePart(part)}
	}
	return link
}
