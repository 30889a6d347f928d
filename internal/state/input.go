package state

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// An encoded input is a request, which starts with its version, or one of these
// tags and a member's message. After tagProof come a certificate and a request.
const (
	tagApproverProof = 0xfb
	tagProof         = 0xfc
	tagStatement     = 0xfd
	tagEvidence      = 0xfe
	tagRejoin        = 0xff

	memberInputDomain = "bulwark/member-input/v1\x00"
)

// Input is something to order: a client's request, evidence that a member
// found, or a member's rejoin, statement or approver proof. It is safe for concurrent use.
type Input struct {
	encoded []byte
	key     certificate.RequestKey

	request       certificate.Request          // zero for a member's message
	approval      *approval                    // for a redemption or revocation, unless of a fleet
	evidence      *certificate.Evidence        // from a member or in a request
	rejoin        *certificate.SignedStatement // from a member
	statement     *certificate.SignedStatement // from a member: a readiness, or a kind in statementRules
	approverProof *approverProof               // from a member
	// proof is the encoded certificate that replaces the request's own in approval, or nil.
	proof []byte
	// withoutProof is the input to which WithProof has attached proof, or nil.
	withoutProof *Input

	// isAuthentic records that a request's own signature, and those in evidence,
	// verified against committed state (invariant 4), or that a QC certifies its block.
	isAuthentic atomic.Bool
	forgery     atomic.Pointer[forgeryRecord]
	cost        atomic.Pointer[costRecord]
	evaluation  atomic.Pointer[evaluationRecord]
	fleet       atomic.Pointer[fleetRecord]
	citedFleet  atomic.Pointer[citedApproval]
	content     atomic.Pointer[fleetEstimate]
	// changes caches the summary of a governance request, whose parts are named by their hashes.
	changes  atomic.Pointer[changeSummary]
	precheck atomic.Pointer[precheck]
	denial   atomic.Pointer[denialRecord]
	// namesRules is a rules version under which the request has passed checkRequestNames, or 0.
	namesRules atomic.Uint32
	// isChecked records that Machine.Verify has tried the signatures, and isPrepared that it has checked the change set.
	isChecked, isPrepared atomic.Bool
}

// ParseInput is the inverse of Input.Bytes. The result aliases data.
func ParseInput(data []byte) (*Input, error) {
	switch {
	case len(data) > 0 && data[0] == tagEvidence:
		var evidence certificate.Evidence
		if err := codec.Parse("evidence", data[1:], evidence.Read); err != nil {
			return nil, err
		}
		return NewEvidenceInput(&evidence), nil
	case len(data) > 0 && data[0] == tagRejoin:
		var rejoin certificate.SignedStatement
		if err := codec.Parse("rejoin", data[1:], rejoin.Read); err != nil {
			return nil, err
		}
		return NewRejoinInput(rejoin), nil
	case len(data) > 0 && data[0] == tagStatement:
		var statement certificate.SignedStatement
		if err := codec.Parse("statement", data[1:], statement.Read); err != nil {
			return nil, err
		}
		return NewStatementInput(statement), nil
	case len(data) > 0 && data[0] == tagApproverProof:
		return parseApproverProofInput(data[1:])
	case len(data) > 0 && data[0] == tagProof:
		var proof, request []byte
		if err := codec.Parse("request with a proof", data[1:], func(input *cryptobyte.String) bool {
			return codec.ReadBytes16(input, &proof) && codec.ReadBytes16(input, &request)
		}); err != nil {
			return nil, err
		}
		input, err := NewRequestInput(request)
		if err != nil {
			return nil, err
		}
		return input.WithProof(proof)
	}
	return NewRequestInput(data)
}

// NewRequestInput parses an encoded request. The result aliases encoded.
func NewRequestInput(encoded []byte) (*Input, error) {
	input := &Input{encoded: encoded}
	request := &input.request
	err := request.UnmarshalBinary(encoded)
	if err != nil {
		return nil, err
	}
	input.key = request.Key()
	if request.Kind.IsUse() && !request.IsFleetUse() {
		input.approval, err = parseCitedApproval(request)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrBadCertificate, err)
		}
	}
	if request.Kind == certificate.RequestEvidence {
		input.evidence, err = certificate.ParseEvidence(request.Payload)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrBadEvidence, err)
		}
	}
	return input, nil
}

// NewEvidenceInput wraps evidence that a member found. All evidence against one
// member key has the same input key.
func NewEvidenceInput(evidence *certificate.Evidence) *Input {
	input := newMemberInput(tagEvidence, evidence.Write, evidence.Key[:])
	input.evidence = evidence
	return input
}

// NewRejoinInput wraps a member's statement of certificate.KindRejoin. Its key
// depends on the member, the epoch and the nonce.
func NewRejoinInput(rejoin certificate.SignedStatement) *Input {
	input := newMemberInput(tagRejoin, rejoin.Write, fmt.Appendf(nil, "%d %d %s", rejoin.Signer, rejoin.Epoch, rejoin.Hash))
	input.rejoin = &rejoin
	return input
}

// NewStatementInput wraps a member's statement of certificate.KindReadiness or a later kind. Its
// key depends on the member and on every field of the statement.
func NewStatementInput(statement certificate.SignedStatement) *Input {
	input := newMemberInput(tagStatement, statement.Write, append(codec.Encode(64, statement.Statement.Write), byte(statement.Signer)))
	input.statement = &statement
	return input
}

func newMemberInput(tag byte, write func(*cryptobyte.Builder), identity []byte) *Input {
	hash := sha256.Sum256(bytes.Join([][]byte{[]byte(memberInputDomain), {tag}, identity}, nil))
	return &Input{key: certificate.RequestKey(hash[:16]), encoded: codec.Encode(320, func(builder *cryptobyte.Builder) {
		builder.AddUint8(tag)
		write(builder)
	})}
}

// Bytes returns the encoding, which for a request without a proof is the request's own.
func (i *Input) Bytes() []byte {
	if i.proof == nil {
		return i.encoded
	}
	return codec.Encode(5+len(i.proof)+len(i.encoded), func(builder *cryptobyte.Builder) {
		builder.AddUint8(tagProof)
		codec.AddBytes16(builder, i.proof)
		codec.AddBytes16(builder, i.encoded)
	})
}

// RequestSize returns the size of the encoding, without a proof.
func (i *Input) RequestSize() int { return len(i.encoded) }

// Key identifies the input.
func (i *Input) Key() certificate.RequestKey { return i.key }

// Principal returns the request's principal, or "" for a member's message.
func (i *Input) Principal() string { return i.request.Principal }

// Author returns the request's principal. For a member's message it returns a name for
// its kind and the member that it is about, which no principal can have.
func (i *Input) Author() string {
	switch {
	case i.Request() != nil:
		return i.request.Principal
	case i.evidence != nil:
		return string([]byte{0, tagEvidence, byte(i.evidence.Member())})
	case i.approverProof != nil:
		return string([]byte{0, tagApproverProof})
	case i.rejoin != nil:
		return string([]byte{0, tagRejoin, byte(i.rejoin.Signer)})
	}
	return string([]byte{0, tagStatement, byte(i.statement.Kind), byte(i.statement.Signer)})
}

// IsRejoin reports whether the input is a member's rejoin.
func (i *Input) IsRejoin() bool { return i.rejoin != nil }

// Evidence returns the evidence that the input holds, or nil. The caller must not modify it.
func (i *Input) Evidence() *certificate.Evidence { return i.evidence }

// Request returns the parsed request, or nil for a member's message. The
// caller must not modify it.
func (i *Input) Request() *certificate.Request {
	if i.request.Kind == 0 {
		return nil
	}
	return &i.request
}

// Body is the entries of a proposed block, with the inputs that they order.
type Body struct {
	entries [][]byte
	inputs  []*Input
	// err reports a malformed entry, at the offset errOffset in entries.
	err       error
	errOffset int
	// isBlockProposal applies the cost limits under every rules version.
	isBlockProposal bool
	verifiedCost    int
	changeSetCost   int
}

// VerifiedCost returns the cost of the inputs that Preverify verified, or 0 if it stopped early.
func (b *Body) VerifiedCost() int { return b.verifiedCost }

// ParseBody parses the entries of a block that a QC certifies, without verifying
// signatures. Under rules 1 such a block may exceed the cost limits. Execute reports any error.
func ParseBody(entries [][]byte) *Body { return parseBody(entries, false) }

// ParseCertifiedBody replaces Preverify for entries that match a header with a QC. Honest members verified
// their signatures before the first QC formed, so Execute skips those checks, and makes every other one.
func ParseCertifiedBody(entries [][]byte) *Body {
	body := parseBody(entries, true)
	for _, input := range body.inputs {
		input.isAuthentic.Store(true)
		if input.approval != nil {
			input.approval.isCertified.Store(true)
		}
	}
	return body
}

// parseBody stops as soon as the sizes and signatures of a proposed block's inputs exceed MaxBlockCost.
func parseBody(entries [][]byte, isBlockProposal bool) *Body {
	body, minCost := &Body{entries: entries, inputs: make([]*Input, 0, len(entries)), isBlockProposal: isBlockProposal}, 0
	for offset, entry := range entries {
		input, err := extractInput(entry)
		if err == nil && input != nil && offset > 0 {
			input, err = attachLoggedProof(input, entries[offset-1])
		}
		if isBlockProposal && input != nil {
			if minCost += input.GetMinCost(); minCost > MaxBlockCost {
				err = fmt.Errorf("%w: its inputs cost at least %d units, and the limit is %d", ErrBlockFull, minCost, MaxBlockCost)
			}
		}
		if err != nil {
			body.err, body.errOffset = err, offset
			break
		}
		if input != nil {
			body.inputs = append(body.inputs, input)
		}
	}
	return body
}

// attachLoggedProof returns input unchanged unless the entry before its own is a proof.
func attachLoggedProof(input *Input, preceding []byte) (*Input, error) {
	if input.approval == nil {
		return input, nil
	}
	if summary, _ := certificate.PeekEntry(preceding); summary.Kind != certificate.EntryProof { // extractInput has accepted it
		return input, nil
	}
	entry, err := certificate.ParseEntry(preceding)
	if err != nil || isApproverProof(entry.Payload) {
		return input, err
	}
	return input.WithProof(entry.Payload)
}

var memberEntryKinds = []certificate.EntryKind{certificate.EntryEvidence, certificate.EntryRejoin, certificate.EntryReadiness, certificate.EntryStatement, certificate.EntryProof}

// extractInput returns nil for an entry that the state machine adds by itself.
func extractInput(encoded []byte) (*Input, error) {
	summary, err := certificate.PeekEntry(encoded)
	switch {
	case err != nil:
		return nil, err
	case summary.Kind == certificate.EntryRequest:
		return NewRequestInput(summary.Request)
	case !slices.Contains(memberEntryKinds, summary.Kind):
		return nil, nil
	}
	entry, err := certificate.ParseEntry(encoded)
	if err != nil {
		return nil, err
	}
	switch entry.Kind {
	case certificate.EntryProof:
		return extractApproverProof(entry.Payload)
	case certificate.EntryEvidence:
		return NewEvidenceInput(entry.Evidence), nil
	case certificate.EntryReadiness:
		return NewStatementInput(*entry.Readiness), nil
	case certificate.EntryStatement:
		return NewStatementInput(*entry.Statement), nil
	}
	return NewRejoinInput(*entry.Rejoin), nil
}
