package peers

import (
	"log/slog"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/fakepeers"
)

// The member under test is the last of seven, so f is 2 and the quorum is 5. Member 0 leads.
const self = fakepeers.Count

// harness is a Tracker with its Core and its peers.
type harness struct {
	*Tracker
	membership *certificate.Membership
	fakePeers  fakepeers.Set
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
	h.fakePeers = fakepeers.New()
	for id := range h.fakePeers {
		h.GetPeer(certificate.MemberID(id)).IsConnected = true
	}
	h.runFor(3 * time.Second)
	return h
}

func (h *harness) runTick() {
	h.SetTime(h.now + TickInterval)
	for id, heartbeat := range h.fakePeers.IterateHeartbeats(h.now) {
		h.ReceiveHeartbeat(h.GetPeer(id), heartbeat)
	}
	h.Tick()
}

func (h *harness) runFor(duration time.Duration) {
	for end := h.now + duration; h.now < end; {
		h.runTick()
	}
}
