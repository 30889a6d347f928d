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
	RequestReview:     "the review was counted",
	RequestCancel:     "the request was cancelled",
	RequestRedeem:     "the approval was redeemed, and cannot be used again",
	RequestRevoke:     "the approval was revoked",
	RequestGovernance: "the change took effect",
	RequestEvidence:   "the evidence was recorded",
}

// DescribeReason returns a lower-case sentence that explains the outcome of an entry with a request.
func (e *Entry) DescribeReason() string {
	if e.Decision.Outcome == OutcomeAccepted && e.Request.IsFleetUse() && e.Request.Resource != "" {
		return "for this resource, " + acceptanceDescriptions[e.Request.Kind]
	}
	if e.Decision.Outcome == OutcomeAccepted {
		return cmp.Or(acceptanceDescriptions[e.Request.Kind], e.Decision.Reason.Description())
	}
	return e.Decision.Reason.Description()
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
