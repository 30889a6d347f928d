package mempool

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
)

// Limits are the timeouts and rates that follow the council's measured delays. docs/protocol.md derives them.
type Limits struct {
	// Delay is d, and Late is T. Rebroadcast is the wait of a local input before every member times it.
	Delay, Late, Rebroadcast time.Duration
	// QueueTime is the unit of the time that inputs may spend in queues. Unlike Late, it does not grow when machines are short of CPU.
	QueueTime time.Duration
	// Overdue is the wait of a timed input beyond which the leader is blamed.
	Overdue time.Duration
	// CopyDelay is how long a busy member keeps a timed input from the leader. The leader's deadline has that to spare.
	CopyDelay time.Duration
	// RejoinDelay is how long a correct leader may keep a rejoin.
	RejoinDelay time.Duration
	// Quota is Q: the cost that a leader owes a principal with a backlog in each Late.
	Quota int
	// MinServiceRate is Quota as a cost per second. MaxServiceRate is no less than any honest member's MinServiceRate.
	MinServiceRate, MaxServiceRate int
}

const (
	// colluderCount is the number of principals whose keys an attacker is assumed to hold.
	colluderCount = 10
	// broadQuotaCount is the number of quotas that a leader owes all but the colluderCount busiest principals.
	broadQuotaCount = 12

	// unitSize is the bytes for which an input is charged one unit, if that is more than
	// its cost in the state machine. It holds an ordinary request.
	unitSize = 384
)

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

// addMargin returns the rate at which a correct leader serves a principal for which members demand rate.
func addMargin(rate int) int { return rate * 3 / 2 }

// convertToDuration returns the time that cost takes at rate.
func convertToDuration(cost, rate int) time.Duration {
	return time.Duration(cost) * time.Second / time.Duration(max(rate, 1))
}

// convertToCost returns the cost that rate gives in duration.
func convertToCost(duration time.Duration, rate int) int {
	return int(time.Duration(rate) * duration / time.Second)
}

// thresholdRatio is how many times the free cost of a sharedLimit one principal may hold.
const thresholdRatio = 4

// sharedLimit gives each principal a base cost, or one input. Beyond that, a principal may hold thresholdRatio
// times what remains free of the shared cost. A lone one can then use most of it, and ten cannot take more than all.
type sharedLimit struct {
	base, shared int
	// total is what all principals hold, and excess the part of it that holderCount of them hold above their bases.
	total, excess, holderCount int
}

// admits reports whether a principal that holds used may add cost.
func (l *sharedLimit) admits(used, cost int) bool {
	return used == 0 || used+cost <= l.base+thresholdRatio*max(l.shared-l.excess, 0)
}

func (l *sharedLimit) sumBases() int { return l.total - l.excess }

// add adds cost, which may be negative, to a principal's used.
func (l *sharedLimit) add(used *int, cost int) {
	before, after := max(*used-l.base, 0), max(*used+cost-l.base, 0)
	l.excess += after - before
	l.holderCount += min(after, 1) - min(before, 1)
	l.total += cost
	*used += cost
}

// recentCost sums costs over consecutive periods.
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

// get returns the higher sum of the last two periods that had any cost.
func (r *recentCost) get() int { return max(r.current, r.previous) }
