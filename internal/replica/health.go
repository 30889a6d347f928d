package replica

import (
	"cmp"
	"time"

	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// HealthTimeout is how long a disk, a peer or the next block may take before
// Health reports it. An idle council commits a block each second.
const HealthTimeout = 5 * time.Second

// Health is what a member tells its operators. Neither heartbeats nor admission depend on it.
type Health struct {
	// State is StateVoting only if the member would contribute to a quorum. It stays so
	// in a halt that other members cause, which singles out the faulty ones.
	State wire.MemberState
	// Reason says why the member cannot get a request certified, or is empty.
	Reason string
}

// IsReady reports whether the member votes and has a recent commit.
func (h Health) IsReady() bool { return h.State == StateVoting && h.Reason == "" }

// healthSignals are the inputs of Status.AssessHealth. All times are monotonic.
type healthSignals struct {
	reportedAt time.Duration
	// writingSince dates the WAL batch in flight, or is 0.
	writingSince time.Duration
	blockAge     time.Duration
	// hasPreparedTip reports a prepare vote at the height of the last committed block, or above.
	hasPreparedTip bool
	// isIsolated reports that the unreachable members could be a quorum by themselves.
	isIsolated       bool
	hasViewCommitted bool

	// TrackProgress sets the remaining fields.
	storedHeight uint64
	// ageAtCommit is blockAge at committedAt.
	ageAtCommit time.Duration
	// committedAt is the last growth of the log, and storedAt the last time at which its durable part grew or was complete.
	committedAt, storedAt time.Duration
	// otherViewSince dates the first commit that the current view did not produce, or is 0.
	otherViewSince time.Duration
	// hasSeenCommit reports that the log has grown in a view that commits, and not only by a restore or a catch-up.
	hasSeenCommit bool
}

// TrackProgress dates what has changed since previous. storedHeight is the highest block that is durable in the log store.
func (s *Status) TrackProgress(previous *Status, storedHeight uint64) {
	signals, before := &s.signals, &previous.signals
	signals.storedHeight, signals.storedAt = storedHeight, before.storedAt
	if storedHeight != before.storedHeight || storedHeight >= previous.Height {
		signals.storedAt = signals.reportedAt
	}
	signals.committedAt, signals.otherViewSince, signals.ageAtCommit = before.committedAt, before.otherViewSince, before.ageAtCommit
	signals.hasSeenCommit = before.hasSeenCommit || signals.hasViewCommitted && s.Height != previous.Height && before.reportedAt != 0
	if s.Height != previous.Height {
		signals.ageAtCommit = signals.blockAge
		signals.committedAt, signals.otherViewSince = signals.reportedAt, cmp.Or(before.otherViewSince, signals.reportedAt)
	}
	if signals.hasViewCommitted || s.Epoch != previous.Epoch || s.View != previous.View || s.State != StateVoting {
		signals.otherViewSince = 0
	}
}

// MeasureDiskWait returns how long the oldest unfinished write of the WAL or the log has waited at the monotonic time now.
func (s *Status) MeasureDiskWait(now time.Duration) (wait time.Duration) {
	if s.signals.writingSince != 0 {
		wait = now - s.signals.writingSince
	}
	if s.signals.storedHeight < s.Height {
		wait = max(wait, now-s.signals.storedAt)
	}
	return wait
}

// AssessHealth returns the health at the monotonic time now, which may be long after s if the replica is blocked.
func (s *Status) AssessHealth(now time.Duration) Health {
	if s.State != StateVoting {
		return Health{s.State, s.Reason}
	}
	timeout := HealthTimeout.String()
	switch signals := &s.signals; {
	case signals.writingSince != 0 && now-signals.writingSince > HealthTimeout:
		return Health{StateSyncing, "its disk has not finished a WAL write in " + timeout}
	case now-signals.reportedAt > HealthTimeout:
		return Health{StateSyncing, "its consensus loop has been blocked for over " + timeout}
	case now-signals.storedAt > HealthTimeout:
		return Health{StateSyncing, "its disk has not finished a sync of the log in " + timeout}
	case signals.isIsolated:
		return Health{StateSyncing, s.Reason}
	case s.Fence != 0:
		return Health{StateSyncing, cmp.Or(s.Reason, "waiting until the council has passed the blocks for which it may have voted before its restart")}
	case signals.otherViewSince != 0 && signals.committedAt-signals.otherViewSince > HealthTimeout:
		return Health{StateSyncing, "the council commits blocks in another view"}
	case s.Reason != "":
		return Health{StateVoting, s.Reason}
	case s.Height == 0:
		return Health{StateVoting, "no block is committed yet"}
	case now-signals.committedAt > HealthTimeout:
		return Health{StateVoting, "no block was committed in the last " + timeout}
	case signals.blockAge > HealthTimeout, signals.ageAtCommit > clock.MaxSkew && !signals.hasPreparedTip:
		return Health{StateVoting, "no block has a time within " + clock.MaxSkew.String() + " of its clock"}
	}
	return Health{State: StateVoting}
}
