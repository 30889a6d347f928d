// Package peers records what heartbeats show about the other members: their liveness, round trips, penalties
// and idleness. From those, and from this member's own processing, it measures a quorum's delays,
// and this member's availability as a leader. It judges no leader. It is deterministic, and its times are monotonic.
//
// Invariant, while a quorum of honest members is connected: Byzantine members cannot
// move a measurement outside the range that honest members' delays give.
package peers

import (
	"log/slog"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Core is the part of consensus.Core that a Tracker reads.
type Core interface {
	Membership() *certificate.Membership
	Leader() certificate.MemberID
	Tip() *certificate.Header
	IsVoting() bool
	HasViewCommitted() bool
	IsAccused(id certificate.MemberID) bool
}

// Tracker is one member's record of its peers. It belongs to one goroutine.
type Tracker struct {
	self   certificate.MemberID
	core   Core
	logger *slog.Logger
	now    time.Duration

	peers      [certificate.MaxMemberCount]*Peer
	processing processing
	measured   Measurements
	// responseDelay is the result of GetResponseDelay.
	responseDelay time.Duration

	availability wire.Availability
	// usualWriteAt is when this member's disk was last about as fast as a quorum's.
	usualWriteAt time.Duration
	// commonSlownessAt is when a quorum, including this member, was last slow, or 0.
	commonSlownessAt time.Duration

	// busyAt is when the member last had work, and busyLogSize the size of its log then.
	busyAt      time.Duration
	busyLogSize uint64
	isIdle      bool
}

// New returns a tracker that has heard no peer at now.
func New(self certificate.MemberID, core Core, logger *slog.Logger, now time.Duration) *Tracker {
	return &Tracker{self: self, core: core, logger: logger, now: now, usualWriteAt: now}
}

// SetTime sets the time of the calls that follow.
func (t *Tracker) SetTime(now time.Duration) { t.now = now }

// Tick expires old samples, and updates the measurements and the availability.
func (t *Tracker) Tick() {
	t.processing.expireSamples(t.now)
	t.UpdateMeasurements()
	t.updateResponseDelay()
	t.resetUsualRoundTrips()
	t.updateAvailability()
}
