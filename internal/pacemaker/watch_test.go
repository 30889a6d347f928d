package pacemaker

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/testutil/fakepeers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// stallUntilComplaint has the member tick once after each gap, and returns the number of gaps until it complains.
func (h *harness) stallUntilComplaint(gap time.Duration, maxCount int) int {
	h.t.Helper()
	for count := 1; count <= maxCount; count++ {
		h.SetTime(h.now + gap)
		if h.runTick(); h.Target() != 0 {
			return count
		}
	}
	h.t.Fatalf("no complaint after %d gaps of %s", maxCount, gap)
	return 0
}

// A leader's cuts can stall a member again and again. The first gap restarts a timer, and each later one counts for 200 ms of the leader's 3T.
func TestRepeatedGapsDoNotRestartATimer(t *testing.T) {
	for _, gap := range []time.Duration{300 * time.Millisecond, time.Minute} {
		h := startSettled(t)
		startTimer(h)
		if count := h.stallUntilComplaint(gap, 20); count != 5 {
			t.Errorf("the member complains after %d gaps of %s, expected 5", count, gap)
		}
	}
}

func TestRepeatedGapsDoNotRestartTheCommitTimeout(t *testing.T) {
	h := startSettled(t)
	stallCommits(h)
	h.stallUntilComplaint(300*time.Millisecond, 20)
}

func TestGapsBeforeATimerDoNotShortenIt(t *testing.T) {
	h := startSettled(t)
	for range 2 * maxInterruptionCount {
		h.SetTime(h.now + time.Second)
		h.runTick()
	}
	startTimer(h)
	h.SetTime(h.now + time.Second)
	h.requireComplaint(minLateTimeout+peers.TickInterval, 1)
}

// The time between two losses of the quorum counts, and the losses themselves do not.
func TestRepeatedLossesOfTheQuorumDoNotRestartATimer(t *testing.T) {
	h := startSettled(t)
	startTimer(h)
	const watchedDuration = 100 * time.Millisecond
	for lossCount := 1; h.Target() == 0; lossCount++ {
		if lossCount > 20 {
			t.Fatalf("no complaint after %d losses of the quorum", lossCount)
		}
		h.fakePeers.Edit(3, func(peer *fakepeers.Peer) { peer.State = wire.StateObserver })
		h.requireNoComplaint(time.Second)
		h.fakePeers.Edit(3, func(peer *fakepeers.Peer) { peer.State = wire.StateVoting })
		if h.runFor(watchedDuration); h.Target() != 0 && time.Duration(lossCount)*watchedDuration < 3*minLateTimeout {
			t.Errorf("the member complains after %d periods of %s, expected at least %s", lossCount, watchedDuration, 3*minLateTimeout)
		}
	}
}
