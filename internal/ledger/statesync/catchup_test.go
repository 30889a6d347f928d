package statesync

import (
	"context"
	"crypto/rand"
	"errors"
	"runtime"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestCatchUpFollowsMembershipChangesAndIsDurable(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(200).RotateKeys(7).RotateKeys(7).Grow(200).RotateKeys(5).Grow(100)
	for _, runCount := range []int{0, 50, len(h.Runs) - 1, len(h.Runs)} {
		fileSystem := memdisk.New(1)
		local := h.OpenPrefix(fileSystem, runCount, ledgertest.NoSnapshotLag)
		require.NoError(t, newNetwork(t, h.Source).newClient(local).CatchUp(newTestContext(t)))
		h.CheckState(local)
		h.CheckEntries(local)
		fileSystem.Crash(memdisk.LoseUnsynced)
		h.CheckState(h.OpenLedger(fileSystem, ledgertest.NoSnapshotLag))
	}
}

func TestCatchUpPrefersSeveralNearbyNonLeaders(t *testing.T) {
	h := ledgertest.NewHistory(t, 13).Grow(600)
	network := newNetwork(t, h.Source)
	network.leader = 2 // Even IDs share the site of member 0.
	peers := newPeerSet(&network.newClient(h.OpenLedger(memdisk.New(1), ledgertest.NoSnapshotLag)).config)
	var leased []certificate.MemberID
	for record, _, _ := peers.leaseBest(); record != nil; record, _, _ = peers.leaseBest() {
		leased = append(leased, record.id)
	}
	for position, id := range leased {
		if isNearby := id%2 == 0; id == network.leader || isNearby != (position < 5) || len(leased) != 11 {
			t.Fatalf("peers were leased in the order %v, expected the 5 nearby non-leaders and then the 6 others", leased)
		}
	}

	local := h.OpenLedger(memdisk.New(1), ledgertest.NoSnapshotLag)
	require.NoError(t, network.newClient(local).CatchUp(newTestContext(t)))
	h.CheckState(local)
	if count := network.frameRequestCounts[network.leader].Load(); count > 0 {
		t.Errorf("the leader received %d requests for frames", count)
	}
}

func TestCatchUpWithoutPeersReturnsTheLedger(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(30)
	network := newNetwork(t, h.Source)
	network.isDown.Store(true)
	require.NoError(t, network.newClient(h.Source).CatchUp(newTestContext(t)))
	h.CheckState(h.Source)
}

func TestSnapshotStartThenBackfill(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(150).RotateKeys(4).Grow(450)
	for _, runCount := range []int{0, 60} {
		fileSystem := memdisk.New(1)
		local := h.OpenPrefix(fileSystem, runCount, ledgertest.TestSnapshotLag)
		client := newNetwork(t, h.Source).newClient(local)
		require.NoError(t, client.CatchUp(newTestContext(t)))
		h.CheckState(local)
		if len(local.Store.Gaps()) == 0 {
			t.Fatal("the snapshot start skipped no history")
		}
		if seal, err := local.Store.ReadSeal(1); err != nil || seal.Header != h.Chain.Council.Transitions()[0].Header {
			t.Errorf("the seal that opened the current epoch is missing: %v", err)
		}

		fileSystem.Crash(memdisk.LoseUnsynced)
		local = h.OpenLedger(fileSystem, ledgertest.TestSnapshotLag)
		h.CheckState(local)
		require.NoError(t, newNetwork(t, h.Source).newClient(local).Repair(newTestContext(t)))
		h.CheckEntries(local)
	}
}

func TestSnapshotLimitGrowsOnlyOnceAnHonestPeerExceedsIt(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(600)
	size := len(require.Value(h.Source.ReadSnapshot()).Data)
	local := h.OpenLedger(memdisk.New(1), ledgertest.TestSnapshotLag)
	client := newNetwork(t, h.Source).newClient(local)
	client.snapshotLimit.size = size/4 + 1
	require.NoError(t, client.CatchUp(newTestContext(t)))
	if h.CheckState(local); len(local.Store.Gaps()) == 0 || client.snapshotLimit.size >= 2*size {
		t.Errorf("the limit is %d and the log has %d gaps, expected a start from the snapshot of %d bytes", client.snapshotLimit.size, len(local.Store.Gaps()), size)
	}

	limit := snapshotLimit{size: 1}
	for range 3 {
		limit.recordExcess(2, 1)
	}
	if limit.size != 1 {
		t.Errorf("one peer raised the limit to %d, expected it to stay 1", limit.size)
	}
}

func TestCatchUpAppliesBlocksWhenNoPeerHasASnapshot(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(300)
	require.NoError(t, h.SourceDisk.Remove(ledgertest.DataDirectory+"/"+ledger.SnapshotName))
	local := h.OpenLedger(memdisk.New(1), ledgertest.TestSnapshotLag)
	require.NoError(t, newNetwork(t, h.Source).newClient(local).CatchUp(newTestContext(t)))
	h.CheckState(local)
	h.CheckEntries(local)
}

// The disk fails at every few operations of a catch-up and its backfill, and then loses unsynced writes.
func TestCatchUpResumesAfterACrashAtAnyPoint(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(60).RotateKeys(4).Grow(200)
	modes := []memdisk.CrashMode{memdisk.LoseUnsynced, memdisk.TearUnsynced, memdisk.KeepUnsynced}
	for _, snapshotLag := range []uint64{ledgertest.NoSnapshotLag, ledgertest.TestSnapshotLag} {
		statelessCount := 0
		for operationCount, isComplete := 0, false; !isComplete; operationCount += 3 {
			fileSystem := memdisk.New(uint64(operationCount))
			local := h.OpenPrefix(fileSystem, 10, snapshotLag)
			isComplete = runUntilDiskFailure(t, h, local, fileSystem, operationCount)
			fileSystem.Crash(modes[operationCount/3%len(modes)])

			if local = h.OpenLedger(fileSystem, snapshotLag); !local.HasState() {
				statelessCount++
			}
			client := newNetwork(t, h.Source).newClient(local)
			require.NoError(t, client.CatchUp(newTestContext(t)))
			require.NoError(t, client.Repair(newTestContext(t)))
			h.CheckState(local)
			h.CheckEntries(local)
		}
		if (statelessCount > 0) != (snapshotLag == ledgertest.TestSnapshotLag) {
			t.Errorf("with snapshot lag %d, %d crashes left a ledger without state", snapshotLag, statelessCount)
		}
	}
}

// runUntilDiskFailure reports whether catch-up and backfill both finished.
func runUntilDiskFailure(t *testing.T, h *ledgertest.History, local *ledger.Ledger, fileSystem *memdisk.Disk, operationCount int) bool {
	ctx, cancel := context.WithCancel(newTestContext(t))
	defer cancel()
	fileSystem.SetHook(func(memdisk.Operation, string) error {
		if operationCount--; operationCount >= 0 {
			return nil
		}
		cancel()
		return memdisk.ErrInjected
	})
	client := newNetwork(t, h.Source).newClient(local)
	return client.CatchUp(ctx) == nil && client.Repair(ctx) == nil
}

func TestCatchUpReportsAFullDisk(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(300)
	fileSystem := memdisk.New(1)
	local := h.OpenLedger(fileSystem, ledgertest.NoSnapshotLag)
	fileSystem.SetCapacity(20_000)
	if err := newNetwork(t, h.Source).newClient(local).CatchUp(newTestContext(t)); err == nil || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v, expected the disk's error", err)
	}
}

func TestServerLimitsItsRate(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(100)
	network := newNetwork(t, h.Source)
	const byteRate, requestCount = 1 << 20, 20
	network.server = NewServer(h.Source, byteRate)
	source := &peer{id: 1, config: &network.newClient(h.Source).config}
	defer source.closeStream()
	start, cost := time.Now(), 0
	for range requestCount {
		cost += requestCost
		for frame, err := range source.ReadFrames(t.Context(), 1, 100) {
			require.NoError(t, err)
			cost += len(frame)
		}
	}
	if elapsed, minimum := time.Since(start), time.Duration(cost-serveBurst)*time.Second/byteRate; elapsed < minimum {
		t.Errorf("%d bytes were served in %v, expected at least %v", cost, elapsed, minimum)
	}
}

func TestFrameTransferReusesItsBuffers(t *testing.T) {
	h := ledgertest.NewHistory(t, 4)
	for range 200 {
		entry := make([]byte, 32<<10)
		rand.Read(entry)
		block := h.Chain.Append(ledgertest.BlockInterval, entry)
		certified := h.Chain.Certify(certificate.KindCommit, block.Header)
		require.NoError(t, h.Source.Store.Append([]*certificate.Block{block}, &certified.QC))
	}
	tipHeight := require.Value(h.Source.Store.Sync())
	source := &peer{id: 1, config: &newNetwork(t, h.Source).newClient(h.Source).config}
	defer source.closeStream()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	transferredBytes := uint64(0)
	for frame, err := range source.ReadFrames(t.Context(), 1, tipHeight-16) { // excludes the open frame, which is encoded on demand
		require.NoError(t, err)
		transferredBytes += uint64(len(frame))
	}
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > transferredBytes*3/4 {
		t.Errorf("server and client allocated %d bytes to transfer %d, expected at most three quarters of that", allocatedBytes, transferredBytes)
	}
}

func TestBackfillIsCountedAndThrottled(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(600)
	local := h.OpenLedger(memdisk.New(1), ledgertest.TestSnapshotLag)
	client := newNetwork(t, h.Source).newClient(local)
	require.NoError(t, client.CatchUp(newTestContext(t)))
	gap, missingCount := local.Store.Gaps()[0], local.Store.CountMissingEntries()
	var expectedBytes, chargedBytes int
	for data, err := range h.Source.Store.ReadFrames(t.Context(), gap.FirstHeight, gap.LastHeight) {
		require.NoError(t, err)
		expectedBytes += len(data)
		missingCount -= uint64(len(require.Value(segment.ParseFrame(data)).Entries))
	}
	if missingCount != 0 {
		t.Errorf("CountMissingEntries differs by %d from the entries of gap %v", int64(missingCount), gap)
	}
	client.config.Throttle = func(_ context.Context, byteCount int) error { chargedBytes += byteCount; return nil }
	require.NoError(t, client.Repair(newTestContext(t)))
	// The first height of each segment takes 8 bytes.
	if chargedBytes < expectedBytes || chargedBytes > expectedBytes+8*len(local.Store.ListSealed()) || local.Store.CountMissingEntries() > 0 {
		t.Errorf("%d of %d bytes were charged, and %d entries are missing", chargedBytes, expectedBytes, local.Store.CountMissingEntries())
	}
}

func TestBackfillRateGrowsWithTheGap(t *testing.T) {
	for missingCount, expected := range map[uint64]int{0: minBackfillRate, 6_500_000: minBackfillRate, 20_000_000: 15_500_000, 66e9: MaxBackfillRate} {
		if actual := ComputeBackfillRate(missingCount); actual != expected {
			t.Errorf("ComputeBackfillRate(%d) = %d, expected %d", missingCount, actual, expected)
		}
	}
}
