package replica

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/internal/ordering"
	"github.com/bulwark-council/bulwark/internal/peers"
)

// GetLag returns by how much a message waits longer at this member than at the median one, so a load that slows all members raises
// nobody's. It is peers.MaxDelay while the member is behind by more than the blocks that a leader has in flight.
func (r *Replica) GetLag() time.Duration {
	if r.core.IsSuspended() || r.core.CertifiedHeight() > r.core.Tip().Height+ordering.CutWindow {
		return peers.MaxDelay
	}
	var buffer [64]time.Duration
	own := r.peers.GetResponseDelay()
	delays := append(buffer[:0], own)
	for peer := range r.peers.LivePeers {
		delays = append(delays, max(peer.Heartbeat.ResponseDelay, 0))
	}
	slices.Sort(delays)
	return max(own-delays[len(delays)/2], 0)
}
