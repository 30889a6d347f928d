package relay

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

type awaitedQC struct {
	vote   certificate.Statement
	sentAt time.Duration
}

// selector chooses one member's route.
type selector struct {
	route       wire.Route
	directUntil time.Duration
	awaited     []awaitedQC
	// The relay has owed the cut at awaitedCutHeight since cutAwaitedAt, unless that is 0.
	awaitedCutHeight uint64
	cutAwaitedAt     time.Duration
	holdDowns        [certificate.MaxMemberCount]peers.HoldDown
	// bundleHoldDown is for all relays together, since a member cannot tell which one withholds votes.
	bundleHoldDown peers.HoldDown
}

// isIndirect reports that the member's QCs depend on a relay.
func (s *selector) isIndirect() bool { return s.route != wire.Route{} }

// awaitQC starts to time the relay on the QC for a vote that was just sent.
func (s *selector) awaitQC(now time.Duration, vote *certificate.Statement) {
	if s.isIndirect() {
		s.awaited = append(s.awaited, awaitedQC{*vote, now})
	}
}

// observeQC stops the timers of the votes that a verified QC makes unnecessary.
func (s *selector) observeQC(qc *certificate.Statement) {
	s.awaited = slices.DeleteFunc(s.awaited, func(awaited awaitedQC) bool {
		return awaited.vote.Rank().Compare(qc.Rank()) <= 0 && (qc.Kind == certificate.KindCommit || awaited.vote.Kind == qc.Kind)
	})
}

// reset stops every timer, when the votes can no longer get a QC.
func (s *selector) reset() { s.awaited, s.cutAwaitedAt = s.awaited[:0], 0 }

// awaitCut starts to time the relay on a cut that another peer has sent first.
func (s *selector) awaitCut(now time.Duration, height uint64) {
	if s.cutAwaitedAt == 0 {
		s.awaitedCutHeight, s.cutAwaitedAt = height, max(now, 1)
	}
}

// update bans a relay whose QC or cut is late, and chooses the first usable candidate.
// Without one, the member takes bundles if canTakeBundles and no QC was late recently.
func (s *selector) update(now, replyTimeout, directPeriod time.Duration, candidates []certificate.MemberID, canTakeBundles bool) {
	// The other peer's copy of a cut has taken a path that is no shorter than the relay's.
	if len(s.awaited) > 0 && now-s.awaited[0].sentAt > replyTimeout || s.cutAwaitedAt != 0 && now-s.cutAwaitedAt > replyTimeout/4 {
		if s.bundleHoldDown.RecordFailure(now); s.route.HasRelay {
			s.holdDowns[s.route.Relay].RecordFailure(now)
		}
		// Trying another relay at once could cost another timeout for the same requests.
		s.directUntil = now + directPeriod
	}
	route := wire.Route{TakesBundles: canTakeBundles && s.bundleHoldDown.IsOver(now)}
	index := slices.IndexFunc(candidates, func(id certificate.MemberID) bool { return s.holdDowns[id].IsOver(now) })
	if index >= 0 && now >= s.directUntil {
		route = wire.Route{HasRelay: true, Relay: candidates[index]}
	}
	if route != s.route {
		s.route = route
		s.reset()
	}
}
