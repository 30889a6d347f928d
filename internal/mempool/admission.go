package mempool

import (
	"errors"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
)

// ErrOverloaded means that admission control shed the request.
var ErrOverloaded = errors.New("member is overloaded; retry later")

// maxLocalCost is the budget of ordinary inputs, which holds a few seconds of requests while the
// leader is replaced. Reserved inputs have another of the same size.
const maxLocalCost = 4096

// usage is the cost of local inputs.
type usage struct{ ordinary, reserved int }

func (u *usage) add(tracked *item, cost int) {
	if tracked.isReserved {
		u.reserved += cost
	} else {
		u.ordinary += cost
	}
}

// admission is the state of admission control.
type admission struct {
	total usage
	// congestedUntil is extended while a backlog waits or requests are shed.
	congestedUntil time.Duration
	completed      recentCost
}

// Submit admits an input whose signatures are verified, and forwards it. It is later
// committed or passed to Host.Refuse. An input that is already local is no error.
func (p *Pool) Submit(input *state.Input) error {
	now, orderingTime := p.host.ReadOrderingClocks()
	tracked := p.items[input.Key()]
	if tracked != nil && tracked.local != nil {
		return nil
	}
	isReserved, err := p.machine.Check(input, orderingTime)
	if err != nil {
		return err
	}
	if input.Request() != nil && !p.hasCapacity(now, p.getPrincipal(input.Author()), p.getCost(input), isReserved) {
		return ErrOverloaded
	}
	if tracked == nil {
		tracked = p.trackInput(input, isReserved)
	}
	tracked.admittedAt, tracked.waitingSince, tracked.local = now, now, p.local.PushBack(tracked)
	p.updateUsage(tracked, 1)
	// Evidence goes to every member at once, since it may be against the leader.
	isProbe := p.isProbeDue && !p.isServed(now, tracked.principal)
	if tracked.timed == nil && (input.Evidence() == nil && !isProbe || !p.passOn(tracked)) {
		p.forward(tracked)
	}
	p.isProbeDue = p.isProbeDue && !isProbe
	return nil
}

// hasCapacity reports whether a principal may add an input of the given cost. Under congestion, one that
// the leader owes no more shares only what the member completes in Timeouts.Late.
func (p *Pool) hasCapacity(now time.Duration, author *principal, cost int, isReserved bool) bool {
	if isReserved {
		return p.fitsBudget(author.reserved, p.total.reserved, cost)
	}
	_, shareCost := p.getOwedCosts()
	if now < p.congestedUntil && (p.isServed(now, author) || p.IsSaturated()) &&
		author.ordinary >= max(shareCost, p.completed.get())-p.total.ordinary {
		p.congestedUntil = now + p.host.Timeouts().Late // the budget hides the backlog that it prevents
		return false
	}
	return p.fitsBudget(author.ordinary, p.total.ordinary, cost)
}

// fitsBudget lets a principal hold as much as remains free. One principal can then take half of the budget, and the
// busiest are shed first. Colluding principals could take it all, so one input or a share may use a second budget, which they cannot fill.
func (p *Pool) fitsBudget(heldCost, totalCost, cost int) bool {
	_, shareCost := p.getOwedCosts()
	return heldCost+cost <= maxLocalCost-totalCost || (heldCost == 0 || heldCost+cost <= shareCost) && totalCost < 2*maxLocalCost
}

func (p *Pool) updateUsage(tracked *item, sign int) {
	p.total.add(tracked, sign*tracked.cost)
	tracked.principal.add(tracked, sign*tracked.cost)
}

// recentCost sums costs over periods of Timeouts.Late.
type recentCost struct {
	current, previous int
	periodEnd         time.Duration
}

func (r *recentCost) add(now, period time.Duration, cost int) {
	if now >= r.periodEnd {
		r.current, r.previous, r.periodEnd = 0, r.current, now+period
	}
	r.current += cost
}

func (r *recentCost) get() int { return max(r.current, r.previous) }
