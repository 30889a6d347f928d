package pacemaker

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/testutil/fakepeers"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestSlowLeaderHandsOverUnlessManyAreSlow(t *testing.T) {
	h := startSettled(t)
	h.fakePeers[0].Availability = wire.AvailabilitySlow
	h.requireComplaint(peers.ProvenPeriod/4, 1)
	h.fakePeers.Edit(2, func(peer *fakepeers.Peer) { peer.Availability = wire.AvailabilitySlow })
	h.requireNoComplaint(10 * time.Second)
}

func TestStoppingLeaderHandsOverWithinItsSiteIfItCan(t *testing.T) {
	for name, test := range map[string]struct {
		slowIDs      []int
		isStopping   bool
		expectedView uint64
	}{
		"to the next member": {nil, false, 2},
		"past a slow member": {[]int{2}, false, 4},
		"to the next site":   {[]int{2, 4}, true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			h.leaderOrder = []string{"north", "south"}
			h.requireNoComplaint(3 * time.Second)
			h.fakePeers[0].Availability = wire.AvailabilityStopping
			for _, id := range test.slowIDs {
				h.fakePeers[id].Availability = wire.AvailabilitySlow
			}
			if test.isStopping {
				h.peers.Resign()
			}
			h.requireComplaint(0, test.expectedView)
		})
	}
}

func TestPreferredSiteTakesOverAfterItsHoldDown(t *testing.T) {
	h := startSettled(t)
	h.leaderOrder = []string{"south", "north"}
	h.requireComplaint(peers.ProvenPeriod, 1)
	for _, holdDown := range []time.Duration{peers.ProvenPeriod, 2 * peers.ProvenPeriod} {
		h.EnterView(h.Target())
		h.EnterView(h.view + 1) // the leader at south has failed
		h.requireComplaint(peers.ProvenPeriod+holdDown, h.view+1)
	}
}

func TestHandoverIsNoFailure(t *testing.T) {
	h := startSettled(t)
	h.leaderOrder = []string{"north", "south"}
	h.runFor(3 * time.Second)
	h.leaderOrder = []string{"south", "north"}
	h.requireComplaint(0, 1)
	h.EnterView(1)
	h.leaderOrder = []string{"north", "south"}
	h.requireComplaint(peers.ProvenPeriod, 2)
}

// Otherwise Byzantine leaders could resign in turn without a backoff, or keep the views at their site.
func TestLeaderThatResignsAtOnceHasFailed(t *testing.T) {
	h := startSettled(t)
	h.leaderOrder = []string{"south", "north"}
	h.runFor(3 * time.Second)
	for view := range uint64(4) {
		h.EnterView(view + 1)
		h.fakePeers[view+1].Availability = wire.AvailabilityStopping
		h.requireComplaint(0, view+2)
	}
	require.Equal(t, "Late", h.Timeouts().Late, 2*minLateTimeout)
}

func TestBusyLeaderIsSlowAnywhere(t *testing.T) {
	h := startSettled(t)
	h.fakePeers[0].Availability, h.observed.IsBusy = wire.AvailabilitySlow, true
	h.requireNoComplaint(10 * time.Second)
}

// Machines that are short of CPU can commit too little for a member to count as busy.
func TestSlowLeaderStaysWhileAQuorumIsShortOfCPU(t *testing.T) {
	h := startSettled(t)
	h.fakePeers.Edit(self, func(peer *fakepeers.Peer) { peer.ProcessingDelay = 200 * time.Millisecond })
	h.fakePeers[0].Availability = wire.AvailabilitySlow
	h.requireNoComplaint(10 * time.Second)
}

func TestSlowLeaderHandsOverDespiteJitter(t *testing.T) {
	h := startSettled(t)
	h.fakePeers[0].Availability = wire.AvailabilitySlow
	h.fakePeers.Edit(2, func(peer *fakepeers.Peer) { peer.ProcessingDelay = time.Second }) // f false reports
	for tick := range int(peers.ProvenPeriod / peers.TickInterval) {
		h.fakePeers.Edit(self, func(peer *fakepeers.Peer) { peer.RoundTrip = time.Duration(10+tick%2*200) * time.Millisecond })
		h.runTick()
	}
	if h.Target() != 1 {
		t.Errorf("the member asks for view %d, expected 1", h.Target())
	}
}
