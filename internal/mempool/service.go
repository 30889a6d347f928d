package mempool

import (
	"bytes"
	"maps"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
)

// shareCount divides the rate that a leader owes the council into the share that it owes one
// principal. Ten colluding principals then make up two thirds of that rate.
const shareCount = 15

// unitSize is the bytes for which an input is charged one unit, if that is more than its cost in the
// state machine. It holds an ordinary request. Ten principals' shares then take a fifth of a 100 Mbit/s link.
const unitSize = 384

func computeCharge(cost, size int) int { return max(cost, (size+unitSize-1)/unitSize) }

// SumCharges returns what the inputs of a block are charged.
func SumCharges(ordered []state.Ordered) (sum int) {
	for i := range ordered {
		sum += computeCharge(ordered[i].Cost, ordered[i].Size)
	}
	return sum
}

func (p *Pool) getCost(input *state.Input) int {
	return computeCharge(p.machine.GetCost(input), input.RequestSize())
}

// principal is what the pool knows about one author of inputs.
type principal struct {
	usage
	// timedItems is in no order, and timedCost is the sum of its costs.
	timedItems []*item
	timedCost  int
	// servedUntil is when the principal's share will have paid for its commits so far, up to Timeouts.Late ahead.
	servedUntil time.Duration
	// debtUntil is the same for the cost beyond the first unit of each, without that limit.
	debtUntil time.Duration
	// passedOnAt is when this member last passed on one of its inputs.
	passedOnAt time.Duration
}

// service measures the commits of all principals, each up to its share.
type service struct {
	saturatedUntil time.Duration
}

func (p *Pool) getPrincipal(name string) *principal {
	found := p.principals[name]
	if found == nil {
		found = new(principal)
		p.principals[name] = found
	}
	return found
}

func (p *Pool) dropIdlePrincipals(now time.Duration) {
	maps.DeleteFunc(p.principals, func(_ string, held *principal) bool {
		return held.usage == usage{} && len(held.timedItems) == 0 && max(held.servedUntil, held.debtUntil) < now
	})
}

// getShareInterval returns the time that a principal's share allows for one unit of cost.
func getShareInterval(rate int) time.Duration { return time.Second * shareCount / time.Duration(rate) }

// getOwedCosts returns what a leader with a backlog owes in Timeouts.Late, in all and to one principal.
func (p *Pool) getOwedCosts() (total, share int) {
	timeouts := p.host.Timeouts()
	total = int(time.Duration(timeouts.OwedRate) * timeouts.Late / time.Second)
	return total, total / shareCount
}

// isServed reports that recent commits gave the principal at least its share.
func (p *Pool) isServed(now time.Duration, author *principal) bool {
	return author.servedUntil > now+p.host.Timeouts().Late/2
}

// isSaturated reports that recent commits came to the rate that a leader owes, with
// each principal counted up to its share.
func (p *Pool) isSaturated(now time.Duration) bool {
	return p.saturatedUntil > now+p.host.Timeouts().Late/2
}

// countService credits the leader with committed inputs.
func (p *Pool) countService(now time.Duration, ordered []state.Ordered) {
	timeouts := p.host.Timeouts()
	interval, limit := getShareInterval(timeouts.OwedRate), now+timeouts.Late
	for i := range ordered {
		committed := &ordered[i]
		if committed.Cost == 0 || committed.Principal == "" {
			continue
		}
		author, duration := p.getPrincipal(committed.Principal), time.Duration(computeCharge(committed.Cost, committed.Size))*interval
		start := max(author.servedUntil, now)
		author.servedUntil = min(start+duration, limit)
		p.saturatedUntil = min(max(p.saturatedUntil, now)+max(author.servedUntil-start, 0)/shareCount, limit)
		author.debtUntil = max(author.debtUntil, now) + duration - interval
		for _, tracked := range author.timedItems {
			// A leader serves a principal's timed inputs in the order of their IDs. It may have
			// overdrawn the share for a costly later one before this one reached it.
			if id := getID(tracked.input); bytes.Compare(committed.ID[:], id[:]) < 0 {
				tracked.credit += duration
			} else if now < tracked.firstTimedAt+timeouts.Overdue {
				tracked.credit += duration - interval
			}
		}
	}
}
