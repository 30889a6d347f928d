package certificate

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// MaxCheckpointSize bounds the length of a checkpoint note.
const MaxCheckpointSize = 128 << 10

const (
	// cosignatureKeyType is the C2SP signature type of timestamped Ed25519 cosignatures.
	cosignatureKeyType  = 0x04
	signatureLinePrefix = "— "
	keyIDSize           = 4
	cosignatureSize     = 8 + ed25519.SignatureSize
)

// Checkpoint is a verified C2SP checkpoint: a quorum of members cosigned the
// log of LogSize entries and the given Root.
type Checkpoint struct {
	LogSize uint64
	Root    Hash
	// Time is the latest time that at least one honest cosigner attests.
	Time time.Time
	// Cosignatures holds one KindCheckpoint statement per cosigner.
	Cosignatures []SignedStatement
	// Note is the signed note that was verified.
	Note []byte
}

// CheckpointStatement returns what a member signs to cosign the log of a
// committed header. It depends on nothing else, so signing it again after a
// restart cannot equivocate.
func CheckpointStatement(header *Header) Statement {
	return Statement{Kind: KindCheckpoint, View: uint64(header.Time.Time().Unix()), Height: header.LogSize, Hash: header.Root}
}

// VerifyCosignature checks a KindCheckpoint statement with crypto/ed25519. That
// is stricter than ZIP-215, and is what outside verifiers apply to a note.
func VerifyCosignature(councilID Hash, key PublicKey, cosignature *SignedStatement) bool {
	return cosignature.Kind == KindCheckpoint && cosignature.View <= math.MaxInt64 &&
		ed25519.Verify(key[:], cosignature.SigningBytes(councilID), cosignature.Signature[:])
}

// noteKey identifies a key in a signature line.
type noteKey struct {
	name string
	id   [keyIDSize]byte
}

func newNoteKey(councilID Hash, member *Member) noteKey {
	name := fmt.Sprintf("%s/%d", CheckpointOrigin(councilID), member.ID)
	digest := sha256.Sum256(slices.Concat([]byte(name), []byte{'\n', cosignatureKeyType}, member.SigningKey[:]))
	return noteKey{name, [keyIDSize]byte(digest[:])}
}

// NoteVerifierKey returns the member's signing key as a C2SP verifier key, for
// outside verifiers.
func NoteVerifierKey(councilID Hash, member *Member) string {
	key := newNoteKey(councilID, member)
	material := append([]byte{cosignatureKeyType}, member.SigningKey[:]...)
	return fmt.Sprintf("%s+%x+%s", key.name, key.id, base64.StdEncoding.EncodeToString(material))
}

// EncodeCheckpoint returns the signed note of cosignatures. There must be at
// least one, and all must be for one log and by members of membership.
func EncodeCheckpoint(councilID Hash, membership *Membership, cosignatures []SignedStatement) []byte {
	note := append(encodeCheckpointText(councilID, cosignatures[0].Height, cosignatures[0].Hash), '\n')
	for i := range cosignatures {
		cosignature := &cosignatures[i]
		key := newNoteKey(councilID, membership.byID[cosignature.Signer])
		signature := slices.Concat(key.id[:], binary.BigEndian.AppendUint64(nil, cosignature.View), cosignature.Signature[:])
		note = fmt.Appendf(note, "%s%s %s\n", signatureLinePrefix, key.name, base64.StdEncoding.EncodeToString(signature))
	}
	return note
}

func encodeCheckpointText(councilID Hash, logSize uint64, root Hash) []byte {
	return fmt.Appendf(nil, "%s\n%d\n%s\n", CheckpointOrigin(councilID), logSize, base64.StdEncoding.EncodeToString(root[:]))
}

// VerifyCheckpoint checks that a quorum of the latest membership cosigned note.
// It ignores lines of unknown keys, and refuses a note with an invalid line of
// a known key. If only retired keys make a quorum, the error matches
// ErrSupersededMembership.
func (c *Council) VerifyCheckpoint(note []byte) (*Checkpoint, error) {
	parsed, err := parseCheckpointNote(c.id, note)
	if err != nil {
		return nil, fmt.Errorf("malformed checkpoint: %w", err)
	}
	membership := c.Membership()
	cosignatures, err := parsed.verifyLines(c.id, membership)
	if err != nil {
		return nil, err
	}
	if len(cosignatures) < membership.QuorumSize() {
		for sequence := range c.transitions {
			if earlier := c.getMembership(sequence); parsed.countSigners(c.id, earlier) >= earlier.QuorumSize() {
				return nil, fmt.Errorf("checkpoint of size %d: %w; fetch a fresh checkpoint", parsed.logSize, ErrSupersededMembership)
			}
		}
		return nil, fmt.Errorf("checkpoint has %d cosignatures of current members, below the quorum of %d", len(cosignatures), membership.QuorumSize())
	}
	times := make([]int64, len(cosignatures))
	for i := range cosignatures {
		times[i] = int64(cosignatures[i].View)
	}
	slices.Sort(times)
	honestTime := time.Unix(times[len(times)-1-membership.FaultLimit()], 0).UTC()
	return &Checkpoint{LogSize: parsed.logSize, Root: parsed.root, Time: honestTime, Cosignatures: cosignatures, Note: note}, nil
}

// CheckCheckpointIntegrity checks that note has only valid lines, by a quorum of one membership.
// That membership may be retired, so this detects damage, and only VerifyCheckpoint establishes trust.
func (c *Council) CheckCheckpointIntegrity(note []byte) error {
	parsed, err := parseCheckpointNote(c.id, note)
	if err != nil {
		return fmt.Errorf("malformed checkpoint: %w", err)
	}
	for sequence := len(c.transitions); sequence >= 0; sequence-- {
		membership := c.getMembership(sequence)
		if count := parsed.countSigners(c.id, membership); count == len(parsed.signatures) && count >= membership.QuorumSize() {
			_, err := parsed.verifyLines(c.id, membership)
			return err
		}
	}
	return fmt.Errorf("the %d lines of the checkpoint are not a quorum of one membership", len(parsed.signatures))
}

// checkpointNote is a parsed note that has not been verified.
type checkpointNote struct {
	logSize    uint64
	root       Hash
	signatures map[noteKey][]byte
}

func parseCheckpointNote(councilID Hash, note []byte) (*checkpointNote, error) {
	isControl := func(r rune) bool { return r < ' ' && r != '\n' }
	if len(note) > MaxCheckpointSize || !utf8.Valid(note) || bytes.ContainsFunc(note, isControl) {
		return nil, fmt.Errorf("expected at most %d bytes of UTF-8 without control characters", MaxCheckpointSize)
	}
	lines := strings.Split(string(note), "\n")
	if len(lines) < 6 || lines[3] != "" || lines[len(lines)-1] != "" {
		return nil, errors.New("expected origin, size, root, an empty line and signature lines")
	}
	if origin := CheckpointOrigin(councilID); lines[0] != origin {
		return nil, fmt.Errorf("origin is %.100q, expected %q", lines[0], origin)
	}
	parsed := &checkpointNote{signatures: make(map[noteKey][]byte)}
	var err error
	parsed.logSize, err = parseDecimal(lines[1])
	if err != nil {
		return nil, err
	}
	parsed.root, err = parseBase64Hash(lines[2])
	if err != nil {
		return nil, err
	}
	for i, line := range lines[4 : len(lines)-1] {
		rest, hasPrefix := strings.CutPrefix(line, signatureLinePrefix)
		name, encoded, _ := strings.Cut(rest, " ")
		signature, err := base64.StdEncoding.Strict().DecodeString(encoded)
		if !hasPrefix || name == "" || err != nil || len(signature) <= keyIDSize {
			return nil, fmt.Errorf("line %d is not a signature line", i+5)
		}
		key := noteKey{name, [keyIDSize]byte(signature)}
		if _, repeated := parsed.signatures[key]; repeated {
			return nil, fmt.Errorf("line %d repeats key %.100q", i+5, name)
		}
		parsed.signatures[key] = signature[keyIDSize:]
	}
	return parsed, nil
}

// countSigners counts the members that have a line, valid or not.
func (n *checkpointNote) countSigners(councilID Hash, membership *Membership) (count int) {
	for i := range membership.members {
		if _, found := n.signatures[newNoteKey(councilID, &membership.members[i])]; found {
			count++
		}
	}
	return count
}

func (n *checkpointNote) verifyLines(councilID Hash, membership *Membership) ([]SignedStatement, error) {
	var cosignatures []SignedStatement
	for i := range membership.members {
		member := &membership.members[i]
		signature, found := n.signatures[newNoteKey(councilID, member)]
		if !found {
			continue
		}
		if len(signature) != cosignatureSize {
			return nil, fmt.Errorf("cosignature of member %d has %d bytes, expected %d", member.ID, len(signature), cosignatureSize)
		}
		cosignature := SignedStatement{
			Statement: Statement{Kind: KindCheckpoint, View: binary.BigEndian.Uint64(signature), Height: n.logSize, Hash: n.root},
			Signer:    member.ID,
			Signature: Signature(signature[8:]),
		}
		if !VerifyCosignature(councilID, member.SigningKey, &cosignature) {
			return nil, fmt.Errorf("cosignature of member %d is invalid", member.ID)
		}
		cosignatures = append(cosignatures, cosignature)
	}
	return cosignatures, nil
}

// parseDecimal parses a log size or index: no sign, no leading zero, below 2^62.
func parseDecimal(text string) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, 62)
	if err != nil || strconv.FormatUint(value, 10) != text {
		return 0, fmt.Errorf("%.40q is not a canonical decimal number below 2^62", text)
	}
	return value, nil
}

func parseBase64Hash(text string) (Hash, error) {
	decoded, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(decoded) != len(Hash{}) || base64.StdEncoding.EncodeToString(decoded) != text {
		return Hash{}, fmt.Errorf("%.60q is not a hash in base64", text)
	}
	return Hash(decoded), nil
}
