package peers

import "time"

// GetWriteStart returns the start of the WAL batch in flight, or 0 if there is none.
func (t *Tracker) GetWriteStart() time.Duration { return t.processing.writingSince }

// ListReachablePeers returns the other members that are connected and have owed no heartbeat for longer than timeout.
func (t *Tracker) ListReachablePeers(timeout time.Duration) (reachable []*Peer) {
	for _, member := range t.core.Membership().Members() {
		if peer := t.GetPeer(member.ID); member.ID != t.self && peer.IsConnected && peer.HeardAt != 0 && t.GetSilence(peer) <= timeout {
			reachable = append(reachable, peer)
		}
	}
	return reachable
}
