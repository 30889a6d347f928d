package main

// This file verifies signatures as docs/formats.md says, without the product's verification code.

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
)

const headerSize = 194

// A tenure is a membership with the block that installed it: the genesis, or the block that accepted the change.
type tenure struct {
	membership *certificate.Membership
	// time and logSize are those of that block. The membership votes from the next one on.
	time    certificate.Timestamp
	logSize uint64
}

// verifier holds the memberships of a council whose member IDs count from 0.
// They come from the log's entries, not from the transitions that members serve.
type verifier struct {
	councilID   certificate.Hash
	memberCount int
	tenures     []tenure
}

func newVerifier(council *certificate.Council) *verifier {
	genesis := council.Genesis()
	return &verifier{council.ID(), len(genesis.Membership.Members()), []tenure{{genesis.Membership, genesis.Time, genesis.LogSize}}}
}

// findMemberships returns the membership that votes on a block, and the one that votes on the block after it.
func (v *verifier) findMemberships(time certificate.Timestamp, logSize uint64) (current, next *certificate.Membership) {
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

func getSigningKey(membership *certificate.Membership, id int) ed25519.PublicKey {
	return membership.Members()[id].SigningKey[:]
}

// verifyVote verifies a prepare or commit vote.
func (v *verifier) verifyVote(membership *certificate.Membership, vote certificate.SignedStatement) error {
	name := map[certificate.StatementKind]string{certificate.KindPrepare: "prepare", certificate.KindCommit: "commit"}[vote.Kind]
	message := append([]byte("bulwark/"+name+"/v1\x00"), v.councilID[:]...)
	for _, field := range []uint64{vote.Epoch, vote.View, vote.Height} {
		message = binary.BigEndian.AppendUint64(message, field)
	}
	if int(vote.Signer) >= v.memberCount || !ed25519.Verify(getSigningKey(membership, int(vote.Signer)), append(message, vote.Hash[:]...), vote.Signature[:]) {
		return fmt.Errorf("the %s vote of member %d is invalid", vote.Kind, vote.Signer)
	}
	return nil
}

func (v *verifier) verifyQuorum(signers map[int]bool) error {
	if quorumSize := getQuorumSize(v.memberCount); len(signers) < quorumSize {
		return fmt.Errorf("%d distinct members signed, expected at least %d", len(signers), quorumSize)
	}
	return nil
}

// verifyHeader parses a certified header and verifies its commit QC.
func (v *verifier) verifyHeader(encoded []byte) (*certificate.CertifiedHeader, error) {
	certified, err := certificate.ParseCertifiedHeader(encoded)
	if err != nil {
		return nil, err
	}
	header, qc := &certified.Header, &certified.QC
	hash := sha256.Sum256(append([]byte("bulwark/header/v1\x00"), encoded[:headerSize]...))
	if header.CouncilID != v.councilID || qc.Kind != certificate.KindCommit || qc.Hash != hash || qc.Epoch != header.Epoch || qc.Height != header.Height {
		return nil, fmt.Errorf("the QC does not commit the header of height %d in this council", header.Height)
	}
	membership, next := v.findMemberships(header.Time, header.LogSize)
	if header.MembershipHash != membership.Hash() || header.NextMembershipHash != next.Hash() || next != membership && !header.Sealed {
		return nil, fmt.Errorf("the header of height %d does not lead from membership %d to %d", header.Height, membership.Sequence(), next.Sequence())
	}
	signers := map[int]bool{}
	for i, signer := range qc.Signers {
		if err := v.verifyVote(membership, qc.Vote(i)); err != nil {
			return nil, err
		}
		signers[int(signer)] = true
	}
	if err := v.verifyQuorum(signers); err != nil {
		return nil, err
	}
	return &certified, nil
}

// verifyCheckpoint requires a quorum of cosignatures and no invalid line.
func (v *verifier) verifyCheckpoint(note []byte) (logSize uint64, root certificate.Hash, err error) {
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
	if err = v.verifyCosignatures(after, origin, text, signatureLines); err != nil && before != after {
		err = v.verifyCosignatures(before, origin, text, signatureLines)
	}
	return logSize, certificate.Hash(rootBytes), err
}

func (v *verifier) verifyCosignatures(membership *certificate.Membership, origin, text, signatureLines string) error {
	signers := map[int]bool{}
	for line := range strings.Lines(signatureLines) {
		idText, encoded, _ := strings.Cut(strings.TrimPrefix(line, "— "+origin+"/"), " ")
		id, idError := strconv.ParseUint(idText, 10, 8)
		decoded, decodeError := base64.StdEncoding.DecodeString(encoded)
		if idError != nil || decodeError != nil || int(id) >= v.memberCount || len(decoded) != 4+8+ed25519.SignatureSize {
			return fmt.Errorf("the cosignature line %q is malformed", line)
		}
		message := fmt.Sprintf("cosignature/v1\ntime %d\n%s\n", binary.BigEndian.Uint64(decoded[4:]), text)
		if signers[int(id)] || !ed25519.Verify(getSigningKey(membership, int(id)), []byte(message), decoded[4+8:]) {
			return fmt.Errorf("the cosignature of member %d is invalid or repeated", id)
		}
		signers[int(id)] = true
	}
	return v.verifyQuorum(signers)
}

// verifyDoubleVote accepts only the evidence that the lab's equivocators can cause: two votes for one slot.
func (v *verifier) verifyDoubleVote(entry *certificate.Entry) error {
	evidence := entry.Evidence
	a, b := evidence.First, evidence.Second
	membership, _ := v.findMemberships(entry.Time, 0)
	if err := errors.Join(v.verifyVote(membership, a), v.verifyVote(membership, b)); err != nil {
		return err
	}
	if a.Signer != b.Signer || !bytes.Equal(evidence.Key[:], getSigningKey(membership, int(a.Signer))) ||
		a.Kind != b.Kind || a.Epoch != b.Epoch || a.View != b.View || a.Height != b.Height || a.Hash == b.Hash {
		return errors.New("the votes do not conflict")
	}
	return nil
}
