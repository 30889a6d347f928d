package audit

import (
	"context"
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/state"
)

// operationKey identifies the lease or the freeze of a resource.
type operationKey struct {
	kind     certificate.EffectKind
	resource string
}

// endIndexes are those of the latest approvals that have ended an operation, or 0.
type endIndexes struct {
	single uint64
	// fleet has only possibly ended it: a fleet's entry does not say on which resources the policy has an operation.
	fleet uint64
}

// operationEnds has each lease or freeze that a row has started. It keeps the highest indexes, so a pass that reads entries again changes nothing.
type operationEnds map[operationKey]endIndexes

// AddRecord applies the releases, breaks and ends of freezes in record.
func (ends operationEnds) addRecord(record *logrecord.Record) {
	for _, kind := range [...]certificate.EffectKind{certificate.EffectLease, certificate.EffectFreeze} {
		if !describe.EndsOperation(record.Entry, kind) {
			continue
		}
		for resource := range record.Request.AllResources() {
			key := operationKey{kind, resource}
			indexes, isTracked := ends[key]
			switch {
			case !isTracked:
				continue
			case record.Request.IsFleet():
				indexes.fleet = max(indexes.fleet, record.Index)
			default:
				indexes.single = max(indexes.single, record.Index)
			}
			ends[key] = indexes
		}
	}
}

// trackedOperation is the lease or the freeze that the approval at index started.
type trackedOperation struct {
	ends     operationEnds
	keys     []operationKey
	index    uint64
	approval *certificate.Entry
}

// trackOperation follows operation, which the approval in record started, on the resources that isSelected accepts.
func (ends operationEnds) trackOperation(record *logrecord.Record, operation *describe.Operation, isSelected func(resource string) bool) *trackedOperation {
	tracked := &trackedOperation{ends: ends, index: record.Index, approval: record.Entry}
	for resource := range record.Request.AllResources() {
		if isSelected(resource) {
			key := operationKey{operation.Kind, resource}
			if _, isTracked := ends[key]; !isTracked {
				ends[key] = endIndexes{}
			}
			tracked.keys = append(tracked.keys, key)
		}
	}
	return tracked
}

// countActive returns the number of resources on which the operation is in force, or at most that many if dependsOnFleet. It lasts as long as its approval.
func (t *trackedOperation) countActive(isExpired bool) (count int) {
	if isExpired {
		return 0
	}
	for _, key := range t.keys {
		if t.ends[key].single < t.index {
			count++
		}
	}
	return count
}

// dependsOnFleet reports whether a fleet has started the operation, or may have ended it.
func (t *trackedOperation) dependsOnFleet() bool {
	return t.approval.Request.IsFleet() || slices.ContainsFunc(t.keys, func(key operationKey) bool { return t.ends[key].fleet > t.index })
}

// countActiveIn returns the number of resources on which the operation, which is of kind, is in force in directory.
func (t *trackedOperation) countActiveIn(directory *state.Directory, kind certificate.EffectKind) (count int) {
	resources, searchEndIndex := directory.ListActiveResources(t.approval, t.index, kind)
	for _, key := range t.keys {
		ends := t.ends[key]
		_, isListed := slices.BinarySearch(resources, key.resource)
		// Before searchEndIndex, the state does not show an end that a new start has followed.
		if isListed && ends.single < t.index && (ends.fleet <= t.index || ends.fleet >= searchEndIndex) {
			count++
		}
	}
	return count
}

// settleFleetOperations takes the operations of rows that may be active and depend on a fleet from the state at tip.
// If no source can supply that state, it warns and leaves their State empty.
func (r *Reader) settleFleetOperations(ctx context.Context, tip *certificate.Header, rows []*ReportRow) error {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row *ReportRow) bool { return !row.Operation.IsActive() || !row.tracked.dependsOnFleet() })
	if len(rows) == 0 {
		return nil
	}
	builder := &stateBuilder{council: r.config.Council(), options: state.Options{SkipsDeduplication: true}}
	err := r.buildState(ctx, tip, builder, tip.LogSize, getPositionAfter(tip))
	if err != nil && !isUnreadable(err) {
		return err
	}
	if err != nil {
		r.config.OnWarning(fmt.Errorf("the state of %d leases or freezes depends on a fleet, and is left out: %w", len(rows), err))
	}
	for _, row := range rows {
		if err != nil {
			row.Operation = &describe.Operation{Kind: row.Operation.Kind}
		} else {
			row.Operation.SetActiveCount(row.tracked.countActiveIn(builder.machine.Directory(), row.Operation.Kind))
		}
	}
	return nil
}
