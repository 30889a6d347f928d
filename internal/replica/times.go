package replica

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
)

// Times holds one moment by each clock of a member.
type Times struct {
	Wall certificate.Timestamp
	// Steady is Wall without the steps that neither a certified block nor the peers have confirmed.
	Steady certificate.Timestamp
	// Council is the time by which the member votes. It is Steady unless the log is ahead.
	Council certificate.Timestamp
	// SteppedAt is the steady time at which Wall last stepped forward, or 0.
	SteppedAt certificate.Timestamp
}

// GetTimes returns the times at now, which may be long after s if the replica is blocked.
func (s *Status) GetTimes(now clock.Reading) Times {
	memberClock := s.clock
	if memberClock == (clock.Clock{}) { // the replica has not started
		memberClock = clock.New(now)
	}
	memberClock.RecordStep(now)
	return Times{Wall: now.Wall, Steady: memberClock.CouncilTime(now), Council: memberClock.FollowLog(now, s.BlockTime), SteppedAt: memberClock.GetStepTime()}
}

// ExtrapolateLogTime returns BlockTime plus the time from that commit to the monotonic time now. Unlike Times.Council, it
// keeps the lead of a halted log after the clock has reached the last block. It returns the zero time if this process
// has seen no block of its view being committed, because nothing measures the time for which a member was stopped.
func (s *Status) ExtrapolateLogTime(now time.Duration) time.Time {
	if !s.signals.hasSeenCommit {
		return time.Time{}
	}
	return s.BlockTime.Add(now - s.signals.committedAt).Time()
}
