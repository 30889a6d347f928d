package pacemaker

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/peers"
)

// docs/protocol.md has the table of these values, and derives the bounds from it.
const (
	// minLateTimeout is the least value of T.
	minLateTimeout = 250 * time.Millisecond

	// A heartbeat waits for the leader's consensus turn. A shortage of CPU delays that turn by
	// up to leaderLoadRatio times more than a voter's, since the leader verifies every forward.
	leaderLoadRatio = 3

	// fullServiceRate is the cost per second that a leader owes one principal, if
	// a quorum can verify capacityRatio times that. On slower members it owes less.
	fullServiceRate = 300
	capacityRatio   = 30
)

// A rejoin seals the epoch, which would give a leader that is about to be replaced, or its
// successor, more time. So it waits for this many times Timeouts.BaseLate under one leader.
// The step allows for members that saw the view change at different times.
const (
	RejoinVoteTenure = 2 + iota
	RejoinProposalTenure
)

// Timeouts are the leader's deadlines, which derive from the measurements.
type Timeouts struct {
	peers.Measurements

	// Rebroadcast is how long a submitted input waits before every member times the leader on it.
	Rebroadcast time.Duration
	// Overdue is how long a timed input may wait before its lateness adds up.
	Overdue time.Duration
	// Late is T: how long a timed input may wait before a complaint. BaseLate is that without
	// the backoff, on which members need not agree.
	Late, BaseLate time.Duration
	// UsualLate is BaseLate on machines that are not short of CPU.
	UsualLate time.Duration
	// WorstDelay is PeakDelay, or d with this member's own processing if that is longer. Extension is what it adds to Overdue and Late.
	WorstDelay, Extension time.Duration
	// LeaderSilence is how long a connected leader may send neither a heartbeat nor a block.
	LeaderSilence time.Duration
	// MaxDeadlineExtension bounds the extensions of Late over consecutive leaders.
	MaxDeadlineExtension time.Duration

	// MinServiceRate is the cost per second that this member demands
	// for one principal with a backlog. MaxServiceRate is no less than any honest member's MinServiceRate.
	MinServiceRate, MaxServiceRate int
}

// Timeouts returns the values as of the last tick.
func (p *Pacemaker) Timeouts() *Timeouts { return &p.timeouts }

func computeExtension(peakDelay, late time.Duration) time.Duration { return max(4*peakDelay-late, 0) }

func computeServiceRate(capacity int) int { return min(capacity/capacityRatio, fullServiceRate) }

func (p *Pacemaker) updateTimeouts() {
	measured := p.peers.Measurements()
	late := max(minLateTimeout, 5*measured.Delay)
	// Machines that stretch the timeouts also commit less than the speed of their verifiers suggests.
	usualLate := min(max(minLateTimeout, 5*measured.UsualDelay), late)
	worstDelay := max(measured.PeakDelay, measured.Delay+measured.OwnPeakDelay)
	p.timeouts = Timeouts{
		Measurements: *measured,
		Rebroadcast:  3*peers.TickInterval + 2*measured.Delay,
		Overdue:      5*peers.TickInterval + 3*measured.Delay,
		Late:         late, BaseLate: late, UsualLate: usualLate,
		WorstDelay: worstDelay, Extension: computeExtension(worstDelay, late),
		LeaderSilence:  peers.HeartbeatInterval + worstDelay + leaderLoadRatio*max(worstDelay-max(measured.UsualDelay, peers.MinDelay), 0),
		MinServiceRate: max(int(time.Duration(computeServiceRate(measured.Capacity))*usualLate/late), 1),
		MaxServiceRate: computeServiceRate(measured.PeakCapacity),
	}
	if !p.isViewBlocked() {
		p.timeouts.Late <<= p.getBackoffShift()
		p.timeouts.LeaderSilence <<= p.getBackoffShift() // the inputs that a new leader inherits can delay its heartbeats
	}
	p.timeouts.MaxDeadlineExtension = 2 * p.timeouts.Late
}
