package byzantine

import (
	"slices"

	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// maxCensoredBatchCount exceeds the batches that all origins list at one time.
const maxCensoredBatchCount = 4096

// censorIncoming removes the censored inputs from a Forward, and reports false for an overdue one, or the QC of a manifest that has one.
func (b *Behavior) censorIncoming(message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Forward:
		message.Inputs = slices.DeleteFunc(message.Inputs, b.isEncodingCensored)
	case *wire.OverdueOffer:
		return !b.isEncodingCensored(message.Input)
	case *wire.OverdueForward:
		return !b.isEncodingCensored(message.Input)
	case *wire.Batch:
		if slices.ContainsFunc(message.Inputs, b.isEncodingCensored) {
			b.censoredBatches.Add(message.GetID(), struct{}{})
		}
	case *wire.ManifestQC:
		return !slices.ContainsFunc(message.Batches, b.censoredBatches.Contains)
	}
	return true
}

func (b *Behavior) isEncodingCensored(encoded []byte) bool {
	input, err := state.ParseInput(encoded)
	return err == nil && b.isCensored(input)
}

// isCensored recognizes a censored request by its content, whoever forwards it.
func (b *Behavior) isCensored(input *state.Input) bool {
	fault, request := b.findFault(faults.Censorship), input.Request()
	if fault == nil || request == nil {
		return false
	}
	return request.Principal == fault.Principal || b.sites[workload.ChooseSite(request.ID, len(b.sites))] == fault.Site
}
