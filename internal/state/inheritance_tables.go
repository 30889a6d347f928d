package state

import (
	"errors"
	"iter"
	"slices"
	"time"
	"unique"

	"github.com/bulwark-council/bulwark/certificate"
)

// inheritedTable converts one table of the state to and from the rows that a successor inherits.
type inheritedTable struct {
	// exportRows need not set their Kind.
	exportRows func(*Directory) iter.Seq[certificate.InheritedRow]
	loadRow    func(*Directory, *certificate.InheritedRow) error
}

// inheritedTables has, by certificate.InheritedRowKind, each table outside the registry
// whose loss could permit what the predecessor would have denied. The registry needs
// no row here: a successor inherits all that visitChanges puts in a snapshot.
// TestEveryFieldOfTheStateIsInheritedOrExplained lists the other tables.
var inheritedTables = [...]inheritedTable{
	certificate.InheritedLease: newExpiringInheritedTable(func(d *Directory) *table[lease] { return &d.leases },
		func(_ *Directory, held lease, inherited *certificate.InheritedRow) {
			inherited.Holder = held.holder.Value()
		},
		func(d *Directory, inherited *certificate.InheritedRow) lease {
			return lease{holder: unique.Make(inherited.Holder), index: d.logSize}
		}),
	certificate.InheritedFreeze: newExpiringInheritedTable(func(d *Directory) *table[freeze] { return &d.freezes },
		func(*Directory, freeze, *certificate.InheritedRow) {},
		func(*Directory, *certificate.InheritedRow) freeze { return freeze{} }),
	certificate.InheritedQuota: newExpiringInheritedTable(func(d *Directory) *table[[]certificate.Timestamp] { return &d.quotas },
		exportQuotaUses, loadQuotaUses),
	certificate.InheritedMemberKey: {exportMemberKeys, loadMemberKey},
}

// newExpiringInheritedTable inherits the rows that have not expired, each with its reservation. A row
// keeps its remaining duration and not its expiry, because the successor's time may be earlier or later.
func newExpiringInheritedTable[V any](getTable func(*Directory) *table[V],
	exportValue func(*Directory, V, *certificate.InheritedRow), loadValue func(*Directory, *certificate.InheritedRow) V,
) inheritedTable {
	exportRows := func(d *Directory) iter.Seq[certificate.InheritedRow] {
		return func(yield func(certificate.InheritedRow) bool) {
			source := getTable(d)
			for key, found := range source.scan("") {
				if found.expiry <= d.time {
					continue
				}
				inherited := certificate.InheritedRow{Key: key, Durations: []time.Duration{found.expiry.Sub(d.time)}}
				inherited.ChargedPrincipal, _ = source.trees.owners.Get(key)
				exportValue(d, found.value, &inherited)
				if !yield(inherited) {
					return
				}
			}
		}
	}
	loadRow := func(d *Directory, inherited *certificate.InheritedRow) error {
		if len(inherited.Durations) == 0 {
			return errors.New("it has no duration")
		}
		destination := getTable(d)
		destination.put(inherited.Key, loadValue(d, inherited), d.time.Add(inherited.Durations[len(inherited.Durations)-1]))
		if inherited.ChargedPrincipal != "" {
			destination.ensureOwned().reserveRow(inherited.Key, inherited.ChargedPrincipal)
		}
		return nil
	}
	return inheritedTable{exportRows, loadRow}
}

func exportQuotaUses(d *Directory, _ []certificate.Timestamp, inherited *certificate.InheritedRow) {
	inherited.Durations = nil
	for _, expiry := range d.listQuotaUses(inherited.Key) {
		inherited.Durations = append(inherited.Durations, expiry.Sub(d.time))
	}
}

func loadQuotaUses(d *Directory, inherited *certificate.InheritedRow) (uses []certificate.Timestamp) {
	for _, duration := range inherited.Durations {
		uses = append(uses, d.time.Add(duration))
	}
	return uses
}

// inheritedKeysEnd follows the keys of predecessors in memberState.keys, which the snapshots of
// every rules version hold. No member can have the zero key, because it has a small order.
var inheritedKeysEnd = memberKey{}

// listOwnKeys omits the keys of predecessors, against which there can be no evidence in this council.
func (r *memberState) listOwnKeys() []memberKey {
	return r.keys[slices.Index(r.keys, inheritedKeysEnd)+1:]
}

// exportMemberKeys keeps a membership change of the successor from bringing back a key that may have leaked.
func exportMemberKeys(d *Directory) iter.Seq[certificate.InheritedRow] {
	return func(yield func(certificate.InheritedRow) bool) {
		for _, held := range d.members.keys {
			if held != inheritedKeysEnd && !yield(certificate.InheritedRow{Key: held.key.String(), Member: held.id}) {
				return
			}
		}
	}
}

func loadMemberKey(d *Directory, inherited *certificate.InheritedRow) error {
	held := memberKey{id: inherited.Member}
	err := held.key.UnmarshalText([]byte(inherited.Key))
	if err != nil {
		return err
	}
	members := *d.members
	inheritedCount := max(slices.Index(members.keys, inheritedKeysEnd), 0)
	members.keys = slices.Concat(members.keys[:inheritedCount], []memberKey{held, inheritedKeysEnd}, members.listOwnKeys())
	d.members = &members
	return nil
}
