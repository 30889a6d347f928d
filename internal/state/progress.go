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
	// UncountedReviewCauses is indexed as UncountedReviewers.
	UncountedReviewCauses []Cause
	// BlockingReason is the reason with which the request would be denied now if its reviews were enough, or 0.
	BlockingReason certificate.Reason
	// Cause has the details of BlockingReason, if there are any.
	Cause Cause
}

// GetProgress describes pending with the rules that decide it.
func (d *Directory) GetProgress(pending *Pending) Progress {
	if pending.isAction() && !d.canEvaluate(pending) { // every review is refused for its cost
		return Progress{Remaining: pending.Requirements, BlockingReason: cmp.Or(d.CheckPending(pending), certificate.ReasonCapacityExceeded)}
	}
	required, eligible, limited, cause := d.predictDecision(pending)
	if denial := d.CheckPending(pending); denial != 0 {
		cause = Cause{Reason: denial}
	}
	progress := Progress{Remaining: d.listUnfilledRequirements(limited, required), BlockingReason: cause.Reason, Cause: cause}
	counted := append(d.listApprovers(limited), d.listReviewers(pending, false)...)
	for _, review := range pending.Reviews {
		reviewer, _ := d.FindPrincipal(review.Principal) // a principal is never removed
		_, isWithinPasskeyLimit := limited.findReview(review.Principal)
		isEligible := isWithinPasskeyLimit && slices.ContainsFunc(eligible, reviewer.meetsRequirement)
		if !slices.Contains(counted, reviewer) || !isEligible {
			progress.UncountedReviewers = append(progress.UncountedReviewers, review.Principal)
			progress.UncountedReviewCauses = append(progress.UncountedReviewCauses, d.explainUncountedReview(pending, review, isEligible))
		}
	}
	return progress
}

// predictDecision returns the reviewers that pending needs now, the roles that may review it,
// the result of limitPasskeyApprovals, and why it would be denied after those reviews.
func (d *Directory) predictDecision(pending *Pending) (required, eligible []certificate.Requirement, limited *Pending, cause Cause) {
	if !pending.isAction() {
		required = d.listProposalRequirements(pending)
		return required, required, pending, Cause{Reason: d.checkPendingChanges(pending)}
	}
	result := d.evaluatePending(pending)
	return result.Requirements, d.listEligibleRoles(pending, result), d.limitPasskeyApprovals(pending, result.PasskeyLimit), d.explainAction(pending, result)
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

// AwaitsReview reports whether a review of pending by principal, with any of its keys, would count now.
func (d *Directory) AwaitsReview(principal *Principal, pending *Pending) bool {
	if _, hasReviewed := pending.findReview(principal.Name); hasReviewed && len(principal.listDistinctKeys()) > 1 &&
		!slices.Contains(d.GetProgress(pending).UncountedReviewers, principal.Name) {
		return false // an approval with another key would be accepted, and add nothing
	}
	return slices.ContainsFunc(principal.listDistinctKeys(), func(key *Key) bool {
		explanation, err := d.Explain(&certificate.Request{
			Kind: certificate.RequestReview, ID: pending.Request.ID, Principal: principal.Name, KeyID: key.ID, Target: pending.Request.AsTarget(), Approve: true,
		}, d.time)
		return err == nil && explanation.Decision.Outcome == certificate.OutcomeAccepted
	})
}
