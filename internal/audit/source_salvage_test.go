package audit

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// damageActiveFrame changes one frame of the active file in directory, and returns it as it was.
func damageActiveFrame(t *testing.T, directory string, ordinal int) logstore.IntactFrame {
	frame := require.Value(logstore.FindIntactFrames(logstore.GetActivePath(directory)))[ordinal]
	require.NoError(t, flipFileBit(frame.Path, int(frame.Offset)+100))
	return frame
}

func newReaderAfterFrame(t *testing.T, log *testLog, frame logstore.IntactFrame) *Reader {
	return newReaderWithOutage(t, log, func(height uint64) bool { return height <= frame.LastHeight })
}

func TestFailedRepairLeavesIntactFramesReadable(t *testing.T) {
	log := newTestLog(t).grow(1000)
	directory := newMirror(t, log)
	reader := newReaderAfterFrame(t, log, damageActiveFrame(t, directory, 1))
	_, expected := replaySource(t, directory, log.Council)
	if _, err := updateMirror(t.Context(), reader, directory, nil); !errors.Is(err, ErrNoSource) {
		t.Errorf("error %v, expected ErrNoSource", err)
	}
	checkRangeIsReadable(t, require.Value(newSourceReader(t, directory, log.Council, nil)), log, 800)
	_, err := replaySource(t, directory, log.Council)
	fault, _ := errors.AsType[*Fault](expected)
	requireFaultAt(t, err, fault.Index)
}

func TestMirrorGrowsPastALostActiveFrame(t *testing.T) {
	for _, logSizes := range [][]int{{900, 1000}, {1000, 2100, 2300}} {
		log := newTestLog(t).grow(800)
		directory := newMirror(t, log)
		lost, previousSize := damageActiveFrame(t, directory, 1), 800
		for _, logSize := range logSizes {
			if _, err := updateMirror(t.Context(), newReaderAfterFrame(t, log.grow(logSize), lost), directory, nil); !errors.Is(err, ErrNoSource) {
				t.Errorf("error %v, expected ErrNoSource", err)
			}
			reader := require.Value(newSourceReader(t, directory, log.Council, nil))
			for _, index := range []int{700, previousSize, logSize - 10} {
				checkRangeIsReadable(t, reader, log, uint64(index))
			}
			previousSize = logSize
		}
		require.Value(updateMirror(t.Context(), newTestReader(t, log, Config{}), directory, nil))
		require.Equal(t, "the files are those of a new mirror", maps.Equal(readLogFiles(t, directory), readLogFiles(t, newMirror(t, log))), true)
		require.Equal(t, "the number of preserved files", len(require.Value(mirror.ListDamagedSuffixes(directory))), 0)
	}
}

func TestSourceReadsThePreservedFilesOfAMember(t *testing.T) {
	directory := t.TempDir()
	log := newTestLog(t).openOnDisk(directory).grow(1000)
	segment := log.store.ListSealed()[0]
	path := filepath.Join(logstore.GetSegmentsPath(directory), segment.FileName())
	for _, name := range []string{fmt.Sprintf("partial-%d", segment.End.BlockCount-1), "damaged"} {
		require.NoError(t, os.Rename(path, filepath.Join(directory, name)))
		path = filepath.Join(directory, name)
		checkRangeIsReadable(t, require.Value(newSourceReader(t, directory, log.Council, nil)), log, 100)
	}
	require.NoError(t, os.Remove(path))
	damageActiveFrame(t, directory, 0)
	checkRangeIsReadable(t, require.Value(newSourceReader(t, directory, log.Council, nil)), log, 800)
}

func TestMemberLogWithoutATailIsASource(t *testing.T) {
	directory := t.TempDir()
	log, tailPath := newTestLog(t).openOnDisk(directory).grow(1000), logstore.GetTailPath(directory)
	checkIndex := func(index uint64) {
		t.Helper()
		var warning error
		original := readFiles(t, directory)
		reader, err := newSourceReader(t, directory, log.Council, func(err error) { warning = errors.Join(warning, err) })
		require.NoError(t, err)
		checkRangeIsReadable(t, reader, log, index)
		require.Equal(t, "a warning names the tail", strings.Contains(fmt.Sprint(warning), tailPath), true)
		require.Value(updateMirror(t.Context(), reader, t.TempDir(), nil))
		if _, err := reader.OpenMirror(directory); err == nil {
			t.Error("opened a member's log as a mirror")
		}
		require.Equal(t, "the files are unchanged", maps.Equal(readFiles(t, directory), original), true)
	}
	require.NoError(t, flipFileBit(tailPath, 100))
	checkIndex(800)
	require.NoError(t, os.Truncate(tailPath, 0))
	checkIndex(800)
	require.NoError(t, os.Remove(tailPath))
	checkIndex(800)
	require.NoError(t, os.Remove(logstore.GetActivePath(directory)))
	checkIndex(100)
}

func TestSourceReadsTheFramesAfterAMisplacedOne(t *testing.T) {
	memberPath := t.TempDir()
	log := newTestLog(t).openOnDisk(memberPath).grow(1000)
	for _, directory := range []string{newMirror(t, log), memberPath} {
		path := logstore.GetActivePath(directory)
		frames, data := require.Value(logstore.FindIntactFrames(path)), require.Value(os.ReadFile(path))
		require.NoError(t, os.WriteFile(path, slices.Concat(data[:frames[0].Offset], data[frames[5].Offset:frames[6].Offset], data[frames[1].Offset:]), 0o600))
		for _, index := range []uint64{650, 750, 850, 950} {
			checkRangeIsReadable(t, require.Value(newSourceReader(t, directory, log.Council, nil)), log, index)
		}
	}
}
