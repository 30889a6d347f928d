package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

var testActivePath = filepath.Join(testDirectory, activeName)

func removeLastSegment(t *testing.T, fileSystem *memdisk.Disk) {
	t.Helper()
	paths := listFiles(fileSystem, segment.Extension)
	require.NoError(t, fileSystem.Remove(paths[len(paths)-1]))
}

func TestTipOutlivesTheFirstActiveFrameAndThePreviousSegment(t *testing.T) {
	f := newFixture(t, smallLayout, 1)
	for logSize := 75; logSize < 200; logSize += 5 {
		peer := f.open(f.grow(logSize, 3).newFilledDisk())
		active := peer.view.Load().active
		if active.IsEmpty() {
			continue
		}
		fileSystem := f.newFilledDisk()
		if logSize%2 == 0 { // an earlier release has written the log
			require.NoError(t, fileSystem.Remove(filepath.Join(testDirectory, activeStartName)))
			f.open(fileSystem)
		}
		require.NoError(t, fileSystem.FlipBit(testActivePath, 100, 0))
		removeLastSegment(t, fileSystem)
		var store *Store
		for range 2 {
			store = f.open(fileSystem)
			f.requireTip(store)
			for _, err := range store.ReadFrames(t.Context(), active.Frames[0].End.BlockCount, f.Tip.Height) {
				require.NoError(t, err)
			}
			f.requireNoWrongAnswer(store)
		}
		require.NoError(t, f.restoreAll(store, peer))
		f.requirePrefix(store)
	}
}

func TestCrashDuringOpenAfterAGapLosesNoFrame(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(175, 3)
	staleData := readFile(t, f.newDamagedDisk(100, 0), testActivePath)
	staleHeight := f.open(f.newFilledDisk()).view.Load().active.Frames[0].End.BlockCount
	damaged := f.grow(230, 3).newFilledDisk()
	removeLastSegment(t, damaged)
	removeLastSegment(t, damaged)
	require.NoError(t, disk.WriteFileAtomically(damaged, testActivePath, staleData))
	for _, mode := range crashModes {
		for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
			fileSystem := damaged.Clone(uint64(operationCount))
			fileSystem.FailAfter(operationCount)
			_, err := f.tryOpen(fileSystem)
			isComplete = err == nil
			fileSystem.Crash(mode)
			store := f.open(fileSystem)
			f.requireTip(store)
			require.Equal(t, "a file holds the stale frame", slices.Contains(listKeptFrames(t, store, fileSystem), staleHeight), true)
		}
	}
}

func TestSegmentAfterAGapIsSealedBeforeItsRepair(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(170, 3)
	fileSystem := f.newDamagedDisk(100, 0)
	removeLastSegment(t, fileSystem)
	store := f.open(fileSystem)
	f.requireTip(store)
	f.grow(300, 3).fill(store)
	store = f.open(fileSystem)
	f.requireNoWrongAnswer(store)
	require.NoError(t, f.restoreAll(store, f.open(f.newFilledDisk())))
	f.requirePrefix(store)
}

// listKeptFrames returns the first heights of the intact frames in the files of a store.
func listKeptFrames(t *testing.T, store *Store, fileSystem *memdisk.Disk) (heights []uint64) {
	t.Helper()
	for _, path := range fileSystem.ListFiles() {
		data := readFile(t, fileSystem, path)
		search := frameSearch{file: bytes.NewReader(data), readFrameAt: store.readFrameAt, size: int64(len(data))}
		for frame, _ := search.findFrame(); frame != nil; frame, _ = search.findFrame() {
			heights = append(heights, frame.FirstHeight())
		}
	}
	return heights
}

// A restore of single files can leave an active file of a segment before the tail's, with the only copy of its frames.
func TestActiveFileOfAnEarlierSegmentIsNeverLost(t *testing.T) {
	const staleIndex = 2
	f := newFixture(t, smallLayout, 1).grow(175, 3)
	stale := f.open(f.newFilledDisk()).view.Load().active
	staleData := readFile(t, f.newDamagedDisk(100, 0), testActivePath)
	for logSize := 190; logSize < 290; logSize += 7 {
		intact := f.grow(logSize, 3).newFilledDisk()
		peer, paths := f.open(intact.Clone(1)), listFiles(intact, segment.Extension)
		for _, fault := range []string{"none", "previous segment missing", "no tail", "no tail or start", "unreadable"} {
			name, fileSystem := fmt.Sprintf("%d entries, fault %q", logSize, fault), intact.Clone(1)
			require.NoError(t, errors.Join(disk.WriteFileAtomically(fileSystem, testActivePath, staleData), fileSystem.Remove(paths[staleIndex])))
			if fault != "none" {
				require.NoError(t, fileSystem.Remove(paths[staleIndex-1]))
			}
			faulty := &readFaultFS{FS: fileSystem, prefixes: []string{activeName}}
			switch fault {
			case "no tail or start":
				require.NoError(t, fileSystem.Remove(filepath.Join(testDirectory, activeStartName)))
				fallthrough
			case "no tail":
				require.NoError(t, fileSystem.Remove(filepath.Join(testDirectory, tailName)))
			case "unreadable":
				faulty.failureCount = math.MaxInt
			}
			store := f.open(faulty)
			faulty.failureCount = 0
			// No peer has the stale segment, so only the newest gap is repaired.
			if gaps := store.Gaps(); len(gaps) > 0 && gaps[0].FirstHeight >= stale.End.BlockCount {
				require.NoError(t, store.Restore(t.Context(), gaps[0], peer, f.verifyQC))
			}
			kept := listKeptFrames(t, store, fileSystem)
			for _, previous := range stale.Frames[:len(stale.Frames)-1] {
				if !slices.Contains(kept, previous.End.BlockCount) {
					t.Errorf("%s: no file holds the frame at height %d", name, previous.End.BlockCount)
					break
				}
			}
			require.NoError(t, f.restoreAll(f.fill(store), peer))
			f.requirePrefix(store)
		}
	}
}

// A request can contain a frame of the missing segment, whose QC is valid.
func TestFrameOfAnotherSegmentWithinDamageIsCopiedOnce(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(180, 3)
	fileSystem := f.newFilledDisk()
	peer := f.open(fileSystem.Clone(1))
	active, data := peer.view.Load().active, readFile(t, fileSystem, testActivePath)
	embedded := readFrame(t, peer, active.Start.BlockCount-1).Encode()
	clear(data[:active.Frames[2].EndOffset])
	copy(data[50:], embedded)
	require.NoError(t, disk.WriteFileAtomically(fileSystem, testActivePath, data))
	removeLastSegment(t, fileSystem)
	f.open(fileSystem)
	store := f.open(fileSystem)
	f.requireTip(store)
	require.Value(fetchFrame(t.Context(), store, active.Frames[2].End.BlockCount))
	require.NoError(t, f.restoreAll(store, peer))
	f.requirePrefix(store)
	if paths := listFiles(fileSystem, DamagedName); len(paths) != 1 || !bytes.Equal(readFile(t, fileSystem, paths[0]), embedded) {
		t.Errorf("the kept files are %v, expected one with the embedded frame", paths)
	}
}
