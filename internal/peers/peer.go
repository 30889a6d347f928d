package peers

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	// PenaltyDuration is how long a peer is ignored after it first sends what no honest
	// member sends. It bounds the CPU time that invalid signatures can cost.
	PenaltyDuration = time.Second
	// Further penalties double up to maxPenaltyDuration. The limits on a peer's frames and
	// replies refill during a penalty, so one no longer than their bursts saves none of that work.
	maxPenaltyDuration = 8 * PenaltyDuration
)

// Peer is what the heartbeats of another member have shown.
type Peer struct {
	ID          certificate.MemberID
	IsConnected bool
	Heartbeat   wire.Heartbeat
	// HeardAt is the arrival of Heartbeat, or 0.
	HeardAt time.Duration
	// IdleAt is the last time at which the peer owed no heartbeat, because both members were idle.
	IdleAt time.Duration

	// VotingAt is the arrival of the last heartbeat in the voting state.
	// AvailableAt is that of the last one that offered to lead.
	VotingAt, AvailableAt time.Duration

	// Routes has the routes of its heartbeats.
	Routes RouteHistory

	ignoredUntil, distrustedUntil time.Duration
	penalties                     HoldDown

	roundTrips     [4]time.Duration
	roundTripCount int
	// minRoundTrip estimates the propagation delay. It drifts up between minima.
	minRoundTrip time.Duration
	// excessRoundTrip is the moving average of what the samples exceed minRoundTrip by.
	excessRoundTrip time.Duration
	// usualRoundTrip drifts up by only 4 ms an hour, unless Tracker.resetUsualRoundTrips raises it. usualRoundTripAt is the last sample within slowMargin of it.
	usualRoundTrip, usualRoundTripAt time.Duration
	// transportKey is the peer's in the membership. hasBaseline reports that minRoundTrip and usualRoundTrip
	// began under it: a retired key may have leaked, and the holder of a new one may be at another distance.
	transportKey certificate.PublicKey
	hasBaseline  bool
}

// GetPeer returns the record of a member, which it creates if needed.
func (t *Tracker) GetPeer(id certificate.MemberID) *Peer {
	if t.peers[id] == nil {
		t.peers[id] = &Peer{ID: id}
	}
	return t.peers[id]
}

// ReceiveHeartbeat records a peer's heartbeat.
func (t *Tracker) ReceiveHeartbeat(sender *Peer, heartbeat *wire.Heartbeat) {
	if heartbeat.Echo > 0 && heartbeat.Echo <= t.now {
		sender.observeRoundTrip(t.now, min(t.now-heartbeat.Echo, MaxDelay))
	}
	if heartbeat.State == wire.StateVoting {
		sender.VotingAt = t.now
	}
	if heartbeat.Availability == wire.AvailabilityAvailable {
		sender.AvailableAt = t.now
	}
	if t.GetSilence(sender) > t.measured.Silence { // an outage is no slowness
		sender.usualRoundTripAt = t.now
	}
	sender.Routes.Record(t.now, heartbeat.Route)
	sender.Heartbeat, sender.HeardAt = *heartbeat, t.now
}

// FillHeartbeat sets the fields of a heartbeat that are about timing.
func (t *Tracker) FillHeartbeat(recipient *Peer, heartbeat *wire.Heartbeat) {
	heartbeat.Availability, heartbeat.SentAt = t.availability, t.now
	heartbeat.ProcessingDelay, heartbeat.WriteDelay = t.processing.report(t.now)
	heartbeat.BlockCost, heartbeat.ResponseDelay = uint32(t.processing.getBlockCost()), t.responseDelay
	if t.IsLive(recipient) {
		heartbeat.Echo = max(0, recipient.Heartbeat.SentAt+t.now-recipient.HeardAt)
	}
}

// MinRoundTrip estimates the propagation delay to the peer and back.
func (p *Peer) MinRoundTrip() time.Duration { return p.minRoundTrip }

func (p *Peer) observeRoundTrip(now, sample time.Duration) {
	if !p.hasBaseline {
		p.minRoundTrip, p.usualRoundTrip, p.hasBaseline = sample, sample, true
	}
	p.usualRoundTrip = min(sample, p.usualRoundTrip+100*time.Nanosecond)
	if sample < p.usualRoundTrip+slowMargin {
		p.usualRoundTripAt = now
	}
	p.minRoundTrip = min(sample, p.minRoundTrip+p.minRoundTrip/128+time.Microsecond)
	p.observeExcess(sample, now-p.HeardAt)
	p.roundTrips[p.roundTripCount%len(p.roundTrips)] = sample
	p.roundTripCount++
}

// IsLive reports whether a peer is connected and not silent.
func (t *Tracker) IsLive(peer *Peer) bool {
	return peer.IsConnected && peer.HeardAt != 0 && t.GetSilence(peer) <= t.measured.Silence
}

// IsLiveVoter reports whether a peer is live and says that it votes.
func (t *Tracker) IsLiveVoter(peer *Peer) bool {
	return t.IsLive(peer) && peer.Heartbeat.State == wire.StateVoting
}

// IsDependable reports whether a peer can serve as a relay or as the next leader.
func (t *Tracker) IsDependable(peer *Peer) bool {
	return t.IsLiveVoter(peer) && peer.Heartbeat.Availability != wire.AvailabilityStopping && !t.core.IsAccused(peer.ID) && t.now >= peer.distrustedUntil
}

// LivePeers iterates over the other members that are live.
func (t *Tracker) LivePeers(yield func(*Peer) bool) {
	for _, member := range t.core.Membership().Members() {
		if peer := t.GetPeer(member.ID); member.ID != t.self && t.IsLive(peer) && !yield(peer) {
			return
		}
	}
}

// CountLivePeers counts the live peers that satisfy isMatch.
func (t *Tracker) CountLivePeers(isMatch func(*Peer) bool) (count int) {
	for peer := range t.LivePeers {
		if isMatch(peer) {
			count++
		}
	}
	return count
}

// IsReportedByHonestPeer reports that the heartbeats of more than f live peers satisfy isMatch.
func (t *Tracker) IsReportedByHonestPeer(isMatch func(*wire.Heartbeat) bool) bool {
	return t.CountLivePeers(func(peer *Peer) bool { return isMatch(&peer.Heartbeat) }) > t.core.Membership().FaultLimit()
}

// IsIgnoring reports whether a peer is serving a penalty.
func (t *Tracker) IsIgnoring(id certificate.MemberID) bool {
	return t.now < t.GetPeer(id).ignoredUntil
}

// Distrust excludes a peer as a relay and as the next leader, since its own messages wait behind its flood or its penalty.
func (t *Tracker) Distrust(id certificate.MemberID) {
	peer := t.GetPeer(id)
	peer.distrustedUntil = max(t.now+PenaltyDuration, peer.ignoredUntil) + ProvenPeriod
}

// Penalize ignores and distrusts a peer that sent an invalid message.
func (t *Tracker) Penalize(id certificate.MemberID, cause string) {
	if t.IsIgnoring(id) {
		return
	}
	peer := t.GetPeer(id)
	peer.penalties.RecordFailure(t.now)
	duration := min(peer.penalties.Duration()/ProvenPeriod*PenaltyDuration, maxPenaltyDuration)
	peer.ignoredUntil = t.now + duration
	t.Distrust(id)
	t.logger.Warn("ignoring a peer that sent an invalid message", "peer", id, "cause", cause, "duration", duration.String())
}
