package state

import (
	"slices"
	"unique"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// sharedEffectRowCount is the shared pool of each of the lease, freeze and quota
// tables. Resources need no registration, so without a bound a principal could
// invent names until every member ran out of memory.
const sharedEffectRowCount = 1 << 15

// lease gives holder the sole right to approvals for a resource and its descendants.
type lease struct {
	// holder is interned, so that findLeaseConflict reads no memory outside the rows.
	holder     unique.Handle[string]
	index      uint64 // of the approval that took or last renewed it
	startIndex uint64
}

// freeze sets resource.frozen for a resource and its descendants.
type freeze struct{ startIndex uint64 }

// IsFrozen reports whether resource or one of its ancestors is frozen at the time now.
func (d *Directory) IsFrozen(resource string, now certificate.Timestamp) bool {
	if d.freezes.countRows() == 0 {
		return false
	}
	for name := range policy.ResourceLineage(resource) {
		if _, ok := d.freezes.get(name, now); ok {
			return true
		}
	}
	return false
}

func isLeaseExempt(operation policy.Operation) bool {
	return operation&(policy.BreakLease|policy.StartFreeze|policy.EndFreeze) != 0
}

// findLeaseConflict looks for another principal's lease that excludes an
// approval for resource: on the resource, on an ancestor or on a descendant.
func (d *Directory) findLeaseConflict(principal, resource string, operation policy.Operation) (index uint64, ok bool) {
	if isLeaseExempt(operation) {
		return 0, false
	}
	held, ok := d.findConflictingLease(principal, resource)
	return held.index, ok
}

// findConflictingLease is findLeaseConflict for an operation that is not exempt.
func (d *Directory) findConflictingLease(principal, resource string) (_ lease, ok bool) {
	if d.leases.countRows() == 0 {
		return lease{}, false
	}
	requester := unique.Make(principal)
	for name := range policy.ResourceLineage(resource) {
		if held, ok := d.leases.get(name, d.time); ok && held.value.holder != requester {
			return held.value, true
		}
	}
	for _, held := range d.leases.scan(resource + "/") {
		if d.time < held.expiry && held.value.holder != requester {
			return held.value, true
		}
	}
	return lease{}, false
}

// listQuotaUses returns, sorted, the times at which the used units of a quota are free again.
func (d *Directory) listQuotaUses(key string) []certificate.Timestamp {
	uses, _ := d.quotas.get(key, d.time)
	expiredCount, _ := slices.BinarySearch(uses.value, d.time+1)
	return uses.value[expiredCount:]
}

func newOperationEffect(operation policy.Operation, resource string, seconds uint32) certificate.Effect {
	switch operation {
	case policy.AcquireLease:
		return certificate.Effect{Kind: certificate.EffectLease, Key: resource, Seconds: seconds}
	case policy.StartFreeze:
		return certificate.Effect{Kind: certificate.EffectFreeze, Key: resource, Seconds: seconds}
	case policy.EndFreeze:
		return certificate.Effect{Kind: certificate.EffectUnfreeze, Key: resource}
	}
	return certificate.Effect{Kind: certificate.EffectRelease, Key: resource}
}

// hasCapacityForEffect reports whether principal may make an effect of kind on the distinct keys.
func (d *Directory) hasCapacityForEffect(principal string, kind certificate.EffectKind, keys ...string) bool {
	switch limits := d.getRowLimits(sharedEffectRowCount); kind {
	case certificate.EffectQuota:
		return d.quotas.hasCapacityFor(principal, limits, keys...)
	case certificate.EffectLease:
		return d.leases.hasCapacityFor(principal, limits, keys...)
	case certificate.EffectFreeze:
		return d.freezes.hasCapacityFor(principal, limits, keys...)
	}
	return true
}

func (e *executor) addQuotaUses(principal, key string, count int, expiry certificate.Timestamp) {
	uses := slices.Concat(e.listQuotaUses(key), slices.Repeat([]certificate.Timestamp{expiry}, count))
	slices.Sort(uses) // a policy change can shorten the period
	e.quotas.putFor(key, principal, sharedEffectRowCount, uses, uses[len(uses)-1])
}

// applyEffects never shortens a lease or a freeze: an earlier certificate
// promises its full period.
func (e *executor) applyEffects(principal string, effects []certificate.Effect) {
	for _, effect := range effects {
		expiry := addSeconds(e.time, effect.Seconds)
		switch effect.Kind {
		case certificate.EffectQuota:
			e.addQuotaUses(principal, effect.Key, 1, expiry)
		case certificate.EffectLease:
			current, isRenewal := e.leases.get(effect.Key, e.time)
			held := lease{unique.Make(principal), e.logSize, e.getStartIndex(isRenewal, current.value.startIndex)}
			e.leases.putFor(effect.Key, principal, sharedEffectRowCount, held, max(expiry, current.expiry))
		case certificate.EffectRelease:
			e.leases.remove(effect.Key)
		case certificate.EffectFreeze:
			current, isRenewal := e.freezes.get(effect.Key, e.time)
			frozen := freeze{e.getStartIndex(isRenewal, current.value.startIndex)}
			e.freezes.putFor(effect.Key, principal, sharedEffectRowCount, frozen, max(expiry, current.expiry))
		case certificate.EffectUnfreeze:
			e.freezes.remove(effect.Key)
		}
	}
}
