package pacemaker

import (
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/testutil/fakepeers"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestMemberFollowsOnlyComplaintsThatAnHonestPeerShares(t *testing.T) {
	complain := func(peer *fakepeers.Peer) { peer.TargetView = 3 }
	for name, test := range map[string]struct {
		peerCount                     int
		edit                          func(*fakepeers.Peer)
		isSyncing, lacksRollbackCheck bool
		expectedTarget, expectedView  uint64
	}{
		"f complaints":              {peerCount: 2, edit: complain, expectedView: 1},
		"f + 1 complaints":          {peerCount: 3, edit: complain, expectedTarget: 3, expectedView: 1},
		"a quorum with the echo":    {peerCount: 4, edit: complain, expectedView: 3},
		"during catch-up":           {peerCount: 4, edit: complain, isSyncing: true, expectedView: 3},
		"before the rollback check": {peerCount: 4, edit: complain, lacksRollbackCheck: true, expectedView: 1},
		"peers in a later view":     {peerCount: 3, edit: func(peer *fakepeers.Peer) { peer.View = 3 }, expectedTarget: 3, expectedView: 1},
		"against an earlier view":   {peerCount: 3, edit: func(peer *fakepeers.Peer) { peer.View, peer.TargetView = 0, 3 }, expectedView: 1},
		"of another epoch":          {peerCount: 5, edit: func(peer *fakepeers.Peer) { peer.Epoch, peer.TargetView = 1, 3 }, expectedView: 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			h.EnterView(1)
			h.isSyncing, h.lacksRollbackCheck = test.isSyncing, test.lacksRollbackCheck
			h.fakePeers.Edit(test.peerCount, test.edit)
			h.runFor(2 * peers.TickInterval)
			require.Equal(t, "Target", h.Target(), test.expectedTarget)
			require.Equal(t, "View", h.view, test.expectedView)
		})
	}
}

func TestComplaintSkipsUnusableLeaders(t *testing.T) {
	for name, spoil := range map[string]func(*harness){
		"silent":       func(h *harness) { h.fakePeers[1].IsSilent = true },
		"disconnected": func(h *harness) { h.peers.GetPeer(1).IsConnected = false },
		"catching up":  func(h *harness) { h.fakePeers[1].State = wire.StateSyncing },
		"stopping":     func(h *harness) { h.fakePeers[1].Availability = wire.AvailabilityStopping },
		"accused":      func(h *harness) { h.accused = append(h.accused, 1) },
		"flooding":     func(h *harness) { h.peers.Distrust(1) },
		"penalized":    func(h *harness) { h.peers.Penalize(1, "invalid signature") },
		"this member": func(h *harness) {
			h.leaders[1], h.leaders[self] = self, 1
			h.peers.Resign()
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSettled(t)
			spoil(h)
			h.runFor(time.Second)
			h.observed.Wait, h.observed.WaitCause = time.Hour, "a timer ran out"
			h.requireComplaint(0, 2)
		})
	}
}

func TestMemberWithoutAQuorumSkipsNoLeader(t *testing.T) {
	h := startSettled(t)
	for id := range certificate.MemberID(4) {
		h.peers.GetPeer(id).IsConnected = false
	}
	h.observed.Fault = "an invalid cut" // no timer runs without a quorum
	h.requireComplaint(0, 1)
}

func TestLeaderOrderInterleavesTheSites(t *testing.T) {
	members := slices.Clone(startHarness(t).membership.Members())
	for id, site := range []string{"east", "east", "east", "north", "north", "south", "south"} {
		members[id].Site = site
	}
	membership := require.Value(certificate.NewMembership(0, members))
	first := ChooseFirstLeader(membership, []string{"north", "east"})
	if actual, expected := OrderLeaders(membership, first), []certificate.MemberID{3, 5, 1, 4, 6, 2, 0}; !slices.Equal(actual, expected) {
		t.Errorf("the order is %v, expected %v", actual, expected)
	}
}
