package logstore

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// assignedHeights is an Assignment of the segments with these first heights.
type assignedHeights []uint64

func (a assignedHeights) IsAssigned(firstHeight uint64) bool { return slices.Contains(a, firstHeight) }
func (a assignedHeights) CanEvict(firstHeight uint64) bool   { return !a.IsAssigned(firstHeight) }

func getSegmentPath(segment segment.SegmentRange) string {
	return filepath.Join(testDirectory, segmentsDirectory, segment.FileName())
}

// evictSegments evicts the sealed segments at indexes to archive.
func (f *fixture) evictSegments(store, archive *Store, indexes ...int) {
	f.t.Helper()
	store.SetArchive(archive, f.verifyQC)
	for _, index := range indexes {
		require.NoError(f.t, store.Evict(f.t.Context(), store.ListSealed()[index].SegmentRange, f.newArchivedCopy(archive, archive)))
	}
}

func TestSegmentThatIsAssignedDuringItsEvictionStays(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(300, 3)
	archive, fileSystem := f.open(f.newFilledDisk()), f.newFilledDisk()
	store, files := f.open(fileSystem), fileSystem.ListFiles()
	store.SetArchive(archive, f.verifyQC)
	archived := f.newArchivedCopy(archive, archive)
	archived.Throttle = func(context.Context, int) error {
		store.SetAssignment(assignedHeights{0})
		return nil
	}
	if err := store.Evict(t.Context(), store.ListSealed()[0].SegmentRange, archived); !errors.Is(err, ErrAssigned) || !slices.Equal(fileSystem.ListFiles(), files) {
		t.Fatalf("Evict = %v with the files %v, expected ErrAssigned and %v", err, fileSystem.ListFiles(), files)
	}
	store.SetArchive(nil, nil)
	f.requirePrefix(store)
}

// The archive is lost, and the only source has evicted the next segment too.
func TestAssignedSegmentIsFetchedWithoutTheArchiveOrItsSuccessor(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(300, 3)
	archive, peer, fileSystem := f.open(f.newFilledDisk()), f.open(f.newFilledDisk()), f.newFilledDisk()
	store := f.open(fileSystem)
	segment := store.ListSealed()[1].SegmentRange
	expected := readFile(t, fileSystem, getSegmentPath(segment))
	f.evictSegments(store, archive, 0, 1, 2)
	f.evictSegments(peer, archive, 2)
	store.SetArchive(nil, nil)
	peer.SetArchive(nil, nil)
	store.SetAssignment(assignedHeights{segment.Start.BlockCount})
	gaps := store.ListEvictedAssigned()
	require.Equal(t, "the number of segments to fetch", len(gaps), 1)
	for name, source := range listLyingSources(f, peer, gaps[0].LastHeight) {
		if err := store.Restore(t.Context(), gaps[0], source, f.verifyQC); err == nil {
			t.Fatalf("%s: Restore accepted the frames", name)
		}
	}
	require.NoError(t, store.Restore(t.Context(), gaps[0], peer, f.verifyQC))
	require.Equal(t, "the number of segments left to fetch", len(store.ListEvictedAssigned()), 0)
	require.Equal(t, "the file is the original", slices.Equal(readFile(t, fileSystem, getSegmentPath(segment)), expected), true)
}

func TestVerifyLocalFailsUntilTheLogIsRepaired(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(420, 3)
	peer := f.open(f.newFilledDisk())
	segmentRange := peer.ListSealed()[2].SegmentRange
	for name, openFaulty := range map[string]func(*memdisk.Disk) *Store{
		"damaged frame": func(fileSystem *memdisk.Disk) *Store {
			require.NoError(t, fileSystem.FlipBit(getSegmentPath(segmentRange), 2000, 0))
			return f.open(fileSystem)
		},
		"damaged active segment": func(fileSystem *memdisk.Disk) *Store {
			store := f.open(fileSystem)
			require.NoError(t, fileSystem.FlipBit(filepath.Join(testDirectory, activeName), 100, 0))
			return store
		},
		"missing segment": func(fileSystem *memdisk.Disk) *Store {
			require.NoError(t, fileSystem.Remove(getSegmentPath(segmentRange)))
			return f.open(fileSystem)
		},
		"evicted assigned segment": func(fileSystem *memdisk.Disk) *Store {
			store := f.open(fileSystem)
			f.evictSegments(store, peer, 2)
			store.SetAssignment(assignedHeights{segmentRange.Start.BlockCount})
			return store
		},
	} {
		store := openFaulty(f.newFilledDisk())
		for range 2 {
			if _, err := store.VerifyLocal(t.Context(), 1, f.Tip.Height, skipThrottle); !errors.Is(err, segment.ErrUnavailable) {
				t.Fatalf("%s: VerifyLocal = %v, expected ErrUnavailable", name, err)
			}
		}
		for _, gap := range slices.Concat(store.Gaps(), store.ListEvictedAssigned()) {
			require.NoError(t, store.Restore(t.Context(), gap, peer, f.verifyQC))
		}
		if hasEvicted, err := store.VerifyLocal(t.Context(), 1, f.Tip.Height, skipThrottle); err != nil || hasEvicted {
			t.Errorf("%s: VerifyLocal after the repair = %t, %v", name, hasEvicted, err)
		}
	}
}

func TestVerifyLocalNeedsNoUnassignedSegmentAndNoLaterBlock(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(400, 3)
	fileSystem := f.newFilledDisk()
	sealed := f.open(fileSystem).ListSealed()
	require.NoError(t, fileSystem.Remove(getSegmentPath(sealed[3].SegmentRange)))
	store := f.open(fileSystem)
	f.evictSegments(store, f.open(f.newFilledDisk()), 1)
	store.ReportDamagedCopy(sealed[1].SegmentRange, sealed[1].Start.BlockCount, segment.ErrUnavailable)
	require.Equal(t, "hasEvicted", require.Value(store.VerifyLocal(t.Context(), 1, sealed[2].End.BlockCount-1, skipThrottle)), true)
	if _, err := store.VerifyLocal(t.Context(), 1, f.Tip.Height+1, skipThrottle); !errors.Is(err, ErrOutOfRange) {
		t.Errorf("VerifyLocal beyond the tip = %v, expected ErrOutOfRange", err)
	}
}

func TestVerifyLocalResumesAfterARestart(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(600, 3)
	fileSystem := f.newFilledDisk()
	// verifyAfterRestart returns the bytes that it has read, and stops at byteLimit.
	verifyAfterRestart := func(passID uint64, byteLimit int) (readCount int, err error) {
		fileSystem.Crash(crashModes[0])
		_, err = f.open(fileSystem).VerifyLocal(t.Context(), passID, f.Tip.Height, func(_ context.Context, byteCount int) error {
			if readCount += byteCount; readCount > byteLimit {
				return context.Canceled
			}
			return nil
		})
		return readCount, err
	}
	totalCount := require.Value(verifyAfterRestart(1, 1<<30))
	if _, err := verifyAfterRestart(2, totalCount*3/4); !errors.Is(err, context.Canceled) {
		t.Fatalf("a new pass gives %v, expected it to read the log again", err)
	}
	if count := require.Value(verifyAfterRestart(2, totalCount)); count < totalCount/4 || count > totalCount/2 {
		t.Errorf("the resumed pass read %d of %d bytes, expected a quarter and a part of a segment", count, totalCount)
	}
	require.NoError(t, fileSystem.FlipBit(filepath.Join(testDirectory, verificationName), 20, 0))
	require.Equal(t, "the bytes read after damage to the progress", require.Value(verifyAfterRestart(2, totalCount)), totalCount)

	// The crash loses the record of the damage, so the pass must find it again.
	require.NoError(t, fileSystem.FlipBit(listFiles(fileSystem, segment.Extension)[1], 2000, 0))
	for range 2 {
		if _, err := verifyAfterRestart(3, totalCount); !errors.Is(err, segment.ErrUnavailable) {
			t.Fatalf("VerifyLocal with a damaged segment = %v, expected ErrUnavailable", err)
		}
	}
}

func TestVerifyLocalReadsAFileThatWasCopiedIntoAGap(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(600, 3)
	for _, isLostAfterItsRead := range []bool{false, true} {
		fileSystem := f.newFilledDisk()
		verify := func() error {
			_, err := f.open(fileSystem).VerifyLocal(t.Context(), 1, f.Tip.Height, skipThrottle)
			return err
		}
		if isLostAfterItsRead {
			require.NoError(t, verify())
		}
		path := listFiles(fileSystem, segment.Extension)[2]
		data := readFile(t, fileSystem, path)
		require.NoError(t, fileSystem.Remove(path))
		require.Equal(t, "whether a gap fails the verification", errors.Is(verify(), segment.ErrUnavailable), true)
		data[100]++
		require.NoError(t, disk.WriteFileAtomically(fileSystem, path, data))
		require.Equal(t, "whether a damaged copy fails the verification", errors.Is(verify(), segment.ErrUnavailable), true)
	}
}
