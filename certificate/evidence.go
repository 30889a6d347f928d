package certificate

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

const (
	evidenceMagic   = "BWEV"
	evidenceVersion = 1
)

// Evidence proves that the holder of Key signed two statements that no honest
// member with an intact disk signs together.
type Evidence struct {
	Key           PublicKey
	First, Second SignedStatement
}

// Conflicts reports whether a and b, in either order, are evidence against a
// member that signed both.
func Conflicts(a, b *Statement) bool {
	if a.Kind > b.Kind {
		a, b = b, a
	}
	switch {
	case a.Epoch != b.Epoch:
		return false
	case a.Kind == KindCommit && b.Kind == KindViewChange:
		return a.View < b.View && b.LockRank().Compare(a.Rank()) < 0
	case a.Kind != b.Kind:
		return false
	case a.Kind == KindPrepare || a.Kind == KindCommit:
		return a.View == b.View && a.Height == b.Height && a.Hash != b.Hash
	case a.Kind == KindViewChange || a.Kind == KindNewView:
		return a.View == b.View && *a != *b
	}
	return a.Kind == KindCheckpoint && a.Height == b.Height && a.Hash != b.Hash
}

// Member returns the accused member.
func (e *Evidence) Member() MemberID { return e.First.Signer }

// MayBeRollback reports that e contains a view change. Its member is faulty or has lost part of its disk,
// and with it a lock or an earlier view change. Nothing distinguishes the two, so e convicts nobody.
func (e *Evidence) MayBeRollback() bool {
	return e.First.Kind == KindViewChange || e.Second.Kind == KindViewChange
}

// Covers reports whether other is against the key of e, and proves no more than e.
func (e *Evidence) Covers(other *Evidence) bool {
	return e.Key == other.Key && (other.MayBeRollback() || !e.MayBeRollback())
}

// VerifyConflict checks that the statements conflict and that Key signed both.
// It does not check that Key belongs to a member.
func (e *Evidence) VerifyConflict(councilID Hash) error {
	if e.First.Signer != e.Second.Signer {
		return fmt.Errorf("evidence names two members, %d and %d", e.First.Signer, e.Second.Signer)
	}
	if !Conflicts(&e.First.Statement, &e.Second.Statement) {
		return fmt.Errorf("the %s and %s statements of the evidence do not conflict", e.First.Kind, e.Second.Kind)
	}
	checks := []SignatureCheck{e.First.SignatureCheck(councilID, e.Key), e.Second.SignatureCheck(councilID, e.Key)}
	if slices.Contains(VerifyBatch(checks), false) {
		return errors.New("evidence has an invalid signature")
	}
	return nil
}

// Verify checks the conflict, and that Key is or was the accused member's key.
func (e *Evidence) Verify(council *Council) error {
	for sequence := range len(council.transitions) + 1 {
		if member, found := council.getMembership(sequence).Find(e.Member()); found && member.SigningKey == e.Key {
			return e.VerifyConflict(council.ID())
		}
	}
	return fmt.Errorf("key %s is not the signing key of member %d in memberships 0 to %d; if there is a later one, run `bulwark council update`", e.Key, e.Member(), len(council.transitions))
}

// ConvictsAt reports whether e, as the entry at index, convicts its member.
func (e *Evidence) ConvictsAt(council *Council, index uint64) bool {
	return !e.MayBeRollback() && e.IsKeyCurrentAt(council, index)
}

// IsKeyCurrentAt reports whether Key was in the membership at the entry at index. A key that
// was already retired may have leaked, so its evidence says nothing about the member.
func (e *Evidence) IsKeyCurrentAt(council *Council, index uint64) bool {
	sequence := 0
	for sequence < len(council.transitions) && council.transitions[sequence].Header.LogSize <= index {
		sequence++
	}
	member, found := council.getMembership(sequence).Find(e.Member())
	return found && member.SigningKey == e.Key
}

// Write adds the canonical encoding of e, without magic and version.
func (e *Evidence) Write(builder *cryptobyte.Builder) {
	builder.AddBytes(e.Key[:])
	e.First.Write(builder)
	e.Second.Write(builder)
}

// Read is the inverse of Write.
func (e *Evidence) Read(input *cryptobyte.String) bool {
	return input.CopyBytes(e.Key[:]) && e.First.Read(input) && e.Second.Read(input)
}

// Encode returns the contents of an evidence file.
func (e *Evidence) Encode() []byte {
	return codec.Encode(320, func(builder *cryptobyte.Builder) {
		builder.AddBytes([]byte(evidenceMagic))
		builder.AddUint8(evidenceVersion)
		e.Write(builder)
	})
}

// ParseEvidence is the inverse of Encode. It verifies nothing.
func ParseEvidence(data []byte) (*Evidence, error) {
	body, err := cutFilePrefix("evidence", evidenceMagic, evidenceVersion, data)
	if err != nil {
		return nil, err
	}
	evidence := new(Evidence)
	if err := codec.Parse("evidence", body, evidence.Read); err != nil {
		return nil, err
	}
	return evidence, nil
}
