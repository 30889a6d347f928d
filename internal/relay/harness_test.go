package relay

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Even IDs are at one site, with the leader 0, and odd ones at the other, whose relay is 1.
const memberCount = 7

const directPeriod = 250 * time.Millisecond

// harness is a Router with its Core, its network and a real tracker.
type harness struct {
	t          *testing.T
	router     *Router
	membership *certificate.Membership

	now                    time.Duration
	roundTrip              time.Duration
	heartbeats             [memberCount]wire.Heartbeat
	leader                 certificate.MemberID
	isSyncing, isLeaderNew bool
	sent                   []string
}

func (h *harness) Membership() *certificate.Membership            { return h.membership }
func (h *harness) Tip() *certificate.Header                       { return new(certificate.Header) }
func (h *harness) Leader() certificate.MemberID                   { return h.leader }
func (h *harness) IsVoting() bool                                 { return !h.isSyncing }
func (h *harness) HasViewCommitted() bool                         { return true }
func (h *harness) IsAccused(certificate.MemberID) bool            { return false }
func (h *harness) IsAwaitingQC(*certificate.SignedStatement) bool { return true }
func (h *harness) IsInView(*certificate.SignedStatement) bool     { return true }

func (h *harness) Multicast(to []certificate.MemberID, message wire.Message) {
	if len(to) > 0 {
		h.sent = append(h.sent, strings.TrimPrefix(fmt.Sprintf("%T %v", message, to), "*wire."))
	}
}

func useRelay(id certificate.MemberID) wire.Route { return wire.Route{HasRelay: true, Relay: id} }

// startHarness returns a member of a council on a WAN, whose leader has committed.
func startHarness(t *testing.T, self certificate.MemberID) *harness {
	h := &harness{t: t, membership: chaintest.New(t, memberCount).Council.Membership(), now: time.Minute, roundTrip: 20 * time.Millisecond}
	tracker := peers.New(self, h, slog.New(slog.DiscardHandler), h.now)
	h.router = New(self, h, tracker, func() bool { return !h.isLeaderNew }, h)
	for id := range certificate.MemberID(memberCount) {
		tracker.GetPeer(id).IsConnected = true
		h.heartbeats[id] = wire.Heartbeat{State: wire.StateVoting}
		if id >= 2 {
			h.heartbeats[id].Route = useRelay(id % 2)
		}
	}
	h.runFor(peers.TickInterval)
	return h
}

func (h *harness) runFor(duration time.Duration) {
	tracker := h.router.peers
	for end := h.now + duration; h.now < end; {
		h.now += peers.TickInterval
		tracker.SetTime(h.now)
		for id, heartbeat := range h.heartbeats {
			heartbeat.Echo = h.now - h.roundTrip
			tracker.ReceiveHeartbeat(tracker.GetPeer(certificate.MemberID(id)), &heartbeat)
		}
		tracker.Tick()
		h.router.Tick(h.now, directPeriod)
	}
}

func (h *harness) getMeasurements() *peers.Measurements { return h.router.peers.Measurements() }

// requireSent compares the messages since the last call, each as "TYPE [RECIPIENTS]".
func (h *harness) requireSent(expected ...string) {
	h.t.Helper()
	if fmt.Sprint(h.sent) != fmt.Sprint(expected) {
		h.t.Fatalf("the router sent %q, expected %q", h.sent, expected)
	}
	h.sent = nil
}

func (h *harness) requireRoute(expected wire.Route) {
	h.t.Helper()
	if route := h.router.Route(); route != expected {
		h.t.Fatalf("the route is %+v, expected %+v", route, expected)
	}
}

func makeVotes(signer certificate.MemberID, kind certificate.StatementKind, height uint64) *wire.Votes {
	return &wire.Votes{Votes: []certificate.SignedStatement{{Statement: certificate.Statement{Kind: kind, Height: height}, Signer: signer}}}
}

func makeQC(kind certificate.StatementKind, height uint64) *certificate.QC {
	return &certificate.QC{Statement: certificate.Statement{Kind: kind, Height: height}}
}
