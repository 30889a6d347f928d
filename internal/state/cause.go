package state

import (
	"github.com/bulwark-council/bulwark/certificate"
)

// These queries tell the API why a request is blocked or was denied. No decision depends on them.

// Cause is a reason for a denial, with the details that the state has about it.
type Cause struct {
	// Reason is 0 if nothing would be denied.
	Reason    certificate.Reason
	PolicyIDs []string
	// Resource is the first denied resource of a fleet.
	Resource string
	// LeaseHolder and LeaseIndex describe the conflicting lease.
	LeaseHolder string
	LeaseIndex  uint64
	// InactiveReviewers are those of an approval whose requester is active.
	InactiveReviewers []string
}

// explainAction returns why the action of pending, which the policy has given result, would be denied after its reviews.
func (d *Directory) explainAction(pending *Pending, result *verdict) Cause {
	request := pending.Request
	reader := executor{Directory: d} // concludeAction does not modify it
	decision := reader.concludeAction(request, result)
	if decision.Outcome != certificate.OutcomeDenied {
		return Cause{}
	}
	cause := Cause{Reason: decision.Reason, PolicyIDs: decision.PolicyIDs}
	switch {
	case decision.Reason == certificate.ReasonLeaseHeld && request.IsFleet():
		cause.Resource, _, _ = d.findFleetLeaseConflict(request.Principal, result.fleet)
		d.addLease(&cause, request.Principal, cause.Resource)
	case decision.Reason == certificate.ReasonLeaseHeld:
		d.addLease(&cause, request.Principal, request.Resource)
	case !result.IsAllowed && request.IsFleet():
		cause.Resource = d.findDeniedResource(pending)
	}
	return cause
}

// findDeniedResource returns the first resource of the fleet pending that the policy denies, or "".
func (d *Directory) findDeniedResource(pending *Pending) string {
	for resource, result := range d.groupPendingResources(pending).EvaluateEach(d.newActionRequest(d.getRequester(pending), pending.Request)) {
		if !result.IsAllowed {
			return resource
		}
	}
	return ""
}

// addLease adds to cause the lease that excludes principal from resource.
func (d *Directory) addLease(cause *Cause, principal, resource string) {
	if held, ok := d.findConflictingLease(principal, resource); ok {
		cause.LeaseHolder, cause.LeaseIndex = held.holder.Value(), held.index
	}
}

// ExplainAction returns why the action request would be denied in this state after its reviews. It
// returns the zero Cause if the requester is unknown, or if the evaluation would exceed the limit of a review.
func (d *Directory) ExplainAction(request *certificate.Request) Cause {
	pending := &Pending{Request: request, input: &Input{request: *request}}
	if _, isKnown := d.FindPrincipal(request.Principal); !isKnown || !d.canEvaluate(pending) {
		return Cause{}
	}
	return d.explainAction(pending, d.evaluatePending(pending))
}

// explainUncountedReview returns why review of pending does not count now.
func (d *Directory) explainUncountedReview(pending *Pending, review Review, isEligible bool) Cause {
	reviewer, denial := d.checkReviewSigner(pending, review)
	if denial != 0 {
		return Cause{Reason: denial}
	}
	if !isEligible {
		return Cause{Reason: certificate.ReasonNotReviewer}
	}
	if limit := getReviewWorkLimit(pending); d.estimateReviewRules(reviewer, pending, limit) > limit {
		return Cause{Reason: certificate.ReasonCapacityExceeded}
	}
	result := d.evaluateReview(reviewer, pending)
	return Cause{Reason: result.Reason, PolicyIDs: result.PolicyIDs}
}

// ExplainBlockedUse returns why the approval at index, which the log shows as open, cannot be redeemed now.
// A use or an expiry that only the state has yet is no such cause. For a fleet that leases block, isBlocked
// is indexed as its resources, and isWhole reports whether no unused resource is left.
func (d *Directory) ExplainBlockedUse(approval *certificate.Entry, index uint64) (cause Cause, isWhole bool, isBlocked []bool) {
	request := approval.Request
	denial, isWhole := d.CheckRedeemable(approval, index, "")
	if denial.Reason == certificate.ReasonApprovalExpired && (index < d.discontinuityIndex || d.time < approval.ExpiresAt()) { // no time in the log shows this expiry
		return Cause{Reason: denial.Reason}, true, nil
	}
	switch denial.Reason {
	case certificate.ReasonApprovalExpired, certificate.ReasonAlreadyRedeemed, certificate.ReasonApprovalRevoked:
		return Cause{}, false, nil
	case 0, certificate.ReasonLeaseHeld:
	default:
		return Cause{Reason: denial.Reason, InactiveReviewers: denial.Reviewers}, true, nil
	}
	resource := request.Resource
	if request.IsFleet() {
		cause.Resource, isBlocked = d.findLeasedResources(request)
		resource = cause.Resource
	}
	if isWhole || isBlocked != nil {
		cause.Reason = certificate.ReasonLeaseHeld
		d.addLease(&cause, request.Principal, resource)
	}
	return cause, isWhole, isBlocked
}

// findLeasedResources marks the unused resources of the approved fleet whose redemption a lease blocks, and
// returns the first of them. isLeased is nil if there is none.
func (d *Directory) findLeasedResources(fleet *certificate.Request) (first string, isLeased []bool) {
	if d.leases.countRows() == 0 {
		return "", nil
	}
	target, offset := fleet.AsTarget(), -1
	for resource := range fleet.Resources.All() {
		offset++
		if _, hasConflict := d.findConflictingLease(fleet.Principal, resource); !hasConflict {
			continue
		}
		cited, _ := d.citeFleet(&target, fleet.Action, resource) // the caller has found the approval
		if _, isUsed := d.findEarlierUse(&cited); isUsed || d.isLeaseExemptUse(&cited) {
			continue
		}
		if isLeased == nil {
			first, isLeased = resource, make([]bool, fleet.Resources.Len())
		}
		isLeased[offset] = true
	}
	return first, isLeased
}
