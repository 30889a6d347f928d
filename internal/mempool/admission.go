package mempool

import (
	"errors"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
)

// ErrOverloaded means that admission control shed the request.
var ErrOverloaded = errors.New("member is overloaded; retry later")

const (
	// maxLocalCount holds a few seconds of requests while the leader is replaced.
	maxLocalCount = 4096
	maxLocalBytes = 5 << 20
	// maxPrincipalBytes keeps a few principals' large requests from filling the links to the leader.
	maxPrincipalBytes = 512 << 10
	// inputOverhead approximates the memory of an input beyond its bytes.
	inputOverhead = 768
	// Reserved inputs skip those limits, and have their own.
	maxReservedCount          = 1024
	maxPrincipalReservedCount = 64
	// minCongestedBudget lets a member that has completed nothing start again.
	minCongestedBudget = 128
)

func estimateMemory(input *state.Input) int { return len(input.Bytes()) + inputOverhead }

// usage counts local inputs.
type usage struct{ count, bytes, reservedCount, requestBytes int }

// admission is the state of admission control.
type admission struct {
	total usage
	// congestedUntil is extended while a backlog waits or requests are shed.
	congestedUntil time.Duration
	// completedCounts counts local commits in this period of Timeouts.Late and the last.
	completedCounts [2]int
	periodEnd       time.Duration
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
	if input.Request() != nil && !p.hasCapacity(now, p.getPrincipal(input.Author()), isReserved) {
		return ErrOverloaded
	}
	if tracked == nil {
		tracked = p.trackInput(input, isReserved)
	}
	tracked.admittedAt, tracked.waitingSince, tracked.local = now, now, p.local.PushBack(tracked)
	p.updateUsage(tracked, 1)
	// Evidence goes to every member at once, since it may be against the leader.
	if tracked.timed == nil && (input.Evidence() == nil || !p.passOn(tracked)) {
		p.forward(tracked)
	}
	return nil
}

// hasCapacity lets a principal hold as much as remains free. One principal can then take
// half of the budget, and the busiest are shed first, in equal shares. Under congestion, a
// principal that the leader owes no more shares only what the member completes in Timeouts.Late.
func (p *Pool) hasCapacity(now time.Duration, author *principal, isReserved bool) bool {
	if author.requestBytes >= maxPrincipalBytes {
		return false
	}
	if isReserved {
		return p.total.reservedCount < maxReservedCount && author.reservedCount < maxPrincipalReservedCount
	}
	if now < p.congestedUntil && (p.isServed(now, author) || p.isSaturated(now)) &&
		author.count >= max(minCongestedBudget, p.completedCounts[1])-p.total.count {
		p.congestedUntil = now + p.host.Timeouts().Late // the budget hides the backlog that it prevents
		return false
	}
	return author.count < maxLocalCount-p.total.count && author.bytes < maxLocalBytes-p.total.bytes
}

func (p *Pool) updateUsage(tracked *item, sign int) {
	for _, used := range [...]*usage{&p.total, &tracked.principal.usage} {
		used.requestBytes += sign * tracked.input.RequestSize()
		if tracked.isReserved {
			used.reservedCount += sign
		} else {
			used.count += sign
			used.bytes += sign * estimateMemory(tracked.input)
		}
	}
}

func (p *Pool) countCompletion(now time.Duration) {
	if now >= p.periodEnd {
		p.completedCounts, p.periodEnd = [2]int{0, p.completedCounts[0]}, now+p.host.Timeouts().Late
	}
	p.completedCounts[0]++
}
