package pacemaker

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// A handover is a view change away from a leader that has done nothing wrong: it is stopping, it
// has become slow, or the governed order prefers another site. The order selects the target view.

// A member is slow once its round trips or its two WAL writes have taken slowMargin more than usual for provenPeriod.
const slowMargin = 20 * time.Millisecond

// siteRecord is what a member has seen of one site's fitness to lead. A site takes over once it has been
// available for provenPeriod and its hold-down, since it may hold the Byzantine members.
type siteRecord struct {
	// unavailableAt is when the site last had no member that could lead, or a leader there last failed.
	unavailableAt time.Duration
	holdDown      HoldDown
}

// Standing returns what this member's heartbeats say about its fitness to lead.
func (p *Pacemaker) Standing() wire.Standing { return p.standing }

// Resign announces that this member is about to stop.
func (p *Pacemaker) Resign() { p.standing = wire.StandingStopping }

// updateStanding decides whether this member is slow. It takes a quorum's round trips or
// disks to show that, so Byzantine members cannot make a leader resign.
func (p *Pacemaker) updateStanding() {
	membership := p.core.Membership()
	_, writeDelay, _ := p.processing.report(p.now)
	margin := slowMargin / 2
	if p.standing == wire.StandingSlow {
		margin /= 2 // or a few lucky writes of a slow disk would bring the leader back
	}
	fasterDiskCount := p.CountLivePeers(func(peer *Peer) bool { return peer.Heartbeat.WriteDelay < writeDelay-margin })
	if fasterDiskCount+1 < membership.QuorumSize() {
		p.usualWriteAt = p.now
	}
	distantCount := p.CountLivePeers(func(peer *Peer) bool { return p.now-peer.usualRoundTripAt > provenPeriod })
	switch {
	case p.standing == wire.StandingStopping:
	case p.now-p.usualWriteAt > provenPeriod || distantCount+1 >= membership.QuorumSize():
		p.standing = wire.StandingSlow
	default:
		p.standing = wire.StandingAvailable
	}
}

// isResigning reports that the leader is stopping, or is slow while most others are not. The wait
// lets a slowdown of the whole network show at the other members too.
func (p *Pacemaker) isResigning(leader *Peer, isSaturated bool) bool {
	slowCount := p.CountLivePeers(func(peer *Peer) bool { return peer.Heartbeat.Standing == wire.StandingSlow })
	return leader.Heartbeat.Standing == wire.StandingStopping ||
		leader.Heartbeat.Standing == wire.StandingSlow && !isSaturated && p.now-leader.availableAt > provenPeriod/4 && slowCount <= p.core.Membership().FaultLimit()
}

// offersToLead is canLead for a handover, which also avoids slow members.
func (p *Pacemaker) offersToLead(id certificate.MemberID) bool {
	if id == p.self {
		return p.canLead(id) && p.standing == wire.StandingAvailable
	}
	return p.canLead(id) && p.GetPeer(id).Heartbeat.Standing == wire.StandingAvailable
}

func (p *Pacemaker) getSite(id certificate.MemberID) string {
	member, _ := p.core.Membership().Find(id)
	return member.Site
}

// updateSites tracks the availability of the sites in the governed order.
func (p *Pacemaker) updateSites() {
	members := p.core.Membership().Members()
	for _, site := range p.getLeaderOrder() {
		record, isKnown := p.sites[site]
		if !isKnown || !slices.ContainsFunc(members, func(member certificate.Member) bool { return member.Site == site && p.offersToLead(member.ID) }) {
			record.unavailableAt = p.now
			p.sites[site] = record
		}
	}
}

// recordFailure lengthens the hold-down of the site of a leader that was replaced without a handover.
func (p *Pacemaker) recordFailure(leader certificate.MemberID) {
	site := p.getSite(leader)
	record := p.sites[site]
	record.unavailableAt = p.now
	record.holdDown.RecordFailure(p.now)
	p.sites[site] = record
}

// findPreferredSite returns the first site of the governed order that has served its hold-down, or "".
// The leader's own site needs none, but if the leader resigns it needs another member that offers to lead.
func (p *Pacemaker) findPreferredSite(isResigning bool) string {
	for _, site := range p.getLeaderOrder() {
		record := p.sites[site]
		isOwn := site == p.getSite(p.core.Leader()) && (!isResigning || record.unavailableAt < p.now)
		if isOwn || p.now-record.unavailableAt >= provenPeriod+record.holdDown.Duration() {
			return site
		}
	}
	return ""
}

// findHandoverView returns the view to hand over to, or 0. Only a leader that has proved itself hands over to the
// preferred site. After any other the views go on in sequence, or one site's Byzantine members could take turns for ever.
func (p *Pacemaker) findHandoverView(isSaturated bool) uint64 {
	isResigning, site := p.isResigning(p.GetPeer(p.core.Leader()), isSaturated), ""
	if p.tenure.isProven {
		site = p.findPreferredSite(isResigning)
	}
	if !p.core.IsVoting() || !isResigning && (site == "" || site == p.getSite(p.core.Leader())) {
		return 0
	}
	if site == "" {
		return p.findView(p.core.View()+1, p.canLead)
	}
	return p.findView(p.core.View()+1, func(id certificate.MemberID) bool { return p.offersToLead(id) && p.getSite(id) == site })
}

// ChooseFirstLeader returns the leader of the council's first view: the lowest ID at the first site of order.
func ChooseFirstLeader(membership *certificate.Membership, order []string) certificate.MemberID {
	members := membership.Members()
	index := slices.IndexFunc(members, func(member certificate.Member) bool { return len(order) > 0 && member.Site == order[0] })
	return members[max(index, 0)].ID
}
