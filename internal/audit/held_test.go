package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// heldHistory is a log in which a hold has stopped every member between the move of its start and the removal of the segments.
type heldHistory struct {
	*ledgertest.History
	// held are the segments before the start, and indexes those of all entries that exist.
	held    []segment.SegmentRange
	indexes []uint64
}

// newHeldHistory removes the held segments with the ordinals lostOrdinals. With rotatesKeys, retired keys have certified them all.
func newHeldHistory(t *testing.T, rotatesKeys bool, lostOrdinals ...int) *heldHistory {
	h := &heldHistory{History: ledgertest.NewHistory(t, testMemberCount)}
	h.Grow(400).CertifySearchIndex().GrowUntilExpiry()
	if rotatesKeys {
		h.RotateKeys(testMemberCount)
	}
	h.Source.Store.SetDeletionBarrier(func(context.Context) error { return errors.New("a hold has arrived") })
	h.GrowKept(100).DeleteExpired(h.Source)
	h.Govern(certificate.Change{Kind: certificate.ChangePlaceHold, LegalHold: "case"}).GrowKept(20)
	sealed, start := h.Source.Store.ListSealed(), h.Source.Store.GetStart()
	require.NoError(t, h.Source.Close())
	var lostPaths []string
	for ordinal, listed := range sealed {
		if listed.End.BlockCount <= start.BlockCount {
			h.held = append(h.held, listed.SegmentRange)
		}
		if slices.Contains(lostOrdinals, ordinal) {
			lostPaths = append(lostPaths, ledgertest.GetSegmentPath(t, h.SourceDisk, len(sealed)-1-ordinal))
		}
	}
	for _, path := range lostPaths {
		require.NoError(t, h.SourceDisk.Remove(path))
	}
	for index := range h.Chain.Tip.LogSize {
		if !slices.ContainsFunc(lostOrdinals, func(ordinal int) bool {
			return h.held[ordinal].Start.LogSize <= index && index < h.held[ordinal].End.LogSize
		}) {
			h.indexes = append(h.indexes, index)
		}
	}
	h.Source = h.OpenLedger(h.SourceDisk, ledgertest.NoSnapshotLag)
	require.Equal(t, "whether over 8 segments are held", len(h.held) > 8, true)
	return h
}

func (h *heldHistory) newHandler(t *testing.T) http.Handler {
	log := serveLedger(t, h.History, h.Source)
	log.indexer = h.NewIndexer()
	return log.newHandler()
}

// forEachReader runs test with a reader of the members, and with one of a member's directory.
func (h *heldHistory) forEachReader(t *testing.T, test func(t *testing.T, newReader func(*warningList) *Reader)) {
	handlers := slices.Repeat([]http.Handler{h.newHandler(t)}, testMemberCount)
	t.Run("members", func(t *testing.T) {
		test(t, func(warnings *warningList) *Reader {
			return newHistoryReader(t, h.History, Config{OnWarning: warnings.add}, handlers...)
		})
	})
	t.Run("directory", func(t *testing.T) {
		directory := exportMemberLog(t, h.History, "")
		test(t, func(warnings *warningList) *Reader { return openHistorySource(t, h.History, directory, warnings.add) })
	})
}

func (h *heldHistory) checkSearch(t *testing.T, reader *Reader) {
	t.Helper()
	var indexes []uint64
	require.Value(reader.Search(t.Context(), logrecord.Filter{}, func(record logrecord.Record) bool {
		indexes = append(indexes, record.Index)
		return true
	}))
	require.Equal(t, "the number of matches", len(indexes), len(h.indexes))
	require.Equal(t, "whether the matches are the existing entries", slices.Equal(indexes, h.indexes), true)
}

func TestAuditReadsHeldSegmentsBeforeTheStart(t *testing.T) {
	t.Parallel()
	for _, rotatesKeys := range []bool{false, true} {
		h := newHeldHistory(t, rotatesKeys, 0, 1) // the tiles of the third segment are gone with those
		first := h.held[2].Start.LogSize
		h.forEachReader(t, func(t *testing.T, newReader func(*warningList) *Reader) {
			reader := newReader(new(warningList))
			entry := require.Value(reader.ReadEntry(t.Context(), first))
			require.Equal(t, "whether the entry is the log's", bytes.Equal(entry, h.Chain.Entries[first]), true)
			require.Value(reader.Prove(t.Context(), entry, first))
			h.checkSearch(t, reader)
			require.Equal(t, "the first replayed index", require.Value(reader.Replay(t.Context(), ReplayOptions{})).FirstIndex, first)
			require.Value(reader.Replay(t.Context(), ReplayOptions{Full: true}))
			directory := t.TempDir()
			require.Value(updateMirror(t.Context(), reader, directory, nil))
			h.checkSearch(t, openHistorySource(t, h.History, directory, nil))
		})
	}
}

func TestAuditReadsHeldSegmentsBeforeAHole(t *testing.T) {
	t.Parallel()
	for _, rotatesKeys := range []bool{false, true} {
		h := newHeldHistory(t, rotatesKeys, 0, 3, 6)
		run := logrecord.Range{FromIndex: h.held[1].Start.LogSize, ToIndex: h.held[2].End.LogSize}
		h.forEachReader(t, func(t *testing.T, newReader func(*warningList) *Reader) {
			warnings := new(warningList)
			reader := newReader(warnings)
			h.checkSearch(t, reader)
			entry := require.Value(reader.ReadEntry(t.Context(), run.ToIndex-1))
			require.Equal(t, "whether the entry is the log's", bytes.Equal(entry, h.Chain.Entries[run.ToIndex-1]), true)
			_, err := reader.ReadEntry(t.Context(), run.ToIndex)
			require.Equal(t, "whether the next entry is deleted", errors.Is(err, ErrDeleted), true)

			require.Equal(t, "the first replayed index", require.Value(reader.Replay(t.Context(), ReplayOptions{})).FirstIndex, h.held[7].Start.LogSize)
			flags := fmt.Sprintf("--from %d --to %d", run.FromIndex, run.ToIndex)
			require.Equal(t, "whether a warning has "+flags, strings.Contains(warnings.text, flags), true)
			require.Equal(t, "the replayed entries of a run", require.Value(reader.Replay(t.Context(), ReplayOptions{Range: run})).EntryCount, run.ToIndex-run.FromIndex)

			var output bytes.Buffer
			require.Value(reader.Export(t.Context(), ExportOptions{Filter: logrecord.Filter{Range: run}, Format: export.FormatJSONLines, Output: &output, CursorPath: filepath.Join(t.TempDir(), "cursor")}))
			require.Equal(t, "the exported entries of a run", uint64(bytes.Count(output.Bytes(), []byte("\n"))), run.ToIndex-run.FromIndex)
			rowCount := 0
			require.Value(reader.ReportAll(t.Context(), logrecord.Filter{Range: run}, func(*ReportRow) bool { rowCount++; return true }))
			require.Equal(t, "whether the report of a run has rows", rowCount > 0, true)
		})
	}
}

// Each approval of a held run could have been used in the deleted segment after it.
func TestReportCallsNoApprovalUnusedWhoseUseMayBeDeleted(t *testing.T) {
	t.Parallel()
	h := newHeldHistory(t, false, 0, 3, 6)
	h.forEachReader(t, func(t *testing.T, newReader func(*warningList) *Reader) {
		countUses := func(selection logrecord.Range) map[string]int {
			counts := make(map[string]int)
			require.Value(newReader(new(warningList)).ReportAll(t.Context(), logrecord.Filter{Range: selection}, func(row *ReportRow) bool {
				counts[fmt.Sprint(row.Use, " ", row.IsIncomplete)]++
				return true
			}))
			return counts
		}
		held := countUses(logrecord.Range{FromIndex: h.held[1].Start.LogSize, ToIndex: h.held[2].End.LogSize})
		require.Equal(t, fmt.Sprint("whether a held run has unknown uses and no unused approval: ", held), held["unknown true"] > 0 && held["unused false"]+held["unused true"] == 0, true)
		retained := countUses(logrecord.Range{FromIndex: h.held[7].Start.LogSize})
		require.Equal(t, fmt.Sprint("whether the retained log has unused approvals and no unknown use: ", retained), retained["unused false"] > 0 && retained["unknown true"] == 0, true)
	})
}

// headerReplacer replaces segment.LogHeldHeader.
type headerReplacer struct {
	http.ResponseWriter
	held string
}

func (w headerReplacer) Write(data []byte) (int, error) {
	w.Header().Set(segment.LogHeldHeader, w.held)
	return w.ResponseWriter.Write(data)
}

func TestOneMemberNeitherHidesNorInventsHeldSegments(t *testing.T) {
	t.Parallel()
	h := newHeldHistory(t, false, 0, 3, 6)
	honest := h.newHandler(t)
	for _, held := range []string{
		"", "9-1", fmt.Sprintf("0-%d", h.Source.Store.GetStart().BlockCount), fmt.Sprintf("0-%d", h.held[5].End.BlockCount),
		fmt.Sprintf("%d-%d", h.held[1].Start.BlockCount+1, h.held[2].End.BlockCount-1),
	} {
		liar := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { honest.ServeHTTP(headerReplacer{w, held}, r) })
		h.checkSearch(t, newHistoryReader(t, h.History, Config{}, liar, honest, honest, honest))
	}
}

func TestResumedOutputSaysThatItLacksReturnedEntries(t *testing.T) {
	t.Parallel()
	h := newHeldHistory(t, false, 0)
	startIndex, honest := h.Source.Store.GetStart().LogSize, h.newHandler(t)
	beforeReturn := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { honest.ServeHTTP(headerReplacer{w, ""}, r) })
	directory := t.TempDir()
	for name, run := range map[string]func(*Reader) Coverage{
		"export": func(reader *Reader) Coverage {
			options := ExportOptions{Format: export.FormatJSONLines, OutputPath: filepath.Join(directory, "out"), CursorPath: filepath.Join(directory, "out.cursor")}
			return require.Value(reader.Export(t.Context(), options)).Coverage
		},
		"mirror": func(reader *Reader) Coverage {
			return require.Value(updateMirror(t.Context(), reader, filepath.Join(directory, "mirror"), nil)).Coverage
		},
		"replay": func(reader *Reader) Coverage {
			return require.Value(reader.Replay(t.Context(), ReplayOptions{CursorPath: filepath.Join(directory, "replay.cursor")})).Coverage
		},
	} {
		for _, handler := range []http.Handler{beforeReturn, honest} {
			warnings := new(warningList)
			coverage := run(newHistoryReader(t, h.History, Config{OnWarning: warnings.add}, handler, handler, handler, handler))
			require.Equal(t, "the first index of the "+name, coverage.RetainedFromIndex, startIndex)
			require.Equal(t, "whether the "+name+" warns", strings.Contains(warnings.text, fmt.Sprint("starts at index ", startIndex)), true)
		}
	}
}

func TestFullReplayNamesTheHeldEntriesThatHaveNoState(t *testing.T) {
	t.Parallel()
	h, warnings := newHeldHistory(t, false, 0), new(warningList)
	handler := routeByPath("snapshot", serveSnapshotsFrom(h.newHandler(t), h.Source.Store.GetStart().LogSize), h.newHandler(t))
	reader := newHistoryReader(t, h.History, Config{OnWarning: warnings.add}, handler, handler, handler, handler)
	require.Value(reader.Replay(t.Context(), ReplayOptions{Full: true}))
	expected := fmt.Sprint("omits the retained entries from index ", h.held[1].Start.LogSize)
	require.Equal(t, "whether a warning has "+expected, strings.Contains(warnings.text, expected), true)
	_, err := reader.Replay(t.Context(), ReplayOptions{Full: true, Range: logrecord.Range{FromIndex: h.held[2].Start.LogSize, ToIndex: h.held[3].Start.LogSize}})
	require.Equal(t, "whether the error names the missing state", err != nil && strings.Contains(err.Error(), "which a full replay of the range needs"), true)
}
