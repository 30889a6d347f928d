package audit

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

var historyLayout = segment.Layout{FrameBits: 3, SegmentBits: 7}

// serveLedger returns the members' view of local, which holds the log of h.
func serveLedger(t *testing.T, h *ledgertest.History, local *ledger.Ledger) *testLog {
	return &testLog{Chain: h.Chain, t: t, store: local.Store, note: h.Chain.Cosign()}
}

type warningList struct {
	mutex sync.Mutex
	text  string
}

func (l *warningList) add(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.text += err.Error() + "\n"
}

func newHistoryReader(t *testing.T, h *ledgertest.History, config Config, handlers ...http.Handler) *Reader {
	reader := newTestReader(t, serveLedger(t, h, h.Source), config, handlers...)
	reader.layout = historyLayout
	return reader
}

func openHistorySource(t *testing.T, h *ledgertest.History, directory string, onWarning func(error)) *Reader {
	source := require.Value(openSource(directory, h.Chain.Council, historyLayout))
	t.Cleanup(source.Close)
	reader := newSmallReader(Config{Source: source, OnWarning: onWarning})
	reader.layout = historyLayout
	return reader
}

// exportMemberLog writes the files of h.Source whose paths contain part to a new directory, without their prefix.
func exportMemberLog(t *testing.T, h *ledgertest.History, prefixes ...string) (directory string) {
	directory = t.TempDir()
	for _, path := range h.SourceDisk.ListFiles() {
		for _, prefix := range prefixes {
			name, found := strings.CutPrefix(path, "/data/log/")
			if !found || !strings.HasPrefix(name, prefix) {
				continue
			}
			destination := filepath.Join(directory, name)
			if prefix == "segments/" { // as in an archive
				destination = filepath.Join(directory, filepath.Base(name))
			}
			require.NoError(t, os.MkdirAll(filepath.Dir(destination), 0o700))
			require.NoError(t, os.WriteFile(destination, require.Value(disk.ReadFile(h.SourceDisk, path)), 0o600))
		}
	}
	return directory
}

func newDeletedHistory(t *testing.T) (h *ledgertest.History, retainedIndex uint64) {
	h = ledgertest.NewHistory(t, testMemberCount)
	retainedIndex = h.GrowUntilExpiry()
	h.GrowKept(100).DeleteExpired(h.Source)
	return h, retainedIndex
}

func TestEverySourceStatesWhereTheRetainedLogStarts(t *testing.T) {
	t.Parallel()
	h, retainedIndex := newDeletedHistory(t)
	h.RotateKeys(testMemberCount).GrowKept(200)
	startIndex, mirror, mirrorOfCopy := h.Source.Store.GetStart().LogSize, t.TempDir(), t.TempDir()
	archiveCopy := exportMemberLog(t, h, "segments/", "snapshots/")
	require.Value(updateMirror(t.Context(), newHistoryReader(t, h, Config{}), mirror, nil))
	require.Value(updateMirror(t.Context(), openHistorySource(t, h, archiveCopy, nil), mirrorOfCopy, nil))
	for name, directory := range map[string]string{"members": "", "mirror": mirror, "member's log": exportMemberLog(t, h, ""), "archive": archiveCopy, "mirror of the archive": mirrorOfCopy} {
		t.Run(name, func(t *testing.T) {
			var warnings warningList
			reader := newHistoryReader(t, h, Config{OnWarning: warnings.add})
			if directory != "" {
				reader = openHistorySource(t, h, directory, warnings.add)
			}
			replayed := require.Value(reader.Replay(t.Context(), ReplayOptions{}))
			if replayed.FirstIndex != startIndex || replayed.RetainedFromIndex != startIndex || !strings.Contains(warnings.text, fmt.Sprintf("starts at index %d", startIndex)) {
				t.Fatalf("the replay gives %+v and the warnings %q, expected a start at index %d", replayed, warnings.text, startIndex)
			}
			if full := require.Value(reader.Replay(t.Context(), ReplayOptions{Full: true})); full.FirstIndex > retainedIndex || full.Root != replayed.Root {
				t.Fatalf("the full replay starts at index %d, after the first retained entry %d", full.FirstIndex, retainedIndex)
			}
			require.Equal(t, "the number of records", uint64(len(searchRecords(t, reader, logrecord.Filter{}))), replayed.EntryCount)
			require.Value(reader.Prove(t.Context(), require.Value(reader.ReadEntry(t.Context(), startIndex)), startIndex))
			_, _, stateErr := reader.ReadStateBefore(t.Context(), retainedIndex)
			require.NoError(t, stateErr)
			_, _, stateErr = reader.ReadState(t.Context(), chaintest.GenesisTime.Time())
			_, entryErr := reader.ReadEntry(t.Context(), startIndex-1)
			_, rangeErr := reader.Replay(t.Context(), ReplayOptions{Range: logrecord.Range{ToIndex: 10}})
			for _, err := range []error{stateErr, entryErr, rangeErr} {
				if !errors.Is(err, ErrDeleted) {
					t.Errorf("a read of the deleted part gives %v, expected ErrDeleted", err)
				}
			}
			if name == "members" || name == "mirror" {
				require.Equal(t, "the number of warnings in "+warnings.text, strings.Count(warnings.text, "\n"), 1)
			}
		})
	}
}

func TestSourceCannotHideRetainedEntriesBehindItsStart(t *testing.T) {
	t.Parallel()
	withRetention, retainedIndex := newDeletedHistory(t)
	for _, h := range []*ledgertest.History{withRetention, ledgertest.NewHistory(t, testMemberCount).GrowKept(800)} {
		liar := h.OpenLedger(h.SourceDisk.Clone(1), ledgertest.NoSnapshotLag)
		liar.Store.SetDeletionLimit(func() certificate.Timestamp { return h.Chain.Tip.Time })
		require.NoError(t, liar.Store.SetMinIndex(retainedIndex+300))
		require.NoError(t, liar.Store.DeleteExpired(t.Context(), liar.Store.NewReader(t.Context(), nil).ReadEdgeHashes))
		var warnings warningList
		handler := serveLedger(t, h, liar).newHandler()
		replayed := require.Value(newHistoryReader(t, h, Config{OnWarning: warnings.add}, handler).Replay(t.Context(), ReplayOptions{}))
		if replayed.FirstIndex != h.Source.Store.GetStart().LogSize || !strings.Contains(warnings.text, "member 0 starts at height") {
			t.Fatalf("the replay starts at index %d, with the warnings %q", replayed.FirstIndex, warnings.text)
		}
		if _, err := newHistoryReader(t, h, Config{Member: new(certificate.MemberID)}, handler).Replay(t.Context(), ReplayOptions{}); !errors.Is(err, ErrNoSource) {
			t.Fatalf("a replay of that member alone gives %v, expected ErrNoSource", err)
		}
	}
}

func TestFullReplayRefusesToStartAfterTheExpiry(t *testing.T) {
	t.Parallel()
	h, _ := newDeletedHistory(t)
	directory := exportMemberLog(t, h, "")
	require.NoError(t, os.Remove(filepath.Join(directory, logstore.SnapshotsDirectory, h.Source.Store.ListSnapshots()[0].FileName())))
	if _, err := openHistorySource(t, h, directory, nil).Replay(t.Context(), ReplayOptions{Full: true}); !errors.Is(err, ErrNoSource) {
		t.Fatalf("a full replay without the base gives %v, expected ErrNoSource", err)
	}
}

func TestMirrorKeepsWhatTheCouncilDeletes(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, testMemberCount).GrowKept(20)
	outdated, current, cursorPath := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "cursor")
	export := func() error {
		_, err := newHistoryReader(t, h, Config{}).Export(t.Context(), ExportOptions{Format: export.FormatJSONLines, Output: io.Discard, CursorPath: cursorPath})
		return err
	}
	require.NoError(t, export())
	require.Value(updateMirror(t.Context(), newHistoryReader(t, h, Config{}), outdated, nil))
	h.GrowUntilExpiry()
	require.Value(updateMirror(t.Context(), newHistoryReader(t, h, Config{}), current, nil))
	h.GrowKept(200).DeleteExpired(h.Source)
	require.Value(updateMirror(t.Context(), newHistoryReader(t, h, Config{}), current, nil))
	require.Equal(t, "the entries of the mirror", require.Value(openHistorySource(t, h, current, nil).Replay(t.Context(), ReplayOptions{Full: true})).EntryCount, h.Chain.Tip.LogSize)

	_, mirrorErr := updateMirror(t.Context(), newHistoryReader(t, h, Config{}), outdated, nil)
	tiles := require.Value(newHistoryReader(t, h, Config{}).OpenTileExport(t.TempDir()))
	defer tiles.Close()
	_, tileErr := tiles.Update(t.Context(), nil)
	for _, err := range []error{mirrorErr, export(), tileErr} {
		if !errors.Is(err, ErrDeleted) {
			t.Errorf("an output that would have a gap gives %v, expected ErrDeleted", err)
		}
	}
	// The loss of a mirror's first segment is damage, although its entries have expired.
	require.NoError(t, os.Remove(filepath.Join(logstore.GetSegmentsPath(current), require.Value(logstore.ListSegmentFiles(logstore.GetSegmentsPath(current)))[0].FileName())))
	if _, err := openHistorySource(t, h, current, nil).Replay(t.Context(), ReplayOptions{}); !isUnreadable(err) {
		t.Errorf("the replay of a mirror without its first segment gives %v", err)
	}
}

func TestMirrorAfterTheGenesisRepairsEachOfItsFiles(t *testing.T) {
	t.Parallel()
	h, retainedIndex := newDeletedHistory(t)
	directory := t.TempDir()
	require.Value(updateMirror(t.Context(), newHistoryReader(t, h, Config{}), directory, nil))
	segments := require.Value(logstore.ListSegmentFiles(logstore.GetSegmentsPath(directory)))
	for _, path := range []string{
		filepath.Join(directory, "log-start"), filepath.Join(directory, mirror.ManifestName), filepath.Join(logstore.GetSegmentsPath(directory), segments[0].FileName()),
		mirror.GetSnapshotPath(directory, h.Source.Store.ListSnapshots()[0].DigestIndex),
	} {
		require.NoError(t, os.Remove(path))
		require.Value(updateMirror(t.Context(), newHistoryReader(t, h, Config{}), directory, nil))
		require.Value(os.Stat(path))
		if full := require.Value(openHistorySource(t, h, directory, nil).Replay(t.Context(), ReplayOptions{Full: true})); full.FirstIndex > retainedIndex {
			t.Fatalf("after the loss of %s, the replay starts at index %d", path, full.FirstIndex)
		}
	}
}

func TestParquetExportNeverDropsRowsThatTheCouncilHasDeleted(t *testing.T) {
	t.Parallel()
	h, _ := newDeletedHistory(t)
	directory := t.TempDir()
	for range 2 {
		export := require.Value(newHistoryReader(t, h, Config{}).OpenParquetExport(directory, logrecord.Filter{}))
		require.Equal(t, "the number of rows", require.Value(export.Update(t.Context(), nil)).EntryCount, h.Chain.Tip.LogSize-h.Source.Store.GetStart().LogSize)
		export.Close()
		h.GrowKept(20)
	}
	h.RunFor(140 * ledgertest.Day).DeleteExpired(h.Source)
	export := require.Value(newHistoryReader(t, h, Config{}).OpenParquetExport(directory, logrecord.Filter{}))
	defer export.Close()
	if _, err := export.Update(t.Context(), nil); !errors.Is(err, ErrDeleted) {
		t.Fatalf("an export that has fallen behind the retention gives %v, expected ErrDeleted", err)
	}
}

func TestReplayEndsAtOnceIfTheMembersDeleteWhatItReads(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, testMemberCount)
	h.GrowUntilExpiry()
	h.GrowKept(100)
	directory := exportMemberLog(t, h, "")
	deleteOnce := sync.OnceFunc(func() { h.DeleteExpired(h.Source) })
	honest := serveLedger(t, h, h.Source).newHandler()
	handler := routeByPath("frames", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		deleteOnce()
		honest.ServeHTTP(w, r)
	}), honest)
	reader := newHistoryReader(t, h, Config{Timeout: time.Hour}, handler, handler, handler, handler)
	requireDeletionRace := func(reader *Reader, options ReplayOptions) {
		t.Helper()
		if _, err := reader.Replay(t.Context(), options); !errors.Is(err, ErrNoSource) || !strings.Contains(err.Error(), "run it again") {
			t.Fatalf("a replay during a deletion gives %v", err)
		}
		require.Equal(t, "the start of the next run", require.Value(reader.Replay(t.Context(), ReplayOptions{})).FirstIndex, h.Source.Store.GetStart().LogSize)
	}
	requireDeletionRace(reader, ReplayOptions{})

	reader = openHistorySource(t, h, directory, nil)
	reader.config.WorkerCount = 1
	deleteOnce = sync.OnceFunc(func() {
		require.NoError(t, os.Rename(filepath.Join(exportMemberLog(t, h, "log-start"), "log-start"), filepath.Join(directory, "log-start")))
		for _, segment := range require.Value(logstore.ListSegmentFiles(logstore.GetSegmentsPath(directory))) {
			if segment.End.LogSize <= h.Source.Store.GetStart().LogSize {
				require.NoError(t, os.Remove(filepath.Join(logstore.GetSegmentsPath(directory), segment.FileName())))
			}
		}
	})
	requireDeletionRace(reader, ReplayOptions{OnProgress: func(_, _ uint64) { deleteOnce() }})
}

func TestStartIsCheckedAgainAfterATransientFailure(t *testing.T) {
	t.Parallel()
	h, _ := newDeletedHistory(t)
	honest := serveLedger(t, h, h.Source).newHandler()
	for _, member := range []*certificate.MemberID{nil, new(certificate.MemberID)} {
		handlers := make([]http.Handler, testMemberCount)
		for id := range handlers {
			var requestCount atomic.Int64
			handlers[id] = routeByPath("snapshot", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if requestCount.Add(1) <= 2 {
					http.Error(w, "busy", http.StatusTooManyRequests)
					return
				}
				honest.ServeHTTP(w, r)
			}), honest)
		}
		reader := newHistoryReader(t, h, Config{Member: member, Timeout: time.Hour}, handlers...)
		require.Equal(t, "the start of the replay", require.Value(reader.Replay(t.Context(), ReplayOptions{})).FirstIndex, h.Source.Store.GetStart().LogSize)
	}
}

func TestStartIsProvedAgainAfterATransientFailure(t *testing.T) {
	t.Parallel()
	h, _ := newDeletedHistory(t)
	var isDown atomic.Bool
	honest := serveLedger(t, h, h.Source).newHandler()
	handler := routeByPath("snapshot", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isDown.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		honest.ServeHTTP(writer, request)
	}), honest)
	reader := newHistoryReader(t, h, Config{}, slices.Repeat([]http.Handler{handler}, testMemberCount)...)
	isDown.Store(true)
	_, err := reader.Replay(t.Context(), ReplayOptions{})
	require.Equal(t, "whether a replay fails while no snapshot is served", err != nil, true)
	isDown.Store(false)
	reader.readClock = chaintest.GenesisTime.Add(startRetryInterval).Time
	_, err = reader.Replay(t.Context(), ReplayOptions{})
	require.NoError(t, err)
}
