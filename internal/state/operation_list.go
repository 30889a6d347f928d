package state

import (
	"iter"

	"github.com/bulwark-council/bulwark/certificate"
)

// ActiveOperation is a lease or a freeze in force.
type ActiveOperation struct {
	Resource string
	// Holder is empty for a freeze, which anyone with a permit can end.
	Holder string
	// StartIndex is that of the approval since which it has been in force, or 0 if that is in a predecessor or before Rules5.
	StartIndex uint64
	ExpiresAt  certificate.Timestamp
}

// Operations holds the leases and the freezes after one block. It is immutable.
type Operations struct {
	time    certificate.Timestamp
	leases  table[lease]
	freezes table[freeze]
}

// GetOperations returns the leases and the freezes of d.
func (d *Directory) GetOperations() Operations { return Operations{d.time, d.leases, d.freezes} }

// Iterate iterates in name order over the leases or the freezes, as kind says, on the resources from startName on that start with prefix.
func (o Operations) Iterate(kind certificate.EffectKind, prefix, startName string) iter.Seq[ActiveOperation] {
	return func(yield func(ActiveOperation) bool) {
		visit := func(operation ActiveOperation) bool {
			return operation.Resource < startName || operation.ExpiresAt <= o.time || yield(operation)
		}
		if kind == certificate.EffectLease {
			for resource, held := range o.leases.scan(prefix) {
				if !visit(ActiveOperation{resource, held.value.holder.Value(), held.value.startIndex, held.expiry}) {
					return
				}
			}
			return
		}
		for resource, frozen := range o.freezes.scan(prefix) {
			if !visit(ActiveOperation{resource, "", frozen.value.startIndex, frozen.expiry}) {
				return
			}
		}
	}
}
