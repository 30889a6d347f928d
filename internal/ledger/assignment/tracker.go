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
	return t.getRole(firstHeight) == role{} && t.config.IsMember(t.config.GetCouncil().Membership())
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
