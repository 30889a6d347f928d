package certificate

import (
	"cmp"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// StatementKind says what a member asserts by signing a Statement.
type StatementKind uint8

// The kinds of statement, with the fields that each uses. Other fields are zero.
const (
	// KindPrepare votes for the block (Height, Hash) in (Epoch, View). The
	// leader's prepare vote is also its signature on the proposal.
	KindPrepare StatementKind = iota + 1
	// KindCommit votes to finalize the block (Height, Hash) in (Epoch, View).
	KindCommit
	// KindViewChange enters (Epoch, View) with the lock (LockView, Height, Hash).
	// Height is 0 if the member has no lock in the epoch.
	KindViewChange
	// KindNewView starts (Epoch, View) from the base (Height, Hash).
	KindNewView
	// KindWatermark reports that Height signatures were released in Epoch. Hash
	// is the nonce of the process that signed it.
	KindWatermark
	// KindRejoin asks to seal Epoch and vote from the next one. Hash is a nonce.
	KindRejoin
	// KindCheckpoint cosigns the log of size Height and root Hash, at the Unix
	// time View in seconds, in the C2SP tlog-cosignature format.
	KindCheckpoint
	// KindReadiness declares that the member, in the membership Hash, implements
	// the RulesVersion Height.
	KindReadiness
	// KindLogVerification declares that the member has verified its log for the
	// membership Hash. LogVerificationStatement has the meaning of Epoch and Height.
	KindLogVerification
	// KindRecheck asks for the request whose pending entry is at the index Height to be
	// examined. View is the log time of the member's previous such statement, or 0.
	KindRecheck
	// KindTimeDiscontinuity declares that the member, in the membership Hash, does
	// not know how much time has passed since the first Height entries.
	KindTimeDiscontinuity
	// KindTimeLag declares that the wall clock of the member, in the membership Hash, is Height seconds
	// ahead of the log's time, or behind it if that is negative as an int64. View is the log time of the member's previous such statement, or 0.
	KindTimeLag
	// KindApproverScan declares that the member, in the membership Hash, has found that no approval
	// among the last Height entries before the switch to Rules4 lacks an approver proof.
	KindApproverScan
	// KindSearchRoot declares that Hash is the root of the search index of the segment that ends before the block Epoch and
	// the entry Height. View is the log time of the member's previous statement for that segment, or 0.
	KindSearchRoot
)

var statementKindNames = [...]string{"", "prepare", "commit", "view-change", "new-view", "watermark", "rejoin", "checkpoint", "readiness", "log-verification", "recheck", "time-discontinuity", "time-lag", "approver-scan", "search-root"}

func (k StatementKind) isKnown() bool { return k >= KindPrepare && int(k) < len(statementKindNames) }

func (k StatementKind) String() string {
	if !k.isKnown() {
		return fmt.Sprintf("kind-%d", uint8(k))
	}
	return statementKindNames[k]
}

// Statement is anything that a member signs with its signing key.
type Statement struct {
	Kind     StatementKind
	Epoch    uint64
	View     uint64
	Height   uint64
	Hash     Hash
	LockView uint64
}

// CutViewBits is the width of each of the epoch and the view in the View of a cut's statement.
const CutViewBits = 32

// ParseCut returns the epoch and the view of the leader's cut for which s was signed, which is a prepare vote of epoch 0.
// isCut is false for any other statement.
func (s *Statement) ParseCut() (epoch, view uint64, isCut bool) {
	return s.View >> CutViewBits, s.View & (1<<CutViewBits - 1), s.Kind == KindPrepare && s.Epoch == 0
}

// Rank orders votes and QCs.
type Rank struct{ Epoch, View, Height uint64 }

// Compare returns -1, 0 or 1 as r is below, equal to or above other.
func (r Rank) Compare(other Rank) int {
	return cmp.Or(cmp.Compare(r.Epoch, other.Epoch), cmp.Compare(r.View, other.View), cmp.Compare(r.Height, other.Height))
}

// Rank returns the rank of a vote or QC.
func (s *Statement) Rank() Rank { return Rank{s.Epoch, s.View, s.Height} }

// LockRank returns the rank of the lock that a view change reports.
func (s *Statement) LockRank() Rank { return Rank{s.Epoch, s.LockView, s.Height} }

// CheckpointOrigin returns the first line of a council's C2SP checkpoints.
func CheckpointOrigin(councilID Hash) string { return "bulwark-council/" + councilID.String() }

// SigningBytes returns the message that a member signs for s.
func (s *Statement) SigningBytes(councilID Hash) []byte {
	if s.Kind == KindCheckpoint {
		return fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", s.View, encodeCheckpointText(councilID, s.Height, s.Hash))
	}
	return codec.Encode(128, func(builder *cryptobyte.Builder) {
		builder.AddBytes([]byte("bulwark/" + s.Kind.String() + "/v1\x00"))
		builder.AddBytes(councilID[:])
		s.writeFields(builder)
	})
}

func (s *Statement) writeFields(builder *cryptobyte.Builder) {
	builder.AddUint64(s.Epoch)
	builder.AddUint64(s.View)
	builder.AddUint64(s.Height)
	builder.AddBytes(s.Hash[:])
	if s.Kind == KindViewChange {
		builder.AddUint64(s.LockView)
	}
}

// Write adds the canonical encoding of s.
func (s *Statement) Write(builder *cryptobyte.Builder) {
	builder.AddUint8(uint8(s.Kind))
	s.writeFields(builder)
}

// Read is the inverse of Write.
func (s *Statement) Read(input *cryptobyte.String) bool {
	s.LockView = 0
	return codec.ReadByte(input, &s.Kind) && s.Kind.isKnown() &&
		input.ReadUint64(&s.Epoch) && input.ReadUint64(&s.View) && input.ReadUint64(&s.Height) && input.CopyBytes(s.Hash[:]) &&
		(s.Kind != KindViewChange || input.ReadUint64(&s.LockView)) &&
		(s.Kind != KindCheckpoint || s.Epoch == 0) // a cosignature does not cover Epoch
}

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
