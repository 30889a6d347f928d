package state

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// evaluationRecord is the policy's result for an action or a use, computed outside the consensus goroutine.
// It holds in every state that has the same registry, and in which the resource is not frozen.
type evaluationRecord struct {
	registry *registry
	result   policy.Result
	// activeRequest is the approved request of a use if its principal and its key are active, or else nil.
	activeRequest *certificate.Request
}

// preevaluate should directly follow the estimate, which has brought the same policies and entities
// into the processor's cache. It leaves costly actions out, whose time would pass for that of a slow verifier.
func (d *Directory) preevaluate(input *Input) {
	estimate, request := d.findCostRecord(input), &input.request // only an action on one resource, and a use of one, have a costRecord
	if estimate == nil || estimate.work > unitWork || d.IsFrozen(input.getResource(), d.time) || d.hasFutureID(request) {
		return
	}
	record := &evaluationRecord{registry: d.registry}
	var evaluated policy.Request
	if request.Kind.IsUse() {
		cited, _ := d.findCitedApproval(input)
		if cited.request == nil { // the estimate is from a state that had the fleet
			return
		}
		if _, denial := d.checkSigner(cited.request.Principal, cited.request.KeyID); denial == 0 {
			record.activeRequest = cited.request
		}
		evaluated = d.newSignedUseRequest(estimate.signer, input, &cited)
	} else {
		evaluated = d.newActionRequest(estimate.signer, request)
	}
	if result, ok := d.registry.policy.EvaluateForAnyTime(evaluated); ok {
		record.result = result
		input.evaluation.Store(record)
	}
}

// hasActiveRequester reports that preevaluate has found the signer of approved active in the registry of d.
func (d *Directory) hasActiveRequester(input *Input, approved *certificate.Request) bool {
	record := input.evaluation.Load()
	return record != nil && record.registry == d.registry && record.activeRequest == approved
}

// findPreevaluated returns the result of preevaluate if that holds in d, or else nil.
func (d *Directory) findPreevaluated(input *Input) *policy.Result {
	record := input.evaluation.Load()
	if record == nil || record.registry != d.registry || d.IsFrozen(input.getResource(), d.time) {
		return nil
	}
	return &record.result
}
