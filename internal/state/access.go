package state

import (
	"context"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// These queries tell the API who may read a request. No decision depends on them.

// CanReview reports whether principal has a role to review pending, and no forbid excludes it, or has an approval to withdraw.
func (d *Directory) CanReview(principal *Principal, pending *Pending) bool {
	return d.canWithdraw(principal, pending) || d.isPermittedReviewer(principal, pending)
}

func (d *Directory) isPermittedReviewer(principal *Principal, pending *Pending) bool {
	return d.isEligibleReviewer(principal, pending, d.evaluateWithinLimit) && d.hasKeyForReviewRules(principal, pending)
}

// evaluateWithinLimit returns an empty verdict unless canEvaluate.
func (d *Directory) evaluateWithinLimit(pending *Pending) *verdict {
	if !d.canEvaluate(pending) {
		return new(verdict)
	}
	return d.evaluatePending(pending)
}

// CanReviewEntry reports whether principal can review the action in entry, or could when it became pending. It may have been decided since.
func (d *Directory) CanReviewEntry(principal *Principal, entry *certificate.Entry) bool {
	request := entry.Request
	if request == nil || request.Kind != certificate.RequestAction {
		return false
	}
	pending, found := d.FindPending(request.Principal, request.ID)
	if !found {
		if _, isKnown := d.FindPrincipal(request.Principal); !isKnown || len(entry.Decision.Requirements) == 0 {
			return false
		}
		pending = &Pending{Request: request, Requirements: entry.Decision.Requirements, input: &Input{request: *request}}
	}
	if principal.Name != request.Principal && slices.ContainsFunc(pending.Requirements, principal.meetsRequirement) {
		return d.hasKeyForReviewRules(principal, pending)
	}
	return d.isPermittedReviewer(principal, pending)
}

// CanWithdrawFromEntry reports whether entry is the pending entry of a request from which principal can withdraw an
// approval. Unlike CanReviewEntry, it gives no access to the decision, which the log may hold before d does.
func (d *Directory) CanWithdrawFromEntry(principal *Principal, entry *certificate.Entry) bool {
	if entry.Request == nil || entry.Decision.Outcome != certificate.OutcomePending {
		return false
	}
	pending, found := d.FindPending(entry.Request.Principal, entry.Request.ID)
	return found && d.canWithdraw(principal, pending)
}

// MayUseAnyResource reports whether the policy lets principal redeem or revoke, as kind says, the
// approval of the request approved for any of its resources. It returns false once ctx ends.
func (d *Directory) MayUseAnyResource(ctx context.Context, principal *Principal, kind certificate.RequestKind, approved *certificate.Request) bool {
	request := d.newUseRequest(principal, kind, approved, approved.Resource)
	return slices.ContainsFunc(principal.listDistinctKeys(), func(key *Key) bool {
		request.Key = principal.describeKey(key.ID, key.PublicKey.NeedsAssertion())
		return d.isAllowedForAnyResource(ctx, request, approved)
	})
}

func (d *Directory) isAllowedForAnyResource(ctx context.Context, request policy.Request, approved *certificate.Request) bool {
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
