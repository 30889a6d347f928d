package consensus

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/clock"
)

const (
	// startupGrace lets the leader and a quorum finish starting when all start together.
	startupGrace = 2 * time.Second
	// overdueLimit is how long timed requests may be overdue, in total, before a
	// complaint. The total drains by 1/overdueDrainRatio of the time not overdue,
	// so a leader cannot escape by being slow only most of the time.
	overdueLimit      = 500 * time.Millisecond
	overdueDrainRatio = 20
	// f Byzantine members need one honest complaint to replace a leader. So each further
	// complaint about a working leader within backoffPeriod doubles overdueLimit.
	backoffPeriod   = 30 * time.Second
	maxBackoffShift = 4
	// pauseThreshold is a gap between two ticks that shows that this process did
	// not run, so that the silence it saw was its own.
	pauseThreshold = 2 * heartbeatInterval
)

// monitorState decides when this member suspects its leader.
type monitorState struct {
	// ownTarget is the view that this member asks for on its own grounds, and
	// target the one that it announces, including echoes. 0 means no complaint.
	ownTarget, target uint64
	hasNewComplaints  bool

	// watchingSince is when this member last started to run, vote and hear a quorum,
	// and lastWatchedAt when it last did.
	watchingSince time.Duration
	lastWatchedAt time.Duration
	lastCheckAt   time.Duration
	lastCommitAt  time.Duration
	// failedViewCount counts consecutive views that committed nothing.
	failedViewCount int

	overdueTotal           time.Duration
	overdueComplaintCount  int
	lastOverdueComplaintAt time.Duration

	timeouts
	processing
}

func (r *Replica) resetMonitor() {
	r.monitor.watchingSince, r.monitor.lastCheckAt, r.monitor.overdueTotal = r.now, r.now, 0
}

// changeLeader gives a new leader a clean record and this member's requests.
func (r *Replica) changeLeader() {
	r.monitor.overdueTotal = 0
	r.startDrain()
	r.restartRequests()
}

func (r *Replica) noteCommit(qc *certificate.QC) {
	r.monitor.lastCommitAt = r.now
	r.updateCongestion()
	// Voting on the base again is not progress: a mute leader can do that much.
	base, _ := r.findBase()
	if qc.View == r.view.number && qc.Height > base.Height && !r.view.hasCommitted {
		r.view.hasCommitted = true
		r.monitor.failedViewCount = 0
		if r.view.number > 0 {
			r.installedViewCount++
		}
	}
}

// checkLeader raises or withdraws this member's own complaint.
func (r *Replica) checkLeader() {
	monitor := &r.monitor
	elapsed := r.now - monitor.lastCheckAt
	monitor.lastCheckAt = r.now
	if elapsed > pauseThreshold || !r.isVoting() || !r.isQuorumHeard() {
		monitor.watchingSince, elapsed = r.now, 0
		if r.now-monitor.lastWatchedAt > stallThreshold {
			r.startDrain()
		}
	} else {
		monitor.lastWatchedAt = r.now
	}
	r.accumulateOverdueTime(elapsed)

	var target uint64
	if cause := r.findComplaintCause(); cause != "" {
		target = r.chooseTargetView()
		if monitor.ownTarget == 0 {
			r.logger.Info("complaining about the leader", "view", r.view.number, "leader", r.view.leader, "cause", cause, "target_view", target,
				"quorum_delay", monitor.quorumDelay.String(), "pending_count", r.requests.pending.Len())
			if cause == causeOverdue {
				monitor.overdueComplaintCount++
				monitor.lastOverdueComplaintAt = r.now
			}
		}
	}
	if target != 0 || monitor.ownTarget != 0 || monitor.target != 0 {
		monitor.hasNewComplaints = true
	}
	monitor.ownTarget = target
}

// isQuorumHeard reports that a quorum's heartbeats arrive on time. While they do not,
// as in a partition or a congested network, no leader could commit, so none is timed.
func (r *Replica) isQuorumHeard() bool {
	count := 1
	for peer := range r.livePeers {
		if r.now-peer.lastHeardAt <= r.monitor.silenceTimeout*3/4 {
			count++
		}
	}
	return count >= r.epoch.membership.QuorumSize()
}

// accumulateOverdueTime updates the total time for which the oldest timed
// request has waited longer than a correct leader needs.
func (r *Replica) accumulateOverdueTime(elapsed time.Duration) {
	monitor := &r.monitor
	if r.now > monitor.lastOverdueComplaintAt+backoffPeriod {
		monitor.overdueComplaintCount = 0
	}
	if excess := max(r.measureOverdueExcess(), r.measureOmissionExcess()); excess > 0 {
		monitor.overdueTotal += min(elapsed, excess)
		// A relay that stays inside its own timeout can make a correct leader late.
		if monitor.overdueTotal >= r.getOverdueLimit()/2 {
			r.dropRelay(r.relays.Route().Relay)
		}
	} else {
		monitor.overdueTotal -= elapsed / overdueDrainRatio
	}
	monitor.overdueTotal = min(max(monitor.overdueTotal, 0), r.getOverdueLimit()+tickInterval)
}

func (r *Replica) getOverdueLimit() time.Duration {
	shift := r.monitor.overdueComplaintCount
	if r.monitor.ownTarget != 0 {
		shift-- // the standing complaint does not raise its own limit
	}
	return overdueLimit << min(max(shift-1, 0), maxBackoffShift)
}

const causeOverdue = "timed requests are overdue"

// findComplaintCause returns why this member suspects its leader, or "".
func (r *Replica) findComplaintCause() string {
	monitor, leader := &r.monitor, r.getPeer(r.view.leader)
	isBlocked := r.isViewBlocked()
	switch {
	case !r.isVoting():
		return ""
	case leader.isConvicted:
		return "leader is convicted"
	case r.hasExpiredProposal():
		return "proposal has expired"
	case !isBlocked && monitor.lastCommitAt < r.recovery.votingSince && r.now < r.recovery.votingSince+startupGrace:
		return ""
	}
	viewTimeout := monitor.viewTimeout
	if !isBlocked {
		viewTimeout <<= r.getBackoffShift()
	}
	waitedInView := r.now - max(r.view.enteredAt, monitor.watchingSince)
	waitedForCommit := r.now - max(monitor.lastCommitAt, monitor.watchingSince)
	switch {
	case r.isLeaderUnreachable(leader):
		return "leader is unreachable"
	case !r.view.hasCommitted && waitedInView > viewTimeout:
		return "view has committed nothing"
	case r.view.hasCommitted && waitedForCommit > time.Second+viewTimeout:
		return "no block was committed"
	case r.view.hasCommitted && monitor.overdueTotal >= r.getOverdueLimit():
		return causeOverdue
	}
	return ""
}

// getBackoffShift counts the doublings of the view timeout. One per view would turn f bad leaders
// into minutes. Only f+1 failed views in a row show that the timeout itself is too short.
func (r *Replica) getBackoffShift() int {
	return min(r.monitor.failedViewCount/(r.epoch.membership.FaultLimit()+1), maxBackoffShift)
}

// isViewBlocked reports that a longer timeout would not help the view: this member cannot
// vote for its next proposal, or the live members that neither complain nor have left are
// fewer than a quorum. startupGrace and the backoff then do not apply, but the base timeouts do.
func (r *Replica) isViewBlocked() bool {
	// A late heartbeat is a sign of the slow network for which the backoff exists.
	remainingCount, silenceTimeout := 1, r.monitor.silenceTimeout<<r.getBackoffShift()
	for _, member := range r.epoch.membership.Members() {
		peer := r.getPeer(member.ID)
		isSilent := peer.lastHeardAt == 0 || r.now-peer.lastHeardAt > silenceTimeout
		isLeaving := peer.heartbeat.Epoch == r.epoch.number && max(peer.heartbeat.View, peer.heartbeat.TargetView) > r.view.number
		if member.ID != r.self && !isSilent && !isLeaving {
			remainingCount++
		}
	}
	return r.view.hasUntimelyProposal || remainingCount < r.epoch.membership.QuorumSize()
}

// hasExpiredProposal reports that the next block is too old for the votes that it
// lacks, as after an outage. Its leader may not replace it, so only a new view can go on.
func (r *Replica) hasExpiredProposal() bool {
	// The outage may have inflated commitTimeout.
	timeout := min(r.monitor.commitTimeout, heartbeatInterval)
	if !r.view.hasCommitted || r.now-max(r.monitor.lastCommitAt, r.monitor.watchingSince) <= timeout {
		return false
	}
	for _, node := range r.tree.nodes {
		if block := node.block; block.Parent == r.tree.root.hash && block.Proposer == r.view.leader &&
			block.Time < r.councilTime().Add(-clock.MaxSkew) && r.now-node.arrivedAt > timeout {
			return true
		}
	}
	return false
}

// isLeaderUnreachable reports that the leader is silent while work waits. A
// member whose requests are committed does not complain about its own link.
func (r *Replica) isLeaderUnreachable(leader *peer) bool {
	if leader.id == r.self || r.requests.pending.Len() == 0 {
		return false
	}
	timeout := r.monitor.silenceTimeout
	if !leader.isConnected {
		timeout = r.monitor.commitTimeout
	}
	// A committed block that arrived well after the last heartbeat shows that only the link
	// is down. The time of its commit does not: a dead leader's last blocks can be slow.
	arrivedAt := r.tree.root.arrivedAt
	isLinkFault := arrivedAt > leader.lastVotingAt+r.monitor.silenceTimeout
	return !isLinkFault && r.now-max(arrivedAt, r.monitor.watchingSince, leader.lastVotingAt) > timeout
}
