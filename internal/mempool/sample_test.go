package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// The sample of a flood waits behind progress, so that sample cannot stand for another principal's input.
func TestStarvedFloodTakesOneSampleAndDelaysNoOther(t *testing.T) {
	h := startHarness(t)
	honest := h.makeRequests(1, requestSpec{PrincipalIndex: colluderCount})
	h.submitAll(append(h.makeBroadLoad(colluderCount, 4*quota), honest...)...)
	h.now += rebroadcastTimeout
	h.startFloods(0, colluderCount)
	rebroadcasts := h.takeRebroadcasts()
	for range lateTimeout / peers.TickInterval {
		h.now += peers.TickInterval
		rebroadcasts = append(rebroadcasts, h.takeRebroadcasts()...)
	}
	if hasHonest := slices.Contains(rebroadcasts, honest[0]); !hasHonest || len(rebroadcasts) > 2 {
		t.Errorf("the member rebroadcast %d inputs in lateTimeout (the honest one: %t), expected the honest one and one of the floods", len(rebroadcasts), hasHonest)
	}
}

func TestPeersTimedInputIsResentOnANewConnection(t *testing.T) {
	h := startHarness(t)
	h.receiveAll(1, wire.ForwardTimedBroadcast, h.makeRequests(1, requestSpec{})...)
	for range 2 {
		h.CheckTimers()
		require.Equal(t, "the count of timed copies", len(h.takeSent(wire.ForwardTimed)), 1)
		h.ResendAll()
	}
}

func TestWaitWithoutAQuorumOpensNoRebroadcastWindow(t *testing.T) {
	h := startHarness(t)
	h.submitAll(h.makeBroadLoad(principalCount, 10)...)
	h.now += 10 * time.Second
	h.SetWatchingSince(h.now)
	h.commitInputs()
	require.Equal(t, "the count of rebroadcasts after the first commit", len(h.takeRebroadcasts()), 1)
	h.now += lateTimeout + peers.TickInterval
	h.commitInputs()
	require.Equal(t, "the count of rebroadcasts after lateTimeout", len(h.takeRebroadcasts()), openQuotaCount*quota-1)
}

func TestPeersWithOldSamplesShareTheRebroadcastWindow(t *testing.T) {
	h := startHarness(t)
	h.submitAll(h.makeBroadLoad(principalCount, 10)...)
	samples := h.makeRequests(2, requestSpec{})
	h.receiveAll(1, wire.ForwardTimedBroadcast, samples[0])
	h.receiveAll(2, wire.ForwardTimedBroadcast, samples[1])
	h.now += 3 * time.Second
	count := len(h.takeRebroadcasts())
	h.commitInputs(samples...)
	require.Equal(t, "the count of rebroadcasts", count+len(h.takeRebroadcasts()), openQuotaCount*quota/3)
}

func TestRebroadcastWindowShrinksOnSlowMachines(t *testing.T) {
	for name, test := range map[string]struct {
		late, overdue   time.Duration
		expectedDivisor int
	}{
		"usual deadline":     {lateTimeout, lateTimeout, 1},
		"stretched deadline": {4 * lateTimeout, 3 * lateTimeout, 4},
		"extension":          {lateTimeout, 2 * lateTimeout, 2},
		"bounded extension":  {lateTimeout, 10 * lateTimeout, 2},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			h.limits.Late, h.limits.Overdue = test.late, test.overdue
			inputs := h.makeBroadLoad(25, 20)
			h.submitAll(inputs...)
			h.now += rebroadcastTimeout
			requireInputs(t, "the sample", h.takeRebroadcasts(), inputs[0])
			h.commitInputs(inputs[0])
			require.Equal(t, "the count of rebroadcasts", len(h.takeRebroadcasts()), (openQuotaCount*quota+1)/test.expectedDivisor)
		})
	}
}
