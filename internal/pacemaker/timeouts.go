package pacemaker

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/state"
)

// docs/protocol.md has the table of these values, and derives the bounds from it.
const (
	// minLateTimeout is the least value of T.
	minLateTimeout = 250 * time.Millisecond

	// A heartbeat waits for the leader's consensus turn. A shortage of CPU delays that turn by
	// up to leaderLoadRatio times more than a voter's.
	leaderLoadRatio = 3

	// A leader regains 1/creditRefillRatio of the time as credit for a slow machine, which is too little to affect a p99.
	creditRefillRatio = 100
)

// Timeouts are the leader's deadlines, which derive from the measurements.
type Timeouts struct {
	peers.Measurements

	// Late is T: how long the leader may owe a cut before a complaint. BaseLate is that without
	// the backoff, on which members need not agree.
	Late, BaseLate time.Duration
	// UsualLate is BaseLate on machines that are not short of CPU.
	UsualLate time.Duration
	// Extension is what a quorum's recent delays, or this member's own, add to Late. It is at most BaseLate.
	Extension time.Duration
	// Credit is what the leader's own delays add to Late, if that is more than Extension. It is at most half of BaseLate.
	Credit time.Duration
	// LeaderSilence is how long a connected leader may send neither a heartbeat nor a cut.
	LeaderSilence time.Duration
	// SiteSilence replaces it if the leader's whole site is silent, which no slow machine explains.
	SiteSilence time.Duration
}

// Timeouts returns the values as of the last tick.
func (p *Pacemaker) Timeouts() *Timeouts { return &p.timeouts }

func (p *Pacemaker) updateTimeouts() {
	measured := p.peers.Measurements()
	late := max(minLateTimeout, 5*measured.Delay)
	quorumDelay, leaderDelay := max(measured.PeakDelay, measured.Delay+measured.OwnPeakDelay), p.getLeaderDelay(late)
	worstDelay := max(quorumDelay, leaderDelay)
	// The leader's turn also executes a block.
	blockTime := min(2*state.UnitDuration*time.Duration(measured.BlockCost), peers.HeartbeatInterval)
	p.timeouts = Timeouts{
		Measurements: *measured, Late: late, BaseLate: late, Extension: min(max(4*quorumDelay-late, 0), late), Credit: max(4*leaderDelay-late, 0),
		UsualLate:     min(max(minLateTimeout, 5*measured.UsualDelay), late),
		LeaderSilence: peers.HeartbeatInterval + blockTime + worstDelay + leaderLoadRatio*max(worstDelay-max(measured.UsualDelay, peers.MinDelay), 0),
		SiteSilence:   peers.HeartbeatInterval + blockTime + measured.PeakDelay,
	}
	if !p.isViewBlocked() {
		p.timeouts.Late <<= p.getBackoffShift()
		p.timeouts.LeaderSilence <<= p.getBackoffShift()
		p.timeouts.SiteSilence <<= p.getBackoffShift()
	}
}

// getLeaderDelay returns the part of the leader's peak delay that counts. No quorum's measurement shows that only the leader's machine is slow,
// but a Byzantine leader can fake that. So it counts only for a proven leader, and until that has been late for half of T because of it.
func (p *Pacemaker) getLeaderDelay(late time.Duration) time.Duration {
	if !p.tenure.isProven || p.tenure.usedCredit >= late/2 {
		return 0
	}
	return min(p.peers.GetPeer(p.core.Leader()).GetPeakDelay(), (late+late/2)/4)
}

// chargeCredit follows each tick, which came elapsed after the last.
func (p *Pacemaker) chargeCredit(wait, elapsed time.Duration) {
	if wait > p.getTimerTimeout()+p.timeouts.Extension {
		p.tenure.usedCredit = min(p.tenure.usedCredit+elapsed, p.timeouts.BaseLate/2)
	} else {
		p.tenure.usedCredit = max(p.tenure.usedCredit-elapsed/creditRefillRatio, 0)
	}
}
