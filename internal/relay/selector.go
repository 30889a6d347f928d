package relay

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	// A relay is banned for baseBan after a late QC, and for twice as long after
	// each further one. A QC can be late through no fault of the relay, so
	// serving for failureResetTime clears its record.
	baseBan          = 2 * time.Second
	maxBanShift      = 10
	failureResetTime = 10 * time.Second
	// directPeriod is how long a member uses no relay at all after a late QC.
	directPeriod = 300 * time.Millisecond
	// maxAwaitedCount exceeds the votes that a member can have in flight.
	maxAwaitedCount = 128
)

type relayRecord struct {
	bannedUntil time.Duration
	banShift    int
}

type awaitedQC struct {
	vote   certificate.Statement
	sentAt time.Duration
}

// selector chooses one member's route.
type selector struct {
	route           wire.Route
	isDropRequested bool
	chosenAt        time.Duration
	directUntil     time.Duration
	awaited         []awaitedQC
	records         [certificate.MaxMemberCount]relayRecord
}

// awaitQC starts to time the relay on the QC for a vote that was just sent.
func (s *selector) awaitQC(now time.Duration, vote *certificate.Statement) {
	if s.route.HasRelay && len(s.awaited) < maxAwaitedCount {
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
func (s *selector) reset() { s.awaited = s.awaited[:0] }

// update bans a relay that is to be dropped or whose QC is more than timeout late, and chooses the first usable candidate.
func (s *selector) update(now, timeout time.Duration, candidates []certificate.MemberID) {
	record := &s.records[s.route.Relay]
	if s.route.HasRelay && now-s.chosenAt > failureResetTime {
		record.banShift = 0
	}
	if s.isDropRequested || len(s.awaited) > 0 && now-s.awaited[0].sentAt > timeout {
		record.bannedUntil = now + baseBan<<record.banShift
		record.banShift = min(record.banShift+1, maxBanShift)
		// Trying another relay could cost another timeout for the same votes.
		s.directUntil, s.isDropRequested = now+directPeriod, false
	}
	var route wire.Route
	index := slices.IndexFunc(candidates, func(id certificate.MemberID) bool { return now >= s.records[id].bannedUntil })
	if index >= 0 && now >= s.directUntil {
		route = wire.Route{HasRelay: true, Relay: candidates[index]}
	}
	if route != s.route {
		s.route, s.chosenAt = route, now
		s.reset()
	}
}
