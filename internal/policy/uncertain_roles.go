package policy

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// During a time lag or lead, a granted role may be in force at only some of the candidates for the true time. A policy
// can restrict by a role as well as permit by it, so from Rules6 the request is evaluated for the roles at each time.

// TimeCount is the number of candidates for the true time: the earliest, that of the block, and the latest.
const TimeCount = 3

func (r *Request) hasUncertainRoles() bool {
	return r.Principal.AtEachTime != nil || r.Requester != nil && r.Requester.AtEachTime != nil
}

// splitByTime returns request with the principal and the requester of each time, without repetitions.
func splitByTime(request Request) (requests []Request) {
	for index := range TimeCount {
		next := request
		if request.Principal.AtEachTime != nil {
			next.Principal = request.Principal.AtEachTime[index]
		}
		if request.Requester != nil && request.Requester.AtEachTime != nil {
			next.Requester = request.Requester.AtEachTime[index]
		}
		if last := len(requests) - 1; last < 0 || requests[last].Principal != next.Principal || requests[last].Requester != next.Requester {
			requests = append(requests, next)
		}
	}
	return requests
}

// evaluateForRolesAtEachTime allows request only if the roles at every time do, with the obligations of all their permits.
func (s *Set) evaluateForRolesAtEachTime(request Request) Result {
	requests := splitByTime(request)
	result := s.Evaluate(requests[0])
	for _, next := range requests[1:] {
		other := s.Evaluate(next)
		requirements := mergeRequirements(slices.Clone(result.GetPermitRequirements()), other.GetPermitRequirements())
		passkeyLimit := min(result.PasskeyLimit, other.PasskeyLimit)
		switch {
		case !result.IsAllowed && (other.IsAllowed || result.Reason != certificate.ReasonNoPermit): // a review passes with no_permit
		case !other.IsAllowed:
			result = other
		case result.Operation != other.Operation || !slices.Equal(result.Quotas, other.Quotas):
			result = Result{Reason: certificate.ReasonPolicyError, PolicyIDs: other.PolicyIDs, Errors: []string{
				"the principal's roles, and with them its quotas, leases or freezes, differ between the log's time and the members' wall clocks; the operators must repair that difference"}}
		default:
			result.merge(&other)
		}
		if !result.IsAllowed {
			result.deniedRequirements = requirements
		}
		result.PasskeyLimit = passkeyLimit
	}
	return result
}

func (s *Set) estimateForRolesAtEachTime(request Request, limit time.Duration) (total Work) {
	for _, next := range splitByTime(request) {
		work := s.EstimateWork(next, limit)
		total = Work{Duration: total.Duration + work.Duration, RowCount: max(total.RowCount, work.RowCount)}
	}
	return total
}
