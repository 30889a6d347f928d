package pacemaker

import "time"

const (
	// IdleHeartbeatInterval is the longest time between two heartbeats of two idle members.
	// Each empty block changes their positions, and so causes heartbeats, before it ends.
	IdleHeartbeatInterval = IdleBlockInterval + 3*HeartbeatInterval/2
	// idleDelay is the time without work after which a member is idle.
	idleDelay = 2 * time.Second
)

// UpdateIdleness decides whether this member is idle: for idleDelay it has followed a live leader, and has
// seen no input, new entry or complaint of its own. The leader is never idle, so its silence always counts.
//
// The silence of an idle peer counts from the moment at which this member gets work. So a peer
// that stopped earlier is noticed as soon as one that stops at that moment.
func (p *Pacemaker) UpdateIdleness(hasWork bool) (isIdle bool) {
	if p.isIdle {
		for _, member := range p.core.Membership().Members() {
			if peer := p.GetPeer(member.ID); peer.Heartbeat.IsIdle {
				peer.excusedAt = min(p.now, peer.HeardAt+IdleHeartbeatInterval)
			}
		}
	}
	leader, logSize := p.GetPeer(p.core.Leader()), p.core.Tip().LogSize
	if hasWork || logSize != p.busyLogSize || p.target != 0 || !p.core.IsVoting() || !p.core.HasViewCommitted() || !p.IsLiveVoter(leader) {
		p.busyAt, p.busyLogSize = p.now, logSize
	}
	p.isIdle = p.now-p.busyAt >= idleDelay
	return p.isIdle
}

// IsIdle returns the last result of UpdateIdleness.
func (p *Pacemaker) IsIdle() bool { return p.isIdle }

// getSilence returns the time for which a peer has owed a heartbeat.
func (p *Pacemaker) getSilence(peer *Peer) time.Duration {
	return p.now - max(peer.HeardAt, peer.excusedAt)
}
