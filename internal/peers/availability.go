package peers

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/wire"
)

// A member is slow once its round trips or its two WAL writes have taken slowMargin more than usual for ProvenPeriod.
const slowMargin = 20 * time.Millisecond

// routeChangeDuration is the time after which longer round trips become the usual ones, if a quorum has been slow.
const routeChangeDuration = 5 * time.Minute

// Availability returns what this member's heartbeats say about its fitness to lead.
func (t *Tracker) Availability() wire.Availability { return t.availability }

// Resign announces that this member is about to stop.
func (t *Tracker) Resign() { t.availability = wire.AvailabilityStopping }

// HasCPUShortage reports that more than f peers lately needed slowMargin more for a vote than their WAL writes explain.
func (t *Tracker) HasCPUShortage() bool {
	return t.IsReportedByHonestPeer(func(heartbeat *wire.Heartbeat) bool {
		return heartbeat.ProcessingDelay > 2*heartbeat.WriteDelay+slowMargin
	})
}

// resetUsualRoundTrips accepts a lasting change of the whole network, after which no member would offer to lead. One slow site stays slow.
// The members do so at different times, so an earlier quorum of slow members counts too.
func (t *Tracker) resetUsualRoundTrips() {
	if t.availability != wire.AvailabilitySlow {
		return
	}
	if t.CountLivePeers(func(peer *Peer) bool { return peer.Heartbeat.Availability == wire.AvailabilitySlow })+1 >= t.core.Membership().QuorumSize() {
		t.commonSlownessAt = t.now
	}
	for peer := range t.LivePeers {
		if t.now-peer.usualRoundTripAt > routeChangeDuration && t.commonSlownessAt > peer.usualRoundTripAt+routeChangeDuration/2 {
			peer.usualRoundTrip = MaxDelay // the next samples lower it
		}
	}
}

// updateAvailability decides whether this member is slow. It takes a quorum's round trips or
// disks to show that, so Byzantine members cannot make a leader resign.
func (t *Tracker) updateAvailability() {
	membership := t.core.Membership()
	_, writeDelay := t.processing.report(t.now)
	margin := slowMargin / 2
	if t.availability == wire.AvailabilitySlow {
		margin /= 2 // or a few lucky writes of a slow disk would bring the leader back
	}
	fasterDiskCount := t.CountLivePeers(func(peer *Peer) bool { return peer.Heartbeat.WriteDelay < writeDelay-margin })
	if fasterDiskCount+1 < membership.QuorumSize() {
		t.usualWriteAt = t.now
	}
	distantCount := t.CountLivePeers(func(peer *Peer) bool { return t.now-peer.usualRoundTripAt > ProvenPeriod })
	switch {
	case t.availability == wire.AvailabilityStopping:
	case t.now-t.usualWriteAt > ProvenPeriod || distantCount+1 >= membership.QuorumSize():
		t.availability = wire.AvailabilitySlow
	default:
		t.availability = wire.AvailabilityAvailable
	}
}
