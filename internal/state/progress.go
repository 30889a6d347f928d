package state

import (
	"cmp"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// Progress describes a pending request under the policy and the keys in force.
type Progress struct {
	// Remaining are the reviewers that the request still needs. Where a reviewer
	// could fill either of two roles, it is one of the smallest answers.
	Remaining []certificate.Requirement
	// UncountedReviewers are the principals whose accepted review does not count now.
	UncountedReviewers []string
	// BlockingReason is the result of CheckPending, or else the reason of the policy or of a lease to deny the request, or 0.
	BlockingReason certificate.Reason
}

// GetProgress describes pending with the rules that decide it.
func (d *Directory) GetProgress(pending *Pending) Progress {
	if pending.isAction() && !d.canEvaluate(pending) { // every review is refused for its cost
		return Progress{Remaining: pending.Requirements, BlockingReason: cmp.Or(d.CheckPending(pending), certificate.ReasonCapacityExceeded)}
	}
	required, denial := d.findRequirements(pending)
	progress := Progress{Remaining: d.listUnfilledRequirements(pending, required), BlockingReason: cmp.Or(d.CheckPending(pending), denial)}
	if progress.BlockingReason == 0 && pending.isAction() && d.isPendingLeased(pending) {
		progress.BlockingReason = certificate.ReasonLeaseHeld
	}
	if len(required) == 0 {
		required = pending.Requirements // as in isEligibleReviewer
	}
	counted := append(d.listApprovers(pending), d.listReviewers(pending, false)...)
	for _, review := range pending.Reviews {
		reviewer, _ := d.FindPrincipal(review.Principal) // a principal is never removed
		if !slices.Contains(counted, reviewer) || !slices.ContainsFunc(required, reviewer.meetsRequirement) {
			progress.UncountedReviewers = append(progress.UncountedReviewers, review.Principal)
		}
	}
	return progress
}

// isPendingLeased reports whether another principal's lease would deny the action of pending now.
func (d *Directory) isPendingLeased(pending *Pending) (isLeased bool) {
	if result := d.evaluatePending(pending); result.fleet != nil {
		_, _, isLeased = d.findFleetLeaseConflict(pending.Request.Principal, result.fleet)
	} else {
		_, isLeased = d.findLeaseConflict(pending.Request.Principal, pending.Request.Resource, result.Operation)
	}
	return isLeased
}

// findRequirements returns the reviewers that pending needs now, or the policy's reason to deny it.
func (d *Directory) findRequirements(pending *Pending) (required []certificate.Requirement, denial certificate.Reason) {
	if !pending.isAction() {
		return d.listGovernanceRequirements(), 0
	}
	result := d.evaluatePending(pending)
	if !result.IsAllowed {
		return nil, result.Reason
	}
	return result.Requirements, 0
}

// listUnfilledRequirements returns the part of required that the approvers of pending do not fill.
func (d *Directory) listUnfilledRequirements(pending *Pending, required []certificate.Requirement) (remaining []certificate.Requirement) {
	approvers := d.selectApprovers(pending, required)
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
