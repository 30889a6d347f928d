package statesync

import (
	"context"
	"crypto/rand"
	"errors"
	"runtime"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestCatchUpFollowsMembershipChangesAndIsDurable(t *testing.T) {
	h := newHistory(t, 4).grow(200).rotateKeys(7).rotateKeys(7).grow(200).rotateKeys(5).grow(100)
	for _, runCount := range []int{0, 50, len(h.runs) - 1, len(h.runs)} {
		fileSystem := memdisk.New(1)
		ledger := h.openPrefix(fileSystem, runCount, noSnapshotLag)
		require.NoError(t, newNetwork(t, h.source).newClient(ledger).CatchUp(newTestContext(t)))
		h.checkState(ledger)
		h.checkEntries(ledger)
		fileSystem.Crash(memdisk.LoseUnsynced)
		h.checkState(h.openLedger(fileSystem, noSnapshotLag))
	}
}

func TestCatchUpPrefersSeveralNearbyNonLeaders(t *testing.T) {
	h := newHistory(t, 13).grow(600)
	network := newNetwork(t, h.source)
	network.leader = 2 // Even IDs share the site of member 0.
	peers := newPeerSet(&network.newClient(h.openLedger(memdisk.New(1), noSnapshotLag)).config)
	var leased []certificate.MemberID
	for record, _, _ := peers.leaseBest(); record != nil; record, _, _ = peers.leaseBest() {
		leased = append(leased, record.id)
	}
	for position, id := range leased {
		if isNearby := id%2 == 0; id == network.leader || isNearby != (position < 5) || len(leased) != 11 {
			t.Fatalf("peers were leased in the order %v, expected the 5 nearby non-leaders and then the 6 others", leased)
		}
	}

	ledger := h.openLedger(memdisk.New(1), noSnapshotLag)
	require.NoError(t, network.newClient(ledger).CatchUp(newTestContext(t)))
	h.checkState(ledger)
	if count := network.frameRequestCounts[network.leader].Load(); count > 0 {
		t.Errorf("the leader received %d requests for frames", count)
	}
}

func TestCatchUpWithoutPeersReturnsTheLedger(t *testing.T) {
	h := newHistory(t, 4).grow(30)
	network := newNetwork(t, h.source)
	network.isDown.Store(true)
	require.NoError(t, network.newClient(h.source).CatchUp(newTestContext(t)))
	h.checkState(h.source)
}

func TestSnapshotStartThenBackfill(t *testing.T) {
	h := newHistory(t, 4).grow(150).rotateKeys(4).grow(450)
	for _, runCount := range []int{0, 60} {
		fileSystem := memdisk.New(1)
		ledger := h.openPrefix(fileSystem, runCount, testSnapshotLag)
		client := newNetwork(t, h.source).newClient(ledger)
		require.NoError(t, client.CatchUp(newTestContext(t)))
		h.checkState(ledger)
		if len(ledger.Store.Gaps()) == 0 {
			t.Fatal("the snapshot start skipped no history")
		}
		if seal, err := ledger.Store.ReadSeal(1); err != nil || seal.Header != h.chain.Council.Transitions()[0].Header {
			t.Errorf("the seal that opened the current epoch is missing: %v", err)
		}

		fileSystem.Crash(memdisk.LoseUnsynced)
		ledger = h.openLedger(fileSystem, testSnapshotLag)
		h.checkState(ledger)
		require.NoError(t, newNetwork(t, h.source).newClient(ledger).Repair(newTestContext(t)))
		h.checkEntries(ledger)
	}
}

func TestCatchUpAppliesBlocksWhenNoPeerHasASnapshot(t *testing.T) {
	h := newHistory(t, 4).grow(300)
	require.NoError(t, h.sourceDisk.Remove(dataDirectory+"/"+snapshotName))
	ledger := h.openLedger(memdisk.New(1), testSnapshotLag)
	require.NoError(t, newNetwork(t, h.source).newClient(ledger).CatchUp(newTestContext(t)))
	h.checkState(ledger)
	h.checkEntries(ledger)
}

// The disk fails at every few operations of a catch-up and its backfill, and then loses unsynced writes.
func TestCatchUpResumesAfterACrashAtAnyPoint(t *testing.T) {
	h := newHistory(t, 4).grow(60).rotateKeys(4).grow(200)
	modes := []memdisk.CrashMode{memdisk.LoseUnsynced, memdisk.TearUnsynced, memdisk.KeepUnsynced}
	for _, snapshotLag := range []uint64{noSnapshotLag, testSnapshotLag} {
		statelessCount := 0
		for operationCount, isComplete := 0, false; !isComplete; operationCount += 3 {
			fileSystem := memdisk.New(uint64(operationCount))
			ledger := h.openPrefix(fileSystem, 10, snapshotLag)
			isComplete = runUntilDiskFailure(t, h, ledger, fileSystem, operationCount)
			fileSystem.Crash(modes[operationCount/3%len(modes)])

			if ledger = h.openLedger(fileSystem, snapshotLag); !ledger.HasState() {
				statelessCount++
			}
			client := newNetwork(t, h.source).newClient(ledger)
			require.NoError(t, client.CatchUp(newTestContext(t)))
			require.NoError(t, client.Repair(newTestContext(t)))
			h.checkState(ledger)
			h.checkEntries(ledger)
		}
		if (statelessCount > 0) != (snapshotLag == testSnapshotLag) {
			t.Errorf("with snapshot lag %d, %d crashes left a ledger without state", snapshotLag, statelessCount)
		}
	}
}

// runUntilDiskFailure reports whether catch-up and backfill both finished.
func runUntilDiskFailure(t *testing.T, h *history, ledger *Ledger, fileSystem *memdisk.Disk, operationCount int) bool {
	ctx, cancel := context.WithCancel(newTestContext(t))
	defer cancel()
	fileSystem.SetHook(func(memdisk.Operation, string) error {
		if operationCount--; operationCount >= 0 {
			return nil
		}
		cancel()
		return memdisk.ErrInjected
	})
	client := newNetwork(t, h.source).newClient(ledger)
	return client.CatchUp(ctx) == nil && client.Repair(ctx) == nil
}

func TestCatchUpReportsAFullDisk(t *testing.T) {
	h := newHistory(t, 4).grow(300)
	fileSystem := memdisk.New(1)
	ledger := h.openLedger(fileSystem, noSnapshotLag)
	fileSystem.SetCapacity(20_000)
	if err := newNetwork(t, h.source).newClient(ledger).CatchUp(newTestContext(t)); err == nil || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v, expected the disk's error", err)
	}
}

func TestServerLimitsItsRate(t *testing.T) {
	h := newHistory(t, 4).grow(100)
	network := newNetwork(t, h.source)
	const byteRate, requestCount = 1 << 20, 20
	network.server = NewServer(h.source, byteRate)
	source := &peer{id: 1, config: &network.newClient(h.source).config}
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
	h := newHistory(t, 4)
	for range 200 {
		entry := make([]byte, 32<<10)
		rand.Read(entry)
		block := h.chain.Append(blockInterval, entry)
		certified := h.chain.Certify(certificate.KindCommit, block.Header)
		require.NoError(t, h.source.Store.Append([]*certificate.Block{block}, &certified.QC))
	}
	tipHeight := require.Value(h.source.Store.Sync())
	source := &peer{id: 1, config: &newNetwork(t, h.source).newClient(h.source).config}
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
	h := newHistory(t, 4).grow(600)
	ledger := h.openLedger(memdisk.New(1), testSnapshotLag)
	client := newNetwork(t, h.source).newClient(ledger)
	require.NoError(t, client.CatchUp(newTestContext(t)))
	gap, missingCount := ledger.Store.Gaps()[0], ledger.Store.CountMissingEntries()
	var expectedBytes, chargedBytes int
	for data, err := range h.source.Store.ReadFrames(t.Context(), gap.FirstHeight, gap.LastHeight) {
		require.NoError(t, err)
		expectedBytes += len(data)
		missingCount -= uint64(len(require.Value(logstore.ParseFrame(data)).Entries))
	}
	if missingCount != 0 {
		t.Errorf("CountMissingEntries differs by %d from the entries of gap %v", int64(missingCount), gap)
	}
	client.config.Throttle = func(_ context.Context, byteCount int) error { chargedBytes += byteCount; return nil }
	require.NoError(t, client.Repair(newTestContext(t)))
	// The last frame of each segment ends its response early, and is not charged.
	if chargedBytes < expectedBytes/2 || chargedBytes > expectedBytes || ledger.Store.CountMissingEntries() > 0 {
		t.Errorf("%d of %d bytes were charged, and %d entries are missing", chargedBytes, expectedBytes, ledger.Store.CountMissingEntries())
	}
}

func TestBackfillRateGrowsWithTheGap(t *testing.T) {
	for missingCount, expected := range map[uint64]int{0: minBackfillRate, 6_500_000: minBackfillRate, 20_000_000: 15_500_000, 66e9: MaxDownloadRate} {
		if actual := ComputeBackfillRate(missingCount); actual != expected {
			t.Errorf("ComputeBackfillRate(%d) = %d, expected %d", missingCount, actual, expected)
		}
	}
}
