package certificate

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// acceptanceDescriptions replace "the request is permitted", which a reviewer
// would read as a statement about the reviewed request.
var acceptanceDescriptions = map[RequestKind]string{
	RequestReview:      "the review was counted",
	RequestCancel:      "the request was cancelled",
	RequestRedeem:      "the approval was redeemed, and cannot be used again",
	RequestRevoke:      "the approval was revoked",
	RequestGovernance:  "the change took effect",
	RequestEvidence:    "the evidence was recorded",
	RequestResult:      "the result was recorded",
	RequestAcknowledge: "the use of break-glass was acknowledged",
}

// citationNouns name the request that a policy has denied, which a reader would otherwise take for the cited one.
var citationNouns = map[RequestKind]string{RequestReview: "review", RequestRedeem: "redemption", RequestRevoke: "revocation", RequestAcknowledge: "acknowledgment"}

// DescribeReason returns a lower-case sentence that explains the outcome of an entry with a request.
func (e *Entry) DescribeReason() string {
	if e.AwaitsResult() {
		return "the approval was redeemed, and the redeemer is to report the result"
	}
	if e.Request.Kind == RequestRevoke && e.Decision.Attempts > 0 {
		return "the resource was already redeemed, and that action is not stopped; only its further attempts were revoked"
	}
	if e.Decision.Outcome == OutcomeAccepted && e.Request.IsFleetUse() && e.Request.Resource != "" {
		return "for this resource, " + acceptanceDescriptions[e.Request.Kind]
	}
	if e.Decision.Outcome == OutcomeAccepted {
		return cmp.Or(acceptanceDescriptions[e.Request.Kind], e.Decision.Reason.Description())
	}
	noun, isCitation := citationNouns[e.Request.Kind]
	switch {
	case e.Request.Kind == RequestRedeem && e.Decision.IsBeforeUseWindow():
		return "the approval's use window has not started"
	case e.Request.Kind == RequestAcknowledge && e.Decision.Reason == ReasonSelfReview:
		return "a requester cannot acknowledge their own use of break-glass"
	case e.Request.Kind == RequestAcknowledge && e.Decision.Reason == ReasonNotReviewer:
		return "an acknowledgment needs an administrator, an auditor or a role whose review was waived, and a key that counts for reviews"
	case isCitation && e.Decision.Reason == ReasonForbidden:
		return "a policy forbids this " + noun
	case isCitation && e.Decision.Reason == ReasonNoPermit:
		return "no policy permits this " + noun
	}
	return e.Decision.Describe()
}

// IsBeforeUseWindow reports whether d, the decision of a redemption, denies it only because the approval's NotBefore is later.
func (d *Decision) IsBeforeUseWindow() bool {
	return d.Reason == ReasonForbidden && len(d.PolicyIDs) == 0
}

// Describe returns the description of the reason, made more specific where d allows that.
func (d *Decision) Describe() string {
	switch {
	case d.Reason != ReasonRequesterInactive:
		return d.Reason.Description()
	case len(d.Reviewers) == 0:
		return "the approval's requester or their key is suspended, revoked or outside its period"
	}
	return fmt.Sprintf("the approval's reviewer %s, or a key of theirs, is suspended, revoked or outside its period", strings.Join(d.Reviewers, " and "))
}

// Verdict returns "approve" or "deny" for a review, and "" for any other request.
func (r *Request) Verdict() string {
	switch {
	case r.Kind != RequestReview:
		return ""
	case r.Approve:
		return "approve"
	}
	return "deny"
}

func (e Effect) String() string {
	return fmt.Sprintf("%s %s (%v)", e.Kind, e.Key, time.Duration(e.Seconds)*time.Second)
}

// FormatRequirements returns text such as "1 engineer and 1 manager".
func FormatRequirements(requirements []Requirement) string {
	texts := make([]string, len(requirements))
	for i, requirement := range requirements {
		texts[i] = fmt.Sprintf("%d %s", requirement.Count, requirement.Role)
	}
	return strings.Join(texts, " and ")
}
