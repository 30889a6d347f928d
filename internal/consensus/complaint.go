package consensus

import "slices"

// A complaint is a heartbeat whose target view is above the sender's view. It
// does not stop the sender from voting, and it ends when its cause does.

// followComplaints echoes a complaint that an honest member must share, and
// enters the view that a quorum asks for.
func (r *Replica) followComplaints() {
	if !r.monitor.hasNewComplaints {
		return
	}
	r.monitor.hasNewComplaints = false
	// A member that has left this view counts as asking for the one that it is in.
	var accusing, requested []uint64
	for _, member := range r.epoch.membership.Members() {
		peer := r.getPeer(member.ID)
		target := max(peer.heartbeat.View, peer.heartbeat.TargetView)
		if member.ID == r.self || !r.isLive(peer) || peer.heartbeat.Epoch != r.epoch.number || target <= r.view.number {
			continue
		}
		requested = append(requested, target)
		if peer.heartbeat.View >= r.view.number {
			accusing = append(accusing, target)
		}
	}
	var target uint64
	if r.isVoting() {
		echoed := findHighest(append(accusing, r.monitor.ownTarget), r.epoch.membership.FaultLimit()+1)
		target = max(r.monitor.ownTarget, echoed)
	}
	if target != r.monitor.target {
		r.monitor.target = target
		r.nextHeartbeatAt = r.now
	}
	if view := findHighest(append(requested, target), r.epoch.membership.QuorumSize()); view > r.view.number {
		r.enterView(view)
		r.monitor.hasNewComplaints = true
	}
}

// findHighest returns the rank-th highest of values, or 0 if there are fewer.
// It sorts values.
func findHighest(values []uint64, rank int) uint64 {
	if len(values) < rank {
		return 0
	}
	slices.Sort(values)
	return values[len(values)-rank]
}

// chooseTargetView returns the next view whose leader looks usable, so that a
// run of dead leaders costs one view change. A member that cannot reach a
// quorum cannot determine that, and asks for the next view.
func (r *Replica) chooseTargetView() uint64 {
	if r.countLivePeers()+1 >= r.epoch.membership.QuorumSize() {
		for offset := range uint64(len(r.epoch.leaders)) {
			view := r.view.number + 1 + offset
			if leader := r.getPeer(r.epoch.leaderOf(view)); leader.id == r.self && !leader.isConvicted || r.isDependable(leader) {
				return view
			}
		}
	}
	return r.view.number + 1
}
