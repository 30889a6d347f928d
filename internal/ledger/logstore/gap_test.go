package logstore

import (
	"context"
	"errors"
	"io"
	"iter"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestKnownDamageSurvivesARestart(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(600, 3)
	peer, fileSystem := f.open(f.newFilledDisk()), f.newFilledDisk()
	store := f.open(fileSystem)
	restartStore := func() {
		require.Value(store.Sync())
		fileSystem.Crash(crashModes[0])
		store = f.open(fileSystem)
	}
	evicted := store.ListSealed()[1].SegmentRange
	store.SetArchive(peer, f.verifyQC)
	require.NoError(t, store.Evict(t.Context(), evicted, f.newArchivedCopy(peer, peer)))
	store.ReportDamagedCopy(evicted, evicted.Start.BlockCount, segment.ErrUnavailable)
	require.NoError(t, fileSystem.FlipBit(listFiles(fileSystem, segment.Extension)[0], 100, 0))
	f.scrubAll(store)
	expected := store.Gaps()
	if restartStore(); len(expected) != 2 || !slices.Equal(store.Gaps(), expected) {
		t.Fatalf("the gaps are %v after a restart and %v before it, expected the same two", store.Gaps(), expected)
	}
	require.NoError(t, f.restoreAll(store, peer))
	if restartStore(); len(store.Gaps()) > 0 {
		t.Fatalf("the gaps are %v after the repair and a restart", store.Gaps())
	}
	f.requirePrefix(store)
}

// interruptedSource fails after the first frame of each read.
type interruptedSource struct{ Source }

func (s interruptedSource) ReadFrames(ctx context.Context, firstHeight, _ uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		if yield(fetchFrame(ctx, s.Source, firstHeight)) {
			yield(nil, io.ErrUnexpectedEOF)
		}
	}
}

func TestWrongFrameOfAFailedSourceDoesNotFailTheNextSource(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(600, 3)
	peer, fileSystem := f.open(f.newFilledDisk()), f.newFilledDisk()
	require.NoError(t, fileSystem.Remove(listFiles(fileSystem, segment.Extension)[1]))
	store := f.open(fileSystem)
	if err := store.Restore(t.Context(), store.Gaps()[0], interruptedSource{newForkedStore(f)}, f.verifyQC); err == nil || store.interrupted == nil {
		t.Fatalf("Restore = %v, expected an interruption after the forged frame", err)
	}
	require.NoError(t, store.Restore(t.Context(), store.Gaps()[0], peer, f.verifyQC))
	f.requirePrefix(store)
}

func TestFailedCopyOfADamagedSegmentTakesNoSpace(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(50, 3)
	fileSystem := f.newFilledDisk()
	// A tail from a later segment cannot be linked to the active file.
	tailPath := filepath.Join(testDirectory, tailName)
	require.NoError(t, disk.WriteFileAtomically(fileSystem, tailPath, readFile(t, f.grow(300, 3).newFilledDisk(), tailPath)))
	expected := fileSystem.ListFiles()
	fileSystem.SetHook(func(operation memdisk.Operation, path string) error {
		if operation == memdisk.OpSync && filepath.Base(path) == DamagedName {
			return syscall.ENOSPC
		}
		return nil
	})
	if _, err := f.tryOpen(fileSystem); !errors.Is(err, syscall.ENOSPC) || !slices.Equal(fileSystem.ListFiles(), expected) {
		t.Fatalf("Open = %v with the files %v, expected ENOSPC and %v", err, fileSystem.ListFiles(), expected)
	}
	fileSystem.SetHook(nil)
	f.requirePrefix(f.open(fileSystem))
}
