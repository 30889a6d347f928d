package pacemaker

import (
	"cmp"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/internal/peers"
)

// A member cannot judge its leader while it does not run, or hears no quorum. But a leader can cause both, with cuts
// that take long to build. So only a timer's first interruption restarts it, and the later ones pause it.
const (
	// A gap of over maxTickGap between two ticks is an interruption. Its first maxTickGap counts, as a shorter gap would have.
	maxTickGap = 2 * peers.HeartbeatInterval
	// The later interruptions also give the leader interruptionLateCount times T in all, to work off what has queued up in them.
	interruptionLateCount = 2
	maxInterruptionCount  = 256
)

// Watch is the time in which a member can judge its leader.
type Watch struct {
	// Since is when the member last started to run, vote and hear a quorum.
	Since time.Duration
	// Until is the last time at which it is known to have missed no commit that its peers report.
	Until time.Duration
	// IsQuorumHeard is false in a partition or a congested network, or with too many observers, when no leader could commit.
	IsQuorumHeard bool
	// elapsed is the time since the previous tick.
	elapsed time.Duration

	// interruptions are the latest since the member began to vote, oldest first. allowance is what they give the leader.
	interruptions []interruption
	allowance     time.Duration
}

type interruption struct {
	endedAt time.Duration
	// watchedTotal is the time that has counted between the first interruption and endedAt.
	watchedTotal time.Duration
}

// GetStart returns the time from which a timer counts that was started at start.
func (w *Watch) GetStart(start time.Duration) time.Duration {
	first, _ := slices.BinarySearchFunc(w.interruptions, start+1, func(recorded interruption, at time.Duration) int {
		return cmp.Compare(recorded.endedAt, at)
	})
	if first == len(w.interruptions) {
		return max(start, w.Since)
	}
	watched := w.interruptions[len(w.interruptions)-1].watchedTotal - w.interruptions[first].watchedTotal
	return w.Since - max(watched-w.allowance, 0)
}

// recordInterruption follows each tick.
func (p *Pacemaker) recordInterruption(watch Watch) {
	isGap := watch.elapsed > maxTickGap
	if !p.core.IsVoting() {
		p.watchingSince, p.interruptions = p.now, nil
		return
	}
	if !isGap && watch.IsQuorumHeard {
		return
	}
	p.watchingSince = p.now
	added, previousTickAt := interruption{endedAt: p.now}, p.now-watch.elapsed
	if count := len(p.interruptions); count > 0 {
		last := p.interruptions[count-1]
		added.watchedTotal = last.watchedTotal + previousTickAt - last.endedAt
		if isGap {
			added.watchedTotal += maxTickGap
		} else if last.endedAt == previousTickAt { // it goes on
			p.interruptions = p.interruptions[:count-1]
		}
	}
	p.interruptions = append(p.interruptions, added)
	p.interruptions = p.interruptions[max(len(p.interruptions)-maxInterruptionCount, 0):]
}
