package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestParquetExportKeepsTheLastCopyOfDeletedEntries(t *testing.T) {
	t.Parallel()
	h, directory := ledgertest.NewHistory(t, testMemberCount), t.TempDir()
	h.GrowUntilExpiry()
	var warnings warningRecorder
	update := func() (*ExportResult, error) {
		return exportParquet(t.Context(), newHistoryReader(t, h, Config{OnWarning: warnings.record}), directory, logrecord.Filter{}, nil)
	}
	require.Value(update())
	h.GrowKept(100).DeleteExpired(h.Source)
	findFile := func(number uint64) string {
		return require.Value(filepath.Glob(filepath.Join(directory, "*", fmt.Sprintf("part-%06d.parquet", number))))[0]
	}
	// The second part has the first retained entry.
	for _, path := range []string{findFile(0), findFile(h.Source.Store.GetStart().LogSize >> historyLayout.SegmentBits)} {
		intact := require.Value(os.ReadFile(path))
		require.NoError(t, os.WriteFile(path, intact[1:], 0o600))
		h.GrowKept(20)
		if _, err := update(); !errors.Is(err, ErrDeleted) || !strings.Contains(err.Error(), path) {
			t.Fatalf("the error is %v, expected ErrDeleted for %s", err, path)
		}
		require.Equal(t, "whether the damaged file is unchanged", bytes.Equal(require.Value(os.ReadFile(path)), intact[1:]), true)
		require.NoError(t, os.WriteFile(path, intact, 0o600))
		_, indexes := readParquetRows(t, directory)
		checkEachIndexOnce(t, indexes, int(h.Chain.Tip.LogSize))
		require.Equal(t, "the entry count after the restore", require.Value(update()).EntryCount, h.Chain.Tip.LogSize)
	}
}

func TestParquetExportAllowsTheRemovalOfExpiredDays(t *testing.T) {
	t.Parallel()
	h, directory := ledgertest.NewHistory(t, testMemberCount).GrowKept(20), t.TempDir()
	h.CommitBlockAfter(2 * ledgertest.Day)
	h.GrowUntilExpiry()
	require.Value(exportParquet(t.Context(), newHistoryReader(t, h, Config{}), directory, logrecord.Filter{}, nil))
	h.GrowKept(100).DeleteExpired(h.Source)
	firstDay, backup := require.Value(filepath.Glob(filepath.Join(directory, "day=*")))[0], filepath.Join(t.TempDir(), "day")
	require.NoError(t, os.Rename(firstDay, backup))
	var warnings warningRecorder
	reader := newHistoryReader(t, h, Config{OnWarning: warnings.record})
	require.Value(exportParquet(t.Context(), reader, directory, logrecord.Filter{}, nil))
	if text := warnings.takeText(); !strings.Contains(text, firstDay) {
		t.Errorf("the warnings %q do not name %s", text, firstDay)
	}
	require.NoError(t, os.Rename(backup, firstDay))
	require.Value(exportParquet(t.Context(), reader, directory, logrecord.Filter{}, nil))
	_, indexes := readParquetRows(t, directory)
	checkEachIndexOnce(t, indexes, int(h.Chain.Tip.LogSize))
}

func TestInterruptedParquetExportGetsNoGap(t *testing.T) {
	t.Parallel()
	h, directory, finished, mirror := ledgertest.NewHistory(t, testMemberCount).GrowKept(20), t.TempDir(), t.TempDir(), t.TempDir()
	ended := logrecord.Filter{Range: logrecord.Range{Until: h.Chain.Tip.Time.Time()}}
	h.GrowUntilExpiry()
	require.Value(exportParquet(t.Context(), newHistoryReader(t, h, Config{}), finished, ended, nil))
	ctx, cancel := context.WithCancel(t.Context())
	if _, err := exportParquet(ctx, newHistoryReader(t, h, Config{WorkerCount: 1}), directory, logrecord.Filter{}, func(uint64, uint64) { cancel() }); !errors.Is(err, context.Canceled) {
		t.Fatalf("the error is %v, expected a cancellation", err)
	}
	require.Value(updateMirror(t.Context(), newHistoryReader(t, h, Config{}), mirror, nil))
	h.GrowKept(100).DeleteExpired(h.Source)
	if _, err := exportParquet(t.Context(), newHistoryReader(t, h, Config{}), directory, logrecord.Filter{}, nil); !errors.Is(err, ErrDeleted) {
		t.Fatalf("an export that would have a gap gives %v, expected ErrDeleted", err)
	}
	require.Value(exportParquet(t.Context(), newHistoryReader(t, h, Config{}), finished, ended, nil))
	require.Value(exportParquet(t.Context(), openHistorySource(t, h, mirror, nil), directory, logrecord.Filter{}, nil))
	require.Value(exportParquet(t.Context(), newHistoryReader(t, h, Config{}), directory, logrecord.Filter{}, nil))
	_, indexes := readParquetRows(t, directory)
	checkEachIndexOnce(t, indexes, int(h.Chain.Tip.LogSize))
}

func TestParquetExportFromALongerSourceCompletesItsFirstPart(t *testing.T) {
	t.Parallel()
	h, directory, mirror := ledgertest.NewHistory(t, testMemberCount), t.TempDir(), t.TempDir()
	h.GrowUntilExpiry()
	require.Value(updateMirror(t.Context(), newHistoryReader(t, h.GrowKept(100), Config{}), mirror, nil))
	h.DeleteExpired(h.Source)
	require.Value(exportParquet(t.Context(), newHistoryReader(t, h, Config{}), directory, logrecord.Filter{}, nil))
	require.Value(exportParquet(t.Context(), openHistorySource(t, h, mirror, nil), directory, logrecord.Filter{}, nil))
	_, indexes := readParquetRows(t, directory)
	checkEachIndexOnce(t, indexes, int(h.Chain.Tip.LogSize))
}

// A cursor from a backup covers less than its output, whose end is then the last copy of deleted entries.
func TestExportWithAnOldCursorKeepsDeletedEntries(t *testing.T) {
	t.Parallel()
	h, path := ledgertest.NewHistory(t, testMemberCount).GrowKept(20), filepath.Join(t.TempDir(), "entries.jsonl")
	options := ExportOptions{Format: export.FormatJSONLines, OutputPath: path, CursorPath: path + ".cursor"}
	require.Value(newHistoryReader(t, h, Config{}).Export(t.Context(), options))
	oldCursor := require.Value(os.ReadFile(options.CursorPath))
	h.GrowUntilExpiry()
	require.Value(newHistoryReader(t, h, Config{}).Export(t.Context(), options))
	expectedSize := require.Value(os.Stat(path)).Size()
	h.GrowKept(100).DeleteExpired(h.Source)
	require.NoError(t, os.WriteFile(options.CursorPath, oldCursor, 0o600))
	if _, err := newHistoryReader(t, h, Config{}).Export(t.Context(), options); !errors.Is(err, ErrDeleted) {
		t.Errorf("the error is %v, expected ErrDeleted", err)
	}
	require.Equal(t, "the size of the output", require.Value(os.Stat(path)).Size(), expectedSize)
}
