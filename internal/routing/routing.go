// Package routing decides which members receive votes and proposals directly.
//
// One member of each site, its relay, receives every vote and passes the QCs
// that it forms to the others in the site. That keeps three WAN delays per block
// and sends a vote to 5 members instead of 30. It also passes on the leader's
// proposals, so that one copy crosses each WAN link instead of six.
//
// Each member chooses its own relay and announces the choice in its heartbeats.
// A member without a relay receives votes directly and so can be one. A relay
// can forge neither a QC nor a proposal, and one that withholds either is dropped
// after one timeout. With every relay dropped, routing is all-to-all.
package routing

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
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

// Route is a member's announced choice. The zero value receives votes directly.
type Route struct {
	HasRelay bool
	Relay    certificate.MemberID
}

// UsesRelay reports whether the route takes its QCs from relay.
func (r Route) UsesRelay(relay certificate.MemberID) bool { return r.HasRelay && r.Relay == relay }

type relayRecord struct {
	bannedUntil time.Duration
	banShift    int
}

type awaitedQC struct {
	vote   certificate.Statement
	sentAt time.Duration
}

// Selector chooses one member's route. It is deterministic; times are monotonic.
type Selector struct {
	route       Route
	chosenAt    time.Duration
	directUntil time.Duration
	awaited     []awaitedQC
	records     [certificate.MaxMemberCount]relayRecord
}

// Route returns the current choice.
func (s *Selector) Route() Route { return s.route }

// IsWaiting reports whether Update must run again soon to time the relay.
func (s *Selector) IsWaiting() bool { return len(s.awaited) > 0 }

// AwaitQC starts to time the relay on the QC for a vote that was just sent.
func (s *Selector) AwaitQC(now time.Duration, vote *certificate.Statement) {
	if s.route.HasRelay && len(s.awaited) < maxAwaitedCount {
		s.awaited = append(s.awaited, awaitedQC{*vote, now})
	}
}

// ObserveQC stops the timers of the votes that a verified QC makes unnecessary.
func (s *Selector) ObserveQC(qc *certificate.Statement) {
	s.awaited = slices.DeleteFunc(s.awaited, func(awaited awaitedQC) bool {
		return awaited.vote.Rank().Compare(qc.Rank()) <= 0 && (qc.Kind == certificate.KindCommit || awaited.vote.Kind == qc.Kind)
	})
}

// Reset stops every timer, when the votes can no longer get a QC.
func (s *Selector) Reset() { s.awaited = s.awaited[:0] }

// BanRelay makes the next Update leave the current relay, of which there must be one.
func (s *Selector) BanRelay(now time.Duration) {
	record := &s.records[s.route.Relay]
	record.bannedUntil = now + baseBan<<record.banShift
	record.banShift = min(record.banShift+1, maxBanShift)
	// Trying another relay could cost another timeout for the same votes.
	s.directUntil = now + directPeriod
}

// Update bans a relay whose QC is more than timeout late, chooses the first
// usable candidate, and reports whether the route changed.
func (s *Selector) Update(now, timeout time.Duration, candidates []certificate.MemberID) bool {
	if s.route.HasRelay && now-s.chosenAt > failureResetTime {
		s.records[s.route.Relay].banShift = 0
	}
	if len(s.awaited) > 0 && now-s.awaited[0].sentAt > timeout {
		s.BanRelay(now)
	}
	var route Route
	index := slices.IndexFunc(candidates, func(id certificate.MemberID) bool { return now >= s.records[id].bannedUntil })
	if index >= 0 && now >= s.directUntil {
		route = Route{HasRelay: true, Relay: candidates[index]}
	}
	if route == s.route {
		return false
	}
	s.route, s.chosenAt = route, now
	s.Reset()
	return true
}
