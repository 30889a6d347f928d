package peers

import (
	"slices"
	"time"
)

// A heartbeat waits in the same queues as a vote or a cut: for a core, the network interface and the consensus
// goroutine. So the excess of a member's round trips over their minimum shows how fast it would relay or lead.
const (
	// excessSampleCount is the length of the moving average, which is 0.8 s of heartbeats.
	excessSampleCount = 8
	// maxExcessRoundTrip caps one sample, so that a single pause is soon forgotten.
	maxExcessRoundTrip = 50 * time.Millisecond
)

// GetResponseDelay returns the mean excess of this member's round trips to the quorum for which that is lowest.
// Byzantine members are too few to raise it above the highest excess of a round trip to an honest one.
func (t *Tracker) GetResponseDelay() time.Duration { return t.responseDelay }

func (t *Tracker) updateResponseDelay() {
	var buffer [64]time.Duration
	excesses := buffer[:0]
	for peer := range t.LivePeers {
		excesses = append(excesses, peer.excessRoundTrip)
	}
	peerCount := t.core.Membership().QuorumSize() - 1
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
