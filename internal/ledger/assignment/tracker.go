package assignment

import (
	"slices"
	"sync"

	"github.com/bulwark-council/bulwark/certificate"
)

// Config connects a Tracker to a member. Its functions are called on any goroutine.
type Config struct {
	Self certificate.MemberID
	// GetCouncil returns the latest known membership changes.
	GetCouncil func() *certificate.Council
	// GetVerifiedSequence returns the sequence of the latest membership whose members have logged that they hold their segments.
	GetVerifiedSequence func() uint64
	// IsMember reports whether this machine has the keys of Self in a membership.
	IsMember func(*certificate.Membership) bool
	// WholeLogSequence is that of the last membership for which this machine has stated that it keeps the whole log, or 0.
	// It is constant, because a process that can make that statement has no retention.
	WholeLogSequence uint64
	// ListVerifiers returns the members whose verification for a membership is logged, or none if it is not the current one.
	ListVerifiers func(*certificate.Membership) []certificate.MemberID
}

// A Tracker follows one member's segments across membership changes. It
// implements logstore.Assignment, and is safe for concurrent use.
type Tracker struct {
	config Config

	mutex sync.Mutex
	// The fields after council and verifiedSequence are computed from those two.
	council          *certificate.Council
	verifiedSequence uint64
	// earlier has the memberships from verifiedSequence on that assign segments differently from the next one.
	earlier []*certificate.Membership
	// roles is keyed by a segment's first height. Every pass of the repair and of the archiver asks about each segment.
	roles map[uint64]role
}

type role struct{ isHolder, isFormerHolder bool }

// NewTracker returns a tracker. It calls no function of config.
func NewTracker(config Config) *Tracker { return &Tracker{config: config} }

// IsAssigned reports whether the member holds the segment at firstHeight in the latest membership.
func (t *Tracker) IsAssigned(firstHeight uint64) bool { return t.getRole(firstHeight).isHolder }

// CanEvict reports whether other members are responsible for the segment at firstHeight. A former holder stays responsible until a
// later membership is verified. A machine outside the latest membership evicts nothing, since the members may still need its disk.
func (t *Tracker) CanEvict(firstHeight uint64) bool {
	return t.getRole(firstHeight) == role{} && t.config.IsMember(t.config.GetCouncil().Membership()) && !t.isBoundByWholeLogStatement(firstHeight)
}

// isBoundByWholeLogStatement reports whether this machine may have the only honest copy of the segment at firstHeight. Statements of whole
// logs verify a membership without the holders, so they bind until a later one is verified, or every holder of the segment has stated too.
func (t *Tracker) isBoundByWholeLogStatement(firstHeight uint64) bool {
	if t.config.WholeLogSequence == 0 || t.config.WholeLogSequence < t.config.GetVerifiedSequence() {
		return false
	}
	council := t.config.GetCouncil()
	transitions := council.Transitions()
	if t.config.WholeLogSequence > uint64(len(transitions)) { // the member has yet to fetch a change that it had before
		return true
	}
	if firstHeight > transitions[t.config.WholeLogSequence-1].Header.Height {
		return false
	}
	verifiers := t.config.ListVerifiers(council.Membership())
	return slices.ContainsFunc(ListHolders(council.Membership(), firstHeight), func(id certificate.MemberID) bool { return !slices.Contains(verifiers, id) })
}

func (t *Tracker) getRole(firstHeight uint64) role {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.followCouncil()
	result, isCached := t.roles[firstHeight]
	if !isCached {
		isHolder := func(membership *certificate.Membership) bool {
			return slices.Contains(ListHolders(membership, firstHeight), t.config.Self)
		}
		result = role{isHolder: isHolder(t.council.Membership()), isFormerHolder: slices.ContainsFunc(t.earlier, isHolder)}
		t.roles[firstHeight] = result
	}
	return result
}

func (t *Tracker) followCouncil() {
	// The council is read last, so it has the verified membership.
	verifiedSequence, council := t.config.GetVerifiedSequence(), t.config.GetCouncil()
	if council == t.council && verifiedSequence == t.verifiedSequence {
		return
	}
	t.council, t.verifiedSequence = council, verifiedSequence
	t.earlier, t.roles = nil, make(map[uint64]role)
	memberships := council.ListMemberships()
	for sequence := verifiedSequence; sequence+1 < uint64(len(memberships)); sequence++ {
		if !haveSameHolders(memberships[sequence], memberships[sequence+1]) {
			t.earlier = append(t.earlier, memberships[sequence])
		}
	}
}

func haveSameHolders(a, b *certificate.Membership) bool {
	return slices.EqualFunc(a.Members(), b.Members(), func(a, b certificate.Member) bool { return a.ID == b.ID && a.Site == b.Site })
}
