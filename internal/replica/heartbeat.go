package replica

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const watermarkStoreInterval = time.Second

// SetConnected reports that the connection to a peer opened or closed.
func (r *Replica) SetConnected(now clock.Reading, id certificate.MemberID, isConnected bool) {
	r.setTime(now)
	peer := r.peers.GetPeer(id)
	peer.IsConnected = isConnected
	if !isConnected {
		return
	}
	r.connectedPeers[id], r.links[id].connectedAt = peer, r.now
	r.sendRecoveryRequest(id)
	r.sendClockRequest(id)
	r.sendHeartbeat(peer)
}

// sendHeartbeats sends them once per peers.HeartbeatInterval, and early when this
// member's state, fence, availability, route, view, complaint or idleness changes.
func (r *Replica) sendHeartbeats() {
	memberState, route := r.core.State(), r.router.Route()
	isIdle := r.peers.UpdateIdleness(r.orderer.HasInputs() || r.fetcher.isMissing || r.pacemaker.Target() != 0)
	if r.now < r.nextHeartbeatAt && memberState == r.announced.State && route == r.announced.Route &&
		r.peers.Availability() == r.announced.Availability && isIdle == r.announced.IsIdle && r.core.GetFence() == r.announced.Fence {
		return
	}
	if memberState != wire.StateVoting && r.announced.State == wire.StateVoting {
		r.pool.RefuseAll(ErrNotReady)
	}
	position := r.describePosition()
	// A block in flight needs every heartbeat, from which its peers learn what to resend.
	mayOmit := isIdle && position == r.announced && position.PreparedHeight <= position.CommittedHeight
	r.nextHeartbeatAt, r.announced = r.now+peers.HeartbeatInterval, position
	isMaintenanceDue := r.now >= r.nextMaintenanceAt
	for _, peer := range r.connectedPeers {
		if peer == nil || !peer.IsConnected {
			continue
		}
		if isMaintenanceDue {
			r.sendRecoveryRequest(peer.ID)
		}
		if !mayOmit || !peer.Heartbeat.IsIdle || r.now-r.links[peer.ID].heartbeatSentAt > peers.IdleHeartbeatInterval-peers.HeartbeatInterval/2 {
			r.sendHeartbeat(peer)
		}
	}
	if isMaintenanceDue {
		r.nextMaintenanceAt = r.nextHeartbeatAt
		r.runMaintenance()
	}
}

func (r *Replica) runMaintenance() {
	for peer := range r.peers.LivePeers {
		if peer.Heartbeat.Epoch == r.core.Epoch() {
			r.core.DropUnusableStatements(peer.ID)
		}
	}
	if r.now >= r.nextWatermarkStoreAt {
		r.nextWatermarkStoreAt = r.now + watermarkStoreInterval
		r.core.StorePeerWatermarks()
	}
	r.repairPeers()
	if r.core.IsSuspended() {
		return
	}
	r.pollClocks()
	r.pool.DropIdlePrincipals()
	if rejoin := r.core.MakeRejoin(); rejoin != nil {
		_ = r.orderer.Submit(rejoin) // the log limits repeated rejoins; the next call retries
	}
}

// describePosition returns a heartbeat without its measurements of time.
func (r *Replica) describePosition() wire.Heartbeat {
	heartbeat := wire.Heartbeat{
		State: r.core.State(), Availability: r.peers.Availability(), Epoch: r.core.Epoch(), View: r.core.View(), HasBase: r.core.HasBase(),
		IsIdle: r.peers.IsIdle(), Route: r.router.Route(), CommittedHeight: r.core.Tip().Height, Fence: r.core.GetFence(),
		Watermark: r.core.SignWatermark(), HasMissedDeadline: r.deadline.HasMissedDeadline(),
	}
	r.orderer.FillHeartbeat(&heartbeat)
	if vote := r.signer.Released().Prepare; r.core.IsInView(vote) {
		heartbeat.PreparedHeight = vote.Height
	}
	return heartbeat
}

func (r *Replica) sendHeartbeat(peer *peers.Peer) {
	heartbeat := r.describePosition()
	heartbeat.TargetView = r.pacemaker.Target()
	r.peers.FillHeartbeat(peer, &heartbeat)
	r.links[peer.ID].heartbeatSentAt = r.now
	r.host.Send(peer.ID, &heartbeat)
}

func (r *Replica) receiveHeartbeat(from certificate.MemberID, heartbeat *wire.Heartbeat) {
	peer, link := r.peers.GetPeer(from), &r.links[from]
	if link.aheadHeight <= r.core.CertifiedHeight() && heartbeat.CommittedHeight > r.core.CertifiedHeight() {
		link.aheadHeight, link.qcRequestAt = heartbeat.CommittedHeight, r.now+2*peers.TickInterval+r.getCommitLag() // the QC may be on its way
		r.fetcher.isPeerAhead = true
	}
	if from == r.core.Leader() && heartbeat.Availability != peer.Heartbeat.Availability {
		r.nextTickAt = r.now
	}
	if heartbeat.Fence != 0 {
		r.hasFencedPeer = true
	}
	hasNewRoute := heartbeat.Route != peer.Heartbeat.Route
	r.pacemaker.ObserveHeartbeat(&peer.Heartbeat, heartbeat)
	r.peers.ReceiveHeartbeat(peer, heartbeat)
	if !heartbeat.IsIdle && r.announced.IsIdle && r.now-link.heartbeatSentAt > peers.HeartbeatInterval {
		r.sendHeartbeat(peer) // it has begun to count this member's silence
	}
	if hasNewRoute {
		r.serveNewRoute(peer)
	}
}

// Resign announces that the member is about to stop. It takes no more requests, and
// its peers choose another leader and other relays. Status.CanStop says when they have.
func (r *Replica) Resign(now clock.Reading) {
	r.setTime(now)
	r.peers.Resign()
}

// canStop reports that nobody depends on this member, or that too few others are left to take over.
func (r *Replica) canStop() bool {
	isNeeded := r.isLeader() || r.pool.Len() > 0 ||
		r.peers.CountLivePeers(func(peer *peers.Peer) bool { return peer.Heartbeat.Route.UsesRelay(r.self) }) > 0
	return r.peers.Availability() == wire.AvailabilityStopping &&
		(!isNeeded || r.peers.CountLivePeers(r.peers.IsDependable) < r.core.Membership().QuorumSize())
}

// IsIgnoring reports whether a peer is serving a penalty, so that the caller need not read its messages.
func (r *Replica) IsIgnoring(id certificate.MemberID) bool { return r.peers.IsIgnoring(id) }

// ReportFlood reports that a peer sends more than this member reads.
func (r *Replica) ReportFlood(now clock.Reading, id certificate.MemberID) {
	r.setTime(now)
	r.peers.Distrust(id)
}
