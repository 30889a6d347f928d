package check

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
)

const headerSize = 194

// GetFaultLimit restates docs/formats.md, so that a wrong limit in the product is found.
func GetFaultLimit(memberCount int) int { return (memberCount - 1) / 3 }

// GetQuorumSize restates docs/formats.md, so that a wrong quorum in the product is found.
func GetQuorumSize(memberCount int) int { return (memberCount+GetFaultLimit(memberCount))/2 + 1 }

// A tenure is a membership with the block that installed it: the genesis, or the block that accepted the change.
type tenure struct {
	membership *certificate.Membership
	// time and logSize are those of that block. The membership votes from the next one on.
	time    certificate.Timestamp
	logSize uint64
}

// Verifier verifies signatures as docs/formats.md says, without the product's verification code.
type Verifier struct {
	councilID certificate.Hash
	tenures   []tenure
}

// newVerifier returns a verifier that knows only the genesis membership of council.
func newVerifier(council *certificate.Council) Verifier {
	genesis := council.Genesis()
	return Verifier{council.ID(), []tenure{{genesis.Membership, genesis.Time, genesis.LogSize}}}
}

// ListMemberships returns the genesis membership, and then each later one.
func (v *Verifier) ListMemberships() (memberships []*certificate.Membership) {
	for _, installed := range v.tenures {
		memberships = append(memberships, installed.membership)
	}
	return memberships
}

// findMemberships returns the membership that votes on a block, and the one that votes on the block after it.
func (v *Verifier) findMemberships(time certificate.Timestamp, logSize uint64) (current, next *certificate.Membership) {
	current, next = v.tenures[0].membership, v.tenures[0].membership
	for _, installed := range v.tenures[1:] {
		if time > installed.time || logSize > installed.logSize {
			current, next = installed.membership, installed.membership
		} else if time == installed.time {
			next = installed.membership
		}
	}
	return current, next
}

// vote is one signature of a prepare or commit statement.
type vote struct {
	key       certificate.PublicKey
	signature certificate.Signature
}

func (v vote) verifySignature(councilID certificate.Hash, statement *certificate.Statement) error {
	name := map[certificate.StatementKind]string{certificate.KindPrepare: "prepare", certificate.KindCommit: "commit"}[statement.Kind]
	message := append([]byte("bulwark/"+name+"/v1\x00"), councilID[:]...)
	for _, field := range []uint64{statement.Epoch, statement.View, statement.Height} {
		message = binary.BigEndian.AppendUint64(message, field)
	}
	if !ed25519.Verify(v.key[:], append(message, statement.Hash[:]...), v.signature[:]) {
		return fmt.Errorf("invalid signature by key %s on the %s vote for height %d", v.key, statement.Kind, statement.Height)
	}
	return nil
}

// findQuorumKeys returns the key of each signer. They must be a quorum of distinct members.
func findQuorumKeys(membership *certificate.Membership, signers []certificate.MemberID) ([]certificate.PublicKey, error) {
	if memberCount := len(membership.Members()); len(signers) < GetQuorumSize(memberCount) {
		return nil, fmt.Errorf("%d signers of %d members are not a quorum", len(signers), memberCount)
	}
	var hasSigned [certificate.MaxMemberCount]bool
	keys := make([]certificate.PublicKey, len(signers))
	for i, id := range signers {
		member, found := membership.Find(id)
		if !found || hasSigned[id] {
			return nil, fmt.Errorf("signer %d is repeated or is not a member", id)
		}
		hasSigned[id], keys[i] = true, member.SigningKey
	}
	return keys, nil
}

// findVoterKeys checks all of a commit QC but its signatures, and returns the key of each.
func (v *Verifier) findVoterKeys(certified *certificate.CertifiedHeader, encodedHeader []byte) ([]certificate.PublicKey, error) {
	header, qc := &certified.Header, &certified.QC
	hash := sha256.Sum256(append([]byte("bulwark/header/v1\x00"), encodedHeader...))
	membership, next := v.findMemberships(header.Time, header.LogSize)
	switch {
	case header.CouncilID != v.councilID:
		return nil, fmt.Errorf("the header of height %d names another council", header.Height)
	case header.MembershipHash != membership.Hash() || header.NextMembershipHash != next.Hash() || next != membership && !header.Sealed:
		return nil, fmt.Errorf("the header of height %d does not lead from membership %d to %d", header.Height, membership.Sequence(), next.Sequence())
	case qc.Kind != certificate.KindCommit || qc.Hash != hash || qc.Epoch != header.Epoch || qc.Height != header.Height:
		return nil, fmt.Errorf("the %s QC for height %d is not a commit QC for the header", qc.Kind, qc.Height)
	case len(qc.Signatures) != len(qc.Signers):
		return nil, fmt.Errorf("the QC has %d signatures of %d signers", len(qc.Signatures), len(qc.Signers))
	}
	return findQuorumKeys(membership, qc.Signers)
}

// VerifyHeader parses a certified header and verifies its commit QC.
func (v *Verifier) VerifyHeader(encoded []byte) (*certificate.CertifiedHeader, error) {
	certified, err := certificate.ParseCertifiedHeader(encoded)
	if err != nil {
		return nil, err
	}
	keys, err := v.findVoterKeys(&certified, encoded[:headerSize])
	if err != nil {
		return nil, err
	}
	for i, key := range keys {
		if err := (vote{key, certified.QC.Signatures[i]}).verifySignature(v.councilID, &certified.QC.Statement); err != nil {
			return nil, err
		}
	}
	return &certified, nil
}

// VerifyInclusion checks that proof leads from entry, at index, to the root of header.
func VerifyInclusion(header *certificate.Header, index uint64, entry []byte, proof []certificate.Hash) error {
	hashes := make(tlog.RecordProof, len(proof))
	for i, hash := range proof {
		hashes[i] = tlog.Hash(hash)
	}
	if err := tlog.CheckRecord(hashes, int64(header.LogSize), tlog.Hash(header.Root), int64(index), tlog.RecordHash(entry)); err != nil {
		return fmt.Errorf("inclusion proof of index %d: %w", index, err)
	}
	return nil
}

// VerifyCheckpoint requires a quorum of cosignatures and no invalid line.
func (v *Verifier) VerifyCheckpoint(note []byte) (logSize uint64, root certificate.Hash, err error) {
	origin := fmt.Sprintf("bulwark-council/%x", v.councilID[:])
	text, signatureLines, _ := strings.Cut(string(note), "\n\n")
	lines := strings.Split(text, "\n")
	if len(lines) != 3 || lines[0] != origin {
		return 0, root, fmt.Errorf("the checkpoint text %q is not of this council", text)
	}
	logSize, sizeError := strconv.ParseUint(lines[1], 10, 62)
	rootBytes, rootError := base64.StdEncoding.DecodeString(lines[2])
	if sizeError != nil || rootError != nil || len(rootBytes) != len(root) {
		return 0, root, fmt.Errorf("the checkpoint text %q is malformed", text)
	}
	// The log size of a membership change is that of its block and of the empty blocks after it, so either membership may cosign it.
	before, _ := v.findMemberships(0, logSize)
	after, _ := v.findMemberships(0, logSize+1)
	if err = verifyCosignatures(after, origin, text, signatureLines); err != nil && before != after {
		err = verifyCosignatures(before, origin, text, signatureLines)
	}
	return logSize, certificate.Hash(rootBytes), err
}

func verifyCosignatures(membership *certificate.Membership, origin, text, signatureLines string) error {
	const keyIDSize, timeSize = 4, 8
	var signers []certificate.MemberID
	var cosignatures [][]byte
	for line := range strings.Lines(signatureLines) {
		idText, encoded, _ := strings.Cut(strings.TrimPrefix(line, "— "+origin+"/"), " ")
		id, idError := strconv.ParseUint(idText, 10, 8)
		decoded, decodeError := base64.StdEncoding.DecodeString(encoded)
		if idError != nil || decodeError != nil || len(decoded) != keyIDSize+timeSize+ed25519.SignatureSize {
			return fmt.Errorf("the cosignature line %q is malformed", line)
		}
		signers, cosignatures = append(signers, certificate.MemberID(id)), append(cosignatures, decoded[keyIDSize:])
	}
	keys, err := findQuorumKeys(membership, signers)
	for i, key := range keys {
		message := fmt.Sprintf("cosignature/v1\ntime %d\n%s\n", binary.BigEndian.Uint64(cosignatures[i]), text)
		if !ed25519.Verify(key[:], []byte(message), cosignatures[i][timeSize:]) {
			return fmt.Errorf("the cosignature of member %d is invalid", signers[i])
		}
	}
	return err
}

// verifyDoubleVote accepts only the evidence that the lab's equivocators can cause: two votes for one slot.
// The key may be retired, since rules version 4 logs that evidence too.
func (v *Verifier) verifyDoubleVote(entry *certificate.Entry) error {
	key, a, b := entry.Evidence.Key, &entry.Evidence.First, &entry.Evidence.Second
	if !slices.ContainsFunc(v.tenures, func(installed tenure) bool {
		member, found := installed.membership.Find(a.Signer)
		return found && member.SigningKey == key
	}) {
		return fmt.Errorf("key %s is not the signing key of member %d", key, a.Signer)
	}
	if a.Signer != b.Signer || a.Kind != b.Kind || a.Epoch != b.Epoch || a.View != b.View || a.Height != b.Height || a.Hash == b.Hash {
		return errors.New("the votes do not conflict")
	}
	return errors.Join(vote{key, a.Signature}.verifySignature(v.councilID, &a.Statement), vote{key, b.Signature}.verifySignature(v.councilID, &b.Statement))
}
