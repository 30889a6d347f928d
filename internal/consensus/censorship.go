package consensus

import (
	"iter"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/clock"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// A member broadcasts a request that the leader is slow to order, and every
// member then times the leader on it. Each member has a budget of broadcasts,
// which the leader serves first, so neither overload nor a Byzantine member's broadcasts
// can make a correct leader late. Receivers allow more, for jitter.
const (
	broadcastInterval         = 100 * time.Millisecond
	broadcastBurst            = 2
	acceptedBroadcastInterval = 80 * time.Millisecond
	acceptedBroadcastBurst    = mempool.MaxTimedCountPerOrigin
	// maxOwnTimedCount keeps what a stall accumulates within the leader's burst.
	maxOwnTimedCount = acceptedBroadcastBurst / 2
)

// escalateRequests broadcasts late local inputs. It alternates between the
// oldest and a recent one: a leader that delays every proposal is just about to
// order the oldest, so only a recent one shows the whole delay.
func (r *Replica) escalateRequests() {
	for r.requests.pending.CountTimed(r.self) < maxOwnTimedCount {
		item := r.findLateItem(r.olderItems, r.monitor.proposeTimeout)
		if item == nil || !r.getPeer(r.self).timedBroadcasts.allow(r.now, broadcastInterval, broadcastBurst) {
			return
		}
		if r.requests.isProbeNext {
			item = r.findLateItem(r.requests.pending.LocalBackward, r.monitor.proposeTimeout/2)
		}
		r.requests.isProbeNext = !r.requests.isProbeNext
		if r.startTiming(r.self, item.Input) {
			r.requests.unsent[wire.ForwardTimedBroadcast] = append(r.requests.unsent[wire.ForwardTimedBroadcast], item.Input)
		}
	}
}

// olderItems iterates over the local items that have waited proposeTimeout, oldest first.
func (r *Replica) olderItems(yield func(*mempool.Item) bool) {
	for item := range r.requests.pending.Local {
		if r.now-item.WaitingSince < r.monitor.proposeTimeout || !yield(item) {
			return
		}
	}
}

// findLateItem returns the first of items that is not timed and has waited for
// its proposal, or then for its commit, too long. The backlog of a principal that
// gets its share waits by design.
func (r *Replica) findLateItem(items iter.Seq[*mempool.Item], proposeTimeout time.Duration) *mempool.Item {
	for item := range items {
		timeout := proposeTimeout
		if item.IsProposed {
			timeout += r.monitor.commitTimeout
		}
		if r.now-item.WaitingSince >= timeout && !item.IsTimed() && !r.isServed(item.Input) {
			return item
		}
	}
	return nil
}

func (r *Replica) receiveTimedBroadcast(sender *peer, inputs []*state.Input) {
	for _, input := range inputs {
		if !r.isVoting() || !sender.timedBroadcasts.allow(r.now, acceptedBroadcastInterval, acceptedBroadcastBurst) {
			return
		}
		if item := r.requests.pending.Find(input.Key()); item == nil || !item.IsTimed() {
			r.startTiming(sender.id, input)
		}
	}
}

func (r *Replica) startTiming(origin certificate.MemberID, input *state.Input) bool {
	if !r.isOrderableByAnyLeader(input) {
		return false
	}
	item := r.requests.pending.StartTiming(input, origin, r.now)
	if item != nil {
		r.forward(item)
	}
	return item != nil
}

// isOrderableByAnyLeader reports whether a correct leader must order input,
// whatever its clock skew. An input at the edge of its time window is no ground
// for a complaint.
func (r *Replica) isOrderableByAnyLeader(input *state.Input) bool {
	now := r.getOrderingTime()
	return r.isOrderable(input, max(now.Add(-clock.MaxSkew), r.tree.root.block.Time)) && r.isOrderable(input, now.Add(clock.MaxSkew))
}

// measureOverdueExcess returns how long the oldest timed input has been overdue.
func (r *Replica) measureOverdueExcess() time.Duration {
	timeout := r.monitor.commitTimeout
	if r.now < r.requests.busyUntil {
		timeout += backlogTolerance
	}
	for item := range r.requests.pending.Timed {
		excess := r.now - max(item.TimedSince, r.monitor.watchingSince) - timeout
		if excess <= 0 || r.isOrderableByAnyLeader(item.Input) {
			return excess
		}
	}
	return 0
}
