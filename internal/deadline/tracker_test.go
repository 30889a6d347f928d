package deadline

import (
	"log/slog"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/fakepeers"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// The member under test is the last of seven, so the quorum is 5.
const (
	self = fakepeers.Count
	late = 250 * time.Millisecond
	// idleDeadline is the time until a missed deadline under a leader that makes no cut.
	idleDeadline  = late/2 + lateCount*late
	tickTolerance = 3 * peers.TickInterval
)

// harness is a Tracker with its Core, its Host and its peers.
type harness struct {
	*Tracker
	t         *testing.T
	council   *statetest.Council
	machine   *state.Machine
	fakePeers fakepeers.Set
	now       time.Duration
	observed  Observation

	view         uint64
	leaderID     certificate.MemberID
	tip          certificate.Header
	isCommitting bool
	isDeferring  bool

	pending    *Check
	checkCount int
	forwards   []*wire.OverdueForward
}

func (h *harness) Membership() *certificate.Membership      { return h.machine.Membership() }
func (h *harness) Epoch() uint64                            { return 0 }
func (h *harness) View() uint64                             { return h.view }
func (h *harness) Leader() certificate.MemberID             { return h.leaderID }
func (h *harness) Tip() *certificate.Header                 { return &h.tip }
func (h *harness) CertifiedHeight() uint64                  { return h.tip.Height }
func (h *harness) HasViewCommitted() bool                   { return h.isCommitting }
func (*harness) IsVoting() bool                             { return true }
func (*harness) IsAccused(certificate.MemberID) bool        { return false }
func (*harness) FindOldestInput(time.Duration) *state.Input { return nil }
func (h *harness) MayVoteFor(*state.Input) bool             { return !h.isDeferring }
func (*harness) Broadcast(wire.Message)                     {}

func (h *harness) StartCheck(check *Check) {
	require.Equal(h.t, "the check in flight", h.pending, nil)
	h.pending = check
	h.checkCount++
}

func (h *harness) SendToLeader(message wire.Message) {
	forward, _ := message.(*wire.OverdueForward)
	h.forwards = append(h.forwards, forward)
}

func startHarness(t *testing.T) *harness {
	t.Parallel()
	h := &harness{t: t, council: statetest.New(t, self+1, 2, certificate.LatestRules), fakePeers: fakepeers.New(), now: time.Minute}
	h.machine, h.observed = h.council.NewMachine(), Observation{Late: late, UsualLate: late}
	h.Tracker = New(self, h, peers.New(self, h, slog.New(slog.DiscardHandler), h.now), h)
	h.ObserveView(false)
	h.commitBlock()
	h.runTick()
	return h
}

func (h *harness) runTick() {
	h.now += peers.TickInterval
	h.peers.SetTime(h.now)
	for id, heartbeat := range h.fakePeers.IterateHeartbeats(h.now) {
		h.peers.ReceiveHeartbeat(h.peers.GetPeer(id), heartbeat)
	}
	h.Tick(h.now, h.observed)
	if check := h.pending; check != nil {
		h.pending = nil
		check.Run(h.machine)
		h.FinishCheck(h.now, check)
	}
}

func (h *harness) runFor(duration time.Duration) {
	for end := h.now + duration; h.now < end; {
		h.runTick()
	}
}

func (h *harness) commitBlock(ordered ...state.Ordered) {
	h.tip.Height++
	h.isCommitting = true
	h.ObserveCommit(ordered)
}

func (h *harness) enterView(leader certificate.MemberID, isSeal bool) {
	h.leaderID, h.isCommitting = leader, false
	h.ObserveView(isSeal)
}

func (h *harness) offerRequest(origin certificate.MemberID, paddingSize int) *state.Input {
	input := h.council.NewRequest(statetest.RequestSpec{Time: chaintest.GenesisTime + 1, PaddingSize: paddingSize})
	h.ReceiveOffer(origin, &wire.OverdueOffer{Input: input.Bytes()})
	return input
}

// requireMissedDeadline expects one after timeout. It calls step every 100 ms, unless that is nil.
func (h *harness) requireMissedDeadline(timeout time.Duration, step func()) {
	h.t.Helper()
	start := h.now
	h.runTick()
	// The last check may have to wait for the interval of the previous forward.
	latest := timeout + h.forwards[0].GetInterval() + tickTolerance
	for ; !h.HasMissedDeadline() && h.now-start <= latest; h.runTick() {
		if step != nil && (h.now-start)%(100*time.Millisecond) == 0 {
			step()
		}
	}
	if h.now-start < timeout-tickTolerance || h.now-start > latest {
		h.t.Fatalf("HasMissedDeadline is %t after %s, expected it to be set after %s", h.HasMissedDeadline(), h.now-start, timeout)
	}
}

func TestDeadlineWaitsForALimitedNumberOfBlocks(t *testing.T) {
	for name, test := range map[string]struct{ paddingSize, blockCount int }{"cheap": {0, 21}, "costly": {30 << 10, 68}} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			h.observed.IsBlockPending = true
			h.offerRequest(1, test.paddingSize)
			h.requireMissedDeadline(time.Duration(test.blockCount)*100*time.Millisecond+lateCount*late, func() { h.commitBlock() })
			require.Equal(t, "IsCostly", h.forwards[0].IsCostly, test.paddingSize > 0)
		})
	}
}

func TestDeadlineWaitsForALimitedTimeOnEachBlock(t *testing.T) {
	for name, test := range map[string]struct {
		observed Observation
		timeout  time.Duration
	}{
		"no cut":           {Observation{}, idleDeadline},
		"pending block":    {Observation{IsBlockPending: true}, blockTimeout + lateCount*late},
		"long build":       {Observation{IsBlockPending: true, BuildTime: 5 * time.Second}, blockTimeout + 10*time.Second + lateCount*late},
		"build that lasts": {Observation{IsBlockPending: true, BuildTime: time.Hour}, blockTimeout + maxBuildExtension + lateCount*late},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			h.observed.IsBlockPending, h.observed.BuildTime = test.observed.IsBlockPending, test.observed.BuildTime
			h.offerRequest(1, 0)
			h.requireMissedDeadline(test.timeout, nil)
		})
	}
}

func TestNeitherAnOfferNorASealRestartsTheTimer(t *testing.T) {
	h := startHarness(t)
	first := h.offerRequest(1, 0)
	h.requireMissedDeadline(idleDeadline, func() {
		h.offerRequest(1, 0)
		h.offerRequest(2, 0)
		h.enterView(0, true)
	})
	for _, forward := range h.forwards {
		require.Equal(t, "the forwarded input", string(forward.Input), string(first.Bytes()))
	}
}

func TestEachGapCountsForOneT(t *testing.T) {
	h := startHarness(t)
	h.offerRequest(1, 0)
	h.runTick()
	for range 1 + lateCount { // the first is the leader's time for a cut
		require.Equal(t, "HasMissedDeadline", h.HasMissedDeadline(), false)
		h.now += time.Minute
		h.runTick()
	}
	require.Equal(t, "HasMissedDeadline", h.HasMissedDeadline(), true)
}

func TestViewChangeRestartsTheTimerAndDoublesItAfterAViewWithoutACommit(t *testing.T) {
	h := startHarness(t)
	h.offerRequest(1, 0)
	h.requireMissedDeadline(idleDeadline, nil)
	for leader, factor := range []time.Duration{1, 2, 4, 8, 16, 16} {
		h.enterView(certificate.MemberID(leader+1), false)
		h.requireMissedDeadline(factor*idleDeadline, nil)
	}
	h.commitBlock()
	h.enterView(0, false)
	h.requireMissedDeadline(idleDeadline, nil)
}

func TestTimerEndsWithTheInputsCommitOrValidity(t *testing.T) {
	for name, end := range map[string]func(*harness, *state.Input){
		"commit": func(h *harness, input *state.Input) { h.commitBlock(state.Ordered{Key: input.Key()}) },
		"expiry": func(h *harness, _ *state.Input) {
			layer, _ := h.machine.Build(nil, state.BlockContext{Epoch: 1, Time: chaintest.GenesisTime.Add(time.Hour), FirstIndex: h.council.Tip.LogSize}, nil)
			h.machine.Commit(layer)
		},
		"deferral": func(h *harness, _ *state.Input) { h.isDeferring = true },
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			input := h.offerRequest(1, 0)
			h.runFor(idleDeadline - 2*peers.TickInterval)
			end(h, input)
			for range 1000 {
				h.runTick()
				require.Equal(t, "HasMissedDeadline", h.HasMissedDeadline(), false)
			}
		})
	}
}

func TestOnlyAQuorumOfReportsInTheViewMakesTheLeaderLate(t *testing.T) {
	h := startHarness(t)
	h.offerRequest(1, 0)
	h.requireMissedDeadline(idleDeadline, nil)
	h.fakePeers.Edit(4, func(peer *fakepeers.Peer) { peer.HasMissedDeadline = true })
	h.fakePeers.Edit(1, func(peer *fakepeers.Peer) { peer.View = 1 })
	h.runTick()
	require.Equal(t, "IsLeaderLate with 4 reports", h.IsLeaderLate(), false)
	h.fakePeers.Edit(1, func(peer *fakepeers.Peer) { peer.View = 0 })
	h.runTick()
	require.Equal(t, "IsLeaderLate with 5 reports", h.IsLeaderLate(), true)
}

func TestOwnReportIsEnoughAfterTenDeadlines(t *testing.T) {
	h := startHarness(t)
	h.offerRequest(1, 0)
	h.runFor(soleLateCount * late)
	require.Equal(t, "IsLeaderLate", h.IsLeaderLate(), false)
	h.runFor(late)
	require.Equal(t, "IsLeaderLate", h.IsLeaderLate(), true)
}

// The leader drops the forwards that exceed that rate.
func TestForwardsKeepTheirIntervals(t *testing.T) {
	h := startHarness(t)
	const duration = 5 * time.Second
	for end := h.now + duration; h.now < end; h.runTick() {
		if h.timed != nil {
			h.commitBlock(state.Ordered{Key: h.timed.input.Key()})
			h.enterView(0, true)
		}
		if h.offerCount == 0 {
			h.offerRequest((h.lastOrigin+1)%self, len(h.forwards)%2*20<<10)
		}
	}
	var total time.Duration
	for _, forward := range h.forwards[:len(h.forwards)-1] {
		total += forward.GetInterval()
	}
	if total > duration || total < duration/2 {
		t.Errorf("the intervals of %d forwards sum to %s, expected nearly %s", len(h.forwards), total, duration)
	}
}

func TestOriginPaysForItsChecks(t *testing.T) {
	h := startHarness(t)
	for range 10 * time.Second / peers.TickInterval {
		h.ReceiveOffer(1, &wire.OverdueOffer{Input: []byte("malformed")})
		h.ReceiveOffer(100, &wire.OverdueOffer{Input: []byte("of no member")})
		h.runTick()
	}
	require.Equal(t, "the number of checks in 10 s", h.checkCount, 10)
	require.Equal(t, "the number of forwards", len(h.forwards), 0)
}

func TestOriginsTakeTurns(t *testing.T) {
	h := startHarness(t)
	honest := h.offerRequest(5, 0)
	for range 5 {
		for origin := range certificate.MemberID(5) {
			h.offerRequest(origin, 0)
		}
		h.runFor(late)
		if h.timed.input.Key() == honest.Key() {
			return
		}
		h.commitBlock(state.Ordered{Key: h.timed.input.Key()})
	}
	t.Error("the offer of origin 5 has had no turn after those of the five others")
}
