package relay

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// A leader sends one copy of a proposal to each other site, whose relay passes
// it on. The leader receives every vote, so it is the one to notice a member
// that lacks a proposal, and then sends it directly.

// minRelayedSize is the size in bytes from which the copies of a block cost
// more than the hop through a relay (journal/vote-routing.md).
const minRelayedSize = 1 << 10

// A relay forwards at most relayByteRate bytes a second after a burst of relayBurstSize. That is
// twice what the capacity needs, and half of what its site reads, so a leader cannot make it look like a flooder.
const relayByteRate, relayBurstSize = 16 << 20, 4 << 20

// relayedProposal is a proposal of this leader that went through relays.
type relayedProposal struct {
	// proposal.Relayed lists the members that have had no direct copy.
	proposal wire.Proposal
	sentAt   time.Duration
}

// SendProposal sends this leader's released proposal to every member. Until a leader
// has committed, its deadline leaves no time for a relay that withholds.
func (r *Router) SendProposal(now time.Duration, released *wire.Proposal) {
	proposal := &wire.Proposal{Vote: released.Vote, Block: released.Block}
	if r.core.IsAwaitingQC(&proposal.Vote) {
		r.selector.awaitQC(now, &proposal.Vote.Statement)
	}
	if r.hasLeaderCommitted() && r.core.IsInView(&proposal.Vote) &&
		!r.peers.Measurements().IsSingleSite && proposal.Block.EncodedSize() >= minRelayedSize {
		self, _ := r.core.Membership().Find(r.self)
		for _, member := range r.core.Membership().Members() {
			if member.Site != self.Site && r.hasUsableRelay(r.peers.GetPeer(member.ID)) {
				proposal.Relayed = append(proposal.Relayed, member.ID)
			}
		}
	}
	r.sendToRoutes(proposal, func(peer *peers.Peer) bool { return !slices.Contains(proposal.Relayed, peer.ID) })
	if len(proposal.Relayed) > 0 {
		r.relayed = append(r.relayed, relayedProposal{*proposal, now})
	}
}

// hasUsableRelay reports whether a member names a relay that gets proposals directly.
func (r *Router) hasUsableRelay(member *peers.Peer) bool {
	route := member.Heartbeat.Route
	_, isMember := r.core.Membership().Find(route.Relay)
	return route.HasRelay && route.Relay != r.self && isMember && r.peers.IsLiveVoter(member) && r.canRelay(r.peers.GetPeer(route.Relay))
}

// ObserveProposal takes a proposal of the current view whose vote is verified, but whose entries may yet be wrong.
// The leader's goes on to the members that expect it from this one.
func (r *Router) ObserveProposal(now time.Duration, from certificate.MemberID, proposal *wire.Proposal, isNew bool) {
	if from != r.core.Leader() || from == r.self {
		return
	}
	if isNew && slices.Contains(proposal.Relayed, r.self) {
		r.DropRelay() // the leader has bypassed it
	}
	if proposal.Vote.Height > r.relayedHeight && r.relayBudget.AllowN(time.Unix(0, int64(now)), proposal.Block.EncodedSize()) {
		r.relayedHeight = proposal.Vote.Height
		r.sendToRoutes(&wire.Proposal{Vote: proposal.Vote, Block: proposal.Block}, func(peer *peers.Peer) bool {
			return peer.Heartbeat.Route.UsesRelay(r.self) && slices.Contains(proposal.Relayed, peer.ID)
		})
	}
}

// bypassLateRelays sends each proposal that was relayed before sentBefore to the members that have not voted for it.
func (r *Router) bypassLateRelays(sentBefore time.Duration) {
	for len(r.relayed) > 0 && r.relayed[0].sentAt < sentBefore {
		proposal := r.relayed[0].proposal
		r.relayed[0], r.relayed = relayedProposal{}, r.relayed[1:]
		r.network.Multicast(slices.DeleteFunc(slices.Clone(proposal.Relayed), func(id certificate.MemberID) bool {
			return r.core.HasPrepared(id, &proposal.Vote.Statement)
		}), &proposal)
	}
}

// ResendProposals sends a member that changed its route what its former relay may not forward.
func (r *Router) ResendProposals(id certificate.MemberID) {
	for i := range r.relayed {
		proposal := &r.relayed[i].proposal
		if index := slices.Index(proposal.Relayed, id); index >= 0 && !r.core.HasPrepared(id, &proposal.Vote.Statement) {
			proposal.Relayed = slices.Concat(proposal.Relayed[:index], proposal.Relayed[index+1:])
			r.network.Multicast([]certificate.MemberID{id}, &wire.Proposal{Vote: proposal.Vote, Block: proposal.Block})
		}
	}
}
