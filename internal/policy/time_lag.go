package policy

import (
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

func (e *evaluation) readsTime() bool {
	return slices.ContainsFunc(e.candidates, func(r *rule) bool { return r.time })
}

// computeResultAtBothTimes handles a request with a TimeLag. Either of its two times may be the true one, so
// it is allowed only if both allow it, and then has the obligations of the permits that are satisfied at either.
func (s *Set) computeResultAtBothTimes(e *evaluation) Result {
	candidates, laterRequest := slices.Clone(e.candidates), e.request // computeResult overwrites e.candidates
	laterRequest.Time = e.request.Time.Add(e.request.TimeLag)
	laterEvaluation := startEvaluation(laterRequest)
	defer laterEvaluation.release()
	laterEvaluation.candidates = append(laterEvaluation.candidates, candidates...)
	earlier, later := s.computeResult(e), s.computeResult(laterEvaluation)

	isAllowed := func(result *Result) bool {
		return result.IsAllowed || e.request.isReview() && result.Reason == certificate.ReasonNoPermit
	}
	if isAllowed(&earlier) != isAllowed(&later) {
		var failure Result
		message := fmt.Sprintf("the result differs between the log's time %s and the members' wall clocks at %s; "+
			"the operators must restart the members, or repair their time source",
			e.request.Time.Time().Format(time.RFC3339), laterRequest.Time.Time().Format(time.RFC3339))
		for _, r := range candidates {
			if r.time {
				failure.addError(r.id, message)
			}
		}
		failure.deniedRequirements = mergeRequirements(slices.Clone(earlier.GetPermitRequirements()), later.GetPermitRequirements())
		return failure
	}
	if !earlier.IsAllowed {
		return earlier
	}
	satisfiedIDs := map[string]bool{}
	for _, id := range slices.Concat(earlier.PolicyIDs, later.PolicyIDs) {
		satisfiedIDs[id] = true
	}
	return combinePermits(slices.DeleteFunc(candidates, func(r *rule) bool { return !satisfiedIDs[r.id] }), &e.request)
}
