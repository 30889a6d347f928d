package peers

import (
	"slices"
	"time"
)

// A heartbeat waits in the same queues as a vote or a cut: for a core, the network interface and the consensus
// goroutine. So the excess of a member's round trips over their minimum shows how fast it would relay.
const (
	// excessPeriod is the time constant of the moving average. It is no count of samples, since idle members send fewer heartbeats.
	excessPeriod = 700 * time.Millisecond
	// maxExcessRoundTrip caps one sample, so that a single pause is soon forgotten.
	maxExcessRoundTrip = 50 * time.Millisecond
)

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
