package state

import "github.com/bulwark-council/bulwark/internal/policy"

// evaluationRecord is the policy's result for an action or a use, computed outside the consensus goroutine.
// It holds in every state that has the same registry, and in which the resource is not frozen.
type evaluationRecord struct {
	registry *registry
	result   policy.Result
}

// preevaluate should directly follow the estimate, which has brought the same policies and entities
// into the processor's cache. It leaves costly actions out, whose time would pass for that of a slow verifier.
func (d *Directory) preevaluate(input *Input) {
	estimate, request := input.cost.Load(), &input.request // only an action on one resource, and its use, have a costRecord
	if estimate == nil || estimate.registry != d.registry || estimate.work > unitWork || d.IsFrozen(input.getResource(), d.time) || d.hasFutureID(request) {
		return
	}
	principal, _ := d.FindPrincipal(request.Principal) // it has an estimate
	evaluated := d.newActionRequest(principal, request)
	if input.approval != nil {
		evaluated = d.newSignedUseRequest(principal, input, &input.approval.cited)
	}
	if result, ok := d.registry.policy.EvaluateForAnyTime(evaluated); ok {
		input.evaluation.Store(&evaluationRecord{d.registry, result})
	}
}

// findPreevaluated returns the result of preevaluate if that holds in d, or else nil.
func (d *Directory) findPreevaluated(input *Input) *policy.Result {
	record := input.evaluation.Load()
	if record == nil || record.registry != d.registry || d.IsFrozen(input.getResource(), d.time) {
		return nil
	}
	return &record.result
}
