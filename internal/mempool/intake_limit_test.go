package mempool

import (
	"testing"

	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// receiveBacklog passes the pool unverified forwards of 32 principals, which fill jobCount jobs.
func (h *harness) receiveBacklog(jobCount int) {
	for index := range 32 {
		h.Receive(1, &Forward{Inputs: h.makeRequests(jobCount*maxJobCost/32, requestSpec{PrincipalIndex: index})})
	}
}

func (h *harness) takeJobs() (jobs []*Job) {
	for job := h.TakeJob(); job != nil; job = h.TakeJob() {
		jobs = append(jobs, job)
	}
	return jobs
}

func TestTimedInputWaitsBehindOneJobOfASlowLeader(t *testing.T) {
	h := startLeader(t)
	h.receiveBacklog(MaxJobCount + 4)
	jobs := h.takeJobs()
	h.now += 2 * h.limits.Delay
	for _, job := range jobs {
		h.FinishJob(job, nil)
	}
	jobs = h.takeJobs()
	require.Equal(t, "the job count after slow jobs", len(jobs), 1)

	timed := h.makeRequests(1, requestSpec{})
	h.Receive(2, &Forward{Mode: wire.ForwardTimed, Inputs: timed})
	requireInputs(t, "the next job", h.TakeJob().Inputs, timed...)

	h.FinishJob(jobs[0], nil)
	require.Equal(t, "the job count after a fast job", len(h.takeJobs()), 2)
}

func TestNewLeaderVerifiesOneJobOfForwardsBeforeItsFirstBlock(t *testing.T) {
	h := startLeader(t)
	h.ChangeLeader()
	h.receiveBacklog(3)
	require.Equal(t, "the verified count", h.runJobs(), maxJobCost)
	h.takeInputs(0)
	require.Equal(t, "the verified count after a block with room", h.runJobs(), 2*maxJobCost)
}

func TestLeaderWithFullBlocksVerifiesOnlyTimedInputs(t *testing.T) {
	h := startLeader(t)
	limits := BlockLimits{Cost: maxJobCost * 3 / 4, MaxCost: state.MaxBlockCost}
	h.receiveBacklog(2)
	h.runJobs()
	h.TakeBlock(limits)
	h.receiveBacklog(2)
	require.Equal(t, "the verified count", h.receiveAll(2, wire.ForwardTimed, h.makeRequests(1, requestSpec{})...), 1)
	h.TakeBlock(limits)
	require.Equal(t, "the verified count once the queue is short", h.runJobs(), maxJobCost)
}

func TestSurplusDoesNotDelayPrincipalWithoutQueuedInputs(t *testing.T) {
	h := startLeader(t)
	h.receiveBacklog(2)
	h.runJobs()
	h.TakeBlock(BlockLimits{Cost: maxJobCost * 3 / 4, MaxCost: state.MaxBlockCost})
	h.receiveBacklog(2)
	queuedCount := h.QueueLen()
	forwarded := h.makeRequests(1, requestSpec{PrincipalIndex: 32})
	require.Equal(t, "the verified count", h.receiveAll(2, wire.ForwardToLeader, forwarded...), 1)
	require.Equal(t, "the queued count", h.QueueLen(), queuedCount+1)
}
