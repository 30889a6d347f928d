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
	// relay is the one that the member had at sentAt.
	relay certificate.MemberID
}

// selector chooses one member's route.
type selector struct {
	route       wire.Route
	routes      peers.RouteHistory
	directUntil time.Duration
	awaited     []awaitedQC
	// The relay has owed the cut at awaitedCutHeight since cutAwaitedAt, unless that is 0.
	awaitedCutHeight uint64
	cutAwaitedAt     time.Duration
	holdDowns        [certificate.MaxMemberCount]peers.HoldDown
}

// awaitQC starts to time the relay on the QC for a vote that was just sent.
func (s *selector) awaitQC(now time.Duration, vote *certificate.Statement) {
	if s.route.HasRelay {
		s.awaited = append(s.awaited, awaitedQC{*vote, now, s.route.Relay})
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
func (s *selector) update(now, replyTimeout, directPeriod time.Duration, candidates []certificate.MemberID) {
	switch {
	case len(s.awaited) > 0 && now-s.awaited[0].sentAt > replyTimeout:
		s.banRelay(now, s.awaited[0].relay, directPeriod)
	case s.cutAwaitedAt != 0 && now-s.cutAwaitedAt > replyTimeout/4: // the other peer's copy has taken a path that is no shorter than the relay's
		s.banRelay(now, s.route.Relay, directPeriod)
	}
	var route wire.Route
	index := slices.IndexFunc(candidates, func(id certificate.MemberID) bool { return s.holdDowns[id].IsOver(now) })
	if index >= 0 && now >= s.directUntil {
		route = wire.Route{HasRelay: true, Relay: candidates[index]}
	}
	// The timers of QCs outlast a change of relay, or two Byzantine members could take turns and send none.
	if !route.HasRelay {
		s.reset()
	} else if route != s.route {
		s.cutAwaitedAt = 0
	}
	s.route = route
	s.routes.Record(now, route)
}

// banRelay also starts a directPeriod, since trying another relay at once could cost another timeout for the same requests.
func (s *selector) banRelay(now time.Duration, relay certificate.MemberID, directPeriod time.Duration) {
	s.holdDowns[relay].RecordFailure(now)
	s.directUntil = now + directPeriod
}
