package state

import (
	"context"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// These queries tell the API who may read a request. No decision depends on them.

// CanReview reports whether principal has a role to review pending, and no forbid excludes it.
func (d *Directory) CanReview(principal *Principal, pending *Pending) bool {
	return d.hasReviewerRole(principal, pending) && d.passesReviewRules(principal, pending)
}

// CanReviewEntry is CanReview for the action in entry, which may have been decided since.
func (d *Directory) CanReviewEntry(principal *Principal, entry *certificate.Entry) bool {
	request := entry.Request
	if request == nil || request.Kind != certificate.RequestAction {
		return false
	}
	if pending, found := d.FindPending(request.Principal, request.ID); found {
		return d.CanReview(principal, pending)
	}
	if _, isKnown := d.FindPrincipal(request.Principal); !isKnown || len(entry.Decision.Requirements) == 0 {
		return false
	}
	return d.CanReview(principal, &Pending{Request: request, Requirements: entry.Decision.Requirements, input: &Input{request: *request}})
}

// hasReviewerRole reports whether principal is not the requester of pending, and has a role that the pending entry
// or the current policy asks for. Before Rules4, only the entry counts for a fleet. isEligibleReviewer decides a review.
func (d *Directory) hasReviewerRole(principal *Principal, pending *Pending) bool {
	if principal.Name == pending.Request.Principal {
		return false
	}
	if slices.ContainsFunc(pending.Requirements, principal.meetsRequirement) {
		return true
	}
	// A listing asks this of every pending request, and the scopes rule most of them out.
	return d.mayRequireRole(principal, pending) && d.canEvaluate(pending) && slices.ContainsFunc(d.evaluatePending(pending).Requirements, principal.meetsRequirement)
}

// passesReviewRules is also false if the evaluation would exceed the limit of a review.
func (d *Directory) passesReviewRules(principal *Principal, pending *Pending) bool {
	if !d.hasReviewRules(pending) {
		return true
	}
	limit := getReviewWorkLimit(pending)
	return d.estimateReviewRules(principal, pending, limit) <= limit && d.evaluateReview(principal, pending).IsAllowed
}

// MayUseAnyResource reports whether the policy lets principal redeem or revoke, as kind says, the
// approval of the request approved for any of its resources. It returns false once ctx ends.
func (d *Directory) MayUseAnyResource(ctx context.Context, principal *Principal, kind certificate.RequestKind, approved *certificate.Request) bool {
	request := d.newUseRequest(principal, kind, approved, approved.Resource)
	if !approved.IsFleet() {
		return d.estimateEvaluation(request) <= MaxInputCost*unitWork && d.Policy().Evaluate(request).IsAllowed
	}
	for _, result := range d.Policy().NewFleet(request, approved.Resources, MaxBlockCost*changeUnitWork).EvaluateEach(request) {
		if result.IsAllowed || ctx.Err() != nil {
			return result.IsAllowed
		}
	}
	return false
}
