package deadline

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	// An input is overdue after offerLateCount times the usual T, which also separates an origin's offers.
	offerLateCount = 4
	// A member checks and forwards its timed input again after recheckLateCount times T, since a message may be lost.
	recheckLateCount = 2
	// An origin pays for a check with the time until its next: checkUnitTime for each unit, and at least minCheckPrice.
	// An input that is not valid counts as state.MaxActionCost.
	checkUnitTime = 8 * time.Millisecond
	minCheckPrice = 250 * time.Millisecond
	// maxSilence is the age up to which a heartbeat counts. It exceeds the stalls that a leader's cuts can cause.
	maxSilence = 2 * peers.MaxDelay
)

// Core is the part of consensus.Core that a Tracker reads.
type Core interface {
	Membership() *certificate.Membership
	Epoch() uint64
	View() uint64
	Leader() certificate.MemberID
	Tip() *certificate.Header
	CertifiedHeight() uint64
	HasViewCommitted() bool
}

// Host carries out a Tracker's effects. Its methods must not block or call the Tracker.
type Host interface {
	// FindOldestInput returns the member's oldest input that can be ordered, if that has waited for minWait, or nil.
	FindOldestInput(minWait time.Duration) *state.Input
	// MayVoteFor reports false for a redemption or a rejoin that a correct leader may have to keep out of its blocks for now.
	MayVoteFor(input *state.Input) bool
	// StartCheck asks for a call of check.Run on another goroutine, and then of FinishCheck. One is in flight at a time.
	StartCheck(check *Check)
	Broadcast(message wire.Message)
	// SendToLeader delivers a message to the leader, which may be this member, or loses it.
	SendToLeader(message wire.Message)
}

// Tracker is one member's part in the rule, as an origin and as a judge of its leader. It belongs to one goroutine.
type Tracker struct {
	self  certificate.MemberID
	core  Core
	peers *peers.Tracker
	host  Host

	tickedAt, nextOfferAt, nextCheckAt time.Duration
	// origins is indexed by member ID. lastOrigin has had the last turn.
	origins    [certificate.MaxMemberCount]origin
	lastOrigin certificate.MemberID
	offerCount int
	// timed is nil unless the member checks or times an input.
	timed      *timedInput
	isChecking bool

	// leader is the one that the timer judges.
	leader certificate.MemberID
	// backoffShift counts the views in a row that have committed nothing, and hasViewCommitted is about the current one.
	backoffShift     int
	hasViewCommitted bool
}

// origin is what a member holds of one origin.
type origin struct {
	// offer is the latest one that has not had its turn, or nil.
	offer     []byte
	paidUntil time.Duration
}

type timedInput struct {
	// check is the latest one, which may be in flight. input is nil until the first has passed, which starts the timer.
	check     *Check
	input     *state.Input
	timer     timer
	checkedAt time.Duration
	// wasCostly reports that some check has found the input costly. A cost can change with the state, and a costly turn takes any.
	wasCostly, hasMissedDeadline bool
}

// New returns a tracker without an input.
func New(self certificate.MemberID, core Core, tracker *peers.Tracker, host Host) *Tracker {
	return &Tracker{self: self, core: core, peers: tracker, host: host, hasViewCommitted: true}
}

// ReceiveOffer keeps the input of the authenticated peer from until its turn. It does not affect an input that is being timed.
func (t *Tracker) ReceiveOffer(from certificate.MemberID, offer *wire.OverdueOffer) {
	if _, isMember := t.core.Membership().Find(from); !isMember {
		return
	}
	if t.origins[from].offer == nil {
		t.offerCount++
	}
	t.origins[from].offer = offer.Input
}

// IsTiming reports that the timer runs. Tick must then follow each peers.TickInterval, or part of the time would not count.
func (t *Tracker) IsTiming() bool { return t.timed != nil }

// Tick runs the timer, and starts the offer and the check that are due.
func (t *Tracker) Tick(now time.Duration, observed Observation) {
	elapsed := now - t.tickedAt
	t.tickedAt = now
	t.offerOldestInput(now, offerLateCount*observed.UsualLate)
	if timed := t.timed; timed != nil && timed.input != nil && t.hasQuorum(isVoter) {
		blockLimit := getBlockLimit(len(t.core.Membership().Members()), timed.wasCostly)
		timed.timer.advance(elapsed, observed, blockLimit, t.backoffShift)
	}
	if t.isChecking || now < t.nextCheckAt {
		return
	}
	switch timed := t.timed; {
	case timed == nil:
		t.takeNextOffer(now)
	case now-timed.checkedAt >= recheckLateCount*observed.UsualLate || timed.timer.isExpired() && !timed.hasMissedDeadline:
		t.startCheck(&Check{encoded: timed.check.encoded, parsed: timed.check.parsed, isFinal: timed.timer.isExpired()})
	}
}

func (t *Tracker) offerOldestInput(now, minWait time.Duration) {
	if now < t.nextOfferAt {
		return
	}
	input := t.host.FindOldestInput(minWait)
	if input == nil {
		t.nextOfferAt = now + peers.HeartbeatInterval
		return
	}
	t.nextOfferAt = now + minWait
	offer := &wire.OverdueOffer{Input: input.Bytes()}
	t.host.Broadcast(offer)
	t.ReceiveOffer(t.self, offer)
}

// takeNextOffer gives the origins their turns in the order of their IDs.
func (t *Tracker) takeNextOffer(now time.Duration) {
	for offset := 1; offset <= len(t.origins) && t.offerCount > 0; offset++ {
		id := certificate.MemberID((int(t.lastOrigin) + offset) % len(t.origins))
		next := &t.origins[id]
		if next.offer == nil || now < next.paidUntil {
			continue
		}
		t.timed, t.lastOrigin = new(timedInput), id
		t.startCheck(&Check{encoded: next.offer})
		next.offer = nil
		t.offerCount--
		return
	}
}

func (t *Tracker) startCheck(check *Check) {
	t.timed.check, t.isChecking = check, true
	t.host.StartCheck(check)
}

// FinishCheck takes a check that has run. Whether an input is valid depends on the state, so nobody is penalized for one that is not.
func (t *Tracker) FinishCheck(now time.Duration, check *Check) {
	t.isChecking, t.nextCheckAt = false, now+wire.CheapForwardInterval
	timed := t.timed
	if timed == nil || timed.check != check {
		return
	}
	if timed.input == nil {
		t.chargeOrigin(now, check)
		timed.timer = t.newTimer()
	}
	if check.input == nil || !t.host.MayVoteFor(check.input) {
		t.timed = nil
		return
	}
	timed.input, timed.checkedAt = check.input, now
	timed.wasCostly = timed.wasCostly || state.IsCostlyOverdue(check.cost)
	timed.hasMissedDeadline = check.isFinal && timed.timer.isExpired()
	// The offer may also have a proof that the cost does not cover.
	forward := &wire.OverdueForward{Input: check.input.Bytes(), IsCostly: timed.wasCostly}
	t.nextCheckAt = now + forward.GetInterval()
	t.host.SendToLeader(forward)
}

func (t *Tracker) chargeOrigin(now time.Duration, check *Check) {
	cost := state.MaxActionCost
	if check.input != nil {
		cost = check.cost
	}
	t.origins[t.lastOrigin].paidUntil = now + max(minCheckPrice, time.Duration(cost)*checkUnitTime)
}

func (t *Tracker) newTimer() timer {
	return timer{startHeight: max(t.core.CertifiedHeight(), t.core.Tip().Height)}
}

// ObserveCommit follows each commit of the core, whose blocks have the inputs ordered.
func (t *Tracker) ObserveCommit(ordered []state.Ordered) {
	if t.core.HasViewCommitted() {
		t.backoffShift, t.hasViewCommitted = 0, true
	}
	if t.timed == nil || t.timed.input == nil {
		return
	}
	t.timed.timer.observeCommit(t.core.Tip().Height)
	for i := range ordered {
		if ordered[i].Key == t.timed.input.Key() {
			t.timed = nil
			return
		}
	}
}

// ObserveView follows the core into its current view. isNewEpoch reports that it is the first of an epoch.
func (t *Tracker) ObserveView(isNewEpoch bool) {
	if !isNewEpoch && !t.hasViewCommitted {
		t.backoffShift = min(t.backoffShift+1, maxBackoffShift)
	}
	isSameLeader := isNewEpoch && t.core.Leader() == t.leader
	t.leader, t.hasViewCommitted = t.core.Leader(), false
	if t.timed == nil {
		return
	}
	t.timed.checkedAt = 0 // the leader's uncommitted cuts have ended
	if !isSameLeader {
		t.timed.timer, t.timed.hasMissedDeadline = t.newTimer(), false
	}
}

// HasMissedDeadline returns wire.Heartbeat.HasMissedDeadline.
func (t *Tracker) HasMissedDeadline() bool { return t.timed != nil && t.timed.hasMissedDeadline }

// IsLeaderLate reports that this member and enough peers for a quorum have found that the leader has missed a deadline.
// Much later this member's own finding is enough, since a leader could keep one honest member from reporting.
func (t *Tracker) IsLeaderLate() bool {
	if t.HasMissedDeadline() && t.timed.timer.owed >= soleLateCount {
		return true
	}
	return t.HasMissedDeadline() && t.hasQuorum(func(heartbeat *wire.Heartbeat) bool {
		return heartbeat.HasMissedDeadline && heartbeat.Epoch == t.core.Epoch() && heartbeat.View == t.core.View()
	})
}

func isVoter(heartbeat *wire.Heartbeat) bool { return heartbeat.State == wire.StateVoting }

// hasQuorum reports that this member and the peers whose recent heartbeats satisfy isMatch are a quorum.
func (t *Tracker) hasQuorum(isMatch func(*wire.Heartbeat) bool) bool {
	membership, count := t.core.Membership(), 1
	for _, member := range membership.Members() {
		peer := t.peers.GetPeer(member.ID)
		if member.ID != t.self && peer.HeardAt != 0 && t.peers.GetSilence(peer) <= maxSilence && isMatch(&peer.Heartbeat) {
			count++
		}
	}
	return count >= membership.QuorumSize()
}
