package logstore

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// requireNoWrongAnswer reads a sample of the log, which may be refused as missing.
func (f *fixture) requireNoWrongAnswer(store *Store) {
	f.t.Helper()
	for index := uint64(0); index < store.Tip().Header.LogSize; index += 5 {
		if err := f.checkEntry(store, index); !IsMissing(err) {
			require.NoError(f.t, err)
		}
	}
	for data, err := range store.ReadFrames(f.t.Context(), 0, f.Tip.Height) {
		if !IsMissing(err) {
			_, parseError := segment.ParseFrame(data)
			require.NoError(f.t, errors.Join(err, parseError))
		}
	}
}

func TestFlippedBitIsNeverServedAndIsRepaired(t *testing.T) {
	f := newFixture(t, smallLayout, 3).grow(100, 3)
	f.addBlock(1)
	f.certify(true)
	intact := f.grow(170, 3).newFilledDisk()
	peer := f.open(intact.Clone(1))
	for _, path := range intact.ListFiles() {
		expected := readFile(t, intact, path)
		for offset := len(expected) - 1; offset >= 0; offset -= 101 {
			for _, isRunning := range []bool{false, true} {
				if name := filepath.Base(path); isRunning && (name == tailName || name == activeStartName) {
					continue // only Open reads these
				}
				fileSystem := intact.Clone(1)
				store := f.open(fileSystem)
				require.NoError(t, fileSystem.FlipBit(path, int64(offset), offset%8))
				if !isRunning {
					store = f.open(fileSystem)
				}
				f.requireNoWrongAnswer(store)
				f.scrubAll(store)
				require.NoError(t, f.restoreAll(store, peer))
				f.requirePrefix(f.fill(store))
				if !bytes.Equal(readFile(t, fileSystem, path), expected) {
					t.Fatalf("%s is not repaired after a flip at offset %d", path, offset)
				}
			}
		}
	}
}

func TestStoreOpensWithAnyFileMissingOrTruncated(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(300, 3)
	intact := f.newFilledDisk()
	peer := f.open(intact.Clone(1))
	for _, path := range intact.ListFiles() {
		data := readFile(t, intact, path)
		for _, size := range []int{-1, 0, 5, len(data) / 2, len(data) - 1} {
			fileSystem := intact.Clone(1)
			if size < 0 {
				require.NoError(t, fileSystem.Remove(path))
			} else {
				require.NoError(t, disk.WriteFileAtomically(fileSystem, path, data[:min(size, len(data))]))
			}
			store := f.open(fileSystem)
			if lostCount := f.Tip.LogSize - store.Tip().Header.LogSize; lostCount > 1<<smallLayout.SegmentBits+16 {
				t.Fatalf("%s cut to %d bytes moves the tip back by %d entries", path, size, lostCount)
			}
			f.requireNoWrongAnswer(store)
			f.scrubAll(store)
			require.NoError(t, f.restoreAll(store, peer))
			f.requirePrefix(f.fill(store))
		}
	}
}

func TestOpenKeepsCopyOfDamagedActiveSegment(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(100, 3)
	fileSystem := f.newFilledDisk()
	activePath := filepath.Join(testDirectory, activeName)
	// With its first frame, the previous segment and this file lost, the start of the active segment is unknown.
	require.NoError(t, fileSystem.Remove(filepath.Join(testDirectory, activeStartName)))
	require.NoError(t, errors.Join(fileSystem.FlipBit(activePath, 100, 0), fileSystem.Remove(listFiles(fileSystem, segment.Extension)[0])))
	damaged, tail := readFile(t, fileSystem, activePath), readFile(t, fileSystem, filepath.Join(testDirectory, tailName))
	f.requirePrefix(f.open(fileSystem))
	if !bytes.Equal(readFile(t, fileSystem, filepath.Join(testDirectory, DamagedName)), damaged) {
		t.Error("the copy differs from the damaged active segment")
	}
	if !bytes.Equal(readFile(t, fileSystem, filepath.Join(testDirectory, damagedTailName)), tail) {
		t.Error("the copy differs from the tail after the damage")
	}
}

func TestUnsealingDoesNotWriteToTheSealedFile(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(200, 3)
	fileSystem := f.newFilledDisk()
	paths := listFiles(fileSystem, segment.Extension)
	expected := readFile(t, fileSystem, paths[len(paths)-1])
	// An open handle stands in for another member's hard link.
	link, err := fileSystem.OpenFile(paths[len(paths)-1], 0)
	require.NoError(t, errors.Join(err, fileSystem.Remove(filepath.Join(testDirectory, activeName)), fileSystem.Remove(filepath.Join(testDirectory, tailName))))
	store := f.open(fileSystem)
	if len(store.ListSealed()) != len(paths)-1 {
		t.Fatalf("%d segments are sealed, expected %d", len(store.ListSealed()), len(paths)-1)
	}
	f.requirePrefix(store)
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(io.NewSectionReader(link, 0, int64(len(actual))), actual); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the sealed file changed: %v", err)
	}
}

func TestSwappedSegmentFilesAreDamage(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(300, 3)
	fileSystem := f.newFilledDisk()
	paths := listFiles(fileSystem, segment.Extension)
	require.NoError(t, disk.WriteFileAtomically(fileSystem, paths[1], readFile(t, fileSystem, paths[2])))
	store := f.open(fileSystem)
	if _, err := store.Prove(store.ListSealed()[1].Start.LogSize); !errors.Is(err, segment.ErrDamaged) || len(store.Gaps()) != 1 {
		t.Errorf("Prove = %v with gaps %v, expected ErrDamaged and one gap", err, store.Gaps())
	}
}

func TestTwoStoresRepairEachOtherWithinOneSegment(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(200, 3)
	var stores []*Store
	for _, offset := range []int64{100, 5000} {
		fileSystem := f.newFilledDisk()
		require.NoError(t, fileSystem.FlipBit(listFiles(fileSystem, segment.Extension)[1], offset, 0))
		store := f.open(fileSystem)
		if f.scrubAll(store); len(store.Gaps()) != 1 {
			t.Fatalf("scrub found %v, expected one gap", store.Gaps())
		}
		stores = append(stores, store)
	}
	require.NoError(t, errors.Join(f.restoreAll(stores[0], stores[1]), f.restoreAll(stores[1], stores[0])))
	f.requirePrefix(stores[0])
	f.requirePrefix(stores[1])
}

func TestCrashDuringRepairLosesNothing(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(170, 3)
	intact := f.newFilledDisk()
	peer := f.open(intact.Clone(1))
	for _, mode := range crashModes {
		for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
			fileSystem := intact.Clone(uint64(operationCount))
			store := f.open(fileSystem)
			require.NoError(t, fileSystem.FlipBit(listFiles(fileSystem, segment.Extension)[0], 100, 0))
			_ = store.reportDamage(store.view.Load().active.SegmentRange, segment.ErrDamaged)
			f.scrubAll(store)
			fileSystem.FailAfter(operationCount)
			err := f.restoreAll(store, peer)
			if isComplete = err == nil; !isComplete && !errors.Is(err, memdisk.ErrInjected) {
				t.Fatal(err)
			}
			fileSystem.Crash(mode)
			store = f.open(fileSystem)
			if f.scrubAll(store); store.Tip().Header != f.Tip || isComplete && len(store.Gaps()) > 0 {
				t.Fatalf("after a crash at operation %d the tip is %d and the gaps are %v", operationCount, store.Tip().Header.Height, store.Gaps())
			}
			require.NoError(t, f.restoreAll(store, peer))
			f.requirePrefix(store)
		}
	}
}
