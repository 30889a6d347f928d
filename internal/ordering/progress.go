package ordering

import (
	"cmp"
	"math"
	"time"
)

// Every member sees every cut and every certified manifest. So it can tell a client how long an honest
// origin's request may have waited, even if it has no request of its own. docs/failover.md has the client's rules.

const (
	// The council is overloaded for overloadDuration after overloadBlockCount full blocks in a row.
	// A slow leader can fill one block with the requests that it has delayed, but not several. So it is after a
	// block with a backlog at a load that ten floods cannot cause.
	overloadBlockCount = 4
	overloadDuration   = 500 * time.Millisecond
	// minOverloadRate, in units a second, exceeds an incident with its redemptions, which has about 4,800, by a margin for uneven commits.
	minOverloadRate = 7200
	// A shortage of CPU is an overload from minShortageDelay on. Calls then reach the clients' timeout, and their copies would fill the origins' windows.
	minShortageDelay = 500 * time.Millisecond
	// relistDelayCount is the time, in multiples of d, in which the origins have listed their batches again in a new view.
	relistDelayCount = 4
)

// Progress is what this member knows about the waits of all origins' inputs. Its times are monotonic.
type Progress struct {
	// PendingSince is about the admission of the oldest input that no committed cut has offered to a block, or math.MaxInt64.
	PendingSince    time.Duration
	OverloadedUntil time.Duration
}

// GetDelay returns the age of that input.
func (p Progress) GetDelay(now time.Duration) time.Duration { return max(now-p.PendingSince, 0) }

// progressState outlasts a view.
type progressState struct {
	// inheritedSince is Progress.PendingSince at the end of the previous view.
	inheritedSince time.Duration
	// fullSince is that at the last full block, which leaves inputs for the one above fullHeight.
	fullSince       time.Duration
	fullHeight      uint64
	fullBlockCount  int
	overloadedUntil time.Duration
}

// observeProgress follows the building of the block at height.
func (o *Orderer) observeProgress(height uint64, isFull, hasBacklog bool) {
	s := &o.progress
	if !isFull {
		s.fullBlockCount = 0
	} else {
		s.fullBlockCount++
		s.fullSince, s.fullHeight = o.findPendingSince(), height
	}
	// The backlog of a stall also fills the first blocks of a view.
	if s.fullBlockCount >= overloadBlockCount && (o.view.id.View == 0 || o.now-o.view.startedAt > 4*o.timing.UsualLate) {
		o.config.Pool.MarkFull()
	}
	if s.fullBlockCount >= overloadBlockCount || hasBacklog && o.config.Pool.GetLightRate() > minOverloadRate {
		s.overloadedUntil = o.now + overloadDuration
	}
}

// observeCPUShortage follows each commit, and each tick while a cut is uncommitted, since the commits of an overload can be seconds apart.
// A shortage of CPU shows an overload before any block is full. Attackers can make commits slow, but cannot raise T.
func (o *Orderer) observeCPUShortage() {
	if o.timing.Late > o.timing.UsualLate {
		o.config.Pool.MarkFull()
		if o.GetProgress().GetDelay(o.now) >= minShortageDelay {
			o.progress.overloadedUntil = o.now + overloadDuration
		}
	}
}

// GetProgress returns the progress as of the last event.
func (o *Orderer) GetProgress() Progress {
	return Progress{PendingSince: o.findPendingSince(), OverloadedUntil: o.progress.overloadedUntil}
}

func (o *Orderer) findPendingSince() time.Duration {
	view, since := o.view, time.Duration(math.MaxInt64)
	if view == nil {
		return since
	}
	spreadTime := o.timing.Delay + max(minBatchInterval, o.getSharedBatchInterval())
	// A leader that has passed over an honest origin's manifest for T is being replaced. A Byzantine origin can show one to
	// only f members, whose complaints replace nobody, so a manifest counts from at most T before the oldest uncommitted cut.
	arrivedAt := o.FindNextArrival()
	minAnnouncedAt := min(cmp.Or(arrivedAt, view.timers.committedAt), view.timers.committedAt) - o.timing.Late
	for _, origin := range view.lanes {
		for _, held := range origin.manifests {
			if held.certifiedAt != 0 && held.entry.Sequence > origin.committed.Sequence && !held.entry.IsEmpty() {
				since = min(since, max(held.announcedAt, minAnnouncedAt)-spreadTime)
			}
		}
	}
	if arrivedAt != 0 {
		since = min(since, arrivedAt-o.timing.Delay)
	}
	if o.progress.fullHeight != 0 && o.core.Tip().Height <= o.progress.fullHeight {
		since = min(since, o.progress.fullSince)
	}
	if view.timers.committedAt == 0 || since < view.startedAt+relistDelayCount*o.timing.Delay-spreadTime {
		since = min(since, o.progress.inheritedSince)
	}
	return since
}
