package logstore

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

var crashModes = []memdisk.CrashMode{memdisk.KeepUnsynced, memdisk.LoseUnsynced, memdisk.TearUnsynced, memdisk.CorruptUnsynced}

// appendUntilFailure opens the store and appends the rest of the log. It
// returns the highest height that the store reported as durable.
func (f *fixture) appendUntilFailure(fileSystem *memdisk.Disk, syncInterval int) (durableHeight uint64, err error) {
	store, err := f.tryOpen(fileSystem)
	if err != nil {
		return 0, err
	}
	durableHeight = store.Tip().Header.Height
	commits := f.listCommitsAfter(durableHeight)
	for i, c := range commits {
		require.NoError(f.t, store.Append(c.blocks, &c.qc))
		if i%syncInterval == 0 || i == len(commits)-1 {
			height, err := store.Sync()
			if err != nil {
				return durableHeight, err
			}
			durableHeight = height
		}
	}
	return durableHeight, nil
}

func (f *fixture) requireRecovery(fileSystem *memdisk.Disk, durableHeight uint64) *Store {
	f.t.Helper()
	store := f.open(fileSystem)
	if height := store.Tip().Header.Height; height < durableHeight {
		f.t.Fatalf("tip is at height %d after a crash, but %d was durable", height, durableHeight)
	}
	f.requirePrefix(store)
	return store
}

func TestCrashAtEveryOperationKeepsDurableBlocks(t *testing.T) {
	f := newFixture(t, segment.Layout{FrameBits: 2, SegmentBits: 4}, 7).grow(70, 3)
	if f.Tip.Epoch < 2 {
		f.addBlock(1)
		f.certify(true)
		f.grow(80, 3)
	}
	for _, mode := range crashModes {
		for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
			fileSystem := memdisk.New(uint64(operationCount))
			fileSystem.FailAfter(operationCount)
			durableHeight, err := f.appendUntilFailure(fileSystem, 3)
			if isComplete = err == nil; !isComplete && !errors.Is(err, memdisk.ErrInjected) {
				t.Fatal(err)
			}
			fileSystem.Crash(mode)
			f.requirePrefix(f.fill(f.requireRecovery(fileSystem, durableHeight)))
		}
	}
}

func TestRepeatedCrashesIncludingDuringRecovery(t *testing.T) {
	f := newFixture(t, segment.Layout{FrameBits: 2, SegmentBits: 4}, 1).grow(150, 3)
	for seed := range uint64(300) {
		random, fileSystem := rand.New(rand.NewPCG(seed, 0)), memdisk.New(seed)
		for durableHeight := uint64(0); durableHeight < f.Tip.Height; {
			fileSystem.FailAfter(random.IntN(60))
			height, err := f.appendUntilFailure(fileSystem, 1+random.IntN(6))
			if err != nil && !errors.Is(err, memdisk.ErrInjected) {
				t.Fatalf("seed %d: %v", seed, err)
			}
			durableHeight = max(durableHeight, height)
			fileSystem.Crash(crashModes[random.IntN(len(crashModes))])
			if height := f.open(fileSystem.Clone(seed)).Tip().Header.Height; height < durableHeight {
				t.Fatalf("seed %d: tip is at height %d after a crash, but %d was durable", seed, height, durableHeight)
			}
		}
		f.requireRecovery(fileSystem, f.Tip.Height)
	}
}

func TestFullDiskStopsWritesAndLosesNothing(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(200, 3)
	for capacity, limit := int64(100), f.newFilledDisk().UsedBytes(); capacity < limit; capacity += 499 {
		fileSystem := memdisk.New(uint64(capacity))
		fileSystem.SetCapacity(capacity)
		durableHeight, err := f.appendUntilFailure(fileSystem, 2)
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("capacity %d gives %v, expected ENOSPC", capacity, err)
		}
		// A restart on the full disk may fail, but must not discard anything.
		fileSystem.Crash(memdisk.KeepUnsynced)
		if _, err := f.tryOpen(fileSystem); err != nil && !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
		fileSystem.Crash(memdisk.TearUnsynced)
		fileSystem.SetCapacity(0)
		f.requirePrefix(f.fill(f.requireRecovery(fileSystem, durableHeight)))
	}
}

func TestSyncFailureIsPermanentAndReadsContinue(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(200, 3)
	fileSystem := memdisk.New(1)
	store := f.open(fileSystem)
	for _, c := range f.commits {
		require.NoError(t, store.Append(c.blocks, &c.qc))
	}
	fileSystem.FailAfter(20)
	_, firstError := store.Sync()
	fileSystem.SetHook(nil)
	if _, err := store.Sync(); !errors.Is(firstError, memdisk.ErrInjected) || !errors.Is(err, memdisk.ErrInjected) {
		t.Errorf("Sync gives %v and then %v, expected the injected error twice", firstError, err)
	}
	f.requirePrefix(store)
}
