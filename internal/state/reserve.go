package state

import (
	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// A table that principals can grow has two pools of rows. Anyone may fill the
// shared pool. A row that does not fit there is reserved: it is charged to the
// principal who last wrote it, so that it takes 256 principals to deny a new row
// to the others.
const (
	maxReservedRowCount     = 1 << 15
	maxPrincipalReservation = 128
	// guaranteedShareCount is the number of principals that it takes, from Rules4, to deny
	// another one their share of the reserved rows. A share holds the rows of a full fleet.
	guaranteedShareCount = 16
)

// rowLimits are the sizes of a table's pools.
type rowLimits struct {
	shared, reserved int
	// isProportional also lets a principal hold as many reserved rows as stay free.
	// Each principal in a sequence can then halve the free rows.
	isProportional bool
	// hasGuarantees adds two pools that the proportional rule cannot use: one for
	// the principals within their share, and one for those within maxPrincipalReservation.
	hasGuarantees bool
}

// admitsReservation reports whether a principal may hold ownCount of totalCount reserved rows.
func (l rowLimits) admitsReservation(ownCount, totalCount int) bool {
	freeCount := l.reserved - totalCount
	switch {
	case l.hasGuarantees && ownCount <= maxPrincipalReservation:
		return totalCount <= 2*l.reserved+maxReservedRowCount
	case l.hasGuarantees && ownCount <= l.reserved/guaranteedShareCount:
		return totalCount <= 2*l.reserved
	case ownCount <= maxPrincipalReservation:
		return freeCount >= 0
	}
	return l.isProportional && ownCount <= freeCount
}

func (d *Directory) getRowLimits(shared int) rowLimits {
	if d.Rules() < certificate.Rules2 {
		return rowLimits{shared: shared, reserved: maxReservedRowCount}
	}
	return rowLimits{shared: shared, reserved: shared, isProportional: true, hasGuarantees: d.Rules() >= certificate.Rules4}
}

// needsReservation reports whether a write of key would charge principal for one more row.
func (t *table[V]) needsReservation(key, principal string, sharedCapacity int) bool {
	if t.trees == nil || t.hasOnlySharedRows(sharedCapacity-1) {
		return false
	}
	if _, exists := t.trees.byKey.Get(key); exists {
		owner, isReserved := t.trees.owners.Get(key)
		return isReserved && owner != principal
	}
	return t.countRows()-t.countReservedRows() >= sharedCapacity
}

// hasOnlySharedRows reports that t has at most maxCount rows, and no reserved one. Such a table needs no lookup to admit a write.
func (t *table[V]) hasOnlySharedRows(maxCount int) bool {
	return t.countReservedRows() == 0 && t.countRows() <= maxCount
}

func (t *table[V]) countReservedRows() int {
	if t.trees == nil {
		return 0
	}
	return t.trees.owners.Len()
}

// hasCapacityFor reports whether principal may write the rows of the distinct keys.
func (t *table[V]) hasCapacityFor(principal string, limits rowLimits, keys ...string) bool {
	if t.trees == nil {
		return len(keys) <= limits.shared
	}
	if t.hasOnlySharedRows(limits.shared - len(keys)) {
		return true
	}
	freeSharedCount, addedCount := limits.shared-(t.countRows()-t.countReservedRows()), 0
	for _, key := range keys {
		if _, exists := t.trees.byKey.Get(key); !exists && freeSharedCount > 0 {
			freeSharedCount--
		} else if !exists || t.needsReservation(key, principal, limits.shared) {
			addedCount++
		}
	}
	ownCount, _ := t.trees.reservedCounts.Get(principal)
	return addedCount == 0 || limits.admitsReservation(ownCount+addedCount, t.countReservedRows()+addedCount)
}

// putFor is put, and charges principal if the row is outside the shared pool.
func (t *table[V]) putFor(key, principal string, sharedCapacity int, value V, expiry certificate.Timestamp) {
	if t.needsReservation(key, principal, sharedCapacity) {
		t.ensureOwned().reserveRow(key, principal)
	}
	t.put(key, value, expiry)
}

func (t *trees[V]) reserveRow(key, principal string) {
	t.releaseRow(key)
	count, _ := t.reservedCounts.Get(principal)
	t.reservedCounts.Set(principal, count+1)
	t.owners.Set(key, principal)
}

func (t *trees[V]) releaseRow(key string) {
	owner, isReserved := t.owners.Delete(key)
	if !isReserved {
		return
	}
	if count, _ := t.reservedCounts.Get(owner); count > 1 {
		t.reservedCounts.Set(owner, count-1)
	} else {
		t.reservedCounts.Delete(owner)
	}
}

// writeReservations ends a snapshot. It adds nothing if no row is reserved.
func (d *Directory) writeReservations(stream *codec.Stream) {
	if d.uses.countReservedRows()+d.quotas.countReservedRows()+d.leases.countReservedRows()+d.freezes.countReservedRows() > 0 {
		d.uses.writeOwners(stream)
		d.quotas.writeOwners(stream)
		d.leases.writeOwners(stream)
		d.freezes.writeOwners(stream)
	}
}

func (d *Directory) readReservations(input *cryptobyte.String) bool {
	return input.Empty() || d.uses.readOwners(input) && d.quotas.readOwners(input) && d.leases.readOwners(input) && d.freezes.readOwners(input)
}

func (t *table[V]) writeOwners(stream *codec.Stream) {
	stream.AddUint32(uint32(t.countReservedRows()))
	if t.trees != nil {
		t.trees.owners.Scan(func(key, owner string) bool {
			codec.AddBytes16(stream.Builder, []byte(key))
			codec.AddString8(stream.Builder, owner)
			stream.EndRow()
			return true
		})
	}
}

func (t *table[V]) readOwners(input *cryptobyte.String) bool {
	return repeatCounted(input, func() bool {
		var key []byte
		var owner string
		if !codec.ReadBytes16(input, &key) || !codec.ReadString8(input, &owner) {
			return false
		}
		trees := t.ensureOwned()
		trees.reserveRow(string(key), owner)
		_, exists := trees.byKey.Get(string(key))
		return exists
	})
}
