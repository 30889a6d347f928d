package audit

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// checkRangeIsReadable searches for the 10 entries from index, and reads the first by itself.
func checkRangeIsReadable(t *testing.T, reader *Reader, log *testLog, index uint64) {
	t.Helper()
	var found []uint64
	_, err := reader.Search(t.Context(), logrecord.Filter{Range: logrecord.Range{FromIndex: index, ToIndex: index + 10}}, func(record logrecord.Record) bool {
		found = append(found, record.Index)
		return true
	})
	if err != nil || len(found) != 10 || found[0] != index {
		t.Errorf("from index %d: found %v with error %v, expected 10 entries", index, found, err)
	}
	if entry, err := reader.ReadEntry(t.Context(), index); err != nil || !slices.Equal(entry, log.Entries[index]) {
		t.Errorf("ReadEntry(%d) has the error %v, expected the entry", index, err)
	}
}

func TestSearchOfRecentEntriesReadsNoOldBlock(t *testing.T) {
	log := newTestLog(t).grow(5000)
	var oldReadCount atomic.Int64
	reader := newReaderWithOutage(t, log, func(height uint64) bool { return height < log.Tip.Height*3/4 && oldReadCount.Add(1) > 0 })
	checkRangeIsReadable(t, reader, log, 4900)
	require.Equal(t, "the number of reads of old blocks", oldReadCount.Load(), 0)
}

func TestSearchAvoidsBlocksThatNoMemberServes(t *testing.T) {
	log := newTestLog(t).grow(5000)
	sealed := log.store.ListSealed()
	for _, outage := range [][2]int{{0, 6}, {4, 4}, {7, 8}} {
		start, end := sealed[outage[0]].Start, sealed[outage[1]].End
		reader := newReaderWithOutage(t, log, func(height uint64) bool { return start.BlockCount <= height && height < end.BlockCount })
		for index := uint64(20); index < 4990; index += 151 {
			// The QC of a block can be 32 blocks and a frame later.
			if index+250 < start.LogSize || index > end.LogSize+20 {
				checkRangeIsReadable(t, reader, log, index)
			}
		}
		if _, err := reader.ReadEntry(t.Context(), start.LogSize+100); !errors.Is(err, ErrNoSource) {
			t.Errorf("an entry in the segments %v has the error %v, expected ErrNoSource", outage, err)
		}
	}
}

func TestSearchAvoidsDamagedSegmentsOfMirror(t *testing.T) {
	log := newTestLog(t).grow(5000)
	directory, sealed := newMirror(t, log), log.store.ListSealed()
	for _, i := range []int{4, 7} {
		require.NoError(t, os.Truncate(filepath.Join(directory, listLogFiles(log)[i]), 100))
	}
	reader := require.Value(newSourceReader(t, directory, log.Council, nil))
	for _, i := range []int{0, 3, 5, 6, 8} {
		checkRangeIsReadable(t, reader, log, sealed[i].Start.LogSize+200)
	}
	_, err := reader.ReadEntry(t.Context(), sealed[4].Start.LogSize+200)
	if fault, _ := errors.AsType[*Fault](err); fault == nil || fault.Index != sealed[4].Start.LogSize {
		t.Errorf("error %v, expected a fault at index %d", err, sealed[4].Start.LogSize)
	}
}
