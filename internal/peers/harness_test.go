package peers

import (
	"log/slog"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// The member under test is the last of seven, so f is 2 and the quorum is 5. Member 0 leads.
const self = 6

type fakePeer struct {
	wire.Heartbeat
	roundTrip time.Duration
	isSilent  bool
}

// harness is a Tracker with its Core and its peers.
type harness struct {
	*Tracker
	membership *certificate.Membership
	fakePeers  [self]fakePeer
	tip        certificate.Header

	isSyncing, isNewView bool
}

func (h *harness) Membership() *certificate.Membership { return h.membership }
func (h *harness) Leader() certificate.MemberID        { return 0 }
func (h *harness) Tip() *certificate.Header            { return &h.tip }
func (h *harness) IsVoting() bool                      { return !h.isSyncing }
func (h *harness) HasViewCommitted() bool              { return !h.isNewView }
func (h *harness) IsAccused(certificate.MemberID) bool { return false }

// startHarness returns a member that has heard its peers, which are 10 ms away, for 3 s.
func startHarness(t *testing.T) *harness {
	h := &harness{membership: chaintest.New(t, self+1).Council.Membership()}
	h.Tracker = New(self, h, slog.New(slog.DiscardHandler), time.Minute)
	for id := range h.fakePeers {
		h.fakePeers[id] = fakePeer{Heartbeat: wire.Heartbeat{State: wire.StateVoting}, roundTrip: 10 * time.Millisecond}
		h.GetPeer(certificate.MemberID(id)).IsConnected = true
	}
	h.runFor(3 * time.Second)
	return h
}

// editPeers changes the peers with the count highest IDs.
func (h *harness) editPeers(count int, edit func(*fakePeer)) {
	for id := self - count; id < self; id++ {
		edit(&h.fakePeers[id])
	}
}

func (h *harness) runTick() {
	h.SetTime(h.now + TickInterval)
	for id, peer := range h.fakePeers {
		if !peer.isSilent {
			peer.Echo = h.now - peer.roundTrip
			h.ReceiveHeartbeat(h.GetPeer(certificate.MemberID(id)), &peer.Heartbeat)
		}
	}
	h.Tick()
}

func (h *harness) runFor(duration time.Duration) {
	for end := h.now + duration; h.now < end; {
		h.runTick()
	}
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}
