package peers

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// A heartbeat waits in the same queues as a vote or a cut: for a core, the network interface and the consensus
// goroutine. So the excess of a member's round trips over their minimum shows how fast it would relay or lead.
const (
	// excessPeriod is the time constant of the moving average. It is no count of samples, since idle members send fewer heartbeats.
	excessPeriod = 700 * time.Millisecond
	// maxExcessRoundTrip caps one sample, so that a single pause is soon forgotten.
	maxExcessRoundTrip = 50 * time.Millisecond
	// A member is unresponsive once its response delay has exceeded twice that of a quorum by unresponsiveMargin for unresponsivePeriod.
	unresponsiveMargin = 4 * time.Millisecond
	unresponsivePeriod = ProvenPeriod / 2
)

// responsiveness is the state of updateResponsiveness.
type responsiveness struct {
	// usualAt is when this member's response delay was last about as low as a quorum's.
	usualAt time.Duration
	leader  certificate.MemberID
	// holdDown follows each handover from a slow leader, since the leader's own work may make every successor as slow.
	holdDown HoldDown
}

// observeExcess adds a round trip that has come elapsed after the previous one.
func (p *Peer) observeExcess(sample, elapsed time.Duration) {
	elapsed = min(elapsed, IdleHeartbeatInterval)
	p.excessRoundTrip += (min(sample-p.minRoundTrip, maxExcessRoundTrip) - p.excessRoundTrip) * elapsed / (elapsed + excessPeriod)
}

// GetResponseDelay returns the mean excess of this member's round trips to the half of its peers for which that is lowest.
// Byzantine members are too few to raise it above the highest excess of a round trip to an honest one.
func (t *Tracker) GetResponseDelay() time.Duration { return t.responseDelay }

func (t *Tracker) updateResponseDelay() {
	var buffer [64]time.Duration
	excesses := buffer[:0]
	for peer := range t.LivePeers {
		excesses = append(excesses, peer.excessRoundTrip)
	}
	peerCount := len(t.core.Membership().Members()) / 2
	if len(excesses) < peerCount {
		return
	}
	slices.Sort(excesses)
	var sum time.Duration
	for _, excess := range excesses[:peerCount] {
		sum += excess
	}
	t.responseDelay = sum / time.Duration(peerCount)
}

// updateResponsiveness reports that this member is too unresponsive to lead. Without a WAN, members often share their cores, and none is.
func (t *Tracker) updateResponsiveness() (isUnresponsive bool) {
	state, isSlow := &t.responsiveness, t.availability == wire.AvailabilitySlow
	if leader := t.core.Leader(); leader != state.leader {
		if state.leader == t.self && isSlow || t.GetPeer(state.leader).Heartbeat.Availability == wire.AvailabilitySlow {
			state.holdDown.RecordFailure(t.now)
		}
		state.leader = leader
	}
	margin := unresponsiveMargin
	if isSlow {
		margin /= 4 // or a quiet moment would bring the leader back
	}
	fasterCount := t.CountLivePeers(func(peer *Peer) bool { return peer.Heartbeat.ResponseDelay < (t.responseDelay-margin)/2 })
	if fasterCount+1 < t.core.Membership().QuorumSize() || t.measured.IsSingleSite || state.leader == t.self && !state.holdDown.IsOver(t.now) {
		state.usualAt = t.now
	}
	return t.now-state.usualAt > unresponsivePeriod
}
