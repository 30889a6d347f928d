package mempool

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func (h *harness) takeInputs(spareCost int) []*state.Input {
	return h.TakeBlock(BlockLimits{Cost: state.MaxBlockCost, MaxCost: state.MaxBlockCost, SpareCost: spareCost, Interval: 10 * time.Millisecond}).Inputs
}

// enqueueRequests queues count verified requests of principal 0.
func (h *harness) enqueueRequests(count int) {
	for _, input := range h.makeRequests(count, requestSpec{}) {
		h.enqueue(entry{input: input, cost: 1}, false)
	}
}

func TestQueueServesClassesInOrderAndPrincipalsInTurn(t *testing.T) {
	h := startLeader(t)
	first, second := h.makeRequests(3, requestSpec{}), h.makeRequests(2, requestSpec{PrincipalIndex: 1})
	urgent, timed := h.makeRequests(1, requestSpec{PrincipalIndex: 2, IsUrgent: true})[0], h.makeRequests(1, requestSpec{PrincipalIndex: 3})[0]
	h.submitAll(first[2], first[0], first[1], second[0], second[1], timed, urgent)
	h.receiveAll(1, wire.ForwardTimed, timed)
	requireInputs(t, "the block", h.takeInputs(0), timed, urgent, first[0], second[0], first[1], second[1], first[2])
}

func TestProposedInputIsQueuedAgainOnlyAfterAViewChange(t *testing.T) {
	h := startLeader(t)
	inputs := h.makeRequests(1, requestSpec{})
	h.submitAll(inputs...)
	requireInputs(t, "the block", h.takeInputs(0), inputs...)
	h.receiveAll(1, wire.ForwardToLeader, inputs...)
	h.receiveAll(1, wire.ForwardTimed, inputs...)
	requireInputs(t, "the next block", h.takeInputs(0))
	h.ChangeLeader()
	requireInputs(t, "the block of the next view", h.takeInputs(0), inputs...)
}

func TestPrincipalGetsHalfMoreThanItIsOwed(t *testing.T) {
	h := startLeader(t)
	h.enqueueRequests(600)
	require.Equal(t, "the count of the first block", len(h.takeInputs(0)), quota+1)
	servedCount := 0
	for range 4 * lateTimeout / peers.TickInterval {
		h.now += peers.TickInterval
		servedCount += len(h.TakeBlock(BlockLimits{Cost: state.MaxBlockCost, MaxCost: state.MaxBlockCost}).Inputs)
	}
	require.Equal(t, "the count served in four late timeouts", servedCount, 4*quota*3/2+1)
}

func TestSpareCostExceedsThePaceOnlyUnderABroadLoad(t *testing.T) {
	h := startLeader(t)
	h.enqueueRequests(600)
	h.takeInputs(0)
	require.Equal(t, "the cost within the spare cost", len(h.takeInputs(20)), 20)
	require.Equal(t, "the cost within the pace", len(h.takeInputs(200)), 99)
	h.saturateLeader()
	require.Equal(t, "the cost under saturation", len(h.takeInputs(200)), 200)
	for index := range 9 {
		h.submitAll(h.makeRequests(1, requestSpec{PrincipalIndex: 1 + index})...)
	}
	require.Equal(t, "the cost for 10 principals", len(h.takeInputs(0)), 10*cheapCost)
}

func TestBlockStaysWithinItsLimits(t *testing.T) {
	h := startLeader(t)
	for index := range principalCount {
		h.receiveAll(1, wire.ForwardToLeader, h.makeRequests(quota, requestSpec{PrincipalIndex: index})...)
	}
	for _, test := range [][3]int{{100, 1000, 100}, {1000, 100, 100}, {2 * state.MaxBlockCost, 2 * state.MaxBlockCost, state.MaxBlockCost}} {
		selection := h.TakeBlock(BlockLimits{Cost: test[0], MaxCost: test[1], Interval: time.Second})
		require.Equal(t, "the input count", len(selection.Inputs), test[2])
		require.Equal(t, "IsFull", selection.IsFull, true)
	}
}

// A cost can grow between admission and Build, which then defers the end of a selection.
func TestInputsThatMissTheirBlockCanBeProposedAgain(t *testing.T) {
	h := startLeader(t)
	inputs := h.makeRequests(1, requestSpec{})
	h.submitAll(inputs...)
	selection := h.TakeBlock(BlockLimits{Cost: 1, MaxCost: 1})
	h.FinishBlock(selection, h.buildBlock(append(h.makeRequests(state.MaxBlockCost, requestSpec{PrincipalIndex: 1}), inputs...)...))
	selection = h.TakeBlock(BlockLimits{Cost: 1, MaxCost: 1})
	requireInputs(t, "the block after a deferral", selection.Inputs, inputs...)

	h.FinishBlock(selection, h.buildBlock(forgeCopy(inputs[0])))
	h.receiveAll(1, wire.ForwardTimed, inputs...)
	requireInputs(t, "the block after a refusal", h.takeInputs(0), inputs...)
}

func TestNewLeaderProposesARejoinBeforeItsDeadline(t *testing.T) {
	h := startLeader(t)
	rejoin := h.council.NewRejoin(1, 1, certificate.Hash{})
	h.submitAll(rejoin)
	h.now += rebroadcastTimeout
	requireInputs(t, "the broadcast", h.takeRebroadcasts(), rejoin)
	requireInputs(t, "the first block", h.takeInputs(0))
	requireInputs(t, "a later block", h.TakeBlock(BlockLimits{MaxCost: 1, MayRejoin: true}).Inputs, rejoin)
	h.requireDeadline(h.limits.RejoinDelay + lateTimeout)
}

func TestMembersPaceOnlyALeaderThatServesFewPrincipals(t *testing.T) {
	h := startHarness(t)
	block := describeOthers(1, allowedRateCount*serviceRate) // one second's
	requireAllowed := func(situation string, expected bool) {
		t.Helper()
		require.Equal(t, "IsWithinPace "+situation, h.IsWithinPace(), expected)
	}
	for range 3 { // blocks that others certified add no further debt
		h.MarkProposed(block)
	}
	h.MarkCommitted(block)
	require.Equal(t, "HasRoomInFlight", h.HasRoomInFlight(consensus.MaxCostInFlight/2), false)
	h.now += time.Second - 1
	requireAllowed("early", false)
	h.now++
	requireAllowed("after a second", true)

	h.MarkProposed(block)
	h.ChangeLeader()
	requireAllowed("under a new leader", true)
	h.MarkProposed(block)
	h.saturateLeader()
	requireAllowed("under saturation", true)
	require.Equal(t, "HasRoomInFlight under saturation", h.HasRoomInFlight(consensus.MaxCostInFlight/2), true)
}

// Its check would hold up the leader's consensus goroutine, so it runs in the background and the deadline allows for it.
func TestLargeChangeSetWaitsForItsCheck(t *testing.T) {
	h := startLeader(t)
	h.machine = require.Value(state.New(h.council.Council, h.council.Entries, state.Options{}))
	proposal, other := h.makeLargeProposal(0), h.makeRequests(1, requestSpec{PrincipalIndex: 1})
	checkTime := proposal.GetCheckTime(h.getCost(proposal))
	require.Equal(t, "whether the proposal is large", checkTime > 0, true)
	h.receiveAll(1, wire.ForwardTimedBroadcast, proposal)
	h.submitAll(other...)
	// The check that this block starts ends with the bubble, in no time.
	synctest.Test(t, func(t *testing.T) { requireInputs(t, "the first block", h.takeInputs(0)[:1], other...) })
	h.commitInputs(other...)
	h.requireDeadline(lateTimeout + maxCostDelay + checkTime)
}

func TestInputThatExpiresInTheQueueIsDropped(t *testing.T) {
	h := startLeader(t)
	h.receiveAll(1, wire.ForwardToLeader, h.makeRequests(1, requestSpec{})...)
	h.now += 2 * certificate.RequestWindow
	requireInputs(t, "the block", h.takeInputs(0))
	require.Equal(t, "QueueLen", h.QueueLen(), 0)
}

func TestCostlyInputsGoInSmallPortions(t *testing.T) {
	h := startLeader(t)
	var inputs []*state.Input
	for index, paddingSize := range []int{largePadding, largePadding, largePadding, largePadding, largePadding, 0} {
		inputs = append(inputs, h.makeRequests(1, requestSpec{PrincipalIndex: index, PaddingSize: paddingSize})...)
	}
	h.receiveAll(1, wire.ForwardToLeader, inputs...)
	requireInputs(t, "the first block", h.takeInputs(0), append(inputs[:4:4], inputs[5])...)
	requireInputs(t, "the second block", h.takeInputs(0), inputs[4])
}

func TestPrincipalsGetEqualCostInAFullBlock(t *testing.T) {
	h := startLeader(t)
	costly, cheap := h.makeRequests(2, requestSpec{PaddingSize: largePadding}), h.makeRequests(2*largeCost, requestSpec{PrincipalIndex: 1})
	h.receiveAll(1, wire.ForwardToLeader, slices.Concat(costly, cheap)...)
	selection := h.TakeBlock(BlockLimits{Cost: 2 * largeCost, MaxCost: 2 * largeCost, Interval: time.Second})
	requireInputs(t, "the block", selection.Inputs, slices.Concat(costly[:1], cheap[:largeCost])...)
}

func TestTimedInputsNeedNoRoomInFlight(t *testing.T) {
	h := startLeader(t)
	inputs := h.makeRequests(2, requestSpec{})
	h.submitAll(inputs[0])
	h.receiveAll(1, wire.ForwardTimed, inputs[1])
	requireInputs(t, "the block", h.TakeBlock(BlockLimits{MaxCost: state.MaxBlockCost}).Inputs, inputs[1])
}

// Members credit the leader only with what it commits.
func TestShareDoesNotPayForARefusedInput(t *testing.T) {
	h := startLeader(t)
	refused, next := h.makeRequests(2, requestSpec{PaddingSize: largePadding}), h.makeRequests(1, requestSpec{})
	h.submitAll(refused...)
	h.FinishBlock(h.TakeBlock(BlockLimits{Cost: 2 * largeCost, MaxCost: 2 * largeCost, Interval: time.Second}), h.buildBlock(forgeCopy(refused[0])))
	h.submitAll(next...)
	requireInputs(t, "the next block", h.TakeBlock(BlockLimits{Cost: 1, MaxCost: 1}).Inputs, next...)
}

// makeLargeProposal returns a change set that costs more than maxJobCost.
func (h *harness) makeLargeProposal(principalIndex int) *state.Input {
	policy := strings.Repeat("permit (principal, action, resource) when { 0 == 1"+strings.Repeat("+1", 1000)+"};", 8)
	requests := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeSetPolicy, Policy: policy}}, ""))
	return h.council.SignRequest(principalIndex, h.getTime(), requests[0])
}
