package logstore

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// listPartialHeights returns the heights in the partial segments of fileSystem.
func listPartialHeights(t *testing.T, fileSystem *memdisk.Disk) map[uint64]bool {
	heights := map[uint64]bool{}
	for _, path := range listFiles(fileSystem, "partial-") {
		for reader := bytes.NewReader(readFile(t, fileSystem, path)); reader.Len() > 0; {
			for _, block := range require.Value(require.Value(segment.ParseFrame(require.Value(segment.ReadFrame(reader)))).Blocks()) {
				heights[block.Height] = true
			}
		}
	}
	return heights
}

// openLagging returns a store with a sealed segment and two frames in its active file.
func (f *fixture) openLagging(fileSystem *memdisk.Disk) *Store {
	store := f.open(fileSystem)
	for i := 0; len(store.ListSealed()) == 0 || store.writer.Index.CountFrames() < 2; i++ {
		require.NoError(f.t, store.Append(f.commits[i].blocks, &f.commits[i].qc))
		require.Value(store.Sync())
	}
	return store
}

func TestSnapshotStartDeletesNoBlock(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(400, 3)
	peer := f.open(f.newFilledDisk())
	for _, mode := range crashModes {
		for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
			fileSystem := memdisk.New(uint64(operationCount))
			store := f.openLagging(fileSystem)
			tipHeight := store.Tip().Header.Height
			fileSystem.FailAfter(operationCount)
			err := f.skipTo(store, peer, f.Tip.Height)
			if isComplete = err == nil; !isComplete && !errors.Is(err, memdisk.ErrInjected) {
				t.Fatal(err)
			}
			fileSystem.Crash(mode)
			store = f.open(fileSystem)
			partialHeights := listPartialHeights(t, fileSystem)
			for height := range tipHeight + 1 {
				if _, err := fetchFrame(t.Context(), store, height); err != nil && !partialHeights[height] {
					t.Fatalf("no file holds height %d after %d operations: %v", height, operationCount, err)
				}
			}
			require.NoError(t, f.restoreAll(store, peer))
			f.requirePrefix(f.fill(store))
		}
	}
}

func TestPartialSegmentStaysUntilItsOwnIsRestored(t *testing.T) {
	f, fileSystem := newFixture(t, smallLayout, 1).grow(400, 3), memdisk.New(1)
	peer, store := f.open(f.newFilledDisk()), f.openLagging(fileSystem)
	require.NoError(t, f.skipTo(store, peer, f.Tip.Height))
	for {
		gaps := store.Gaps()
		if paths := listFiles(fileSystem, "partial-"); len(paths) != len(gaps) {
			t.Fatalf("the partial segments are %v with the gaps %v, expected one for each", paths, gaps)
		}
		if len(gaps) == 0 {
			return
		}
		require.NoError(t, store.Restore(t.Context(), gaps[0], peer, f.verifyQC))
	}
}

func TestPartialSegmentIsDownloadedOnceBesideAnotherLostSegment(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(600, 3)
	peer, store := f.open(f.newFilledDisk()), f.open(f.newFilledDisk())
	lost := []SealedSegment{store.ListSealed()[0], store.ListSealed()[2]}
	store.SetArchive(alteredSource{peer, func(*segment.Frame) bool { return false }}, f.verifyQC)
	for _, sealedSegment := range lost {
		require.NoError(t, store.Evict(t.Context(), sealedSegment.SegmentRange, f.newArchivedCopy(peer, peer)))
		store.ReportDamagedCopy(sealedSegment.SegmentRange, sealedSegment.Start.BlockCount, segment.ErrUnavailable)
	}
	for attempt := range 3 {
		frameCount := 0
		partial := alteredSource{peer, func(frame *segment.Frame) bool {
			isServed := frame.FirstHeight() == lost[0].Start.BlockCount
			if isServed {
				frameCount++
			}
			return isServed
		}}
		for _, gap := range store.Gaps() {
			if err := store.Restore(t.Context(), gap, partial, f.verifyQC); !errors.Is(err, segment.ErrUnavailable) {
				t.Fatalf("Restore = %v, expected ErrUnavailable", err)
			}
		}
		require.Equal(t, "the source has sent frames", frameCount > 0, attempt == 0)
	}
	require.NoError(t, f.restoreAll(store, peer))
	f.requirePrefix(store)
}

func TestPartialSegmentIsServed(t *testing.T) {
	f, fileSystem := newFixture(t, smallLayout, 1).grow(400, 3), memdisk.New(1)
	store := f.openLagging(fileSystem)
	tipHeight := store.Tip().Header.Height
	collectFrames := func(lastHeight uint64) (frames [][]byte, _ error) {
		for data, err := range store.ReadFrames(t.Context(), 0, lastHeight) {
			if err != nil {
				return frames, err
			}
			frames = append(frames, data)
		}
		return frames, nil
	}
	expected := require.Value(collectFrames(tipHeight))
	require.NoError(t, f.skipTo(store, f.open(f.newFilledDisk()), f.Tip.Height))
	for range 2 {
		for lastHeight, expectedErr := range map[uint64]error{tipHeight: nil, f.Tip.Height: segment.ErrUnavailable} {
			if frames, err := collectFrames(lastHeight); !errors.Is(err, expectedErr) || !slices.EqualFunc(frames, expected, bytes.Equal) {
				t.Errorf("up to height %d: %d frames and error %v, expected the %d earlier frames and %v", lastHeight, len(frames), err, len(expected), expectedErr)
			}
		}
		store = f.open(fileSystem)
	}
}
