package consensus

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/state"
)

// No limit in this file depends on the interval between blocks.
// journal/admission.md has the measurements behind the values.
const (
	// A member is congested when a request has waited congestionDelay for its
	// proposal while other blocks were committed. It then holds only as many
	// requests as it completes in that time and the commit latency.
	congestionDelay    = 200 * time.Millisecond
	minCongestedBudget = 128
	// A stall is more than stallThreshold in which a member does not vote or hear a quorum.
	stallThreshold = 500 * time.Millisecond
	// drainPeriod is how long a leader has for the backlog of a stall or a view change.
	drainPeriod = 2 * time.Second

	// minPrincipalRate, in entries a second, is what a principal gets even if that
	// slows the others. It is twice the incident load of the whole council.
	minPrincipalRate = 4000
	// maxPrincipalCredit bounds the time for which an unused rate accumulates.
	maxPrincipalCredit = 100 * time.Millisecond
	// The rate grows while it limits a principal and the commit latency stays within
	// latencySlack or an eighth of its usual value. These are its time constants.
	rateGrowthTime  = 500 * time.Millisecond
	rateDecayTime   = 2 * time.Second
	rateBackoffTime = 100 * time.Millisecond
	latencySlack    = 5 * time.Millisecond
)

// admissionState measures the load that admission control responds to.
type admissionState struct {
	isCongested bool
	shedAt      time.Duration
	// drainingUntil ends the drainPeriod of the last stall or view change.
	drainingUntil time.Duration
	// completedCounts counts local commits in this congestionDelay and the last.
	completedCounts [2]int
	completedPeriod time.Duration

	// A leader gives each principal minPrincipalRate + spareRate entries a second.
	spareRate float64
	// usualLatency is the commit latency when no principal had lately been at that limit.
	usualLatency       time.Duration
	takenAt, limitedAt time.Duration
}

// takeInputs removes at most maxCount inputs for a block from the leader's queue.
func (r *Replica) takeInputs(maxCount int) []*state.Input {
	admission := &r.requests.admissionState
	elapsed := min(r.now-admission.takenAt, maxPrincipalCredit)
	admission.takenAt = r.now
	limits := mempool.Limits{Count: maxCount, Bytes: targetBlockBytes, PrincipalCount: maxCount}
	if !r.isDraining() {
		limits.PrincipalCount = 1 + int((minPrincipalRate+admission.spareRate)*elapsed.Seconds())
	}
	inputs, isLimited := r.requests.queue.Take(limits)
	if !r.isDraining() {
		admission.adjustSpareRate(isLimited, r.proposer.commitLatency, r.now, elapsed)
	}
	return inputs
}

// adjustSpareRate lets one principal use the capacity that costs the others no latency.
func (a *admissionState) adjustSpareRate(isLimited bool, latency, now, elapsed time.Duration) {
	if isLimited {
		a.limitedAt = now
	}
	change := (minPrincipalRate + a.spareRate) * elapsed.Seconds()
	switch {
	case a.spareRate == 0 && now-a.limitedAt > rateDecayTime:
		a.usualLatency = latency
	case latency > a.usualLatency+max(a.usualLatency/8, latencySlack):
		a.spareRate = max(a.spareRate-change/rateBackoffTime.Seconds(), 0)
	case isLimited:
		a.spareRate += change / rateGrowthTime.Seconds()
	default:
		a.spareRate = max(a.spareRate-change/rateDecayTime.Seconds(), 0)
	}
}

func (r *Replica) countCompletion() {
	admission := &r.requests.admissionState
	if period := r.now / congestionDelay; period != admission.completedPeriod {
		admission.completedCounts, admission.completedPeriod = [2]int{0, admission.completedCounts[0]}, period
	}
	admission.completedCounts[0]++
}

// getBudget returns how many requests this member holds for ordinary principals.
func (r *Replica) getBudget() int {
	if !r.requests.isCongested {
		return mempool.MaxPendingCount
	}
	completedCount := time.Duration(r.requests.completedCounts[1])
	return max(minCongestedBudget, int(completedCount*(congestionDelay+r.proposer.commitLatency)/congestionDelay))
}

func (r *Replica) isDraining() bool { return r.now < r.requests.drainingUntil }

// startDrain exempts the backlog of a stall or a view change from shedding and
// from the limit on each principal.
func (r *Replica) startDrain() {
	r.requests.drainingUntil, r.requests.isCongested = r.now+drainPeriod, false
}

// updateCongestion runs at each commit. Congestion lasts while requests are shed,
// since the budget keeps their waits below congestionDelay however high the load.
func (r *Replica) updateCongestion() {
	requests := &r.requests
	if r.isDraining() || requests.isCongested && r.now-requests.shedAt < congestionDelay {
		return
	}
	requests.isCongested = false
	lastArrival := r.tree.root.arrivedAt
	for _, node := range r.tree.nodes {
		lastArrival = max(lastArrival, node.arrivedAt)
	}
	for item := range requests.pending.Local {
		// A lost leader's last block can commit late, but has passed over nothing.
		if r.now-item.WaitingSince <= congestionDelay || lastArrival-item.WaitingSince <= congestionDelay/2 {
			return
		}
		if !item.IsProposed {
			requests.isCongested = true
			return
		}
	}
}
