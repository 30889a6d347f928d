package describe

import (
	"fmt"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
)

// Cause says in detail why a request is blocked or was denied, or why a review does not count. No certificate proves it.
type Cause struct {
	Reason certificate.Reason `json:"reason"`
	// PolicyIDs are the forbids, the failing policies or the permit of the quota.
	PolicyIDs []string `json:"policy_ids,omitempty"`
	// Resource is the first denied resource of a fleet.
	Resource string `json:"resource,omitzero"`
	// LeaseHolder holds the conflicting lease, which the approval at LeaseIndex took or renewed.
	LeaseHolder string `json:"lease_holder,omitzero"`
	LeaseIndex  uint64 `json:"lease_index,omitzero"`
	// InactiveReviewers are those of an approval whose requester is active.
	InactiveReviewers []string `json:"inactive_reviewers,omitempty"`
}

// HasUnloggedCause reports whether entry is a denial whose Cause has more than the entry: a lease's holder, or a resource of a fleet.
func HasUnloggedCause(entry *certificate.Entry) bool {
	switch entry.Decision.Reason {
	case certificate.ReasonLeaseHeld:
		return true
	case certificate.ReasonNoPermit, certificate.ReasonForbidden, certificate.ReasonPolicyError, certificate.ReasonBreakGlassNotGranted:
		return entry.Request.IsFleet()
	}
	return false
}

// Describe returns a lower-case sentence, which still needs EscapeText.
func (c *Cause) Describe() string {
	sentence := (&certificate.Decision{Reason: c.Reason, Reviewers: c.InactiveReviewers}).Describe()
	var details []string
	if len(c.PolicyIDs) > 0 {
		details = append(details, "policy "+strings.Join(c.PolicyIDs, ", "))
	}
	if c.Resource != "" {
		details = append(details, "resource "+c.Resource)
	}
	if c.LeaseHolder != "" {
		sentence = c.LeaseHolder + " holds a lease on the resource"
	}
	if c.LeaseIndex != 0 {
		details = append(details, fmt.Sprintf("lease of entry %d", c.LeaseIndex))
	}
	if len(details) == 0 {
		return sentence
	}
	return fmt.Sprintf("%s (%s)", sentence, strings.Join(details, "; "))
}

// uncountedReviewTexts replace the descriptions of reasons, which speak of a request and its signer.
var uncountedReviewTexts = map[certificate.Reason]string{
	certificate.ReasonAlreadyReviewed:   "a later review by the same reviewer replaces it",
	certificate.ReasonPrincipalInactive: "the reviewer is suspended, revoked or outside its period",
	certificate.ReasonKeyInactive:       "the key that signed it is suspended, revoked or outside its period",
	certificate.ReasonNotReviewer:       "the reviewer has none of the roles that the request needs now",
	certificate.ReasonForbidden:         "a policy forbids this reviewer to review the request",
	certificate.ReasonPolicyError:       "a policy on reviews could not be evaluated",
	certificate.ReasonCapacityExceeded:  "the policies on reviews cost too much to evaluate",
}

// DescribeUncountedReview is Describe for a review that does not count.
func (c *Cause) DescribeUncountedReview() string {
	sentence, isKnown := uncountedReviewTexts[c.Reason]
	if !isKnown {
		return "the members give no cause"
	}
	if len(c.PolicyIDs) == 0 {
		return sentence
	}
	return fmt.Sprintf("%s (policy %s)", sentence, strings.Join(c.PolicyIDs, ", "))
}
