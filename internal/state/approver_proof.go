package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// approverProofMagic starts the payload of a certificate.EntryProof that stands alone, which a certificate's magic does not.
// docs/formats-entries.md has the format. A fleet's certificate can exceed certificate.MaxEntrySize, so
// the payload omits the fleet's request, which the state holds.
const approverProofMagic = "BWAP"

// approverProofCost covers hashing a fleet's request and writing a row.
const approverProofCost = 4

// approverProof is the certificate of an approval from before Rules4, or of one of its reviews.
type approverProof struct {
	payload []byte
	// certificate has no transitions. If isFleet, its Entry is only the encoded decision.
	certificate *certificate.Certificate
	// entry has no Request if isFleet.
	entry   *certificate.Entry
	isFleet bool
	// target names the approved request. It has no digest if isFleet.
	target certificate.Target
}

func (p *approverProof) isReview() bool { return !p.isFleet && !p.entry.IsApproval() }

// newApproverProofInput wraps proved, the certificate of entry.
func newApproverProofInput(proved *certificate.Certificate, entry *certificate.Entry) (*Input, error) {
	request, shortened := entry.Request, *proved
	shortened.Transitions = nil
	return parseApproverProofInput(codec.Encode(4096, func(builder *cryptobyte.Builder) {
		builder.AddBytes([]byte(approverProofMagic))
		codec.AddBool(builder, request.IsFleet())
		if request.IsFleet() {
			codec.AddString8(builder, request.Principal)
			builder.AddBytes(request.ID[:])
			builder.AddUint8(uint8(entry.Kind))
			builder.AddUint64(uint64(entry.Time))
			_, shortened.Entry, _ = bytes.Cut(proved.Entry, request.Encode())
		}
		builder.AddBytes(shortened.Encode())
	}))
}

func isApproverProof(payload []byte) bool {
	return bytes.HasPrefix(payload, []byte(approverProofMagic))
}

// extractApproverProof returns nil for the payload of a proof that belongs to the next entry.
func extractApproverProof(payload []byte) (*Input, error) {
	if !isApproverProof(payload) {
		return nil, nil
	}
	return parseApproverProofInput(payload)
}

// parseApproverProofInput verifies nothing. All proofs of one entry have the same input key.
func parseApproverProofInput(payload []byte) (*Input, error) {
	proof, err := parseApproverProof(payload)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadCertificate, err)
	}
	write := func(builder *cryptobyte.Builder) { builder.AddBytes(payload) }
	input := newMemberInput(tagApproverProof, write, binary.BigEndian.AppendUint64(nil, proof.certificate.Index))
	input.approverProof = proof
	return input, nil
}

func parseApproverProof(payload []byte) (*approverProof, error) {
	proof, input := &approverProof{payload: payload, entry: new(certificate.Entry)}, cryptobyte.String(payload)
	isWellFormed := len(payload) <= certificate.MaxEncodedRequestSize && isApproverProof(payload) && input.Skip(len(approverProofMagic)) &&
		codec.ReadBool(&input, &proof.isFleet) && (!proof.isFleet || proof.readFleet(&input))
	if !isWellFormed {
		return nil, fmt.Errorf("malformed approver proof of %d bytes", len(payload))
	}
	proved, transitionCount, err := certificate.PeekCertificate(input)
	if err != nil {
		return nil, err
	}
	// Only the canonical encoding has no bytes that PeekCertificate skips.
	if transitionCount > 0 {
		return nil, errors.New("an approver proof cannot have transitions")
	}
	proof.certificate = proved
	if proof.isFleet {
		return proof, codec.Parse("decision of a fleet", proved.Entry, proof.entry.Decision.Read)
	}
	proof.entry, err = certificate.ParseEntry(proved.Entry)
	if err != nil {
		return nil, err
	}
	switch entry := proof.entry; {
	case isApprovingReview(entry):
		proof.target = entry.Request.Target
	case entry.IsApproval() && entry.Kind == certificate.EntryDecision && !entry.Request.IsFleet():
		proof.target = entry.Request.AsTarget()
	default:
		return nil, fmt.Errorf("entry %d is neither a reviewed approval nor an accepted review that approves", proved.Index)
	}
	return proof, nil
}

func (p *approverProof) readFleet(input *cryptobyte.String) bool {
	return codec.ReadString8(input, &p.target.Principal) && input.CopyBytes(p.target.ID[:]) &&
		codec.ReadByte(input, &p.entry.Kind) && codec.ReadInt64(input, &p.entry.Time)
}

func isApprovingReview(entry *certificate.Entry) bool {
	return entry.Kind == certificate.EntryRequest && entry.Request.Kind == certificate.RequestReview &&
		entry.Request.Approve && entry.Decision.Outcome == certificate.OutcomeAccepted
}

// IsApproverProof reports whether the input is a result of Directory.SelectApproverProofs.
func (i *Input) IsApproverProof() bool { return i.approverProof != nil }

// authenticateApproverProof checks that the current membership certifies the entry in input.
func (d *Directory) authenticateApproverProof(input *Input) error {
	proof := input.approverProof
	proved := *proof.certificate
	if proved.Header.MembershipHash != d.Membership().Hash() {
		return fmt.Errorf("%w: membership %s signed the approver proof", ErrStaleCertificate, proved.Header.MembershipHash)
	}
	if input.isAuthentic.Load() {
		return nil
	}
	if proof.isFleet {
		fleet, ok := d.findFleet(&proof.target)
		if !ok {
			return newObsoleteProofError(proof)
		}
		proved.Entry = certificate.AppendRequestEntry(nil, proof.entry.Kind, proof.entry.Time, fleet.value.input.encoded, &proof.entry.Decision)
	}
	err := proved.VerifyInclusion() // a fleet's entry comes from the state, so only the QC's result is cached
	if err == nil {
		err = input.verifyUnlessForged(proved.Header.MembershipHash, func() error { return proved.Verify(d.councilID, d.Membership()) })
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadCertificate, err)
	}
	return nil
}

func newObsoleteProofError(proof *approverProof) error {
	return fmt.Errorf("%w: entry %d adds nothing about an unexpired approval from before rules version %d", ErrObsolete, proof.certificate.Index, certificate.Rules4)
}
