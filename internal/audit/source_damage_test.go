package audit

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// openOnDisk replaces the store of l with the one in directory.
func (l *testLog) openOnDisk(directory string) *testLog {
	store := require.Value(logstore.Open(disk.OS{}, directory, l.Council, l.Entries[:1], logstore.Options{Layout: testLayout}))
	l.t.Cleanup(func() { store.Close() })
	l.store = store
	return l
}

func requireFaultAt(t *testing.T, err error, index uint64) {
	t.Helper()
	if fault, _ := errors.AsType[*Fault](err); fault == nil || fault.Index != index {
		t.Errorf("error %v, expected a fault at index %d", err, index)
	}
}

func TestMirrorsWithDamagedActiveFilesRepairEachOther(t *testing.T) {
	log := newTestLog(t).grow(2500)
	directories := []string{newMirror(t, log), newMirror(t, log)}
	expected, frames := readLogFiles(t, directories[0]), require.Value(logstore.FindIntactFrames(logstore.GetActivePath(directories[0])))
	for _, ordinals := range [][]int{{1, 0}, {1, 2}, {0, len(frames) - 1}} {
		for i, directory := range directories {
			require.NoError(t, flipFileBit(logstore.GetActivePath(directory), int(frames[ordinals[i]].Offset)+100))
		}
		for i, directory := range directories {
			_, err := updateMirror(t.Context(), require.Value(newSourceReader(t, directories[1-i], log.Council, nil)), directory, nil)
			if err != nil || !maps.Equal(readLogFiles(t, directory), expected) {
				t.Fatalf("damaged frames %v, mirror %d: error %v, expected the original files", ordinals, i, err)
			}
		}
	}
}

func TestSourceWithoutASegmentServesTheOthers(t *testing.T) {
	log := newTestLog(t).grow(2500)
	sealed := log.store.ListSealed()
	for _, segment := range []logstore.SealedSegment{sealed[0], sealed[2], sealed[len(sealed)-1]} {
		directory := newMirror(t, log)
		require.NoError(t, os.Remove(filepath.Join(logstore.GetSegmentsPath(directory), segment.FileName())))
		checkRangeIsReadable(t, require.Value(newSourceReader(t, directory, log.Council, nil)), log, segment.End.LogSize+20)
		_, err := replaySource(t, directory, log.Council)
		requireFaultAt(t, err, segment.Start.LogSize)
	}
	directory := exportSegments(t, log)
	require.NoError(t, os.Remove(filepath.Join(directory, sealed[1].FileName())))
	require.Value(require.Value(newSourceReader(t, directory, log.Council, nil)).ReadEntry(t.Context(), sealed[2].End.LogSize))
}

func TestLogDirectoryOfAMemberIsASource(t *testing.T) {
	directory := t.TempDir()
	log := newTestLog(t).openOnDisk(directory)
	if _, err := newSourceReader(t, directory, log.Council, nil); !errors.Is(err, mirror.ErrOnlyGenesis) {
		t.Errorf("a log without a QC gave the error %v, expected ErrOnlyGenesis", err)
	}
	log.grow(1000)
	checkWholeReplay(t, require.Value(newSourceReader(t, directory, log.Council, nil)), log, ReplayOptions{})

	require.NoError(t, flipFileBit(logstore.GetActivePath(directory), 100))
	original := readFiles(t, directory)
	for _, index := range []uint64{100, 800, 990} {
		checkRangeIsReadable(t, require.Value(newSourceReader(t, directory, log.Council, nil)), log, index)
	}
	_, err := replaySource(t, directory, log.Council)
	requireFaultAt(t, err, log.store.ListSealed()[0].End.LogSize)
	require.Equal(t, "the files are unchanged", maps.Equal(readFiles(t, directory), original), true)
}

func TestMirrorWithoutAnActiveFrameGrowsPastItsLostLastSegment(t *testing.T) {
	for name, logSize := range map[string]int{"empty active file": 2050, "damaged first frame": 2500} {
		log := newTestLog(t).grow(logSize)
		directory, sealed := newMirror(t, log), log.store.ListSealed()
		segment := sealed[len(sealed)-1]
		require.NoError(t, flipFileBit(filepath.Join(logstore.GetSegmentsPath(directory), segment.FileName()), 100))
		if name == "damaged first frame" {
			require.NoError(t, flipFileBit(logstore.GetActivePath(directory), 100))
		} else {
			require.Equal(t, "the active file", readLogFiles(t, directory)["active"], "")
		}
		reader := newReaderWithOutage(t, log.grow(3500), func(height uint64) bool { return segment.Start.BlockCount <= height && height < segment.End.BlockCount })
		if _, err := updateMirror(t.Context(), reader, directory, nil); !errors.Is(err, ErrNoSource) {
			t.Errorf("%s: error %v, expected ErrNoSource", name, err)
		}
		checkRangeIsReadable(t, require.Value(newSourceReader(t, directory, log.Council, nil)), log, 3490)
		require.Value(updateMirror(t.Context(), newTestReader(t, log, Config{}), directory, nil))
		if !maps.Equal(readLogFiles(t, directory), readLogFiles(t, newMirror(t, log))) {
			t.Errorf("%s: the repaired files differ from those of a new mirror", name)
		}
	}
}

func TestOpenGapKeepsPreservedFrames(t *testing.T) {
	log := newTestLog(t).grow(2050)
	directory, sealed := newMirror(t, log), log.store.ListSealed()
	segment, preservedPath := sealed[len(sealed)-1], filepath.Join(directory, "damaged-1")
	require.NoError(t, errors.Join(os.Rename(filepath.Join(logstore.GetSegmentsPath(directory), segment.FileName()), preservedPath), flipFileBit(preservedPath, 100)))
	reader := newReaderWithOutage(t, log.grow(2500), func(height uint64) bool { return segment.Start.BlockCount <= height && height < segment.End.BlockCount })
	if _, err := updateMirror(t.Context(), reader, directory, nil); !errors.Is(err, ErrNoSource) {
		t.Errorf("error %v, expected ErrNoSource", err)
	}
	checkRangeIsReadable(t, require.Value(newSourceReader(t, directory, log.Council, nil)), log, 2490)
	require.Value(os.Stat(preservedPath))
}

func TestMirrorGrowsWithoutItsLastSegmentAndFirstActiveFrame(t *testing.T) {
	log := newTestLog(t).grow(1000)
	directory, segment := newMirror(t, log), log.store.ListSealed()[0]
	require.NoError(t, errors.Join(os.Remove(filepath.Join(logstore.GetSegmentsPath(directory), segment.FileName())), flipFileBit(logstore.GetActivePath(directory), 100)))
	reader := newReaderWithOutage(t, log.grow(1100), func(height uint64) bool { return height < segment.End.BlockCount })
	if _, err := updateMirror(t.Context(), reader, directory, nil); !errors.Is(err, ErrNoSource) {
		t.Errorf("error %v, expected ErrNoSource", err)
	}
	_, err := require.Value(newSourceReader(t, directory, log.Council, nil)).ReadEntry(t.Context(), 1090)
	require.NoError(t, err)
}
