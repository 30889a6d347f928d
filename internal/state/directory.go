package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// Directory is the state after one block, without the deduplication window. It
// is immutable and safe for concurrent use, and so is everything that it returns.
type Directory struct {
	councilID certificate.Hash
	verify    certificate.VerifyFunc

	time    certificate.Timestamp
	logSize uint64
	epoch   uint64 // of the next block

	registry *registry
	members  *memberState

	pending table[*Pending] // by makePendingKey, until the review deadline
	// pendingActionSize is the sum of getSize over the pending actions.
	pendingActionSize int

	uploads table[[]byte]                  // by makeUploadKey
	uses    table[use]                     // by the approval's request key, until it expires
	quotas  table[[]certificate.Timestamp] // by quota key: when each used unit is free again
	leases  table[lease]                   // by resource
	freezes table[struct{}]                // by resource
	// proposers holds, by administrator, the time until which their proposals are charged.
	proposers table[struct{}]
	// changed holds, by the keys of listSubjects, the index of the last governance change.
	changed table[uint64]

	marks    []windowMark
	schedule snapshotSchedule
}

// fork returns a modifiable copy of d for a block with the time now.
func (d *Directory) fork(now certificate.Timestamp) *Directory {
	next := *d
	next.time = now
	next.expireMarks()
	next.pending.share() // its rows expire through entries
	shareAndPrune(&next.uploads, now)
	shareAndPrune(&next.uses, now)
	shareAndPrune(&next.quotas, now)
	shareAndPrune(&next.leases, now)
	shareAndPrune(&next.freezes, now)
	shareAndPrune(&next.proposers, now)
	shareAndPrune(&next.changed, now)
	return &next
}

func shareAndPrune[V any](t *table[V], now certificate.Timestamp) {
	t.share()
	t.prune(now)
}

// Time returns the time of the block.
func (d *Directory) Time() certificate.Timestamp { return d.time }

// Membership returns the membership that votes on the next block.
func (d *Directory) Membership() *certificate.Membership { return d.members.membership }

// Policy returns the policy in force.
func (d *Directory) Policy() *policy.Set { return d.registry.policy }

// Threshold returns how many administrators must agree to a change set.
func (d *Directory) Threshold() int { return d.registry.threshold }

// SnapshotPeriod returns the time between snapshots.
func (d *Directory) SnapshotPeriod() time.Duration { return d.registry.snapshotPeriod }

// FindPrincipal returns a principal, whatever its status.
func (d *Directory) FindPrincipal(name string) (*Principal, bool) {
	principal, ok := d.registry.principals[name]
	return principal, ok
}

// FindPrincipalByKey returns the principal that holds or held publicKey, and
// that key's record. Both must have StatusActive for the key to be usable.
func (d *Directory) FindPrincipalByKey(publicKey certificate.PrincipalKey) (*Principal, *Key, bool) {
	principal, ok := d.FindPrincipal(d.registry.keyOwners[publicKey])
	if !ok {
		return nil, nil, false
	}
	return principal, principal.findKey(publicKey.ID()), true
}

// ListPrincipals returns every principal, sorted by name.
func (d *Directory) ListPrincipals() []*Principal { return listByName(d.registry.principals) }

// ListResources returns every registered resource, sorted by name.
func (d *Directory) ListResources() []*policy.Resource { return listByName(d.registry.resources) }

// FindResource returns the resource that is registered under exactly this name.
func (d *Directory) FindResource(name string) (*policy.Resource, bool) {
	resource, ok := d.registry.resources[name]
	return resource, ok
}

func listByName[V any](items map[string]V) []V {
	list := make([]V, 0, len(items))
	for _, name := range slices.Sorted(maps.Keys(items)) {
		list = append(list, items[name])
	}
	return list
}

// FindPending returns a request that waits for reviewers.
func (d *Directory) FindPending(principal string, id certificate.RequestID) (*Pending, bool) {
	found, ok := d.pending.get(makePendingKey(principal, id), d.time)
	return found.value, ok
}

// ListPending returns the requests that wait for reviewers, in log order.
func (d *Directory) ListPending() []*Pending {
	var list []*Pending
	for _, found := range d.pending.scan("") {
		if d.time < found.expiry {
			list = append(list, found.value)
		}
	}
	slices.SortFunc(list, func(a, b *Pending) int { return cmp.Compare(a.Index, b.Index) })
	return list
}

// ListConvictions returns the logged evidence, in log order.
func (d *Directory) ListConvictions() []Conviction { return d.members.convictions }
