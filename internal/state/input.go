package state

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"sync/atomic"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// An encoded input is a request, which starts with its version, or one of these
// tags and a member's message.
const (
	tagEvidence = 0xfe
	tagRejoin   = 0xff

	memberInputDomain = "bulwark/member-input/v1\x00"
)

// Input is something to order: a client's request, evidence that a member
// found, or a member's rejoin. It is safe for concurrent use.
type Input struct {
	encoded []byte
	key     certificate.RequestKey

	request  certificate.Request          // zero for a member's message
	approval *approval                    // for a redemption or revocation
	evidence *certificate.Evidence        // from a member or in a request
	rejoin   *certificate.SignedStatement // from a member

	// isAuthentic records that every signature in a request or in evidence
	// verified against committed state (invariant 4).
	isAuthentic atomic.Bool
	cost        atomic.Pointer[costRecord]
}

// approval is the parsed certificate of a redemption or revocation.
type approval struct {
	certificate *certificate.Certificate
	entry       *certificate.Entry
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
	if request.Kind.HasCertificate() {
		if input.approval, err = parseApproval(request); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrBadCertificate, err)
		}
	}
	if request.Kind == certificate.RequestEvidence {
		if input.evidence, err = certificate.ParseEvidence(request.Payload); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrBadEvidence, err)
		}
	}
	return input, nil
}

// parseApproval checks everything about a request's certificate but the QC.
func parseApproval(request *certificate.Request) (*approval, error) {
	proof, err := certificate.ParseCertificate(request.Certificate)
	if err != nil {
		return nil, err
	}
	entry, err := certificate.ParseEntry(proof.Entry)
	if err != nil {
		return nil, err
	}
	if !entry.IsApproval() || entry.Request.AsTarget() != request.Target {
		return nil, fmt.Errorf("entry %d is not the approval of request %s of %s", proof.Index, request.Target.ID, request.Target.Principal)
	}
	if len(proof.Transitions) > 0 {
		return nil, fmt.Errorf("it has %d transitions, expected none", len(proof.Transitions))
	}
	return &approval{proof, entry}, proof.VerifyInclusion()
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

func newMemberInput(tag byte, write func(*cryptobyte.Builder), identity []byte) *Input {
	hash := sha256.Sum256(bytes.Join([][]byte{[]byte(memberInputDomain), {tag}, identity}, nil))
	return &Input{key: certificate.RequestKey(hash[:16]), encoded: codec.Encode(320, func(builder *cryptobyte.Builder) {
		builder.AddUint8(tag)
		write(builder)
	})}
}

// Bytes returns the encoding, which for a request is the request's own.
func (i *Input) Bytes() []byte { return i.encoded }

// Key identifies the input.
func (i *Input) Key() certificate.RequestKey { return i.key }

// Principal returns the request's principal, or "" for a member's message.
func (i *Input) Principal() string { return i.request.Principal }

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
	// isProposal applies the cost limits under every rules version.
	isProposal bool
}

// ParseBody parses the entries of a block that a QC vouches for, without verifying
// signatures. Under rules 1 such a block may exceed the cost limits. Execute reports any error.
func ParseBody(entries [][]byte) *Body { return parseBody(entries, false) }

// parseBody stops as soon as the sizes and signatures of a proposal's inputs exceed MaxBlockCost.
func parseBody(entries [][]byte, isProposal bool) *Body {
	body, minCost := &Body{entries: entries, inputs: make([]*Input, 0, len(entries)), isProposal: isProposal}, 0
	for offset, entry := range entries {
		input, err := extractInput(entry)
		if isProposal && input != nil {
			if minCost += input.getMinCost(); minCost > MaxBlockCost {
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

// extractInput returns nil for an entry that the state machine adds by itself.
func extractInput(encoded []byte) (*Input, error) {
	summary, err := certificate.PeekEntry(encoded)
	switch {
	case err != nil:
		return nil, err
	case summary.Kind == certificate.EntryRequest:
		return NewRequestInput(summary.Request)
	case summary.Kind != certificate.EntryEvidence && summary.Kind != certificate.EntryRejoin:
		return nil, nil
	}
	entry, err := certificate.ParseEntry(encoded)
	if err != nil {
		return nil, err
	}
	if entry.Kind == certificate.EntryEvidence {
		return NewEvidenceInput(entry.Evidence), nil
	}
	return NewRejoinInput(*entry.Rejoin), nil
}
