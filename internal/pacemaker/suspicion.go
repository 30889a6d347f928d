package pacemaker

import (
	"cmp"
	"time"
)

// The time for which timed inputs are overdue adds up to a complaint at twice Timeouts.Late. The total
// drains by 1/overdueDrainRatio of the other time, so a leader cannot escape by being slow only most of the time.
const overdueDrainRatio = 20

// Verdict is how the leader is doing on the timed inputs.
type Verdict struct {
	// IsSlow reports that one has waited for half of Timeouts.Late, of which a relay may be the cause.
	IsSlow bool
	// IsOverdue and IsLate report that one has waited beyond that timeout and its extensions.
	IsOverdue, IsLate bool
}

// Observation is what the rest of a member knows about the leader.
type Observation struct {
	Verdict
	// IsSaturated reports a load under which a leader is slow wherever it is.
	HasRequests, IsSaturated bool
	// ExpiredArrivedAt is the arrival of the next block, if that is too old to get more votes, or 0.
	ExpiredArrivedAt time.Duration
}

// CheckLeader raises or withdraws this member's own complaint.
func (p *Pacemaker) CheckLeader(watch Watch, observed Observation) {
	if observed.IsOverdue && !p.isStarting() {
		p.tenure.overdueTotal = min(p.tenure.overdueTotal+watch.elapsed, p.getOverdueLimit()+TickInterval)
	} else {
		p.tenure.overdueTotal = max(p.tenure.overdueTotal-watch.elapsed/overdueDrainRatio, 0)
	}
	var target uint64
	cause := p.findComplaintCause(watch, observed)
	if cause != "" {
		target = p.chooseTargetView()
	} else {
		target = p.findHandoverView(observed.IsSaturated)
	}
	p.tenure.isHandingOver = cause == "" && target != 0 && p.tenure.isProven
	if target != 0 && p.ownTarget == 0 {
		p.logger.Info("asking for another leader", "view", p.core.View(), "leader", p.core.Leader(), "cause", cmp.Or(cause, "handover"),
			"target_view", target, "delay", p.timeouts.Delay.String(), "peak_delay", p.timeouts.PeakDelay.String())
	}
	p.hasNewComplaints = p.hasNewComplaints || target != 0 || p.ownTarget != 0 || p.target != 0
	p.ownTarget = target
}

// isStarting reports that no time counts against the leader yet. When all start together, it and a quorum need time to finish.
func (p *Pacemaker) isStarting() bool {
	return p.committedAt < p.votingSince && p.now < p.votingSince+provenPeriod && !p.isViewBlocked()
}

func (p *Pacemaker) getOverdueLimit() time.Duration { return 2 * p.timeouts.Late }

// findComplaintCause returns why this member suspects its leader, or "".
func (p *Pacemaker) findComplaintCause(watch Watch, observed Observation) string {
	timeouts := &p.timeouts
	commitTimeout, waitedFrom := timeouts.Delay+timeouts.Late+min(timeouts.Extension, timeouts.MaxExcuse), p.tenure.startedAt
	if watch.HasLaggingVoter {
		commitTimeout += timeouts.Late
	}
	if p.tenure.hasCommitted {
		commitTimeout, waitedFrom = commitTimeout+IdleBlockInterval, p.committedAt
	}
	switch {
	case !p.core.IsVoting():
		return ""
	case p.core.IsAccused(p.core.Leader()):
		return "leader has equivocated"
	case p.core.HasInvalidProposal():
		return "leader proposed an invalid block"
	case p.tenure.isReplaced:
		return "leader was replaced in the previous epoch"
	case observed.ExpiredArrivedAt != 0 && p.now-max(observed.ExpiredArrivedAt, p.committedAt, watch.Since) > HeartbeatInterval:
		// As after an outage. The leader may not replace its proposal, so only a new view can go on.
		return "proposal has expired"
	case p.isStarting():
		return ""
	case observed.HasRequests && p.isLeaderUnreachable(watch):
		return "leader is unreachable"
	case observed.IsLate:
		return "a timed request is late"
	case p.tenure.overdueTotal >= p.getOverdueLimit():
		return "timed requests are often overdue"
	case watch.Until-max(waitedFrom, watch.Since) > commitTimeout:
		return "no block was committed"
	}
	return ""
}

// isLeaderUnreachable reports that the leader is silent, which shows a crash sooner than a
// timed input does. A member that gets its blocks does not complain about its own link.
func (p *Pacemaker) isLeaderUnreachable(watch Watch) bool {
	leader := p.GetPeer(p.core.Leader())
	timeout := p.timeouts.silence
	if !leader.IsConnected {
		timeout = p.timeouts.Reply
	}
	// A committed block that arrived well after the last heartbeat shows that only the link
	// is down. The time of its commit does not: a dead leader's last blocks can be slow.
	isLinkFault := p.blockArrivedAt > leader.votingAt+p.timeouts.silence
	return leader.ID != p.self && !isLinkFault && p.now-max(p.blockArrivedAt, watch.Since, leader.votingAt) > timeout
}
