package mempool

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// A rebroadcast costs thirty times a forward, so it comes last. One sample stands for all of a member's slow inputs,
// until the leader commits the sample and still skips the others. The members that have slow inputs then share a
// window of openQuotaCount quotas, and each adds what the leader has lately committed of its rebroadcasts.
const openQuotaCount = 5

// rebroadcaster is the state of this member's own rebroadcasts.
type rebroadcaster struct {
	// rebroadcastAt has the time of each peer's last one, or the last time at which one had outlasted Limits.Late or a leader.
	rebroadcastAt [certificate.MaxMemberCount]time.Duration
	// The window is open until openUntil. served is the cost that the leader has promptly committed of it.
	openUntil time.Duration
	served    recentCost
	// isProbeDue reports that the next submitted input is to be rebroadcast at once. probedAt is when the last one was.
	isProbeDue bool
	probedAt   time.Duration
	// watchingSince is the value of SetWatchingSince.
	watchingSince time.Duration
}

// SetWatchingSince sets the time since which the member has run, voted and heard a quorum. A wait
// before that does not show that the leader skips an input, and no peer has sent a sample in it.
func (p *Pool) SetWatchingSince(since time.Duration) { p.watchingSince = since }

// rebroadcastItem has every member time the leader on a local item, if the limits allow it.
func (p *Pool) rebroadcastItem(tracked *item) bool {
	if tracked.timed != nil || !p.canTime(tracked.input) {
		return false
	}
	p.startTiming(tracked)
	tracked.isOwn, tracked.principal.sampledAt = true, tracked.timedSince
	p.unsent[wire.ForwardTimedBroadcast] = append(p.unsent[wire.ForwardTimedBroadcast], tracked)
	if p.host.IsLeader() {
		p.forward(tracked)
	}
	tracked.markSent(tracked.timedSince)
	return true
}

// observeCommit opens the window when the leader commits a rebroadcast input. It grows only while that is prompt.
func (p *Pool) observeCommit(now time.Duration, committed *item) {
	if !committed.isOwn {
		return
	}
	if now >= p.openUntil {
		p.served = recentCost{}
	}
	promptCost := 0
	p.openUntil = now + p.limits.Late
	if now < committed.startedAt+p.limits.Overdue {
		promptCost = committed.cost
	}
	p.served.add(now, p.limits.QueueTime, promptCost)
}

// samples records whether a member has a sample outstanding. One that waits behind progress stands for no other.
type samples struct{ hasServed, hasUnserved bool }

func (s *samples) choose(hasProgress bool) *bool {
	if hasProgress {
		return &s.hasServed
	}
	return &s.hasUnserved
}

// updateSenders returns the number of members that share the window. In a stall each sends only
// its sample, and must still count afterwards, or each would take the whole window at the first commit.
func (p *Pool) updateSenders(now time.Duration) int {
	for tracked := range iterateItems(&p.timed) {
		if !tracked.isOwn && (tracked.isInherited || now-tracked.timedSince >= p.limits.Late) {
			p.rebroadcastAt[tracked.sender] = now
		}
	}
	senderCount := 1
	for _, at := range p.rebroadcastAt {
		if at != 0 && now-at < p.limits.Late {
			senderCount++
		}
	}
	return senderCount
}

// computeWindowCost returns this member's part of the window. It shrinks in the ratio in which slow machines stretch the leader's deadline,
// whose extension is at most Limits.Late. Rebroadcasts would otherwise keep the leader below saturation, and so sustain themselves.
func (p *Pool) computeWindowCost(senderCount int) int {
	cost := openQuotaCount*p.limits.Quota/senderCount + p.served.get()
	deadline := min(max(p.limits.Late, p.limits.Overdue), 2*p.limits.Late)
	return int(time.Duration(cost) * p.limits.QueueTime / deadline)
}

// surveyRebroadcasts returns the cost that the window has left, and this member's samples.
func (p *Pool) surveyRebroadcasts(now time.Duration) (room int, sampled samples) {
	room = p.computeWindowCost(p.updateSenders(now))
	for tracked := range iterateItems(&p.timed) {
		if !tracked.isOwn || p.isInBacklog(now, tracked) || p.getOwnDelay(tracked) > maxCostDelay {
			continue
		}
		room, *sampled.choose(p.hasProgress(now, tracked)) = room-tracked.cost, true
	}
	return room, sampled
}

// isInBacklog reports that the item waits behind earlier inputs of its principal, which the leader is serving.
func (p *Pool) isInBacklog(now time.Duration, tracked *item) bool {
	author, period := tracked.principal, p.limits.Late
	return p.isServed(now, author) || p.isStarvedFlood(now, author) && now-author.proposedAt < 2*period &&
		now < max(author.trickle.reachedUntil, author.aheadSince+trickleRatio*period)
}

// isBacklogSampleDue reports whether to rebroadcast an item that the leader has left out of its principal's backlog. All
// members together rebroadcast far less of a flood than its quota, since its inputs often pass each other.
func (p *Pool) isBacklogSampleDue(now time.Duration, tracked *item) bool {
	interval := p.limits.Rebroadcast
	if p.isFlooding(now, tracked.principal) {
		interval = time.Duration(tracked.cost)*interval + overShareDuration
	}
	return tracked.isInWindow && p.isOvertaken(tracked) && now-max(tracked.waitingSince, tracked.principal.sampledAt) >= interval
}

// isSkipped reports that the leader has left out an item for long enough for it to use the window.
func (p *Pool) isSkipped(now time.Duration, tracked *item) bool {
	author, isOpen, lateAt := tracked.principal, now < p.openUntil, max(tracked.waitingSince, p.watchingSince)+p.limits.Late
	// A leader that is serving a flood gets longer to reach its quota. That quota and a margin are enough to enforce the share.
	isReaching := author.proposedAt > max(tracked.waitingSince, now-p.limits.Late) && now < lateAt+p.limits.Late
	if tracked.isProposed || p.mayFlood(now, author) && (isReaching || author.timedCost >= addMargin(p.limits.Quota)) {
		return false
	}
	return isOpen && (!p.IsBusy() || now >= lateAt) || p.committedAt > lateAt
}

// RebroadcastSlowInputs has every member time the leader on the local inputs that have waited for timeout.
func (p *Pool) RebroadcastSlowInputs(timeout time.Duration) {
	now := p.getNow()
	p.updateFloods(now)
	room, sampled := p.surveyRebroadcasts(now)
	var repeated []*item
	useWindow := func(tracked *item) {
		if tracked.cost <= room && p.isSkipped(now, tracked) && p.rebroadcastItem(tracked) {
			room -= tracked.cost
		}
	}
	for tracked := range iterateItems(&p.local) {
		wait := now - tracked.waitingSince
		if wait < timeout && tracked.waitingSince == tracked.admittedAt {
			break
		}
		if tracked.timed != nil || wait < timeout+getCostDelay(tracked.cost) {
			continue
		}
		switch hasSample := sampled.choose(p.hasProgress(now, tracked)); {
		case p.isInBacklog(now, tracked):
			if p.isBacklogSampleDue(now, tracked) {
				p.rebroadcastItem(tracked)
			}
		case tracked.priority == priorityOrdinary && p.isOverloaded(now):
			*hasSample = *hasSample || wait >= 2*p.limits.Late && p.rebroadcastItem(tracked)
		default:
			// Only a fresh input shows the whole of a steady delay.
			p.isProbeDue = p.isProbeDue || tracked.waitingSince > p.probedAt
			switch {
			case !*hasSample && p.rebroadcastItem(tracked):
				room, *hasSample = room-tracked.cost, p.getOwnDelay(tracked) <= maxCostDelay
			case tracked.principal.timedCost == 0:
				useWindow(tracked)
			case tracked.cost <= room:
				repeated = append(repeated, tracked)
			}
		}
	}
	// Each principal has had one turn, so that the old inputs of a few keep nobody out.
	for _, tracked := range repeated {
		useWindow(tracked)
	}
}
