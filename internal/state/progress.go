package state

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// ListRemainingRequirements returns the reviewers that pending still needs under
// the policy and the keys in force. Where a reviewer could fill either of two
// roles, it gives one of the smallest answers.
func (d *Directory) ListRemainingRequirements(pending *Pending) (remaining []certificate.Requirement) {
	required := d.listGovernanceRequirements()
	if pending.Request.IsFleet() {
		required = pending.Requirements // as in CanReview
	} else if pending.isAction() {
		requester, _ := d.FindPrincipal(pending.Request.Principal) // principals are never removed
		required = d.evaluateAction(requester, pending.input).Requirements
	}
	approvers := d.listApprovers(pending)
	var filled []certificate.Requirement
	for _, requirement := range required {
		for ; requirement.Count > 0; requirement.Count-- {
			extended := append(slices.Clip(filled), certificate.Requirement{Role: requirement.Role, Count: 1})
			if _, ok := assignReviewers(extended, approvers); !ok {
				remaining = append(remaining, requirement)
				break
			}
			filled = extended
		}
	}
	return remaining
}

// AwaitsReview reports whether a review of pending by principal would count now.
func (d *Directory) AwaitsReview(principal *Principal, pending *Pending) bool {
	explanation, err := d.Explain(&certificate.Request{
		Kind: certificate.RequestReview, ID: pending.Request.ID, Principal: principal.Name, Target: pending.Request.AsTarget(), Approve: true,
	}, d.time)
	return err == nil && explanation.Decision.Outcome == certificate.OutcomeAccepted
}
