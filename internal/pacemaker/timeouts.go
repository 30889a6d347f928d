package pacemaker

import (
	"cmp"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
)

// docs/protocol.md has the table of these values, and derives the bounds from it.
const (
	// TickInterval is the resolution of every timer.
	TickInterval = 10 * time.Millisecond
	// HeartbeatInterval is the longest time between two heartbeats, unless both members are idle.
	HeartbeatInterval = 100 * time.Millisecond
	// IdleBlockInterval keeps certified time fresh when there are no requests.
	IdleBlockInterval = 850 * time.Millisecond

	// minDelay is the least value of d. Byzantine members can pose as the nearest and then
	// withhold their votes, so a measurement alone could be shorter than an honest quorum needs.
	minDelay = 40 * time.Millisecond
	// maxDelay caps one sample, so that a pause or a partition does not leave long timeouts behind.
	maxDelay = time.Second
	// minLateTimeout is the least value of T.
	minLateTimeout = 250 * time.Millisecond
	// localRoundTrip is the round trip below which members count as one site.
	localRoundTrip = 3 * time.Millisecond

	// maxOwedRate is the cost per second that a leader with a backlog must commit on fast members.
	maxOwedRate = 9000
)

// A rejoin seals the epoch, which would give a leader that is about to be replaced, or its
// successor, more time. So it waits for this many times Timeouts.BaseLate under one leader.
// The step allows for members that saw the view change at different times.
const (
	RejoinVoteTenure = 2 + iota
	RejoinProposalTenure
)

// Timeouts follow the delays of the slowest member of the fastest quorum. Byzantine
// members are too few to push such a value above that of the slowest honest member.
type Timeouts struct {
	// Delay is d: the shortest recent round trip, plus the usual duration of two WAL writes, since
	// a vote can wait for the batch before its own. On slow machines it follows discountPeak. A leader cannot raise it.
	Delay time.Duration
	// PeakDelay is the longest recent round trip, plus the longest recent time to verify
	// a block and release a vote. A leader can raise it, with costly blocks.
	PeakDelay time.Duration
	// IsSingleSite reports that a quorum is within localRoundTrip, whatever the sites are called.
	IsSingleSite bool

	// PassOn is how long a submitted input waits before every member times the leader on it.
	PassOn time.Duration
	// Overdue is how long a timed input may wait before its lateness adds up.
	Overdue time.Duration
	// Late is T: how long a timed input may wait before a complaint. BaseLate is that without
	// the backoff, on which members need not agree.
	Late, BaseLate time.Duration
	// Extension is what PeakDelay, or this member's own processing, adds to Overdue and Late.
	Extension time.Duration
	// MaxExcuse bounds the extensions of Late for one input, over all leaders.
	MaxExcuse time.Duration
	// Reply is how long a peer may take to answer, as a relay or with a block.
	Reply time.Duration
	// silence is how long a live peer may send no heartbeat.
	silence time.Duration

	// Capacity is the cost per second that a quorum can verify. OwedRate is the part of it that
	// this member demands of a leader. ServedRate is no less than any honest member's OwedRate.
	Capacity, OwedRate, ServedRate int
}

// Timeouts returns the values as of the last tick.
func (p *Pacemaker) Timeouts() *Timeouts { return &p.timeouts }

// findRanked returns the rank-th lowest of values, or fallback if there are fewer. It sorts values.
func findRanked[T cmp.Ordered](values []T, rank int, fallback T) T {
	if len(values) < rank {
		return fallback
	}
	slices.Sort(values)
	return values[rank-1]
}

// discountPeak returns the part of a peak delay that shows slow machines, such as those of a busy host. A leader's
// block can cause the rest on any machine: its metered time at a voter, and its execution at both ends of a round trip.
func discountPeak(peak time.Duration, blockCost int) time.Duration {
	return (peak - 2*state.UnitDuration*time.Duration(blockCost)) * 3 / 4
}

func computeCapacity(unitDelay time.Duration) int {
	const maxCapacity = 4 * maxOwedRate
	return int(time.Second / min(max(unitDelay, time.Second/maxCapacity), TickInterval))
}

func (p *Pacemaker) updateTimeouts() {
	membership, previous := p.core.Membership(), &p.timeouts
	peak, write, unit := p.processing.report(p.now)
	var buffers [4][64]time.Duration
	delays, peakDelays, unitDelays := append(buffers[0][:0], min(2*write, maxDelay)), append(buffers[1][:0], peak), append(buffers[2][:0], unit)
	usualDelays := append(buffers[3][:0], delays...)
	localCount, blockCost := 1, p.processing.getBlockCost()
	for _, member := range membership.Members() {
		peer := p.GetPeer(member.ID)
		if member.ID == p.self || peer.roundTripCount == 0 || p.now-peer.HeardAt >= 2*maxDelay {
			continue
		}
		roundTrips := peer.roundTrips[:min(peer.roundTripCount, len(peer.roundTrips))]
		peerPeak := slices.Max(roundTrips) + min(max(peer.Heartbeat.ProcessingDelay, 0), maxDelay)
		usual := slices.Min(roundTrips) + 2*min(max(peer.Heartbeat.WriteDelay, 0), maxDelay/2)
		usualDelays = append(usualDelays, usual)
		delays = append(delays, max(usual, discountPeak(peerPeak, max(blockCost, int(peer.Heartbeat.BlockCost)))))
		peakDelays = append(peakDelays, peerPeak)
		unitDelays = append(unitDelays, peer.Heartbeat.UnitDelay)
		if peer.minRoundTrip < localRoundTrip {
			localCount++
		}
	}
	quorumSize := membership.QuorumSize()
	delay := max(findRanked(delays, quorumSize, previous.Delay), discountPeak(peak, blockCost), minDelay)
	peakDelay := findRanked(peakDelays, quorumSize, previous.PeakDelay)
	late := max(minLateTimeout, 5*delay)
	capacity := computeCapacity(findRanked(unitDelays, quorumSize, unit))
	peakCapacity := computeCapacity(findRanked(unitDelays, membership.FaultLimit()+1, unit))
	// Machines that stretch the timeouts also commit less than the speed of their verifiers suggests.
	usualLate := max(minLateTimeout, 5*findRanked(usualDelays, quorumSize, delay))
	getRate := func(capacity int) int {
		return int(time.Duration(min(capacity*2/3, maxOwedRate)) * min(usualLate, late) / late)
	}
	p.timeouts = Timeouts{
		Delay: delay, PeakDelay: peakDelay, IsSingleSite: localCount >= quorumSize,
		PassOn:  3*TickInterval + 2*delay,
		Overdue: 5*TickInterval + 3*delay,
		Late:    late, BaseLate: late,
		Extension: max(4*max(peakDelay, delay+peak)-late, 0),
		Reply:     2*TickInterval + 3*peakDelay/2,
		silence:   2*HeartbeatInterval + 2*peakDelay,
		Capacity:  capacity, OwedRate: getRate(capacity), ServedRate: min(peakCapacity*2/3, maxOwedRate),
	}
	if !p.isViewBlocked() {
		p.timeouts.Late <<= p.getBackoffShift()
	}
	p.timeouts.MaxExcuse = 2 * p.timeouts.Late
}
