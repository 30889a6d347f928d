package mempool

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/state"
)

// A leader can withhold its blocks from f honest members, who must then fetch them, and whose
// votes its successor needs. So unless many principals need more, a leader may order little
// more than it owes, and members delay their votes for what exceeds that.

// journal/pacemaker.md has the measurements behind these values.
const (
	// A leader serves 1/marginRatio more than members demand, and members allow that much more again.
	marginRatio = 10
	// Under a broad load, principals get more than their shares in a block that costs less than
	// spareCostPerPrincipal for each waiting one. So the busiest can keep up, but cannot take over.
	spareCostPerPrincipal = 4
)

func addMargin(rate int) int { return rate + rate/marginRatio }

// HasRoomInFlight reports whether a block may follow uncommitted ones of the given cost.
func (p *Pool) HasRoomInFlight(cost int) bool {
	return cost < consensus.MaxCostInFlight/2 || p.IsSaturated()
}

// IsWithinPace reports whether the leader's blocks so far allow a vote for another.
func (p *Pool) IsWithinPace() bool {
	now := p.getNow()
	return p.pacedUntil <= now+p.host.Timeouts().PassOn || p.IsSaturated()
}

func (p *Pool) chargePace(ordered []state.Ordered) {
	now, charge := p.getNow(), SumCharges(ordered)
	duration := time.Duration(charge) * time.Second / time.Duration(addMargin(addMargin(p.host.Timeouts().ServedRate)))
	p.pacedUntil = min(max(p.pacedUntil, now), now+p.host.Timeouts().PassOn) + duration
}

// getSpareCost returns the cost of a block up to which principals get more than their shares.
func (p *Pool) getSpareCost(limits BlockLimits, waitingCount int) int {
	spareCost := max(limits.SpareCost, spareCostPerPrincipal*waitingCount)
	if p.IsSaturated() {
		return spareCost
	}
	return min(spareCost, int(time.Duration(addMargin(p.host.Timeouts().OwedRate))*limits.Interval/time.Second))
}
