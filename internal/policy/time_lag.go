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

// listOtherTimes returns r at each candidate for the true time other than r.Time.
func (r *Request) listOtherTimes() (others []Request) {
	if r.TimeLag != 0 {
		later := *r
		later.Time = r.Time.Add(r.TimeLag)
		others = append(others, later)
	}
	if r.TimeLead != 0 {
		earlier := *r
		earlier.Time = r.Time.Add(-r.TimeLead)
		if r.Environment != nil { // a freeze lasts by the log's time, and its row may be gone after that
			earlier.Environment = fixedFreeze{r.Environment, r.Environment.IsFrozen(r.Resource, r.Time)}
		}
		others = append(others, earlier)
	}
	return others
}

// computeResultAtAllTimes handles a request with a TimeLag or a TimeLead. Any of its times may be the true one, so
// it is allowed only if all allow it, and then has the obligations of the permits that are satisfied at any.
func (s *Set) computeResultAtAllTimes(e *evaluation) Result {
	candidates := slices.Clone(e.candidates) // computeResult overwrites e.candidates
	first := s.computeResult(e)
	isAllowed := func(result *Result) bool {
		return result.IsAllowed || e.request.isReview() && result.Reason == certificate.ReasonNoPermit
	}
	satisfiedIDs := slices.Clone(first.PolicyIDs)
	for _, request := range e.request.listOtherTimes() {
		otherEvaluation := startEvaluation(request)
		defer otherEvaluation.release()
		otherEvaluation.candidates = append(otherEvaluation.candidates, candidates...)
		other := s.computeResult(otherEvaluation)
		if isAllowed(&first) != isAllowed(&other) {
			failure := newTimeFailure(candidates, e.request.Time, request.Time)
			failure.deniedRequirements = mergeRequirements(slices.Clone(first.GetPermitRequirements()), other.GetPermitRequirements())
			return failure
		}
		satisfiedIDs = append(satisfiedIDs, other.PolicyIDs...)
	}
	if !first.IsAllowed {
		return first
	}
	slices.Sort(satisfiedIDs)
	return combinePermits(slices.DeleteFunc(candidates, func(r *rule) bool {
		_, isSatisfied := slices.BinarySearch(satisfiedIDs, r.id)
		return !isSatisfied
	}), &e.request)
}

// newTimeFailure returns the denial of a request that only one of logTime and wallTime allows.
func newTimeFailure(candidates []*rule, logTime, wallTime certificate.Timestamp) (failure Result) {
	remedy := "restart the members, or repair their time source"
	if wallTime < logTime {
		remedy = `follow the runbook "Log time is in the future", or repair the members' time source`
	}
	message := fmt.Sprintf("the result differs between the log's time %s and the members' wall clocks at %s; the operators must %s",
		logTime.Time().Format(time.RFC3339), wallTime.Time().Format(time.RFC3339), remedy)
	for _, r := range candidates {
		if r.time {
			failure.addError(r.id, message)
		}
	}
	return failure
}
