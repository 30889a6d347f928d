package consensus

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/routing"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// A leader sends one copy of a proposal to each other site, whose relay passes
// it on. The leader receives every vote, so it is the one to notice a member
// that lacks a proposal, and then sends it directly.

// relayedProposal is a proposal of this leader that went through relays.
type relayedProposal struct {
	// proposal.Relayed lists the members that have had no direct copy.
	proposal wire.Proposal
	sentAt   time.Duration
}

// sendProposal sends this leader's released proposal to every member.
func (r *Replica) sendProposal(released *wire.Proposal) {
	proposal := &wire.Proposal{Vote: released.Vote, Block: released.Block}
	mayRelay := r.view.hasCommitted && r.findReleasedInView(&proposal.Vote) != nil &&
		routing.IsWorthRelaying(proposal.Block.EncodedSize(), r.monitor.isSingleSite)
	self, _ := r.epoch.membership.Find(r.self)
	var recipients []certificate.MemberID
	for _, member := range r.epoch.membership.Members() {
		switch {
		case member.ID == r.self:
		case mayRelay && member.Site != self.Site && r.hasUsableRelay(r.getPeer(member.ID)):
			proposal.Relayed = append(proposal.Relayed, member.ID)
		default:
			recipients = append(recipients, member.ID)
		}
	}
	if len(proposal.Relayed) == 0 {
		r.host.Broadcast(proposal)
		return
	}
	r.host.Multicast(recipients, proposal)
	r.view.relayedProposals = append(r.view.relayedProposals, relayedProposal{*proposal, r.now})
}

// hasUsableRelay reports whether a member names a relay that gets proposals directly.
func (r *Replica) hasUsableRelay(member *peer) bool {
	route := member.heartbeat.Route
	if !route.HasRelay || route.Relay == r.self || r.epoch.positions[route.Relay] < 0 || !r.isLiveVoter(member) {
		return false
	}
	relay := r.getPeer(route.Relay)
	return r.isDependable(relay) && !relay.heartbeat.Route.HasRelay
}

// relayProposal passes a proposal on to the members that expect it from this one.
// Its vote is verified, but its entries may yet be wrong.
func (r *Replica) relayProposal(sender *peer, proposal *wire.Proposal) {
	vote := &proposal.Vote
	if sender.id != r.view.leader || vote.View != r.view.number || vote.Height <= r.view.relayedHeight {
		return
	}
	r.view.relayedHeight = vote.Height
	r.sendToRoutes(&wire.Proposal{Vote: *vote, Block: proposal.Block}, func(peer *peer) bool {
		return peer.heartbeat.Route.UsesRelay(r.self) && slices.Contains(proposal.Relayed, peer.id)
	})
}

// bypassLateRelays sends each relayed proposal to the members that have not voted
// for it in time. One that finds itself in Relayed then drops its relay.
func (r *Replica) bypassLateRelays() {
	for len(r.view.relayedProposals) > 0 && r.now-r.view.relayedProposals[0].sentAt > r.monitor.relayTimeout {
		proposal := r.view.relayedProposals[0].proposal
		r.view.relayedProposals[0] = relayedProposal{}
		r.view.relayedProposals = r.view.relayedProposals[1:]
		late := slices.DeleteFunc(slices.Clone(proposal.Relayed), func(id certificate.MemberID) bool {
			return r.getPeer(id).hasPrepared(&proposal.Vote)
		})
		r.host.Multicast(late, &proposal)
	}
}

// resendRelayedProposals sends a member that changed its route what its former
// relay may not pass on.
func (r *Replica) resendRelayedProposals(member *peer) {
	for i := range r.view.relayedProposals {
		proposal := &r.view.relayedProposals[i].proposal
		if index := slices.Index(proposal.Relayed, member.id); index >= 0 && !member.hasPrepared(&proposal.Vote) {
			proposal.Relayed = slices.Concat(proposal.Relayed[:index], proposal.Relayed[index+1:])
			r.host.Send(member.id, &wire.Proposal{Vote: proposal.Vote, Block: proposal.Block})
		}
	}
}

// hasPrepared reports whether the peer claims a prepare vote at or above proposal.
func (p *peer) hasPrepared(proposal *certificate.SignedStatement) bool {
	return p.highest[certificate.KindPrepare].Rank().Compare(proposal.Rank()) >= 0
}

// dropRelay stops using id as relay, if it is the current one.
func (r *Replica) dropRelay(id certificate.MemberID) {
	if r.relays.Route().UsesRelay(id) {
		r.relays.BanRelay(r.now)
		r.updateRoute()
	}
}
