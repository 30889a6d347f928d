package audit

import (
	"cmp"
	"context"
	"errors"

	"github.com/bulwark-council/bulwark/certificate"
)

// linkInheritance gives the first inheritance entry of each block the part that those entries hold together.
func linkInheritance(records []Record) {
	for start := 0; start < len(records); {
		first := &records[start]
		start++
		if first.Kind != certificate.EntryInheritance {
			continue
		}
		encoded := append([]byte(nil), first.Payload...)
		for ; start < len(records) && records[start].Kind == certificate.EntryInheritance && records[start].Time == first.Time; start++ {
			encoded = append(encoded, records[start].Payload...)
		}
		part, err := certificate.ParseInheritancePart(encoded)
		if err != nil {
			continue // a replay reports a malformed part
		}
		first.Inheritance, first.Changes = part, part.Changes
	}
}

// countInheritanceEntries returns the number of entries of the inherited part with which block starts.
func countInheritanceEntries(block *certificate.Block) (count uint64) {
	for _, entry := range block.Entries {
		summary, err := certificate.PeekEntry(entry)
		if err != nil || summary.Kind != certificate.EntryInheritance {
			break
		}
		count++
	}
	return count
}

// finishLoading applies the inherited parts from start on, if builder lacks any. A successor decides
// nothing before it has them all, so its state at an earlier time is the whole inherited state.
func (r *Reader) finishLoading(ctx context.Context, tip *certificate.Header, builder *stateBuilder, start position) error {
	if !builder.machine.Directory().IsLoading() {
		return nil
	}
	builder.onBlock = func(*certificate.Block) error {
		if builder.machine.Directory().IsLoading() {
			return nil
		}
		return errScanStopped
	}
	err := r.applyRange(ctx, tip, builder, start, getPositionAfter(tip))
	if errors.Is(err, errScanStopped) {
		return nil
	}
	return cmp.Or(err, builder.machine.Directory().CheckLoaded())
}
