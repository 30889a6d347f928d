package policy

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// From Rules5 a request can ask for a use window that starts later. A holder could collect such approvals for a time
// at which they have lost their access, which only a redemption would show, so the delay has a limit.
const (
	maxDelayAnnotation = "max_delay"
	defaultMaxDelay    = 24 * time.Hour
	// maxMaxDelay leaves half of certificate.MaxValidity for the use window.
	maxMaxDelay = certificate.MaxValidity / 2
)

// checkDelay returns the denial of a request with a Delay, unless permits allow that.
// A quota, a lease and a freeze take effect at the decision, and so would not cover the use window.
func checkDelay(permits []*rule, delay time.Duration) (denial Result, isDenied bool) {
	denial.Reason = certificate.ReasonNoPermit
	var limitSeconds uint32
	for _, permit := range permits {
		limitSeconds = MinSeconds(limitSeconds, permit.maxDelaySeconds)
	}
	limit := cmp.Or(time.Duration(limitSeconds)*time.Second, defaultMaxDelay)
	for _, permit := range permits {
		switch {
		case permit.quota.limit > 0 || permit.operation != 0:
			denial.Errors = append(denial.Errors, fmt.Sprintf("policy %q: a permit with a quota, a lease or a freeze cannot start later", permit.id))
		case delay > limit && permit.maxDelaySeconds == limitSeconds:
			denial.Errors = append(denial.Errors, fmt.Sprintf("policy %q: the use window would start in %s, and @%s is %s", permit.id, delay.Round(time.Second), maxDelayAnnotation, limit))
		default:
			continue
		}
		denial.PolicyIDs = append(denial.PolicyIDs, permit.id)
	}
	return denial, len(denial.PolicyIDs) > 0
}

// splitByPrincipal returns request for Principal alone, and for LaterPrincipal alone.
func splitByPrincipal(request Request) (current, later Request) {
	current, later = request, request
	later.Principal = request.LaterPrincipal
	current.LaterPrincipal, later.LaterPrincipal = nil, nil
	return current, later
}

// evaluateForBothPrincipals allows request only if both sets of roles do, with the obligations of the permits that either satisfies.
// The current roles alone would let an approval outlast a grant, and the later ones alone would let it precede one.
func (s *Set) evaluateForBothPrincipals(request Request) Result {
	currentRequest, laterRequest := splitByPrincipal(request)
	result, later := s.Evaluate(currentRequest), s.Evaluate(laterRequest)
	requirements := mergeRequirements(slices.Clone(result.GetPermitRequirements()), later.GetPermitRequirements())
	passkeyLimit := min(result.PasskeyLimit, later.PasskeyLimit)
	switch {
	case result.IsAllowed && later.IsAllowed:
		result.merge(&later) // neither has a quota or an operation
	case result.IsAllowed:
		result = later
		result.Errors = append(result.Errors, fmt.Sprintf("at the start of the use window, %s has the roles %q", request.Principal.Name, request.LaterPrincipal.Roles))
	}
	if !result.IsAllowed {
		result.deniedRequirements = requirements
	}
	result.PasskeyLimit = passkeyLimit
	return result
}

func (s *Set) estimateForBothPrincipals(request Request, limit time.Duration) Work {
	currentRequest, laterRequest := splitByPrincipal(request)
	current, later := s.EstimateWork(currentRequest, limit), s.EstimateWork(laterRequest, limit)
	return Work{Duration: current.Duration + later.Duration, RowCount: max(current.RowCount, later.RowCount)}
}
