package mempool

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// startFloodedLeader returns a leader at which principal 0 counts as a flood.
func startFloodedLeader(t *testing.T) *harness {
	h := startLeader(t)
	h.proposeUnknown(2*busyQuotaCount*quota, 1, certificate.RequestID{})
	return h
}

func TestUntimedFloodWaitsForTheCommitOfAnOverdueInput(t *testing.T) {
	for name, makeOverdue := range map[string]func(*harness){
		"inherited": (*harness).ChangeLeader,
		"old":       func(h *harness) { h.now += lateTimeout },
	} {
		t.Run(name, func(t *testing.T) {
			h := startFloodedLeader(t)
			flood, others := h.makeRequests(2, requestSpec{}), h.makeRequests(2, requestSpec{PrincipalIndex: 1})
			h.receiveAll(1, wire.ForwardTimedBroadcast, others[0])
			makeOverdue(h)
			h.MarkProposed(h.describeOrdered(h.takeInputs(0)))
			h.receiveAll(1, wire.ForwardTimed, flood[0])
			h.receiveAll(1, wire.ForwardToLeader, flood[1], others[1])
			requireInputs(t, "the block before the commit", h.takeInputs(quota), flood[0], others[1])
			h.commitInputs(others[0])
			requireInputs(t, "the block after the commit", h.takeInputs(quota), flood[1])
		})
	}
}

func TestTimedFloodStaysWithinTheCostInFlight(t *testing.T) {
	h := startFloodedLeader(t)
	flood, other := h.makeRequests(1, requestSpec{})[0], h.makeRequests(1, requestSpec{PrincipalIndex: 1})[0]
	h.receiveAll(1, wire.ForwardTimed, flood, other)
	requireInputs(t, "a block without room", h.TakeBlock(BlockLimits{MaxCost: state.MaxBlockCost}).Inputs, other)
	requireInputs(t, "a block with room", h.takeInputs(0), flood)
}

func TestUntimedInputsLeaveRoomInFlightForTimedOnes(t *testing.T) {
	h := startLeader(t)
	require.Equal(t, "HasRoomInFlight", h.HasRoomInFlight(h.GetUntimedCostLimit(10*state.MaxBlockCost)+state.MaxActionCost), true)
}
