package pacemaker

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// A complaint is a heartbeat whose target view is above the sender's view. It
// does not stop the sender from voting, and it ends when its cause does.

// getRequestedView returns the view that a heartbeat asks for. A member that has left a view asks for the one that it is in.
func getRequestedView(heartbeat *wire.Heartbeat) uint64 {
	return max(heartbeat.View, heartbeat.TargetView)
}

// ObserveHeartbeat reports that heartbeat replaces a peer's previous one.
func (p *Pacemaker) ObserveHeartbeat(previous, heartbeat *wire.Heartbeat) {
	if view := p.core.View(); getRequestedView(heartbeat) > view || getRequestedView(previous) > view {
		p.hasNewComplaints = true
	}
}

// FollowComplaints echoes a complaint that an honest member must share, and enters the view
// that a quorum asks for. It reports whether the peers must be told of a new target or view.
func (p *Pacemaker) FollowComplaints() (hasNews bool) {
	for p.hasNewComplaints {
		p.hasNewComplaints = false
		membership, view := p.core.Membership(), p.core.View()
		var accusing, requested []uint64
		for peer := range p.peers.LivePeers {
			if target := getRequestedView(&peer.Heartbeat); peer.Heartbeat.Epoch == p.core.Epoch() && target > view {
				if requested = append(requested, target); peer.Heartbeat.View >= view {
					accusing = append(accusing, target)
				}
			}
		}
		var target uint64
		if p.core.CanChangeView() {
			target = max(p.ownTarget, findHighest(append(accusing, p.ownTarget), membership.FaultLimit()+1))
		}
		if target > p.ownTarget {
			target = p.skipUnusableLeaders(target)
		}
		hasNews, p.target = hasNews || target != p.target, target
		if next := findHighest(append(requested, target), membership.QuorumSize()); next > view {
			p.core.EnterView(next)
			hasNews = true
		}
	}
	return hasNews
}

// findHighest returns the rank-th highest of values, or 0 if there are fewer. It sorts values.
func findHighest(values []uint64, rank int) uint64 {
	if len(values) < rank {
		return 0
	}
	slices.Sort(values)
	return values[len(values)-rank]
}

// chooseTargetView returns the next view whose leader looks usable, so that a
// run of dead leaders costs one view change.
func (p *Pacemaker) chooseTargetView() uint64 {
	first := p.core.View() + 1
	if p.tenure.isReplaced {
		first = max(first, p.findSuccessorView(&p.tenure))
	}
	return p.skipUnusableLeaders(first)
}

// findSuccessorView returns the first view of replaced.successor in this epoch, or 0 if it is no member.
func (p *Pacemaker) findSuccessorView(replaced *tenure) uint64 {
	return uint64(max(slices.Index(p.core.Leaders(), replaced.successor), 0))
}

// skipUnusableLeaders returns the lowest view from first whose leader satisfies canLead.
// A member that cannot reach a quorum cannot determine that, and gets first.
func (p *Pacemaker) skipUnusableLeaders(first uint64) uint64 {
	if p.peers.CountLivePeers(func(*peers.Peer) bool { return true })+1 < p.core.Membership().QuorumSize() {
		return first
	}
	return max(p.findView(first, p.canLead), first)
}

// findView returns the lowest view from first whose leader satisfies isMatch, or 0.
func (p *Pacemaker) findView(first uint64, isMatch func(certificate.MemberID) bool) uint64 {
	leaders := p.core.Leaders()
	for offset := range uint64(len(leaders)) {
		if isMatch(leaders[(first+offset)%uint64(len(leaders))]) {
			return first + offset
		}
	}
	return 0
}

func (p *Pacemaker) canLead(id certificate.MemberID) bool {
	if id == p.self {
		return p.core.IsVoting() && !p.core.IsAccused(id) && p.peers.Availability() != wire.AvailabilityStopping
	}
	return p.peers.IsDependable(p.peers.GetPeer(id))
}

// OrderLeaders returns the leaders of consecutive views; the order then repeats. It
// interleaves sites, so that losing one skips few views, and starts at first, or at
// the lowest ID if first is not a member.
func OrderLeaders(membership *certificate.Membership, first certificate.MemberID) []certificate.MemberID {
	rankInSite := make(map[certificate.MemberID]int)
	siteSizes := make(map[string]int)
	var leaders []certificate.MemberID
	for _, member := range membership.Members() {
		rankInSite[member.ID] = siteSizes[member.Site]
		siteSizes[member.Site]++
		leaders = append(leaders, member.ID)
	}
	slices.SortStableFunc(leaders, func(a, b certificate.MemberID) int { return rankInSite[a] - rankInSite[b] })
	start := max(0, slices.Index(leaders, first))
	return slices.Concat(leaders[start:], leaders[:start])
}
