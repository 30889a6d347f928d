package peers

import "time"

const (
	// IdleHeartbeatInterval is the longest time between two heartbeats of two idle members.
	// Each empty block changes their positions, and so causes heartbeats, before it ends.
	IdleHeartbeatInterval = IdleBlockInterval + 3*HeartbeatInterval/2
	// idleDelay is the time without work after which a member is idle.
	idleDelay = 2 * time.Second
)

// UpdateIdleness decides whether this member is idle: for idleDelay it has followed a live leader, and has
// seen no new entry and no hasWork, which covers inputs and a complaint of its own.
// The leader is never idle, so its silence always counts.
//
// The silence of an idle peer counts from the moment at which this member gets work. So a peer
// that stopped earlier is noticed as soon as one that stops at that moment.
func (t *Tracker) UpdateIdleness(hasWork bool) (isIdle bool) {
	if t.isIdle {
		for _, member := range t.core.Membership().Members() {
			if peer := t.GetPeer(member.ID); peer.Heartbeat.IsIdle {
				peer.IdleAt = min(t.now, peer.HeardAt+IdleHeartbeatInterval)
			}
		}
	}
	leader, logSize := t.GetPeer(t.core.Leader()), t.core.Tip().LogSize
	if hasWork || logSize != t.busyLogSize || !t.core.IsVoting() || !t.core.HasViewCommitted() || !t.IsLiveVoter(leader) {
		t.busyAt, t.busyLogSize = t.now, logSize
	}
	t.isIdle = t.now-t.busyAt >= idleDelay
	return t.isIdle
}

// IsIdle returns the last result of UpdateIdleness.
func (t *Tracker) IsIdle() bool { return t.isIdle }

// GetSilence returns the time for which a peer has owed a heartbeat.
func (t *Tracker) GetSilence(peer *Peer) time.Duration {
	return t.now - max(peer.HeardAt, peer.IdleAt)
}
