package certificate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// MaxEntrySize bounds an encoded entry, as C2SP tlog-tiles requires.
const MaxEntrySize = 65535

const (
	entryVersion    = 1
	entryPrefixSize = 1 + 1 + 8
)

var bigEndian = binary.BigEndian

// EntryKind says what a log entry records.
type EntryKind uint8

// The kinds of entry, with the fields that each uses besides Time.
const (
	// EntryRequest orders Request and gives its Decision, which may be pending.
	EntryRequest EntryKind = iota + 1
	// EntryDecision repeats a pending Request and gives its final Decision.
	EntryDecision
	// EntryEvidence records Evidence that a member found.
	EntryEvidence
	// EntryRejoin records a member's Rejoin, and seals the epoch.
	EntryRejoin
	// EntrySnapshot certifies the state at an earlier log size with Snapshot.
	EntrySnapshot
	// EntryGenesis holds in Payload a part of the ChangeSet that starts the council.
	EntryGenesis
	// EntryReadiness records a member's Readiness for the next rules version.
	EntryReadiness
	// EntryProof holds in Payload a current certificate of the approval that the
	// next entry's request cites with a certificate of a retired membership.
	EntryProof
	// EntryStatement records a member's Statement of a kind after KindReadiness.
	EntryStatement
	// EntryInheritance holds in Payload a piece of the InheritancePart with which its block starts.
	EntryInheritance
)

var entryKindNames = []string{"", "request", "decision", "evidence", "rejoin", "snapshot", "genesis", "readiness", "proof", "statement", "inheritance"}

// entryFormatNames has, by kind, the term for an entry in a parsing error.
var entryFormatNames = func() (names []string) {
	for _, name := range entryKindNames {
		names = append(names, name+" entry")
	}
	return names
}()

func (k EntryKind) String() string { return formatEnum(entryKindNames, k) }

// MarshalText implements encoding.TextMarshaler.
func (k EntryKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// HasRequest reports whether entries of this kind hold a request and a decision.
func (k EntryKind) HasRequest() bool { return k == EntryRequest || k == EntryDecision }

// SnapshotDigest identifies the state after the block that ends at LogSize.
type SnapshotDigest struct {
	LogSize uint64 `json:"log_size"`
	Digest  Hash   `json:"digest"`
}

// Entry is one record of the log. Fields that its Kind does not use are zero.
type Entry struct {
	Kind EntryKind `json:"kind"`
	// Time is the time of the entry's block.
	Time Timestamp `json:"time_us"`

	Request  *Request `json:"request,omitzero"`
	Decision Decision `json:"decision,omitzero"`

	Evidence  *Evidence        `json:"evidence,omitzero"`
	Rejoin    *SignedStatement `json:"rejoin,omitzero"`
	Readiness *SignedStatement `json:"readiness,omitzero"`
	Statement *SignedStatement `json:"statement,omitzero"`
	Snapshot  SnapshotDigest   `json:"snapshot,omitzero"`
	Payload   []byte           `json:"payload,omitempty"`
}

// ExpiresAt returns the first instant after the use window of an approval, or
// the review deadline of a pending request.
func (e *Entry) ExpiresAt() Timestamp {
	return e.Time.Add(time.Duration(e.Decision.ValiditySeconds) * time.Second)
}

// IsApproval reports whether e approves an action. It does not check expiry.
func (e *Entry) IsApproval() bool {
	return e.Kind.HasRequest() && e.Request.Kind == RequestAction && e.Decision.Outcome == OutcomeApproved
}

// CheckApproval returns nil if e approves an action. Otherwise its error says what e is, and for a pending action how to get the approval.
func (e *Entry) CheckApproval() error {
	switch {
	case e.IsApproval():
		return nil
	case !e.Kind.HasRequest() || e.Request.Kind != RequestAction:
		return errors.New("it is not an approval, and holds no action")
	case e.Decision.Outcome == OutcomePending:
		return fmt.Errorf("it is not an approval, but a request that was waiting for reviews; the requester saves the decision with `bulwark get --id %s --wait --out FILE`", e.Request.ID)
	}
	return fmt.Errorf("it is not an approval, but a denial with the reason %s", e.Decision.Reason)
}

// Involves reports whether principal takes part in e, and so may read it: as
// the signer, as the signer of the cited request, or as a reviewer.
func (e *Entry) Involves(principal string) bool {
	if !e.Kind.HasRequest() || principal == "" {
		return false
	}
	return e.Request.Principal == principal || e.Request.Target.Principal == principal || slices.Contains(e.Decision.Reviewers, principal)
}

// Encode returns the canonical encoding. The fields must be within their limits.
func (e *Entry) Encode() []byte {
	if e.Kind.HasRequest() {
		return AppendRequestEntry(nil, e.Kind, e.Time, e.Request.Encode(), &e.Decision)
	}
	return codec.Encode(512+len(e.Payload), func(builder *cryptobyte.Builder) {
		builder.AddBytes(appendEntryPrefix(nil, e.Kind, e.Time))
		switch e.Kind {
		case EntryEvidence:
			e.Evidence.Write(builder)
		case EntryRejoin:
			e.Rejoin.Write(builder)
		case EntryReadiness:
			e.Readiness.Write(builder)
		case EntryStatement:
			e.Statement.Write(builder)
		case EntrySnapshot:
			builder.AddUint64(e.Snapshot.LogSize)
			builder.AddBytes(e.Snapshot.Digest[:])
		case EntryGenesis, EntryInheritance, EntryProof:
			codec.AddBytes16(builder, e.Payload)
		}
	})
}

// AppendRequestEntry appends the encoding of an EntryRequest or EntryDecision
// whose request is already encoded.
func AppendRequestEntry(out []byte, kind EntryKind, blockTime Timestamp, request []byte, decision *Decision) []byte {
	out = bigEndian.AppendUint16(appendEntryPrefix(out, kind, blockTime), uint16(len(request)))
	return decision.appendTo(append(out, request...))
}

func appendEntryPrefix(out []byte, kind EntryKind, blockTime Timestamp) []byte {
	return bigEndian.AppendUint64(append(out, entryVersion, byte(kind)), uint64(blockTime))
}

// ParseEntry is the inverse of Encode. It verifies no signature, and byte
// slices in the result alias data.
func ParseEntry(data []byte) (*Entry, error) {
	summary, err := PeekEntry(data)
	if err != nil {
		return nil, err
	}
	entry := &Entry{Kind: summary.Kind, Time: summary.Time}
	if err := codec.Parse(entryFormatNames[entry.Kind], data, entry.read); err != nil {
		return nil, err
	}
	if !entry.Kind.HasRequest() {
		return entry, nil
	}
	entry.Request, err = ParseRequest(summary.Request)
	if err != nil {
		return nil, fmt.Errorf("malformed %s entry: %w", entry.Kind, err)
	}
	if !entry.isOutcomePossible() {
		return nil, fmt.Errorf("malformed %s entry: the outcome of a %s request cannot be %s", entry.Kind, entry.Request.Kind, entry.Decision.Outcome)
	}
	return entry, nil
}

func (e *Entry) isOutcomePossible() bool {
	isAction := e.Request.Kind == RequestAction
	isReviewable := isAction || e.Request.Kind == RequestGovernance
	switch {
	case e.Kind == EntryDecision && !isReviewable:
		return false
	case e.Decision.Outcome == OutcomeApproved:
		return isAction
	case e.Decision.Outcome == OutcomeAccepted:
		return !isAction
	case e.Decision.Outcome == OutcomePending:
		return isReviewable && e.Kind == EntryRequest
	}
	return true
}

// read reads everything but the prefix and the request, which PeekEntry has cut.
func (e *Entry) read(input *cryptobyte.String) bool {
	input.Skip(entryPrefixSize)
	switch e.Kind {
	case EntryEvidence:
		e.Evidence = new(Evidence)
		return e.Evidence.Read(input)
	case EntryRejoin:
		e.Rejoin = new(SignedStatement)
		return e.Rejoin.Read(input) && e.Rejoin.Kind == KindRejoin
	case EntryReadiness:
		e.Readiness = new(SignedStatement)
		return e.Readiness.Read(input) && e.Readiness.Kind == KindReadiness
	case EntryStatement:
		e.Statement = new(SignedStatement)
		return e.Statement.Read(input) && e.Statement.Kind > KindReadiness
	case EntrySnapshot:
		return input.ReadUint64(&e.Snapshot.LogSize) && input.CopyBytes(e.Snapshot.Digest[:])
	case EntryGenesis, EntryInheritance, EntryProof:
		return codec.ReadBytes16(input, &e.Payload)
	}
	var request []byte
	return codec.ReadBytes16(input, &request) && e.Decision.Read(input)
}

// EntrySummary holds the fields of an entry that are at known offsets. Those
// after Time are set only if Kind.HasRequest(). The byte slices alias the entry.
type EntrySummary struct {
	Kind EntryKind
	Time Timestamp

	// Request is the encoded request.
	Request     []byte
	RequestKind RequestKind
	ID          RequestID
	Principal   []byte
	BreakGlass  bool
	Outcome     Outcome
	Reason      Reason
	HasEffects  bool
}

// Key returns the key under which an entry with a request is indexed.
func (s *EntrySummary) Key() RequestKey { return NewRequestKey(s.Principal, s.ID) }

// PeekEntry reads an entry's summary without allocating. It accepts every
// valid entry, and also some that ParseEntry refuses.
func PeekEntry(data []byte) (summary EntrySummary, err error) {
	if len(data) < entryPrefixSize || len(data) > MaxEntrySize {
		return summary, fmt.Errorf("malformed entry: %d bytes, expected %d to %d", len(data), entryPrefixSize, MaxEntrySize)
	}
	summary.Kind, summary.Time = EntryKind(data[1]), Timestamp(bigEndian.Uint64(data[2:]))
	if data[0] != entryVersion {
		return summary, fmt.Errorf("entry version %d is not supported, expected %d", data[0], entryVersion)
	}
	if !isEnumKnown(entryKindNames, summary.Kind) || summary.Time < 0 {
		return summary, fmt.Errorf("malformed entry: invalid kind %d or time %d", summary.Kind, summary.Time)
	}
	if summary.Kind.HasRequest() && !summary.readRequest(data[entryPrefixSize:]) {
		return summary, errors.New("malformed entry: truncated request or decision")
	}
	return summary, nil
}

func (s *EntrySummary) readRequest(input cryptobyte.String) bool {
	var flags, effectCount uint8
	if !codec.ReadBytes16(&input, &s.Request) {
		return false
	}
	request := cryptobyte.String(s.Request)
	ok := request.Skip(1) && request.ReadUint8((*uint8)(&s.RequestKind)) && request.CopyBytes(s.ID[:]) &&
		request.ReadUint8LengthPrefixed((*cryptobyte.String)(&s.Principal)) && request.Skip(4) && request.ReadUint8(&flags) &&
		input.ReadUint8((*uint8)(&s.Outcome)) && input.ReadUint8((*uint8)(&s.Reason)) && input.ReadUint8(&effectCount)
	s.BreakGlass, s.HasEffects = flags&flagBreakGlass != 0, effectCount > 0
	return ok
}
