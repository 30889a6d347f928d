package pacemaker

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/fakepeers"
)

// The member under test is the last of seven, so f is 2 and the quorum is 5.
// Even IDs are at the site north, odd ones at south, and member v mod 7 leads view v.
const self = fakepeers.Count

// harness is a Pacemaker with its Core and its peers.
type harness struct {
	*Pacemaker
	t          *testing.T
	membership *certificate.Membership
	fakePeers  fakepeers.Set

	view        uint64
	tip         certificate.Header
	leaders     []certificate.MemberID
	leaderOrder []string
	accused     []certificate.MemberID
	observed    Observation
	watch       Watch
	// timedAt is the start of the timer that Observation.Wait follows, or 0.
	timedAt time.Duration

	isCommitting, isSyncing, lacksRollbackCheck, hasUntimelyBlock bool
}

func (h *harness) Membership() *certificate.Membership    { return h.membership }
func (h *harness) Epoch() uint64                          { return h.tip.Epoch }
func (h *harness) View() uint64                           { return h.view }
func (h *harness) Leader() certificate.MemberID           { return h.leaders[h.view%uint64(len(h.leaders))] }
func (h *harness) Leaders() []certificate.MemberID        { return h.leaders }
func (h *harness) Tip() *certificate.Header               { return &h.tip }
func (h *harness) GetFence() uint64                       { return 0 }
func (h *harness) IsVoting() bool                         { return !h.isSyncing }
func (h *harness) CanChangeView() bool                    { return !h.lacksRollbackCheck }
func (h *harness) HasViewCommitted() bool                 { return h.isCommitting }
func (h *harness) HasUntimelyBlock() bool                 { return h.hasUntimelyBlock }
func (h *harness) IsAccused(id certificate.MemberID) bool { return slices.Contains(h.accused, id) }

// EnterView moves the member and its peers.
func (h *harness) EnterView(number uint64) {
	h.setView(number)
	h.peers.UpdateMeasurements()
	h.ObserveView(ViewChanged)
}

func (h *harness) setView(number uint64) {
	h.view = number
	for id := range h.fakePeers {
		peer := &h.fakePeers[id]
		peer.Epoch, peer.View, peer.TargetView = h.tip.Epoch, number, 0
	}
}

// commitSeal starts an epoch that member 0 leads, as the proposer of the seal.
func (h *harness) commitSeal() {
	h.tip.Epoch++
	h.setView(0)
	h.peers.UpdateMeasurements()
	h.ObserveView(SealCommitted)
}

// startHarness returns a member that has just started, with peers 10 ms away.
func startHarness(t *testing.T) *harness {
	h := &harness{t: t, membership: chaintest.New(t, self+1).Council.Membership(), leaders: []certificate.MemberID{0, 1, 2, 3, 4, 5, 6}}
	logger := slog.New(slog.DiscardHandler)
	h.Pacemaker = New(self, h, peers.New(self, h, logger, time.Minute), func() []string { return h.leaderOrder }, logger, time.Minute)
	h.fakePeers = fakepeers.New()
	for id := range h.fakePeers {
		h.peers.GetPeer(certificate.MemberID(id)).IsConnected = true
	}
	h.peers.UpdateMeasurements()
	h.ObserveView(LogResumed)
	return h
}

// startSettled returns a member whose leader has committed for 3 s, and goes on.
func startSettled(t *testing.T) *harness {
	h := startHarness(t)
	h.isCommitting = true
	h.requireNoComplaint(3 * time.Second)
	return h
}

func (h *harness) runTick() {
	h.SetTime(h.now + peers.TickInterval)
	h.peers.SetTime(h.now)
	for id, heartbeat := range h.fakePeers.IterateHeartbeats(h.now) {
		sender := h.peers.GetPeer(id)
		h.ObserveHeartbeat(&sender.Heartbeat, heartbeat)
		h.peers.ReceiveHeartbeat(sender, heartbeat)
	}
	if h.isCommitting {
		h.observed.CutArrivedAt = h.now
		h.ObserveCommit(h.now)
	}
	h.peers.Tick()
	h.watch = h.Tick()
	if h.timedAt != 0 {
		h.observed.Wait, h.observed.WaitCause = h.watch.Until-h.watch.GetStart(h.timedAt), "a timer ran out"
	}
	h.CheckLeader(h.watch, h.observed)
	h.FollowComplaints()
}

func (h *harness) runFor(duration time.Duration) {
	for end := h.now + duration; h.now < end; {
		h.runTick()
	}
}

func (h *harness) requireNoComplaint(duration time.Duration) {
	h.t.Helper()
	for start := h.now; h.now < start+duration; {
		if h.runTick(); h.Target() != 0 {
			h.t.Fatalf("the member asks for view %d after %s, expected no complaint for %s", h.Target(), h.now-start, duration)
		}
	}
}

// requireComplaint expects the first request for targetView after delay, give or take two ticks.
func (h *harness) requireComplaint(delay time.Duration, targetView uint64) {
	h.t.Helper()
	h.requireNoComplaint(max(delay-2*peers.TickInterval, 0))
	if h.runFor(4 * peers.TickInterval); h.Target() != targetView {
		h.t.Fatalf("the member asks for view %d after %s, expected view %d", h.Target(), delay, targetView)
	}
}

func (h *harness) failViews(count int) {
	h.isCommitting = false
	for range count {
		h.EnterView(h.view + 1)
		h.runTick()
	}
}
