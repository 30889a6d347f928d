package state

import (
	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
)

// A lease or a freeze has a startIndex: that of the approval since which it has been in force without a break.
// It tells an approval whose operation was renewed from one whose operation was ended and started again.
// It is 0 for one that was inherited or started before Rules5. No decision depends on it.

// getStartIndex returns the startIndex of a lease or a freeze that the next entry starts or, if isRenewal, extends.
func (e *executor) getStartIndex(isRenewal bool, current uint64) uint64 {
	if isRenewal || e.Rules() < certificate.Rules5 {
		return current
	}
	return e.logSize
}

// operationStartSection has the startIndex, as a u64, of each lease and then of each freeze, in the order of their tables.
var operationStartSection = snapshotSection{
	name: "operation_starts",
	countRows: func(d *Directory) int {
		if d.Rules() < certificate.Rules5 {
			return 0
		}
		return d.leases.countRows() + d.freezes.countRows()
	},
	write: func(d *Directory, builder *cryptobyte.Builder) {
		for _, found := range d.leases.scan("") {
			builder.AddUint64(found.value.startIndex)
		}
		for _, found := range d.freezes.scan("") {
			builder.AddUint64(found.value.startIndex)
		}
	},
	read: func(d *Directory, input *cryptobyte.String) bool {
		return updateRows(&d.leases, func(held *lease) bool { return input.ReadUint64(&held.startIndex) }) &&
			updateRows(&d.freezes, func(frozen *freeze) bool { return input.ReadUint64(&frozen.startIndex) })
	},
}

// updateRows calls update for the value of each row in key order, until it returns false.
func updateRows[V any](t *table[V], update func(*V) bool) bool {
	original := *t
	t.share() // the scan must not see the writes
	for key, found := range original.scan("") {
		if !update(&found.value) {
			return false
		}
		t.put(key, found.value, found.expiry)
	}
	return true
}

// rules5IndexSection has rules5Index as a u64.
var rules5IndexSection = snapshotSection{
	name:      "rules5_index",
	countRows: func(d *Directory) int { return int(min(d.rules5Index, 1)) },
	write:     func(d *Directory, builder *cryptobyte.Builder) { builder.AddUint64(d.rules5Index) },
	read:      func(d *Directory, input *cryptobyte.String) bool { return input.ReadUint64(&d.rules5Index) },
}

// ListActiveResources returns the resources on which the lease or the freeze, as kind says, that approval started is
// in force, unless an entry before searchEndIndex has ended it. approval is the entry at index. The state has no
// record of an end before Rules5 if a new start followed it, so only the log can tell.
func (d *Directory) ListActiveResources(approval *certificate.Entry, index uint64, kind certificate.EffectKind) (resources []string, searchEndIndex uint64) {
	end, unrecordedEndIndex := approval.ExpiresAt(), d.rules5Index
	if d.Rules() < certificate.Rules5 {
		unrecordedEndIndex = d.logSize
	}
	// Nothing shortens a lease or a freeze, so one that ends earlier has replaced that of approval.
	isUnbroken := func(startIndex uint64, expiry certificate.Timestamp) bool {
		return startIndex <= index && expiry >= end && d.time < end
	}
	for resource := range approval.Request.AllResources() {
		frozen, _ := d.freezes.get(resource, d.time)
		isActive, lastStartIndex := isUnbroken(frozen.value.startIndex, frozen.expiry), unrecordedEndIndex
		if kind == certificate.EffectLease {
			held, _ := d.leases.get(resource, d.time)
			isActive = isUnbroken(held.value.startIndex, held.expiry) && held.value.holder.Value() == approval.Request.Principal
			lastStartIndex = min(lastStartIndex, held.value.index)
		}
		if isActive || d.logSize <= index { // the log may be ahead of d
			resources = append(resources, resource)
			searchEndIndex = max(searchEndIndex, lastStartIndex)
		}
	}
	return resources, searchEndIndex
}
