package peers

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/fakepeers"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestMemberIsSlowOnlyComparedWithAQuorum(t *testing.T) {
	delayLinks := func(peerCount int) func(*harness) {
		return func(h *harness) {
			h.fakePeers.Edit(peerCount, func(peer *fakepeers.Peer) { peer.RoundTrip += 2 * slowMargin })
		}
	}
	delayDisks := func(peerCount int) func(*harness) {
		return func(h *harness) {
			h.fakePeers.Edit(peerCount, func(peer *fakepeers.Peer) { peer.WriteDelay = 4 * slowMargin })
			h.ObserveWriteStart()
			h.SetTime(h.now + 4*slowMargin)
			h.ObserveWrite(4 * slowMargin)
		}
	}
	for name, test := range map[string]struct {
		change   func(*harness)
		expected wire.Availability
	}{
		"links to a quorum": {delayLinks(4), wire.AvailabilitySlow},
		"links to fewer":    {delayLinks(3), wire.AvailabilityAvailable},
		"its disk":          {delayDisks(2), wire.AvailabilitySlow},
		"most disks":        {delayDisks(3), wire.AvailabilityAvailable},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			for range 10 {
				test.change(h)
				h.runFor(ProvenPeriod / 8)
			}
			require.Equal(t, "Availability", h.Availability(), test.expected)
		})
	}
}

// The first round trips after an outage include it.
func TestOutageIsNoSlowness(t *testing.T) {
	h := startHarness(t)
	h.fakePeers.Edit(self, func(peer *fakepeers.Peer) { peer.IsSilent = true })
	h.runFor(10 * time.Second)
	h.fakePeers.Edit(self, func(peer *fakepeers.Peer) { peer.IsSilent, peer.RoundTrip = false, time.Second })
	h.runTick()
	require.Equal(t, "Availability", h.Availability(), wire.AvailabilityAvailable)
}

func TestSlowDiskMustRecoverClearly(t *testing.T) {
	h := startHarness(t)
	for _, test := range []struct {
		duration time.Duration
		expected wire.Availability
	}{{8 * time.Millisecond, wire.AvailabilityAvailable}, {slowMargin, wire.AvailabilitySlow}, {8 * time.Millisecond, wire.AvailabilitySlow}, {0, wire.AvailabilityAvailable}} {
		for range 100 {
			h.ObserveWriteStart()
			h.runFor(2 * slowMargin)
			h.ObserveWrite(test.duration)
		}
		require.Equal(t, "Availability after writes of "+test.duration.String(), h.Availability(), test.expected)
	}
}

// The shorter round trips were forged under the retired keys, or the peers have moved.
func TestRoundTripsUnderRetiredKeysMakeNoMemberSlow(t *testing.T) {
	h := startHarness(t)
	members := slices.Clone(h.membership.Members())
	for index := range self {
		members[index].TransportKey = certificate.PublicKeyOf(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(index)}, ed25519.SeedSize)))
		h.fakePeers[index].RoundTrip += 2 * slowMargin
	}
	h.membership = require.Value(certificate.NewMembership(h.membership.Sequence()+1, members))
	h.runFor(2 * ProvenPeriod)
	require.Equal(t, "Availability", h.Availability(), wire.AvailabilityAvailable)
}

func TestLastingChangeOfTheWholeNetworkBecomesUsual(t *testing.T) {
	for name, test := range map[string]struct {
		slowPeerCount int
		// slowDuration is for how long those peers report that they are slow.
		slowDuration time.Duration
		expected     wire.Availability
	}{
		"a quorum is slow":            {4, routeChangeDuration, wire.AvailabilityAvailable},
		"the others accept it sooner": {4, routeChangeDuration - time.Minute, wire.AvailabilityAvailable},
		"a quorum was briefly slow":   {4, time.Minute, wire.AvailabilitySlow},
		"fewer are slow":              {3, routeChangeDuration, wire.AvailabilitySlow},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			h.fakePeers.Edit(self, func(peer *fakepeers.Peer) { peer.RoundTrip += 2 * slowMargin })
			h.fakePeers.Edit(test.slowPeerCount, func(peer *fakepeers.Peer) { peer.Availability = wire.AvailabilitySlow })
			h.runFor(test.slowDuration - time.Second)
			require.Equal(t, "Availability before routeChangeDuration", h.Availability(), wire.AvailabilitySlow)
			h.fakePeers.Edit(self, func(peer *fakepeers.Peer) { peer.Availability = wire.AvailabilityAvailable })
			h.runFor(routeChangeDuration - test.slowDuration + 2*time.Second)
			require.Equal(t, "Availability", h.Availability(), test.expected)

			h.fakePeers.Edit(self, func(peer *fakepeers.Peer) { peer.RoundTrip += 2 * slowMargin })
			h.runFor(2 * ProvenPeriod)
			require.Equal(t, "Availability after a further rise", h.Availability(), wire.AvailabilitySlow)
		})
	}
}
