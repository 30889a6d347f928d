package ordering

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
)

func TestDelayCountsFromTheAdmissionOfACertifiedBatchToItsCommit(t *testing.T) {
	h := startFollower(t)
	getDelay := func() time.Duration { return h.GetProgress().GetDelay(h.clock) }
	batch, qc := h.makeBatch(2, 1, h.makeInputs(1))
	h.deliver(2, &qc.Manifest, batch)
	h.runFor(late)
	require.Equal(t, "the delay without a QC", getDelay(), 0)

	h.deliver(2, qc)
	certifiedAt := h.clock
	h.runFor(3 * delay)
	require.Equal(t, "the delay before the cut", getDelay(), h.clock-certifiedAt+delay+minBatchInterval)
	h.sendCut(qc.GetEntry())
	require.Equal(t, "the delay before the commit", getDelay(), h.clock-certifiedAt+delay+minBatchInterval)
	h.commit(2)
	require.Equal(t, "the delay after the commit", getDelay(), 0)
}

// Clients would never copy a withheld call to a member whose delay grew with the age of that manifest.
func TestManifestThatCommittedCutsPassOverAddsBoundedDelay(t *testing.T) {
	h := startFollower(t)
	batch, qc := h.makeBatch(2, 1, h.makeInputs(1))
	h.deliver(2, &qc.Manifest, batch, qc)
	for height := uint64(2); height < 10; height++ {
		h.runFor(late / 2)
		h.sendCut()
		h.commit(height)
	}
	require.Equal(t, "the delay", h.GetProgress().GetDelay(h.clock), late+delay+minBatchInterval)
}

func TestForgedQCAddsNoLastingDelay(t *testing.T) {
	h := startFollower(t)
	batch, qc := h.makeBatch(2, 1, h.makeInputs(1))
	qc.Signatures[0].Signature[0]++
	h.deliver(2, &qc.Manifest, batch, qc)
	h.runFor(late)
	require.Equal(t, "the delay", h.GetProgress().GetDelay(h.clock), 0)
}

func TestOnlyARunOfFullBlocksIsAnOverload(t *testing.T) {
	h := startFollower(t)
	for height := range uint64(4 * overloadBlockCount) {
		h.observeProgress(height, height%overloadBlockCount != 0, true)
	}
	require.Equal(t, "an overload after shorter runs", h.GetProgress().OverloadedUntil > h.clock, false)
	h.observeProgress(4*overloadBlockCount, true, true)
	require.Equal(t, "an overload after overloadBlockCount full blocks", h.GetProgress().OverloadedUntil > h.clock, true)
}

// At the rate of an incident, a pause of 250 ms fills one block.
func TestOnlyARunOfFullBlocksLimitsTheBatches(t *testing.T) {
	const inputCount = 200
	for name, fullBlockCount := range map[string]uint64{"a shorter run": overloadBlockCount - 1, "overloadBlockCount": overloadBlockCount} {
		t.Run(name, func(t *testing.T) {
			h := startFollower(t)
			for height := range fullBlockCount {
				h.observeProgress(height, true, true)
			}
			for range inputCount {
				require.NoError(t, h.config.Pool.Submit(h.council.NewRequest(statetest.RequestSpec{Time: h.getTime()}), 0))
			}
			h.Advance()
			isLimited := len(h.config.Pool.ListBatches()[0].Inputs) < inputCount
			require.Equal(t, "the batch is limited", isLimited, fullBlockCount == overloadBlockCount)
		})
	}
}
