package mempool

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
)

const (
	// colluderCount is the number of principals whose keys an attacker is assumed to hold.
	colluderCount = 10
	// shareCount divides the rate that a leader owes the council into the share that it owes one principal.
	shareCount = colluderCount * 3 / 2
)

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
	// debtUntil is when it will have paid for a costly one, for which a correct leader may have overdrawn it.
	debtUntil time.Duration
	// commitTime is the part of its share that commit number commitNumber gave it.
	commitNumber uint64
	commitTime   time.Duration
	// passedOnAt is when this member last passed on one of its inputs.
	passedOnAt time.Duration
}

// service measures the commits that colluding principals cannot account for.
type service struct {
	// saturatedUntil is when the broad rate will have paid for them, up to Timeouts.MaxExcuse ahead.
	saturatedUntil time.Duration
	// commitCount numbers the commits, and served has the principals of the last.
	commitCount uint64
	served      []*principal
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

// IsSaturated reports that recent commits served a broad load: without each commit's
// colluderCount busiest principals, they came to the rest of the rate that a leader owes.
func (p *Pool) IsSaturated() bool { return p.saturatedUntil > p.getNow()+p.host.Timeouts().Late/2 }

// countBroadService adds the last commit to saturatedUntil.
func (p *Pool) countBroadService(now time.Duration) {
	slices.SortFunc(p.served, func(a, b *principal) int { return cmp.Compare(b.commitTime, a.commitTime) })
	var total time.Duration
	for _, author := range p.served[min(colluderCount, len(p.served)):] {
		total += author.commitTime
	}
	p.saturatedUntil = min(max(p.saturatedUntil, now)+total/(shareCount-colluderCount), now+p.host.Timeouts().MaxExcuse)
	clear(p.served)
	p.served = p.served[:0]
}

// countService credits the leader with committed inputs.
func (p *Pool) countService(now time.Duration, ordered []state.Ordered) {
	timeouts := p.host.Timeouts()
	interval, limit := getShareInterval(timeouts.OwedRate), now+timeouts.Late
	p.commitCount++
	defer p.countBroadService(now)
	for i := range ordered {
		committed := &ordered[i]
		if committed.Cost == 0 || committed.Principal == "" {
			continue
		}
		author, duration := p.getPrincipal(committed.Principal), time.Duration(computeCharge(committed.Cost, committed.Size))*interval
		if author.commitNumber != p.commitCount {
			author.commitNumber, author.commitTime, p.served = p.commitCount, 0, append(p.served, author)
		}
		author.commitTime += duration
		author.servedUntil = min(max(author.servedUntil, now)+duration, limit)
		author.debtUntil = max(author.debtUntil, now+duration-interval)
		for _, tracked := range author.timedItems {
			// A leader serves a principal's timed inputs in the order of their IDs. It may have
			// overdrawn the share for a costly later one before this one reached it.
			if id := getID(tracked.input); bytes.Compare(committed.ID[:], id[:]) < 0 {
				// The next one follows only when the share has paid for this one, so that is credited in advance.
				tracked.credit += duration + max(duration-interval-tracked.advance, 0)
				tracked.advance = max(tracked.advance, duration-interval)
			} else if now < tracked.firstTimedAt+timeouts.Overdue {
				tracked.credit += max(duration-interval-tracked.advance, 0)
				tracked.advance = max(tracked.advance, duration-interval)
			}
		}
	}
}
