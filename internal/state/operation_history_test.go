package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// countLeasesAt returns -1 if machine lacks the version of blockTime.
func countLeasesAt(machine *Machine, blockTime certificate.Timestamp) int {
	operations, isFound := machine.FindOperations(blockTime)
	if !isFound {
		return -1
	}
	return len(slices.Collect(operations.Iterate(certificate.EffectLease, "", "")))
}

func TestMachineKeepsTheLeasesOfRecentBlocks(t *testing.T) {
	h := newHarness(t)
	h.submit("ann", newAction("lease.acquire", "pump/a/1"), permitted)
	h.commit(time.Second)
	idleTime := h.now()
	h.submit("ann", newAction("lease.acquire", "pump/a/2"), permitted)
	acquiredTime := h.now()
	h.submit("ann", newAction("lease.release", "pump/a/1"), permitted)
	for _, machine := range []*Machine{h.leader, h.voter, h.replayer} {
		require.Equal(t, "leases at the empty block", countLeasesAt(machine, idleTime), 1)
		require.Equal(t, "leases before the release", countLeasesAt(machine, acquiredTime), 2)
		require.Equal(t, "leases at the tip", countLeasesAt(machine, h.now()), 1)
		require.Equal(t, "leases after the tip", countLeasesAt(machine, h.now()+1), -1)
	}
	h.commit(operationHistoryAge + time.Second)
	require.Equal(t, "leases at an old block", countLeasesAt(h.voter, acquiredTime), -1)
	require.Equal(t, "versions after an idle period", len(h.voter.operationHistory.versions), 1)
	h.voter.Replace(h.newMachine())
	require.Equal(t, "leases of a replaced state", countLeasesAt(h.voter, h.now()), -1)
}

func TestOperationHistoryIsBoundedByItsWrites(t *testing.T) {
	const writesPerBlock = 1024
	machine := newHarness(t).newMachine()
	directory := machine.Directory()
	for range 2 * maxOperationHistoryWrites / writesPerBlock {
		directory = directory.fork(directory.time + 1)
		for index := range writesPerBlock {
			directory.freezes.put(fmt.Sprint(index), freeze{}, directory.time.Add(time.Hour))
		}
		machine.operationHistory.add(directory)
	}
	require.Equal(t, "the number of versions", len(machine.operationHistory.versions), maxOperationHistoryWrites/writesPerBlock+1)
}
