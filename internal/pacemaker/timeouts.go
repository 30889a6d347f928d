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
	// LeaderSilence is how long a connected leader may send neither a heartbeat nor a cut.
	LeaderSilence time.Duration
}

// Timeouts returns the values as of the last tick.
func (p *Pacemaker) Timeouts() *Timeouts { return &p.timeouts }

func (p *Pacemaker) updateTimeouts() {
	measured := p.peers.Measurements()
	late := max(minLateTimeout, 5*measured.Delay)
	worstDelay := max(measured.PeakDelay, measured.Delay+measured.OwnPeakDelay)
	// The leader's turn also executes a block.
	blockTime := min(2*state.UnitDuration*time.Duration(measured.BlockCost), peers.HeartbeatInterval)
	p.timeouts = Timeouts{
		Measurements: *measured, Late: late, BaseLate: late, Extension: min(max(4*worstDelay-late, 0), late),
		UsualLate:     min(max(minLateTimeout, 5*measured.UsualDelay), late),
		LeaderSilence: peers.HeartbeatInterval + blockTime + worstDelay + leaderLoadRatio*max(worstDelay-max(measured.UsualDelay, peers.MinDelay), 0),
	}
	if !p.isViewBlocked() {
		p.timeouts.Late <<= p.getBackoffShift()
		p.timeouts.LeaderSilence <<= p.getBackoffShift()
	}
}
