package mempool

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
)

// A leader can withhold its blocks from f honest members, who must then fetch them, and whose
// votes its successor needs. So unless many principals need more, a leader may order little
// more than it owes, and members delay their votes for what exceeds that.
const (
	// maxSparePercent is the rate at which a leader proposes at most, and maxVotePercent that at which members vote.
	maxSparePercent = 105
	maxVotePercent  = 115
	// maxUnsaturatedCost is the cost in flight at which no further block is proposed or gets a vote.
	maxUnsaturatedCost = 3 * state.MaxBlockCost / 2
)

// HasRoomInFlight reports whether a block may follow uncommitted ones of the given cost.
func (p *Pool) HasRoomInFlight(cost int) bool {
	return cost < maxUnsaturatedCost || p.isSaturated(p.getNow())
}

// IsWithinPace reports whether the leader's blocks so far allow a vote for another.
func (p *Pool) IsWithinPace() bool {
	now := p.getNow()
	return p.pacedUntil <= now+shareBurst || p.isSaturated(now)
}

func (p *Pool) chargePace(ordered []state.Ordered) {
	now, charge := p.getNow(), 0
	for i := range ordered {
		charge += computeCharge(ordered[i].Cost, ordered[i].Size)
	}
	duration := time.Duration(charge) * time.Second * 100 / maxVotePercent / time.Duration(p.host.Timeouts().ServedRate)
	p.pacedUntil = min(max(p.pacedUntil, now), now+shareBurst) + duration
}

// getSpareCost returns the cost of a block up to which principals get more than their shares.
func (p *Pool) getSpareCost(limits BlockLimits, waitingCount int) int {
	if p.isSaturated(p.getNow()) {
		return max(limits.SpareCost, spareCostPerPrincipal*waitingCount)
	}
	return min(limits.SpareCost, int(time.Duration(p.host.Timeouts().OwedRate)*limits.Interval*maxSparePercent/100/time.Second))
}
