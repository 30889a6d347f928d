package consensus

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/routing"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// This file carries out the choices of package routing. No rule of consensus
// depends on it: votes and QCs are accepted from anywhere.

// Route returns this member's choice of relay.
func (r *Replica) Route() routing.Route { return r.relays.Route() }

// updateRoute chooses this member's relay. The leader and members that do not
// vote use none, since the leader's pace depends on its QCs and the others have
// no vote to time one by.
func (r *Replica) updateRoute() {
	var candidates []certificate.MemberID
	if self, isMember := r.epoch.membership.Find(r.self); isMember && r.isVoting() && r.view.leader != r.self {
		for _, member := range r.epoch.membership.Members() {
			peer := r.getPeer(member.ID)
			if routing.IsCandidate(self, &member, r.view.leader, r.monitor.isSingleSite) &&
				r.isDependable(peer) && !peer.heartbeat.Route.HasRelay {
				candidates = append(candidates, member.ID)
			}
		}
	}
	if r.relays.Update(r.now, r.monitor.relayTimeout, candidates) {
		r.nextHeartbeatAt = r.now
	}
}

// sendVotes sends this member's released votes to each peer that has no relay.
func (r *Replica) sendVotes(message *wire.Votes) {
	for i := range message.Votes {
		if vote := &message.Votes[i]; r.findReleasedInView(vote) != nil && r.isQCNeeded(phaseOf(vote.Kind), vote.Rank()) {
			r.relays.AwaitQC(r.now, &vote.Statement)
		}
	}
	r.sendToRoutes(message, func(peer *peer) bool { return !peer.heartbeat.Route.HasRelay })
}

// relayQC passes a QC that this member has just verified to those who rely on it.
func (r *Replica) relayQC(qc *certificate.QC) {
	r.relays.ObserveQC(&qc.Statement)
	r.sendToRoutes(&wire.QC{QC: *qc}, func(peer *peer) bool { return peer.heartbeat.Route.UsesRelay(r.self) })
}

func (r *Replica) sendToRoutes(message wire.Message, isRecipient func(*peer) bool) {
	var recipients []certificate.MemberID
	for _, member := range r.epoch.membership.Members() {
		if member.ID != r.self && isRecipient(r.getPeer(member.ID)) {
			recipients = append(recipients, member.ID)
		}
	}
	r.host.Multicast(recipients, message)
}

// serveNewRoute sends a peer what it missed while it changed its route.
func (r *Replica) serveNewRoute(peer *peer) {
	r.resendRelayedProposals(peer)
	route := peer.heartbeat.Route
	if r.fetcher.isBulkSyncing || route.HasRelay && route.Relay != r.self || !peer.replies.allow(r.now, replyInterval, replyBurst) {
		return
	}
	if route.HasRelay {
		for _, qc := range [...]*certificate.QC{r.epoch.commitQC, r.view.highestQC} {
			if qc != nil {
				r.host.Send(peer.id, &wire.QC{QC: *qc})
			}
		}
		return
	}
	released := r.signer.Released()
	message := new(wire.Votes)
	for _, vote := range [...]*certificate.SignedStatement{released.Prepare, released.Commit} {
		if r.isVoting() && r.findReleasedInView(vote) != nil {
			message.Votes = append(message.Votes, *vote)
		}
	}
	if len(message.Votes) > 0 {
		r.host.Send(peer.id, message)
	}
}
