package peers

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

	// MinDelay is the least value of d. Byzantine members can pose as the nearest and then
	// withhold their votes, so a measurement alone could be shorter than an honest quorum needs.
	MinDelay = 40 * time.Millisecond
	// MaxDelay caps one sample, so that a pause or a partition does not leave long timeouts behind.
	MaxDelay = time.Second
	// localRoundTrip is the round trip below which members count as one site.
	localRoundTrip = 3 * time.Millisecond
)

// Measurements follow the delays of the slowest member of the fastest quorum. Byzantine
// members are too few to push such a value above that of the slowest honest member.
type Measurements struct {
	// Delay is d: the shortest recent round trip, plus the usual duration of two WAL writes, since
	// a vote can wait for the batch before its own. On slow machines it follows discountPeak. A leader cannot raise it.
	Delay time.Duration
	// UsualDelay is Delay on machines that are not short of CPU.
	UsualDelay time.Duration
	// PeakDelay is the longest recent round trip, plus the longest recent time to verify
	// a block and release a vote. A leader can raise it, with costly blocks.
	PeakDelay time.Duration
	// OwnPeakDelay is this member's longest recent time to verify a block and release a vote.
	OwnPeakDelay time.Duration
	// BlockCost is the cost of the costliest block that this member has handled recently.
	BlockCost int
	// IsSingleSite reports that a quorum is within localRoundTrip, whatever the sites are called.
	IsSingleSite bool

	// Reply is how long a peer may take to answer, as a relay or with a block.
	Reply time.Duration
	// Silence is how long a live peer may send no heartbeat.
	Silence time.Duration
}

// Measurements returns the values as of the last UpdateMeasurements.
func (t *Tracker) Measurements() *Measurements { return &t.measured }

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

// GetPeakDelay returns the longest recent round trip to the peer, plus the longest time that it says it took for a vote.
func (p *Peer) GetPeakDelay() time.Duration {
	return slices.Max(p.roundTrips[:]) + min(max(p.Heartbeat.ProcessingDelay, 0), MaxDelay)
}

// hasVotedRecently outlasts a short catch-up, which a leader can cause by withholding its blocks.
func (t *Tracker) hasVotedRecently(peer *Peer) bool {
	return peer.VotingAt != 0 && t.now-peer.VotingAt < 2*MaxDelay
}

// hasVotingQuorum reports that this member and the peers that voted recently are a quorum.
func (t *Tracker) hasVotingQuorum() bool {
	membership, voterCount := t.core.Membership(), 1
	for _, member := range membership.Members() {
		if t.hasVotedRecently(t.GetPeer(member.ID)) {
			voterCount++
		}
	}
	return voterCount >= membership.QuorumSize()
}

// UpdateMeasurements ranks the latest samples of the current membership. A peer that does not
// vote is in no QC, however fast it is, so it counts only while a quorum needs it, as at start-up.
func (t *Tracker) UpdateMeasurements() {
	membership, previous := t.core.Membership(), &t.measured
	peak, write := t.processing.report(t.now)
	var buffers [3][64]time.Duration
	delays, peakDelays := append(buffers[0][:0], min(2*write, MaxDelay)), append(buffers[1][:0], peak)
	usualDelays := append(buffers[2][:0], delays...)
	localCount, blockCost, hasVotingQuorum := 1, t.processing.getBlockCost(), t.hasVotingQuorum()
	for _, member := range membership.Members() {
		peer := t.GetPeer(member.ID)
		if peer.transportKey != member.TransportKey {
			peer.transportKey, peer.hasBaseline = member.TransportKey, false
		}
		if member.ID == t.self || peer.roundTripCount == 0 || t.now-peer.HeardAt >= 2*MaxDelay || hasVotingQuorum && !t.hasVotedRecently(peer) {
			continue
		}
		roundTrips := peer.roundTrips[:min(peer.roundTripCount, len(peer.roundTrips))]
		peerPeak := peer.GetPeakDelay()
		usual := slices.Min(roundTrips) + 2*min(max(peer.Heartbeat.WriteDelay, 0), MaxDelay/2)
		usualDelays = append(usualDelays, usual)
		delays = append(delays, max(usual, discountPeak(peerPeak, max(blockCost, int(peer.Heartbeat.BlockCost)))))
		peakDelays = append(peakDelays, peerPeak)
		if peer.minRoundTrip < localRoundTrip {
			localCount++
		}
	}
	quorumSize := membership.QuorumSize()
	delay := max(findRanked(delays, quorumSize, previous.Delay), discountPeak(peak, blockCost), MinDelay)
	peakDelay := findRanked(peakDelays, quorumSize, previous.PeakDelay)
	t.measured = Measurements{
		Delay: delay, UsualDelay: findRanked(usualDelays, quorumSize, delay), PeakDelay: peakDelay, OwnPeakDelay: peak,
		BlockCost: blockCost, IsSingleSite: localCount >= quorumSize,
		Reply:   2*TickInterval + 3*peakDelay/2,
		Silence: 2*HeartbeatInterval + 2*peakDelay,
	}
}
