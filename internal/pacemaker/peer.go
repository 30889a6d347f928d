package pacemaker

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// PenaltyDuration is how long a peer is ignored after it sends what no honest
// member sends. It bounds the CPU time that invalid signatures can cost.
const PenaltyDuration = time.Second

// Peer is what the heartbeats of another member have shown.
type Peer struct {
	ID          certificate.MemberID
	IsConnected bool
	Heartbeat   wire.Heartbeat
	// HeardAt is the arrival of Heartbeat, or 0.
	HeardAt time.Duration
	// excusedAt is the last time at which the peer owed no heartbeat, because both members were idle.
	excusedAt time.Duration

	// votingAt is the arrival of the last heartbeat in the voting state.
	// availableAt is that of the last one that offered to lead.
	votingAt, availableAt         time.Duration
	ignoredUntil, distrustedUntil time.Duration

	roundTrips     [4]time.Duration
	roundTripCount int
	// minRoundTrip estimates the propagation delay. It drifts up between minima.
	minRoundTrip time.Duration
	// usualRoundTrip drifts up by only 4 ms an hour. usualRoundTripAt is the last sample within slowMargin of it.
	usualRoundTrip, usualRoundTripAt time.Duration
}

// GetPeer returns the record of a member, which it creates if needed.
func (p *Pacemaker) GetPeer(id certificate.MemberID) *Peer {
	if p.peers[id] == nil {
		p.peers[id] = &Peer{ID: id}
	}
	return p.peers[id]
}

// ReceiveHeartbeat records a peer's heartbeat.
func (p *Pacemaker) ReceiveHeartbeat(sender *Peer, heartbeat *wire.Heartbeat) {
	if view := p.core.View(); getRequestedView(heartbeat) > view || getRequestedView(&sender.Heartbeat) > view {
		p.hasNewComplaints = true
	}
	if heartbeat.Echo > 0 && heartbeat.Echo <= p.now {
		sender.observeRoundTrip(p.now, min(p.now-heartbeat.Echo, maxDelay))
	}
	if heartbeat.State == wire.StateVoting {
		sender.votingAt = p.now
	}
	if heartbeat.Standing == wire.StandingAvailable {
		sender.availableAt = p.now
	}
	if p.getSilence(sender) > p.timeouts.silence { // an outage is no slowness
		sender.usualRoundTripAt = p.now
	}
	sender.Heartbeat, sender.HeardAt = *heartbeat, p.now
}

// FillHeartbeat sets the fields of a heartbeat that are about timing.
func (p *Pacemaker) FillHeartbeat(recipient *Peer, heartbeat *wire.Heartbeat) {
	heartbeat.Standing, heartbeat.TargetView, heartbeat.SentAt = p.standing, p.target, p.now
	heartbeat.ProcessingDelay, heartbeat.WriteDelay, heartbeat.UnitDelay = p.processing.report(p.now)
	heartbeat.BlockCost = uint32(p.processing.getBlockCost())
	if p.IsLive(recipient) {
		heartbeat.Echo = max(0, recipient.Heartbeat.SentAt+p.now-recipient.HeardAt)
	}
}

// MinRoundTrip estimates the propagation delay to the peer and back.
func (p *Peer) MinRoundTrip() time.Duration { return p.minRoundTrip }

func (p *Peer) observeRoundTrip(now, sample time.Duration) {
	if p.roundTripCount == 0 {
		p.minRoundTrip, p.usualRoundTrip = sample, sample
	}
	if p.usualRoundTrip = min(sample, p.usualRoundTrip+100*time.Nanosecond); sample < p.usualRoundTrip+slowMargin {
		p.usualRoundTripAt = now
	}
	p.minRoundTrip = min(sample, p.minRoundTrip+p.minRoundTrip/128+time.Microsecond)
	p.roundTrips[p.roundTripCount%len(p.roundTrips)] = sample
	p.roundTripCount++
}

// IsLive reports whether a peer is connected and not silent.
func (p *Pacemaker) IsLive(peer *Peer) bool {
	return peer.IsConnected && peer.HeardAt != 0 && p.getSilence(peer) <= p.timeouts.silence
}

// IsLiveVoter reports whether a peer is live and says that it votes.
func (p *Pacemaker) IsLiveVoter(peer *Peer) bool {
	return p.IsLive(peer) && peer.Heartbeat.State == wire.StateVoting
}

// IsDependable reports whether a peer can serve as a relay or as the next leader.
func (p *Pacemaker) IsDependable(peer *Peer) bool {
	return p.IsLiveVoter(peer) && peer.Heartbeat.Standing != wire.StandingStopping && !p.core.IsAccused(peer.ID) && p.now >= peer.distrustedUntil
}

// LivePeers iterates over the other members that are live.
func (p *Pacemaker) LivePeers(yield func(*Peer) bool) {
	for _, member := range p.core.Membership().Members() {
		if peer := p.GetPeer(member.ID); member.ID != p.self && p.IsLive(peer) && !yield(peer) {
			return
		}
	}
}

// CountLivePeers counts the live peers that satisfy isMatch.
func (p *Pacemaker) CountLivePeers(isMatch func(*Peer) bool) (count int) {
	for peer := range p.LivePeers {
		if isMatch(peer) {
			count++
		}
	}
	return count
}

// IsReportedByHonestPeer reports that the heartbeats of more than f live peers satisfy isMatch.
func (p *Pacemaker) IsReportedByHonestPeer(isMatch func(*wire.Heartbeat) bool) bool {
	return p.CountLivePeers(func(peer *Peer) bool { return isMatch(&peer.Heartbeat) }) > p.core.Membership().FaultLimit()
}

// IsIgnoring reports whether a peer is serving a penalty.
func (p *Pacemaker) IsIgnoring(id certificate.MemberID) bool {
	return p.now < p.GetPeer(id).ignoredUntil
}

// Distrust passes over a peer as a relay and as the next leader, since its own messages wait behind its flood or its penalty.
func (p *Pacemaker) Distrust(id certificate.MemberID) {
	p.GetPeer(id).distrustedUntil = p.now + PenaltyDuration + provenPeriod
}

// Penalize ignores and distrusts a peer that sent an invalid message.
func (p *Pacemaker) Penalize(id certificate.MemberID, cause string) {
	if !p.IsIgnoring(id) {
		p.GetPeer(id).ignoredUntil = p.now + PenaltyDuration
		p.Distrust(id)
		p.logger.Warn("ignoring a peer that sent an invalid message", "peer", id, "cause", cause)
	}
}
