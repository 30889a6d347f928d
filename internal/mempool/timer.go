package mempool

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
)

const (
	// validityMargin keeps the leader from being timed on an input that is so close to
	// its limits in time that a correct leader's clock could refuse it.
	validityMargin = 10 * time.Second

	// maxTimedCount bounds the timed inputs, and maxTimedCost those of one principal. Colluding principals cannot reach the first.
	maxTimedCount = 4096
	maxTimedCost  = 320

	// An input gets unitDelay for each unit above cheapCost, up to maxCostDelay, since it is slow to copy and waits for other costly ones.
	cheapCost    = 4
	unitDelay    = time.Millisecond
	maxCostDelay = state.MaxActionCost * unitDelay
)

// timer is the state of timing the leader on one item.
type timer struct {
	// isOwn reports that this member rebroadcast the item, and isInherited that the timer has outlasted a leader.
	isOwn, isInherited bool
	// timedSince is when the current leader is known to have the item. The timer
	// runs from startedAt, which the leader's progress moves on.
	timedSince, startedAt time.Duration
	// earlier is the progress of the principal's earlier IDs, and overtakingCost that of other principals.
	earlier        progress
	overtakingCost int
}

// creditProgress returns startedAt after progress that is worth credit. A late batch does not earn back the extension that it used.
func (t *timer) creditProgress(now, credit time.Duration) time.Duration {
	return max(t.startedAt, min(t.startedAt+credit, now))
}

func getCostDelay(cost int) time.Duration {
	return min(time.Duration(max(cost-cheapCost, 0))*unitDelay, maxCostDelay)
}

// getOwnDelay returns the time that a correct leader needs for an item beyond that of an ordinary one.
func (p *Pool) getOwnDelay(tracked *item) time.Duration {
	if tracked.input.IsRejoin() {
		return p.limits.RejoinDelay
	}
	return getCostDelay(tracked.cost) + tracked.input.GetCheckTime(tracked.cost)
}

// delayForChangeSet holds the timer of a large change set until this member has checked it, as a leader
// must before it proposes it. The timer then allows for the time that the check took on this machine.
func (p *Pool) delayForChangeSet(now time.Duration, tracked *item) {
	if tracked.input.GetCheckTime(tracked.cost) == 0 {
		return
	}
	if !p.machine.PrepareInput(tracked.input, tracked.cost) {
		tracked.startedAt = max(tracked.startedAt, now)
	}
	tracked.startedAt = max(tracked.startedAt, tracked.timedSince+p.getOwnDelay(tracked))
}

// HasTimedInputs reports whether the leader is being timed on any input.
func (p *Pool) HasTimedInputs() bool { return p.timed.Len() > 0 }

// GetCheckTime returns the longest time that a correct leader and its voters need to check the change set of a timed input, or of a block.
func (p *Pool) GetCheckTime() (longest time.Duration) {
	longest = p.checks.getLongestDuration(p.getNow())
	for tracked := range iterateItems(&p.timed) {
		longest = max(longest, tracked.input.GetCheckTime(tracked.cost))
	}
	return longest
}

// HasInheritedTimers reports that the leader still owes an input on which its predecessor was timed, apart from floods that it is serving.
func (p *Pool) HasInheritedTimers() bool {
	now := p.getNow()
	for tracked := range iterateItems(&p.timed) {
		if !tracked.isInherited || !p.isFlooding(now, tracked.principal) || !p.hasProgress(now, tracked) {
			return tracked.isInherited // they are the oldest
		}
	}
	return false
}

// isTimeable reports whether any correct leader can order input, which passes state.Machine.Screen.
func (p *Pool) isTimeable(input *state.Input) bool {
	_, orderingTime := p.host.ReadOrderingClocks()
	if request := input.Request(); request != nil {
		return request.ID.Time().Sub(orderingTime).Abs() < certificate.RequestWindow-validityMargin
	}
	if input.IsApproverProof() { // its approval may expire
		return p.machine.Screen(input, orderingTime.Add(validityMargin)) == nil
	}
	return !input.IsRejoin() || p.machine.AllowsRejoin(input, orderingTime.Add(-validityMargin))
}

// canTime reports whether the limits allow a timer on input.
func (p *Pool) canTime(input *state.Input) bool {
	timedCost := 0
	if author := p.principals[input.Author()]; author != nil {
		timedCost = author.timedCost
	}
	if request := input.Request(); request != nil {
		return timedCost < maxTimedCost && (p.timed.Len() < maxTimedCount || timedCost == 0 && request.Urgent) && p.isTimeable(input)
	}
	return timedCost == 0 && p.isTimeable(input)
}

// startTiming starts the timer of an item. Tick sends it to the leader.
func (p *Pool) startTiming(tracked *item) {
	author := tracked.principal
	tracked.timed, tracked.firstSentAt, tracked.sentAt = p.timed.PushBack(tracked), 0, 0
	author.timedItems, author.timedCost = append(author.timedItems, tracked), author.timedCost+tracked.cost
	tracked.lastCheckIndex = p.checks.nextIndex
	p.restartTimer(tracked, p.getNow())
	tracked.startedAt = max(tracked.startedAt, author.debtUntil)
	if tracked.isHeld {
		p.enterWindow(tracked)
	}
}

func (p *Pool) restartTimer(tracked *item, since time.Duration) {
	tracked.timer = timer{isOwn: tracked.isOwn, timedSince: since, startedAt: since + p.getOwnDelay(tracked)}
}

func (p *Pool) stopTiming(tracked *item) {
	if tracked.timed == nil {
		return
	}
	p.timed.Remove(tracked.timed)
	author := tracked.principal
	index := slices.Index(author.timedItems, tracked)
	author.timedItems, author.timedCost = slices.Delete(author.timedItems, index, index+1), author.timedCost-tracked.cost
	tracked.timed, tracked.timer = nil, timer{}
}

// keepTiming stops timing an item that a correct leader need not order any more, and reports whether it is still timed.
func (p *Pool) keepTiming(tracked *item) bool {
	switch {
	case p.refuseIfUnorderable(tracked):
	case p.isTimeable(tracked.input):
		return true
	case tracked.local == nil:
		p.removeItem(tracked)
	default:
		p.stopTiming(tracked)
	}
	return false
}

// hasProgress reports that the leader is busy with the backlog of the item's principal, or with a broad load.
func (p *Pool) hasProgress(now time.Duration, tracked *item) bool {
	return p.isStarvedFlood(now, tracked.principal) || now < max(tracked.principal.all.reachedUntil, tracked.principal.debtUntil) || tracked.priority == priorityOrdinary && p.isOverloaded(now)
}

// CheckTimers sends the leader the timed inputs that it may lack. It returns the longest wait of a timer,
// and the longest of those without hasProgress. The caller runs it at each tick.
func (p *Pool) CheckTimers() (longest, longestUnserved time.Duration) {
	now, isDelayed := p.getNow(), p.limits.CopyDelay > 0 && p.IsBusy()
	p.checks.dropExpired(now)
	for tracked := range iterateItems(&p.timed) {
		elapsed, isPaused := max(now-max(p.timersCheckedAt, tracked.startedAt), 0), p.isTimerPaused(now, tracked)
		if isPaused {
			tracked.startedAt += elapsed
		} else if p.isStarvedFlood(now, tracked.principal) {
			tracked.startedAt += elapsed * (trickleRatio - 1) / trickleRatio
		}
		p.delayForChangeSet(now, tracked)
		wait, hasProgress := now-tracked.startedAt, isPaused || p.hasProgress(now, tracked)
		// The leader most likely has the input from its sender. So where the deadline allows, thirty copies wait for the proposal.
		costDelay := getCostDelay(tracked.cost)
		if tracked.sentAt == 0 && (costDelay == 0 || now >= tracked.timedSince+costDelay) && (!isDelayed || wait+p.getOwnDelay(tracked) >= costDelay+p.limits.CopyDelay) {
			p.forward(tracked)
		}
		if (wait > longest || wait > longestUnserved && !hasProgress) && (wait < p.limits.Late/2 || p.keepTiming(tracked)) {
			if longest = max(longest, wait); !hasProgress {
				longestUnserved = max(longestUnserved, wait)
			}
		}
	}
	p.timersCheckedAt = now
	return longest, longestUnserved
}
