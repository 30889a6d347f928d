package mempool

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/pacemaker"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// validityMargin keeps the leader from being timed on an input that is so close to
// its limits in time that a correct leader's clock could refuse it.
const validityMargin = 10 * time.Second

// timer is the state of timing the leader on one item.
type timer struct {
	// isOwn reports that this member passed the item on.
	isOwn bool
	// timedSince is firstTimedAt, or the start of the current leader if later.
	firstTimedAt, timedSince time.Duration
	// credit is the time that the current leader has earned by serving the principal's earlier inputs.
	// It includes advance, for the gap after a costly one.
	credit, advance time.Duration
	// excused is how long earlier leaders kept the item beyond their deadlines.
	excused time.Duration
}

// isTimeable reports whether any correct leader can order input, which passes state.Machine.Screen.
func (p *Pool) isTimeable(input *state.Input) bool {
	_, orderingTime := p.host.ReadOrderingClocks()
	if request := input.Request(); request != nil {
		return request.ID.Time().Sub(orderingTime).Abs() < certificate.RequestWindow-validityMargin
	}
	return !input.IsRejoin() || p.machine.AllowsRejoin(input, orderingTime.Add(-validityMargin))
}

// canTime limits the timed inputs to what a leader owes in Timeouts.Late, in all and for
// one principal. A leader that serves only timed inputs therefore still serves those rates.
func (p *Pool) canTime(input *state.Input) bool {
	owedCost, shareCost := p.getOwedCosts()
	if p.timed.Len() < owedCost/3 {
		p.timedLimit = 0
	}
	p.timedLimit = max(p.timedLimit, owedCost) // colluding principals may still hold shares of a higher limit
	heldCost := 0
	if author := p.principals[input.Author()]; author != nil {
		heldCost = author.timedCost
	}
	if request := input.Request(); request != nil {
		return heldCost <= shareCost && (p.timed.Len() < p.timedLimit || heldCost == 0 && request.Urgent) && p.isTimeable(input)
	}
	return heldCost == 0 && p.isTimeable(input)
}

// getOwnCredit returns the time for which a costly item may wait for the turns of other costly ones,
// and a rejoin for a new leader's tenure, or for a copy that reaches the leader in the right epoch.
func (p *Pool) getOwnCredit(tracked *item) time.Duration {
	if tracked.input.IsRejoin() {
		return (pacemaker.RejoinProposalTenure + 1) * p.host.Timeouts().BaseLate
	}
	if tracked.cost <= spareCostPerPrincipal {
		return 0
	}
	return min(time.Duration(tracked.cost)*getShareInterval(p.host.Timeouts().OwedRate), p.host.Timeouts().Overdue)
}

func (p *Pool) startTiming(tracked *item) {
	now, author := p.getNow(), tracked.principal
	tracked.timer = timer{firstTimedAt: now, timedSince: now, credit: max(author.debtUntil-now, 0) + p.getOwnCredit(tracked)}
	tracked.timed = p.timed.PushBack(tracked)
	author.timedItems, author.timedCost = append(author.timedItems, tracked), author.timedCost+tracked.cost
	p.forward(tracked)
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

// passOn has every member time the leader on a local item, if the limits allow it.
func (p *Pool) passOn(tracked *item) bool {
	if !p.canTime(tracked.input) || !p.broadcastItem(tracked) {
		return false
	}
	p.startTiming(tracked)
	tracked.isOwn, tracked.principal.passedOnAt = true, tracked.timedSince
	return true
}

// broadcastItem sends an item to every peer, unless that would exceed the broad rate, which is less than the peers read.
// The oldest items ask first, so one that the leader leaves out gets its turn.
func (p *Pool) broadcastItem(tracked *item) bool {
	now, timeouts := p.getNow(), p.host.Timeouts()
	if p.broadcastUntil > now+timeouts.PassOn && tracked.input.Request() != nil {
		return false
	}
	p.broadcastUntil = max(p.broadcastUntil, now) + time.Duration(tracked.cost)*getShareInterval(timeouts.OwedRate)/(shareCount-colluderCount)
	p.unsent[wire.ForwardTimedBroadcast] = append(p.unsent[wire.ForwardTimedBroadcast], tracked)
	return true
}

// PassOnSlowInputs passes on the local inputs that have waited for timeout. Where the leader has an excuse,
// or a proposal holds them, one input stands for many, so that an overload is not amplified.
func (p *Pool) PassOnSlowInputs(timeout time.Duration) {
	now, timeouts := p.getNow(), p.host.Timeouts()
	if p.local.Len() == 0 {
		return
	}
	room, hasOwn, isWaiting := p.surveyTimed()
	if isWaiting {
		return
	}
	isSaturated, needsProbe := p.IsSaturated(), false
	for tracked := range iterateItems(&p.local) {
		wait := now - tracked.waitingSince
		if wait < timeout {
			break
		}
		isServed := p.isServed(now, tracked.principal)
		if !tracked.isProposed && (isServed || isSaturated) && wait > 2*timeouts.Late {
			p.congestedUntil = now + timeouts.Late
		}
		switch {
		case tracked.timed != nil:
		case isServed && !p.isSampleDue(now, tracked):
		case (isSaturated || room <= 0) && hasOwn && !tracked.isReserved:
		default:
			needsProbe = needsProbe || !isServed && !isSaturated && tracked.waitingSince > p.probedAt
			if (!tracked.isProposed || isServed || isSaturated) && p.passOn(tracked) && !isServed {
				room, hasOwn = room-1, true
			}
		}
	}
	if needsProbe {
		p.isProbeDue = true
		p.passOnNewest(now)
	}
}

// surveyTimed returns how many more inputs the member may pass on now: all members together
// time no more than the broad rate gives in Timeouts.Late. hasOwn reports that the leader must commit
// one of its earlier ones by the deadline, and isWaiting that such a one has already outlasted a leader.
func (p *Pool) surveyTimed() (room int, hasOwn, isWaiting bool) {
	var counts []int
	for tracked := range iterateItems(&p.timed) {
		if tracked.isOwn && tracked.credit == 0 {
			if hasOwn = true; tracked.timedSince != tracked.firstTimedAt {
				return 0, true, true
			}
		}
		if timedItems := tracked.principal.timedItems; timedItems[0] == tracked {
			counts = append(counts, len(timedItems))
		}
	}
	owedCost, shareCost := p.getOwedCosts()
	room = owedCost - colluderCount*shareCost
	slices.Sort(counts)
	for _, count := range counts[:max(len(counts)-colluderCount, 0)] {
		room -= count
	}
	return room, hasOwn, false
}

// isSampleDue reports whether to pass on an item of a principal that gets its share, in case the leader
// serves only its others. All members together then pass on no more than that share.
func (p *Pool) isSampleDue(now time.Duration, tracked *item) bool {
	gap := time.Duration(tracked.cost*len(p.machine.Membership().Members())) * getShareInterval(p.host.Timeouts().OwedRate)
	return len(tracked.principal.timedItems) == 0 && now-max(tracked.waitingSince, tracked.principal.passedOnAt) >= gap
}

// passOnNewest passes on the newest local input that can be timed, whose commit is also that of the blocks
// proposed before it. Only a fresh input shows the whole of a steady delay, so the next one goes too if that is old.
func (p *Pool) passOnNewest(now time.Duration) {
	for element := p.local.Back(); element != nil; element = element.Prev() {
		tracked, _ := element.Value.(*item)
		if tracked.timed == nil && !p.isServed(now, tracked.principal) && p.passOn(tracked) {
			p.probedAt, p.isProbeDue = tracked.waitingSince, now-tracked.waitingSince > pacemaker.TickInterval
			return
		}
	}
}

// JudgeLeader compares the timed inputs with their deadlines. Only the time in watch counts.
func (p *Pool) JudgeLeader(watch pacemaker.Watch) (verdict pacemaker.Verdict) {
	now, timeouts := p.getNow(), p.host.Timeouts()
	isSaturated := p.IsSaturated()
	// An item without credit has the earliest deadline of all those after it, except under saturation.
	hasEarliest := false
	for tracked := range iterateItems(&p.timed) {
		if hasEarliest && !isSaturated {
			break
		} else if hasEarliest && !tracked.isReserved {
			continue
		}
		checkTime := tracked.input.GetCheckTime(tracked.cost)
		start := max(tracked.timedSince, watch.Since) + checkTime
		hasEarliest = hasEarliest || tracked.credit == 0 && checkTime == 0
		if now-start <= timeouts.Late/2+tracked.credit {
			continue
		}
		// Overload, a slow quorum and members that lag share one allowance, of which one leader gets half.
		allowance, excuse := min(max(timeouts.MaxExcuse-tracked.excused, 0), timeouts.MaxExcuse/2), timeouts.Extension
		isExcused := isSaturated && !tracked.isReserved
		if isExcused || watch.HasLaggingVoter {
			excuse = allowance
		}
		wait, overdueAfter := watch.Until-start, timeouts.Overdue+tracked.credit
		if allowance == 0 {
			wait = now - start
		}
		found := pacemaker.Verdict{
			IsSlow:    verdict.IsSlow || !isExcused,
			IsOverdue: verdict.IsOverdue || !isExcused && wait > overdueAfter+timeouts.Extension,
			IsLate:    wait > max(timeouts.Late, overdueAfter)+min(excuse, allowance),
		}
		if found != verdict && !p.keepTiming(tracked) {
			hasEarliest = false
		} else if verdict = found; verdict.IsLate {
			break
		}
	}
	return verdict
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

// ChangeLeader sends a new leader every input, and gives it the time of a view change and a new deadline.
func (p *Pool) ChangeLeader() {
	now, timeouts := p.getNow(), p.host.Timeouts()
	p.congestedUntil, p.saturatedUntil, p.pacedUntil, p.isProbeDue = 0, 0, 0, false
	for tracked := range p.allItems {
		// Nothing is passed on before the leader's first deadline, by which its blocks show a backlog.
		tracked.waitingSince, tracked.isProposed = now+timeouts.Delay+timeouts.Late-timeouts.PassOn, false
		if tracked.timed != nil {
			tracked.excused += max(now-tracked.timedSince-timeouts.Late-timeouts.Delay, 0)
			tracked.timedSince, tracked.credit, tracked.advance = now+timeouts.Delay, p.getOwnCredit(tracked), 0
		}
	}
	p.queue.forgetProposed()
	p.ResendAll()
}
