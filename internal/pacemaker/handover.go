package pacemaker

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// A handover is a view change away from a leader that has done nothing wrong: it is stopping, it has become
// slow, restarts have fenced its view, or the governed order prefers another site. The order selects the target view.

// siteRecord is what a member has seen of one site's fitness to lead. A site takes over once it has been
// available for peers.ProvenPeriod and its hold-down, since it may hold the Byzantine members.
type siteRecord struct {
	// unavailableAt is when the site last had no member that could lead, or a leader there last failed.
	unavailableAt time.Duration
	holdDown      peers.HoldDown
}

// isResigning reports that the leader is stopping, or is slow while most others are not. The wait
// lets a slowdown of the whole network show at the other members too. Under a load or a shortage of CPU, any successor would be as slow.
func (p *Pacemaker) isResigning(leader *peers.Peer, isBusy bool) bool {
	slowCount := p.peers.CountLivePeers(func(peer *peers.Peer) bool { return peer.Heartbeat.Availability == wire.AvailabilitySlow })
	isLoaded := isBusy || p.peers.HasCPUShortage()
	return leader.Heartbeat.Availability == wire.AvailabilityStopping ||
		leader.Heartbeat.Availability == wire.AvailabilitySlow && !isLoaded && p.now-leader.AvailableAt > peers.ProvenPeriod/4 && slowCount <= p.core.Membership().FaultLimit()
}

// offersToLead is canLead for a handover, which also avoids slow members.
func (p *Pacemaker) offersToLead(id certificate.MemberID) bool {
	if id == p.self {
		return p.canLead(id) && p.peers.Availability() == wire.AvailabilityAvailable
	}
	return p.canLead(id) && p.peers.GetPeer(id).Heartbeat.Availability == wire.AvailabilityAvailable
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
		if isOwn || p.now-record.unavailableAt >= peers.ProvenPeriod+record.holdDown.Duration() {
			return site
		}
	}
	return ""
}

// findHandoverView returns the view to hand over to, or 0. Only a leader that has proved itself hands over to the
// preferred site. After any other the views go on in sequence, or one site's Byzantine members could take turns for ever.
func (p *Pacemaker) findHandoverView(watch Watch, observed Observation) uint64 {
	isResigning := p.isResigning(p.peers.GetPeer(p.core.Leader()), observed.IsBusy) || p.isViewFenced(watch, observed)
	var site string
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
