package audit

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/describe"
)

// operationKey identifies the lease or the freeze of a resource.
type operationKey struct {
	kind     certificate.EffectKind
	resource string
}

// operationEnds maps each lease or freeze that a row has started to the index of the latest approval that
// ended it, or 0. It keeps the highest index, so a pass that reads entries again changes nothing.
type operationEnds map[operationKey]uint64

// AddRecord applies the releases, breaks and ends of freezes in record.
func (ends operationEnds) addRecord(record *logrecord.Record) {
	for _, kind := range [...]certificate.EffectKind{certificate.EffectLease, certificate.EffectFreeze} {
		if !describe.EndsOperation(record.Entry, kind) {
			continue
		}
		for resource := range record.Request.AllResources() {
			key := operationKey{kind, resource}
			if index, isTracked := ends[key]; isTracked {
				ends[key] = max(index, record.Index)
			}
		}
	}
}

// trackedOperation is the lease or the freeze that the approval at index started.
type trackedOperation struct {
	ends  operationEnds
	keys  []operationKey
	index uint64
}

// trackOperation follows operation, which the approval in record started, on the resources that isSelected accepts.
func (ends operationEnds) trackOperation(record *logrecord.Record, operation *describe.Operation, isSelected func(resource string) bool) *trackedOperation {
	tracked := &trackedOperation{ends: ends, index: record.Index}
	for resource := range record.Request.AllResources() {
		if isSelected(resource) {
			key := operationKey{operation.Kind, resource}
			ends[key] = max(ends[key], 0)
			tracked.keys = append(tracked.keys, key)
		}
	}
	return tracked
}

// countActive returns the number of resources on which the operation is in force. It lasts as long as its approval.
func (t *trackedOperation) countActive(isExpired bool) (count int) {
	if isExpired {
		return 0
	}
	for _, key := range t.keys {
		if t.ends[key] < t.index {
			count++
		}
	}
	return count
}
