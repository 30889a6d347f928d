package state

import (
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
)

// Before Rules4 the state lacked the reviewers of some fleets, and a decision omitted its surplus approvers. Both are in
// the log, which a voter may lack. From Rules5 members therefore log approver proofs: first the certificate of such
// an approval, which adds a row to Directory.provenApprovals, and then that of each review by a surplus approver.
// The order bounds both the rows and the entries by the reviews of approvals that have not expired.

// provenApproval is an approval from before Rules4.
type provenApproval struct {
	index uint64
	// approvers are the decision's reviewers, and then the surplus approvers that are proven.
	approvers []string
}

var provenApprovalSection = newTableSection("proven_approvals", func(d *Directory) *table[provenApproval] { return &d.provenApprovals },
	func(approval *provenApproval, builder *cryptobyte.Builder) {
		builder.AddUint64(approval.index)
		addStrings(builder, approval.approvers)
	},
	func(approval *provenApproval, input *cryptobyte.String) bool {
		return input.ReadUint64(&approval.index) && readStrings(input, &approval.approvers)
	})

func (p *approverProof) getRowKey() string {
	key := p.target.Key()
	return string(key[:])
}

// checkApproverProof admits one proof for each approval, and for each of its surplus approvers. It verifies nothing.
func (d *Directory) checkApproverProof(proof *approverProof, now certificate.Timestamp) error {
	if d.Rules() < certificate.Rules5 || proof.certificate.Index >= d.rules4Index {
		return newObsoleteProofError(proof)
	}
	proven, isProven := d.provenApprovals.get(proof.getRowKey(), now)
	var isNew bool
	switch {
	case proof.isReview():
		isNew = isProven && d.isSurplusReview(proof.entry.Request, proven.value)
	case proof.isFleet:
		fleet, ok := d.findFleet(&proof.target)
		isNew = !isProven && ok && now < fleet.expiry && fleet.value.index == proof.certificate.Index
	default:
		isNew = !isProven && now < proof.entry.ExpiresAt()
	}
	if !isNew {
		return newObsoleteProofError(proof)
	}
	return nil
}

// isSurplusReview reports whether approval omits the author of review, and the state does not show that they or their
// key were inactive at the decision. It ignores roles and forbids, which may have changed since.
func (d *Directory) isSurplusReview(review *certificate.Request, approval provenApproval) bool {
	name := review.Principal
	if slices.Contains(approval.approvers, name) {
		return false
	}
	deactivation, isKeyInactive := d.keyDeactivations.get(makeKeyRowKey(name, review.KeyID), d.time)
	if isKeyInactive && deactivation.value < approval.index {
		return false
	}
	principal, ok := d.FindPrincipal(name)
	if !ok || principal.Status != StatusSuspended {
		return ok
	}
	suspension, isDated := d.changed.get(listSubjects(&certificate.Change{Kind: certificate.ChangeSuspend, Name: name})[0], d.time)
	return !isDated || suspension.value > approval.index
}

// applyProofEntry applies the payload of a certificate.EntryProof.
func (e *executor) applyProofEntry(payload []byte) error {
	if !isApproverProof(payload) {
		return nil // it belongs to the next entry
	}
	proof, err := parseApproverProof(payload)
	if err != nil {
		return err
	}
	if err := e.checkApproverProof(proof, e.time); err != nil {
		return err
	}
	key := proof.getRowKey()
	if !proof.isReview() {
		e.provenApprovals.put(key, provenApproval{proof.certificate.Index, proof.entry.Decision.Reviewers}, proof.entry.ExpiresAt())
		return nil
	}
	proven, _ := e.provenApprovals.get(key, e.time) // checkApproverProof has found it
	proven.value.approvers = append(slices.Clip(proven.value.approvers), proof.entry.Request.Principal)
	e.provenApprovals.put(key, proven.value, proven.expiry)
	return nil
}

func (d *Directory) findProvenApproval(cited *citedApproval) (provenApproval, bool) {
	if cited.index >= d.rules4Index {
		return provenApproval{}, false
	}
	found, ok := d.provenApprovals.get(cited.wholeKey, d.time)
	return found.value, ok
}

// listProvenApprovers returns the proven approvers that cited does not name.
func (d *Directory) listProvenApprovers(cited *citedApproval) []string {
	proven, _ := d.findProvenApproval(cited)
	return slices.DeleteFunc(slices.Clone(proven.approvers), func(name string) bool { return slices.Contains(cited.reviewers, name) })
}

// lacksReviewers reports whether cited is a fleet whose reviewers, if it had any, are not in the state.
func (d *Directory) lacksReviewers(cited *citedApproval) bool {
	_, isProven := d.findProvenApproval(cited)
	return !isProven && cited.fleet != nil && cited.index < d.rules4Index && hasUnknownReviewers(cited.request, cited.reviewers)
}

// ReadReviews returns the certificates of the entries that cite the request with key, between its pending entry and its decision.
type ReadReviews func(key certificate.RequestKey, pendingIndex, decisionIndex uint64) ([]*certificate.Certificate, error)

// SelectApproverProofs returns the approver proofs that the log needs next for the entry in
// proved. Once they are committed it may return more. It returns none if the entry needs none.
func (d *Directory) SelectApproverProofs(proved *certificate.Certificate, readReviews ReadReviews) ([]*Input, error) {
	approval, err := certificate.ParseEntry(proved.Entry)
	if err != nil || !approval.IsApproval() || d.Rules() < certificate.Rules5 || proved.Index >= d.rules4Index {
		return nil, err
	}
	cited, denial := d.citeWholeApproval(approval, proved.Index)
	if denial != 0 {
		return nil, nil
	}
	if _, hasEnded := d.checkUnused(&cited); hasEnded {
		return nil, nil
	}
	proven, isProven := d.findProvenApproval(&cited)
	if !isProven {
		proven = provenApproval{proved.Index, approval.Decision.Reviewers}
	}
	var reviewProofs []*Input
	if approval.Kind == certificate.EntryDecision && !d.lacksReviewers(&cited) {
		reviews, err := readReviews(approval.Request.Key(), approval.Decision.RelatedIndex, proved.Index)
		if err != nil {
			return nil, err
		}
		reviewProofs, err = d.selectReviewProofs(reviews, proven)
		if err != nil {
			return nil, err
		}
	}
	if isProven || len(reviewProofs) == 0 && !d.lacksReviewers(&cited) {
		return reviewProofs, nil
	}
	approvalProof, err := newApproverProofInput(proved, approval)
	if err != nil {
		return nil, err
	}
	return []*Input{approvalProof}, nil
}

func (d *Directory) citeWholeApproval(approval *certificate.Entry, index uint64) (citedApproval, certificate.Reason) {
	if request := approval.Request; request.IsFleet() {
		return d.citeFleet(new(request.AsTarget()), request.Action, "")
	}
	return citeApproval(approval, index), 0
}

func (d *Directory) selectReviewProofs(reviews []*certificate.Certificate, approval provenApproval) (proofs []*Input, err error) {
	for _, proved := range reviews {
		review, err := certificate.ParseEntry(proved.Entry)
		if err != nil {
			return nil, err
		}
		if !isApprovingReview(review) || !d.isSurplusReview(review.Request, approval) {
			continue
		}
		proof, err := newApproverProofInput(proved, review)
		if err != nil {
			return nil, err
		}
		proofs = append(proofs, proof)
	}
	return proofs, nil
}
