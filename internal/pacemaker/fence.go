package pacemaker

import "github.com/bulwark-council/bulwark/internal/wire"

// isViewFenced reports that restarts may have left the view without a leader or a quorum that signs prepare votes, and that a quorum
// could sign them in the next view. A follower's fence may be false, so it counts only while nothing is committed. It then counts however
// many others say that they vote, since f of those may not. After f + 1 failed views in a row the usual timeouts apply, with their backoff.
func (p *Pacemaker) isViewFenced(watch Watch, observed Observation) bool {
	var voterCount int
	var isAnyFenced, isLeaderFenced bool
	for _, member := range p.core.Membership().Members() {
		isVoter, isFenced := p.core.IsVoting(), p.core.GetFence() != 0
		if member.ID != p.self {
			peer := p.peers.GetPeer(member.ID)
			isVoter = p.peers.IsLiveVoter(peer)
			isFenced = isVoter && p.isFencedInView(&peer.Heartbeat)
		}
		if isVoter {
			voterCount++
		}
		isAnyFenced = isAnyFenced || isFenced
		isLeaderFenced = isLeaderFenced || isFenced && member.ID == p.core.Leader()
	}
	hasQuorum := voterCount >= p.core.Membership().QuorumSize()
	return p.getBackoffShift() == 0 && hasQuorum && (isLeaderFenced || isAnyFenced && p.isStalled(watch, observed))
}

// isStalled reports that a block has waited beyond the leader's deadline, or that none has come for this member's own fence.
func (p *Pacemaker) isStalled(watch Watch, observed Observation) bool {
	since := observed.NextArrivedAt
	if since == 0 && p.core.GetFence() != 0 && p.committedAt <= p.votingSince {
		since = p.votingSince
	}
	timeout := p.timeouts.Late + p.timeouts.Extension + observed.BuildTime
	// Byzantine members that a quorum needs could release their votes for one block in each timeout.
	isDelayed := watch.Until-since > 2*timeout && !observed.IsBusy && !p.peers.HasCPUShortage()
	return since != 0 && (watch.Until-max(since, p.committedAt) > timeout || isDelayed)
}

func (p *Pacemaker) isFencedInView(heartbeat *wire.Heartbeat) bool {
	return heartbeat.Fence != 0 && heartbeat.Epoch == p.core.Epoch() && heartbeat.View == p.core.View()
}
