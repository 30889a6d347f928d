package state

import (
	"iter"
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
	// verifyAll is nil if Options.Verify replaces the verification.
	verifyAll func([]certificate.SignatureCheck) bool

	time    certificate.Timestamp
	logSize uint64
	epoch   uint64 // of the next block

	registry *registry
	members  *memberState

	pending        table[*Pending] // by makePendingKey, until the review deadline
	pendingByIndex sortedMap[uint64, *Pending]
	// pendingSizes holds, by pendingPool, the sum of getSize over the pending requests.
	pendingSizes [len(pendingBudgets)]int

	fleets table[*fleetApproval] // by makePendingKey, until the approval expires
	// fleetSize is the sum of getStoredSize over fleets.
	fleetSize int
	// retriableFleetCount is the number of fleets whose attempts are not 0.
	retriableFleetCount int

	recentApprovals recentApprovals
	singleUses      singleUses
	openAttempts    openAttempts
	// overflowAttempts holds, by makeOverflowKey, the open attempts for which openAttempts had no room.
	overflowAttempts table[openAttempt]

	uploads table[[]byte]                  // by makeUploadKey
	uses    table[use]                     // by citedApproval.useKey, until the approval expires
	quotas  table[[]certificate.Timestamp] // by quota key: when each used unit is free again
	leases  table[lease]                   // by resource
	freezes table[freeze]                  // by resource
	// unacknowledged holds, by size and makePendingKey, the uses of break-glass that can still be acknowledged.
	unacknowledged [len(unacknowledgedLimits)]table[BreakGlassUse]
	// displacedUses holds, by principal, what unacknowledged has had no room for.
	displacedUses table[DisplacedUses]
	// proposers holds, by getChargedName, the time until which its governance requests are charged.
	proposers table[struct{}]
	// changed holds, by the keys of listSubjects, the index of the last governance change.
	changed table[uint64]
	// largeChanges holds, by the big-endian index of a large change set, its sorted subjects, which changed then omits.
	largeChanges table[[]string]
	// keyDeactivations holds, by makeKeyRowKey, the index at which a key that is inactive
	// now was suspended or revoked. A row outlives every earlier approval.
	keyDeactivations table[uint64]
	// pendingRevocations holds, by makeKeyRowKey, the index of the proposal to revoke a key, or severalRevocations, until the last deadline.
	// From Rules6 that key is followed by the index, so that each proposal has a row.
	pendingRevocations table[uint64]
	// unnamedApprovers holds, by citedApproval.wholeKey, the approvers for whom the decision had no room, until the approval expires.
	unnamedApprovers table[[]string]
	// rules4Index is the index of the first entry after the switch to Rules4, or 0 if there was no such switch.
	rules4Index uint64
	// rules5Index is the same for Rules5.
	rules5Index uint64
	// switchRecords has at most one row.
	switchRecords table[switchRecord]
	recheck       recheckCursor
	// keyActivations holds, by makeKeyRowKey or makeMemberKeyRowKey, the time at which a key was added or resumed, for certificate.RequestWindow.
	keyActivations table[certificate.Timestamp]
	// provenApprovals holds, by citedApproval.wholeKey, the approvers that proofs have shown, until the approval expires.
	provenApprovals table[provenApproval]
	// approverScanReports holds, by member ID, that member's last statement of its scan for approver proofs.
	approverScanReports table[heightReport]
	// approverScanLength is the number of entries before rules4Index that f + 1 members have scanned.
	approverScanLength uint64
	searchRoots        searchRoots
	// proposalChecks holds, by makeCheckKey, the time of the state in which a member has checked a pending proposal.
	proposalChecks table[certificate.Timestamp]
	// recheckStatements holds, by member ID, the time of that member's last recheck statement.
	recheckStatements table[certificate.Timestamp]
	// discontinuityReports holds, by member ID, that member's last statement of a time discontinuity.
	discontinuityReports table[heightReport]
	discontinuityIndex   uint64
	// timeLagReports holds, by member ID, that member's last statement of a time lag.
	timeLagReports table[timeLag]
	timeLag        timeLag
	timeLead       time.Duration
	clockOffset    clockOffset

	// inheritance is zero unless IsLoading, and so is in no snapshot.
	inheritance certificate.InheritanceLink

	expirySchedule expirySchedule

	marks    []windowMark
	schedule snapshotSchedule

	turnHistory turnHistory
}

// fork returns a modifiable copy of d for a block with the time now.
func (d *Directory) fork(now certificate.Timestamp) *Directory {
	next := *d
	next.time = now
	next.expireMarks()
	next.pending.share() // its rows expire through entries
	next.pendingByIndex = d.pendingByIndex.clone()
	next.pruneFleets()
	shareAndPrune(&next.uploads, &next)
	shareAndPrune(&next.uses, &next)
	shareAndPrune(&next.quotas, &next)
	shareAndPrune(&next.leases, &next)
	shareAndPrune(&next.freezes, &next)
	shareAndPrune(&next.proposers, &next)
	shareAndPrune(&next.changed, &next)
	shareAndPrune(&next.largeChanges, &next)
	shareAndPrune(&next.keyDeactivations, &next)
	shareAndPrune(&next.pendingRevocations, &next)
	shareAndPrune(&next.switchRecords, &next)
	shareAndPrune(&next.unnamedApprovers, &next)
	next.forkSections()
	return &next
}

func shareAndPrune[V any](t *table[V], d *Directory) {
	t.share()
	t.prune(d.time, getPruneLimit(d.Rules()))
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

// LeaderOrder returns the preferred sites of the leader, best first, or nothing.
// It may omit sites, and name one whose members have all been removed since.
func (d *Directory) LeaderOrder() []string { return d.registry.leaderOrder }

// FindPrincipal returns a principal, whatever its status.
func (d *Directory) FindPrincipal(name string) (*Principal, bool) {
	return d.registry.principalCache.find(&d.registry.principals, name, func(principal *Principal) string { return principal.Name })
}

// FindPrincipalByKey returns the principal that holds or held publicKey, and
// that key's record. Both must have StatusActive for the key to be usable.
func (d *Directory) FindPrincipalByKey(publicKey certificate.PrincipalKey) (*Principal, *Key, bool) {
	name, _ := d.registry.keyOwners.Get(makeOwnerKey(publicKey))
	principal, ok := d.FindPrincipal(name)
	if !ok || d.IsLoading() {
		return nil, nil, false
	}
	return principal, principal.findKey(publicKey.ID()), true
}

// IteratePrincipals iterates in name order over the principals from startName on.
func (d *Directory) IteratePrincipals(startName string) iter.Seq[*Principal] {
	return d.registry.principals.iterateFrom(startName)
}

// IterateResources iterates in name order over the registered resources from startName on.
func (d *Directory) IterateResources(startName string) iter.Seq[*policy.Resource] {
	return d.registry.resources.iterateFrom(startName)
}

// FindResource returns the resource that is registered under exactly this name.
func (d *Directory) FindResource(name string) (*policy.Resource, bool) {
	return d.registry.resourceCache.find(&d.registry.resources, name, func(resource *policy.Resource) string { return resource.Name })
}

// FindPending returns a request that waits for reviewers.
func (d *Directory) FindPending(principal string, id certificate.RequestID) (*Pending, bool) {
	found, ok := d.pending.get(makePendingKey(principal, id), d.time)
	return found.value, ok
}

// IteratePending iterates in log order over the requests that wait for reviewers, from startIndex on.
func (d *Directory) IteratePending(startIndex uint64) iter.Seq[*Pending] {
	return func(yield func(*Pending) bool) {
		for pending := range d.pendingByIndex.iterateFrom(startIndex) {
			if d.time < pending.Deadline && !yield(pending) {
				return
			}
		}
	}
}

// ListPending returns the requests that wait for reviewers, in log order.
func (d *Directory) ListPending() []*Pending { return slices.Collect(d.IteratePending(0)) }

// ListConvictions returns the logged evidence, in log order.
func (d *Directory) ListConvictions() []Conviction { return d.members.convictions }
