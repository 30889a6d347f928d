package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestUnorderableInputsCostNoVerification(t *testing.T) {
	h := startLeader(t)
	for name, input := range map[string]*state.Input{
		"expired request": h.makeRequests(1, requestSpec{Time: h.getTime().Add(-time.Hour)})[0],
		"obsolete rejoin": h.council.NewRejoin(1, 0, certificate.Hash{}),
	} {
		for _, mode := range []wire.ForwardMode{wire.ForwardToLeader, wire.ForwardTimed, wire.ForwardTimedBroadcast} {
			require.Equal(t, "the verified count of an "+name, h.receiveAll(1, mode, input), 0)
		}
	}
}

func TestOnlyTheLeaderVerifiesForwards(t *testing.T) {
	h := startHarness(t)
	require.Equal(t, "the verified count", h.receiveAll(1, wire.ForwardToLeader, h.makeRequests(1, requestSpec{})...), 0)
	h.isLeader = true
	require.Equal(t, "the verified count of the new leader", h.runJobs(), 1)
}

func TestCopiesAreVerifiedOnceAndForgeriesDisplaceNone(t *testing.T) {
	h := startLeader(t)
	inputs := h.makeRequests(2, requestSpec{})
	h.Receive(1, &Forward{Inputs: []*state.Input{forgeCopy(inputs[1])}})
	h.Receive(2, &Forward{Inputs: inputs})
	h.Receive(3, &Forward{Inputs: inputs[:1]})
	require.Equal(t, "the verified count", h.runJobs(), 3)
	require.Equal(t, "QueueLen", h.QueueLen(), 2)
	require.Equal(t, "whether only the forger is penalized", slices.Equal(h.penalized, []certificate.MemberID{1}), true)
	require.Equal(t, "the verified count of the forger", h.receiveAll(1, wire.ForwardToLeader, h.makeRequests(1, requestSpec{})...), 0)
}

func TestVerificationIsBoundedAndFair(t *testing.T) {
	h := startLeader(t)
	flood, lone := h.makeRequests(20, requestSpec{PaddingSize: largePadding}), h.makeRequests(1, requestSpec{PrincipalIndex: 1})
	h.Receive(1, &Forward{Inputs: append(flood, lone...)})
	requireInputs(t, "the first job", h.TakeJob().Inputs, flood[0], lone[0], flood[1])
	for range MaxJobCount - 1 {
		require.Equal(t, "the size of a job", len(h.TakeJob().Inputs), maxJobCost/largeCost)
	}
	require.Equal(t, "a job beyond MaxJobCount", h.TakeJob(), nil)
}

func TestOnePeersFloodDisplacesNothingOfAnother(t *testing.T) {
	h := startLeader(t)
	const limit = 2 * maxLocalCost / largeCost
	spec := requestSpec{PaddingSize: largePadding}
	for spec.PrincipalIndex = range 5 { // each has less than maxVerifiedCount
		h.Receive(1, &Forward{Inputs: h.makeRequests(limit/5+1, spec)})
	}
	require.Equal(t, "the unverified cost", h.intake.forwarded.originCosts[1], limit*largeCost)
	h.runJobs()
	h.receiveAll(1, wire.ForwardToLeader, h.makeRequests(5, spec)...)
	h.receiveAll(2, wire.ForwardToLeader, h.makeRequests(5, spec)...)
	require.Equal(t, "QueueLen", h.QueueLen(), limit+5)
}

func TestInputThatIsCommittedDuringItsVerificationIsNotTimed(t *testing.T) {
	h := startHarness(t)
	inputs := h.makeRequests(1, requestSpec{})
	h.Receive(1, &Forward{Mode: wire.ForwardTimedBroadcast, Inputs: inputs})
	job := h.TakeJob()
	h.machine.Commit(h.buildBlock(inputs...))
	h.FinishJob(job, job.Run(h.machine))
	require.Equal(t, "Len", h.Len(), 0)
}

func TestLeaderVerifiesTimedInputsBeforeItsBacklog(t *testing.T) {
	h := startLeader(t)
	inputs := h.makeRequests(2, requestSpec{})
	h.Receive(1, &Forward{Inputs: inputs[:1]})
	h.Receive(1, &Forward{Mode: wire.ForwardTimed, Inputs: inputs[1:]})
	requireInputs(t, "the job", h.TakeJob().Inputs, inputs[1], inputs[0])
}

func TestCostlyInputsTakeOneJobAtATime(t *testing.T) {
	h := startLeader(t)
	inputs := append([]*state.Input{h.makeLargeProposal(0), h.makeLargeProposal(1)}, h.makeRequests(1, requestSpec{PrincipalIndex: 2})...)
	h.Receive(1, &Forward{Inputs: inputs})
	costly := h.TakeJob()
	requireInputs(t, "the first job", costly.Inputs, inputs[0])
	requireInputs(t, "the second job", h.TakeJob().Inputs, inputs[2])
	h.FinishJob(costly, nil)
	requireInputs(t, "the job after the first", h.TakeJob().Inputs, inputs[1])
}

func TestLeaderVerifiesABacklogOnlyAsItProposesIt(t *testing.T) {
	h := startLeader(t)
	inputs := h.makeRequests(3*maxVerifiedCount, requestSpec{})
	require.Equal(t, "the verified count", h.receiveAll(1, wire.ForwardToLeader, inputs[1:]...), maxVerifiedCount)
	require.Equal(t, "the verified count of an earlier ID", h.receiveAll(2, wire.ForwardToLeader, inputs[0]), 1)
	require.Equal(t, "the verified count of timed inputs", h.receiveAll(2, wire.ForwardTimed, inputs[len(inputs)-1]), 1)
	require.Equal(t, "the verified count of another principal", h.receiveAll(1, wire.ForwardToLeader, h.makeRequests(1, requestSpec{PrincipalIndex: 1})...), 1)
	h.takeInputs(0)
	require.Equal(t, "the verified count after a block", h.runJobs(), maxJobCost)
}
