package state

import (
	"bytes"
	"cmp"
	"fmt"
	"sync/atomic"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

// verifiedHeaders serves every Machine. The approvals of one block share a QC, and a busy log has many in each.
var verifiedHeaders certificate.HeaderCache

// approval is what a redemption or a revocation claims about its approval, unless that is of a fleet.
type approval struct {
	certificate.Citation
	entry    *certificate.Entry
	leafHash certificate.Hash
	// cited is computed once, because it hashes the request's key.
	cited citedApproval
	// certificate is nil for a citation without a proof. It lacks its transitions,
	// which are parsed only once the input's signatures are verified.
	certificate     *certificate.Certificate
	transitionCount int
	// isCertified records that the QC of certificate is valid, or that a QC certifies the input's block.
	isCertified atomic.Bool
}

// parseCitedApproval checks everything about the approval in request that needs neither a signature nor the state.
func parseCitedApproval(request *certificate.Request) (*approval, error) {
	if !request.HasCitation() {
		return parseCertifiedApproval(request, request.Certificate)
	}
	citation, err := request.ReadCitation()
	if err != nil {
		return nil, err
	}
	return newApproval(request, citation)
}

// parseCertifiedApproval checks everything but the QC and the transitions about the encoded certificate of request's target.
func parseCertifiedApproval(request *certificate.Request, encoded []byte) (*approval, error) {
	proof, transitionCount, err := certificate.PeekCertificate(encoded)
	if err != nil {
		return nil, err
	}
	parsed, err := newApproval(request, certificate.Citation{Index: proof.Index, Entry: proof.Entry})
	if err != nil {
		return nil, err
	}
	parsed.certificate, parsed.transitionCount = proof, transitionCount
	return parsed, proof.VerifyInclusion()
}

func newApproval(request *certificate.Request, citation certificate.Citation) (*approval, error) {
	entry, err := certificate.ParseEntry(citation.Entry)
	if err != nil {
		return nil, err
	}
	if !entry.IsApproval() || entry.Request.AsTarget() != request.Target {
		return nil, fmt.Errorf("entry %d is not the approval of request %s of %s", citation.Index, request.Target.ID, request.Target.Principal)
	}
	if entry.Request.IsFleet() {
		return nil, fmt.Errorf("entry %d is a fleet approval, whose uses name a resource and carry no certificate", citation.Index)
	}
	return &approval{Citation: citation, entry: entry, leafHash: merkle.HashLeaf(citation.Entry), cited: citeApproval(entry, citation.Index)}, nil
}

// GetCitation returns the unverified index and time of the approval in a redemption or a revocation, and the
// height of its certificate, which is 0 for a certificate.Citation. The input must not be the use of a fleet.
func (i *Input) GetCitation() (index uint64, approvedAt certificate.Timestamp, height uint64) {
	if i.approval.certificate != nil {
		height = i.approval.certificate.Header.Height
	}
	return i.approval.Index, i.approval.entry.Time, height
}

// WithProof returns a copy of a redemption or a revocation that is judged by the encoded certificate
// proof, which must hold the entry that the request cites, at the same index. A member adds one from its log
// if the approval is not recent, and the request has no QC of the current membership. The result aliases proof.
func (i *Input) WithProof(proof []byte) (*Input, error) {
	if i.approval == nil || len(proof) > certificate.MaxEncodedRequestSize {
		return nil, fmt.Errorf("%w: a proof of %d bytes cannot accompany this input", ErrBadCertificate, len(proof))
	}
	proved, err := parseCertifiedApproval(&i.request, proof)
	if err == nil && (proved.Index != i.approval.Index || !bytes.Equal(proved.Entry, i.approval.Entry)) {
		err = fmt.Errorf("the log holds another entry at index %d", i.approval.Index)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadCertificate, err)
	}
	return &Input{encoded: i.encoded, key: i.key, request: i.request, approval: proved, proof: proof, withoutProof: cmp.Or(i.withoutProof, i)}, nil
}

// hasPaddedProof reports a proof with transitions. Nothing reads those, so no honest member attaches any.
func (i *Input) hasPaddedProof() bool { return i.proof != nil && i.approval.transitionCount > 0 }

// dropUnneededProof returns the use of a recent approval without its proof, and any other input unchanged. No signature covers
// a proof, so any member can attach one, for which the principal would be charged.
func (d *Directory) dropUnneededProof(input *Input) *Input {
	if input.withoutProof != nil && d.isRecentApproval(input.withoutProof) {
		return input.withoutProof
	}
	return input
}

// isRecentApproval reports whether the state vouches for the approval in input. It does not for an input with a proof
// or with transitions, so that no leader can log an invalid one.
func (d *Directory) isRecentApproval(input *Input) bool {
	cited := input.approval
	return input.proof == nil && cited.transitionCount == 0 && d.recentApprovals.contains(cited.Index, cited.leafHash)
}

// needsQC reports whether authenticateApproval may verify a QC for input, which can be of any kind.
func (d *Directory) needsQC(input *Input) bool {
	return input.approval != nil && input.approval.certificate != nil && !d.isRecentApproval(input)
}

// findAcceptedMembership returns the membership with hash, and reports false unless its QC can prove an approval.
func (d *Directory) findAcceptedMembership(hash certificate.Hash) (*certificate.Membership, bool) {
	if d.Rules() < certificate.Rules2 {
		return d.members.findRecentMembership(hash, d.time)
	}
	return d.Membership(), d.Membership().Hash() == hash
}

// isStale reports an input for which authenticateInput returns ErrStaleCertificate, if its signature is valid.
func (d *Directory) isStale(input *Input) bool {
	switch {
	case input.approverProof != nil:
		return input.approverProof.certificate.Header.MembershipHash != d.Membership().Hash()
	case input.approval == nil || d.isRecentApproval(input):
		return false
	case input.approval.certificate == nil:
		return true
	}
	_, isAccepted := d.findAcceptedMembership(input.approval.certificate.Header.MembershipHash)
	return !isAccepted
}

// authenticateApproval checks that the log holds the approval in input.
func (d *Directory) authenticateApproval(input *Input) error {
	if d.isRecentApproval(input) {
		return nil
	}
	if input.approval.certificate == nil {
		return fmt.Errorf("%w: the state has no recent approval with this entry at index %d", ErrStaleCertificate, input.approval.Index)
	}
	return d.verifyApprovalCertificate(input)
}

// verifyApprovalCertificate checks the certificate in input, which must have one, whether or not its approval is recent.
func (d *Directory) verifyApprovalCertificate(input *Input) error {
	cited := input.approval
	signedBy := cited.certificate.Header.MembershipHash
	membership, isAccepted := d.findAcceptedMembership(signedBy)
	if !isAccepted {
		return fmt.Errorf("%w: membership %s signed it; fetch a fresh certificate", ErrStaleCertificate, signedBy)
	}
	if d.Rules() < certificate.Rules2 && (cited.transitionCount > 0 || input.proof != nil) {
		return fmt.Errorf("%w: rules version 1 needs a certificate without transitions", ErrBadCertificate)
	}
	if cited.isCertified.Load() {
		return nil
	}
	err := input.verifyUnlessForged(signedBy, func() error {
		err := verifiedHeaders.Verify(&cited.certificate.CertifiedHeader, d.councilID, membership)
		// The transitions are ignored, and must be well formed.
		if err == nil && !input.request.HasCitation() {
			_, err = certificate.ParseCertificate(input.request.Certificate)
		}
		if err == nil && input.proof != nil {
			_, err = certificate.ParseCertificate(input.proof)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadCertificate, err)
	}
	cited.isCertified.Store(true)
	return nil
}

// getResource returns the resource of an action, or that of the approval in a use which is not of a fleet.
func (i *Input) getResource() string {
	if i.approval != nil {
		return i.approval.cited.resource
	}
	return i.request.Resource
}
