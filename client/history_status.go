package client

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/describe"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// Operation is the change of a lease or a freeze that took effect with an approval. It has the Kind of its effect.
// For a lease or a freeze it has the State "active" or "ended", and the ActiveCount of resources on which that is in force.
type Operation = describe.Operation

// Cause has the Reason of a denial and, where they apply, its PolicyIDs, the denied Resource
// of a fleet, the LeaseHolder and LeaseIndex of a lease, and an approval's InactiveReviewers.
type Cause = describe.Cause

func decodeCause(cause *bulwarkv1.Cause) *Cause {
	if cause == nil {
		return nil
	}
	return &Cause{
		Reason: certificate.Reason(cause.GetReason()), PolicyIDs: cause.GetPolicyIds(), Resource: cause.GetResource(),
		LeaseHolder: cause.GetLeaseHolder(), LeaseIndex: cause.GetLeaseIndex(), InactiveReviewers: cause.GetInactiveReviewers(),
	}
}

// DescribeStatus returns the current status of the request in a few words, such as "revoked", "blocked"
// or "freeze ended", and a sentence that explains it. The sentence can hold names that need escaping.
func (h *History) DescribeStatus() (status, sentence string) {
	entry := h.Current.Entry
	status, sentence = entry.Decision.Outcome.String(), entry.DescribeReason()
	if spent := describe.FormatUse(h.Use, h.Fleet); spent != "" {
		status, sentence = strings.ReplaceAll(string(h.Use), "_", " "), spent
	}
	if h.Result.HasFailed() {
		status, sentence = describe.FormatFailure(h.Result, h.Fleet)
	}
	switch {
	case h.Operation != nil: // whatever prevents a redemption does not end it
		return cmp.Or(h.Operation.FormatState(), status), h.Operation.Describe(entry.Request, h.Use)
	case h.Cause == nil:
		return status, sentence
	case h.BlockingReason != 0:
		return describe.FormatBlockedStatus(entry, h.Cause)
	case h.Fleet != nil:
		return describe.StatusPartlyBlocked, fmt.Sprintf("the request was approved, but %d of its %d unused resources cannot be redeemed now: %s",
			len(h.Fleet.Blocked), h.Fleet.UnusedCount, h.Cause.Describe())
	case h.Cause.Reason != certificate.ReasonLeaseHeld:
		return status, fmt.Sprintf("%s; in the current state, the first such resource is %s", sentence, h.Cause.Resource)
	}
	return status, h.Cause.Describe()
}

// ListPolicyIDs returns the policies behind the current status: those that block a pending request, or else those of Current.
func (h *History) ListPolicyIDs() []string {
	if h.Current.IsPending() && h.Cause != nil && len(h.Cause.PolicyIDs) > 0 {
		return h.Cause.PolicyIDs
	}
	return h.Current.Entry.Decision.PolicyIDs
}

// ExplainUncountedReview returns why review does not count, or nil if it counts or is no accepted review of this request.
// A review that a later one replaces has the reason certificate.ReasonAlreadyReviewed.
func (h *History) ExplainUncountedReview(review *Result) *Cause {
	reviews, reviewer := h.ListCitations(certificate.RequestReview), review.Entry.Request.Principal
	offset := slices.IndexFunc(reviews, func(other *Result) bool { return other.Certificate.Index == review.Certificate.Index })
	if offset < 0 {
		return nil
	}
	if slices.ContainsFunc(reviews[offset+1:], func(later *Result) bool { return later.Entry.Request.Principal == reviewer }) {
		return &Cause{Reason: certificate.ReasonAlreadyReviewed}
	}
	return h.uncountedReviews[reviewer]
}

// setUse sets what progress and the entries say about the approval Current.
func (h *History) setUse(progress *bulwarkv1.Progress) {
	request := h.Current.Entry.Request
	h.Operation = describe.NewOperation(h.Current.Entry)
	status := describe.NewApprovalStatus(h.Current.Entry, nil)
	status.IsResultPeriodOver = progress.GetIsResultPeriodOver()
	status.IsExpired, status.HasOperation = progress.GetIsExpired(), h.Operation != nil
	if request.IsFleet() {
		_ = setFleetStates(status, progress) // there are none if an honest member has not seen the approval yet
		status.SetBlocked(progress.GetBlockedResources())
	} else {
		for _, use := range h.ListCitations(certificate.RequestRedeem, certificate.RequestResult, certificate.RequestRevoke) {
			status.Apply(use.Entry)
		}
	}
	h.Use, h.Fleet, h.UsedResourceCount, h.isUseOpen = status.GetUse(), status.GetFleetUse(), status.CountSingleUses(), status.IsOpen()
	h.Result, h.awaitsResult = status.GetResult(), status.AwaitsResult()
	if h.Operation.IsLasting() && (status.IsExpired || progress.ActiveResourceCount != nil) {
		h.Operation.SetActiveCount(int(progress.GetActiveResourceCount()))
	}
}

func setFleetStates(status *describe.Status, progress *bulwarkv1.Progress) error {
	return cmp.Or(status.SetStates(progress.GetResourceStates()), status.SetAttempts(progress.GetAttemptStates(), progress.GetAttemptsLeft(), progress.GetExitCodes()))
}

// setReviewProgress sets what progress says about the pending request Current.
func (h *History) setReviewProgress(progress *bulwarkv1.Progress) {
	h.AwaitsSigner, h.uncountedReviews = progress.GetAwaitsReader(), map[string]*Cause{}
	causes := progress.GetUncountedReviewCauses()
	for i, reviewer := range progress.GetUncountedReviewers() {
		h.uncountedReviews[reviewer] = new(Cause)
		if i < len(causes) {
			h.uncountedReviews[reviewer] = decodeCause(causes[i])
		}
	}
	for _, requirement := range progress.GetRemaining() {
		h.Remaining = append(h.Remaining, certificate.Requirement{Role: requirement.GetRole(), Count: uint8(requirement.GetCount())})
	}
}

// setCause needs the other fields. Nothing blocks a request that the entries show to be decided, or an approval that they show to be used.
func (h *History) setCause(progress *bulwarkv1.Progress) {
	cause, decision := decodeCause(progress.GetCause()), &h.Current.Entry.Decision
	switch {
	case h.Current.IsPending() || h.isUseOpen:
		h.BlockingReason = certificate.Reason(progress.GetBlockingReason())
		if h.BlockingReason != 0 {
			h.Cause = cmp.Or(cause, &Cause{Reason: h.BlockingReason})
		} else if h.Fleet != nil && len(h.Fleet.Blocked) > 0 {
			h.Cause = cause
		}
	case cause != nil && cause.Reason == decision.Reason:
		h.Cause = cause
	}
}
