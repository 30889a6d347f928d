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
	// BlockingReason is the reason with which the request would be denied now if its reviews were enough, or 0.
	BlockingReason certificate.Reason
}

// GetProgress describes pending with the rules that decide it.
func (d *Directory) GetProgress(pending *Pending) Progress {
	if pending.isAction() && !d.canEvaluate(pending) { // every review is refused for its cost
		return Progress{Remaining: pending.Requirements, BlockingReason: cmp.Or(d.CheckPending(pending), certificate.ReasonCapacityExceeded)}
	}
	required, eligible, denial := d.predictDecision(pending)
	progress := Progress{Remaining: d.listUnfilledRequirements(pending, required), BlockingReason: cmp.Or(d.CheckPending(pending), denial)}
	counted := append(d.listApprovers(pending), d.listReviewers(pending, false)...)
	for _, review := range pending.Reviews {
		reviewer, _ := d.FindPrincipal(review.Principal) // a principal is never removed
		if !slices.Contains(counted, reviewer) || !slices.ContainsFunc(eligible, reviewer.meetsRequirement) {
			progress.UncountedReviewers = append(progress.UncountedReviewers, review.Principal)
		}
	}
	return progress
}

// predictDecision returns the reviewers that pending needs now, the roles that may review it, and the reason to deny it after those reviews, or 0.
func (d *Directory) predictDecision(pending *Pending) (required, eligible []certificate.Requirement, denial certificate.Reason) {
	if !pending.isAction() {
		required = d.listGovernanceRequirements()
		return required, required, d.checkPendingChanges(pending)
	}
	result := d.evaluatePending(pending)
	reader := executor{Directory: d} // concludeAction does not modify it
	if decision := reader.concludeAction(pending.Request, result); decision.Outcome == certificate.OutcomeDenied {
		denial = decision.Reason
	}
	return result.Requirements, d.listEligibleRoles(pending, result), denial
}

// denialRecord caches the result of checkPendingChanges, which holds for the same states as a precheck.
type denialRecord struct {
	registry *registry
	members  *memberState
	denial   certificate.Reason
}

// checkPendingChanges returns the reason for which the changes of the proposal pending do not apply, or 0.
func (d *Directory) checkPendingChanges(pending *Pending) certificate.Reason {
	record := pending.input.denial.Load()
	if record == nil || record.registry != d.registry || record.members != d.members {
		record = &denialRecord{registry: d.registry, members: d.members}
		if _, err := d.tryChangeSet(pending.Changes, pending.Index); err != nil {
			record.denial = getChangeDenial(err)
		}
		pending.input.denial.Store(record)
	}
	return record.denial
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
