package audit

import (
	"context"
	"crypto/rand"
	"errors"
	"iter"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/ledger/archive"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// faultRecorder collects what Config.OnWarning receives.
type faultRecorder struct {
	sync.Mutex
	faults []Fault
}

func (r *faultRecorder) record(warning error) {
	r.Lock()
	defer r.Unlock()
	fault, _ := errors.AsType[*Fault](warning)
	r.faults = append(r.faults, *fault)
}

func checkWholeReplay(t *testing.T, reader *Reader, log *testLog, options ReplayOptions) {
	t.Helper()
	result, err := reader.Replay(t.Context(), options)
	if err != nil || result.EntryCount != log.Tip.LogSize || result.Root != log.Tip.Root || result.FirstIndex != 0 {
		t.Fatalf("result %+v and error %v, expected %d entries with root %s", result, err, log.Tip.LogSize, log.Tip.Root)
	}
}

func TestReplayAcrossKeyRotations(t *testing.T) {
	log := newTestLog(t).grow(700).rotateKeys().grow(1500).rotateKeys()
	checkWholeReplay(t, newTestReader(t, log, Config{}), log, ReplayOptions{}) // the tip is the seal itself
	checkWholeReplay(t, newTestReader(t, log.grow(2000), Config{}), log, ReplayOptions{})
}

func TestReplayRangesCoverTheLog(t *testing.T) {
	log := newTestLog(t).grow(2000)
	reader := newTestReader(t, log, Config{})
	for _, selection := range []logrecord.Range{{ToIndex: 1}, {ToIndex: 701}, {FromIndex: 701, ToIndex: 1300}, {FromIndex: 1300}, {FromIndex: 1999, ToIndex: 5000}} {
		result := require.Value(reader.Replay(t.Context(), ReplayOptions{Range: selection}))
		expectedEnd := min(selection.ToIndex-1, 1999) + 1
		if selection.FromIndex-result.FirstIndex > 9 || result.LogSize-expectedEnd > 9 || result.Root != require.Value(chaintest.ComputeRoot(log.store, result.LogSize)) {
			t.Errorf("range %+v: result %+v", selection, result)
		}
	}
	if _, err := reader.Replay(t.Context(), ReplayOptions{Range: logrecord.Range{FromIndex: 2000}}); err == nil {
		t.Error("a range beyond the log succeeded")
	}
}

func TestReplayResumes(t *testing.T) {
	log := newTestLog(t).grow(3000)
	reader := newTestReader(t, log, Config{WorkerCount: 1})
	ctx, cancel := context.WithCancel(t.Context())
	options := ReplayOptions{CursorPath: filepath.Join(t.TempDir(), "cursor"), OnProgress: func(uint64, uint64) { cancel() }}
	if _, err := reader.Replay(ctx, options); !errors.Is(err, context.Canceled) {
		t.Fatalf("error %v, expected a cancellation", err)
	}
	var remainingCount uint64
	options.OnProgress = func(_, totalCount uint64) { remainingCount = totalCount }
	checkWholeReplay(t, reader, log, options)
	if remainingCount == 0 || remainingCount >= 3000 {
		t.Errorf("the second call read %d of 3000 entries", remainingCount)
	}

	forked := newTestLog(t).growAltered(3500, 2000)
	if _, err := newTestReader(t, forked, Config{}).Replay(t.Context(), options); !errors.Is(err, ErrFork) {
		t.Errorf("resuming on another history: error %v, expected ErrFork", err)
	}
	options.Range.ToIndex = 10
	if _, err := reader.Replay(t.Context(), options); err == nil || !strings.Contains(err.Error(), "use another file") {
		t.Errorf("resuming with other parameters: error %v", err)
	}
}

// serveAlteredFrames passes each frame of log through alter.
func serveAlteredFrames(log *testLog, alter func(*segment.Frame)) http.Handler {
	return routeByPath("frames", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		first, last := parseHeights(r)
		for data, err := range log.store.ReadFrames(r.Context(), first, last) {
			if err != nil { // the reader has gone
				return
			}
			frame := require.Value(segment.ParseFrame(data))
			alter(frame)
			writeBody(w, frame.Encode())
		}
	}), log.newHandler())
}

func TestReplayReportsTheIndexOfAWrongEntry(t *testing.T) {
	const index = 1030
	log := newTestLog(t).grow(2000)
	alterEntries := func(alter func(entries [][]byte)) http.Handler {
		return serveAlteredFrames(log, func(frame *segment.Frame) {
			if frame.FirstIndex() <= index && index < frame.Last.LogSize {
				alter(frame.Entries[index-frame.FirstIndex():])
			}
		})
	}
	// This member has recomputed every hash and header, but cannot sign them.
	rewritten := serveAlteredFrames(newTestLog(t).growAltered(2000, index), func(frame *segment.Frame) {
		if frame.Certified != nil && frame.Certified.Header.LogSize > index {
			frame.Certified.QC.Signatures[0][0] ^= 1
		}
	})
	for name, byzantine := range map[string]http.Handler{
		"changed":   alterEntries(func(entries [][]byte) { entries[0] = []byte("changed") }),
		"dropped":   alterEntries(func(entries [][]byte) { copy(entries, entries[1:]) }),
		"reordered": alterEntries(func(entries [][]byte) { entries[0], entries[1] = entries[1], entries[0] }),
		"rewritten": routeByPath("frames", rewritten, log.newHandler()),
	} {
		t.Run(name, func(t *testing.T) {
			_, err := newTestReader(t, log, Config{Member: new(certificate.MemberID)}, byzantine).Replay(t.Context(), ReplayOptions{})
			if fault, _ := errors.AsType[*Fault](err); fault == nil || fault.Index != index || !fault.IsExact || fault.Source != "member 0" {
				t.Errorf("error %v, expected a fault of member 0 at index %d", err, index)
			}
			checkWholeReplay(t, newTestReader(t, log, Config{}, byzantine, byzantine, byzantine), log, ReplayOptions{})
		})
	}
}

func TestReplayRefusesHistoryForgedWithRetiredKeys(t *testing.T) {
	log := newTestLog(t).grow(1000).rotateKeys().grow(1100)
	byzantine := routeByPath("frames", newTestLog(t).growAltered(1000, 40).newHandler(), log.newHandler())
	_, err := newTestReader(t, log, Config{Member: new(certificate.MemberID)}, byzantine).Replay(t.Context(), ReplayOptions{})
	if fault, _ := errors.AsType[*Fault](err); fault == nil || fault.Index != 40 || !strings.Contains(fault.Cause, "retired keys") {
		t.Errorf("error %v, expected a fault at index 40", err)
	}
}

func TestReplaySurvivesUselessMembers(t *testing.T) {
	log := newTestLog(t).grow(2000)
	var recorder faultRecorder
	malformed := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { writeBody(w, []byte("text that is not a frame")) })
	lagging := newTestLog(t).grow(500).newHandler()
	repeating := routeByPath("frames", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		first, _ := parseHeights(r)
		for frame, err := range log.store.ReadFrames(r.Context(), first, first) {
			for isOpen := err == nil; isOpen; {
				isOpen = writeBody(w, frame)
			}
		}
	}), log.newHandler())
	checkWholeReplay(t, newTestReader(t, log, Config{OnWarning: recorder.record}, malformed, lagging, repeating), log, ReplayOptions{})
	if len(recorder.faults) == 0 || slices.ContainsFunc(recorder.faults, func(fault Fault) bool { return fault.Source != "member 0" }) {
		t.Errorf("faults %v, expected some, all of member 0", recorder.faults)
	}
}

func TestReplayErrorsWithoutASource(t *testing.T) {
	log := newTestLog(t).grow(100)
	for expected, status := range map[error]int{ErrPermission: http.StatusForbidden, ErrNoSource: http.StatusTooManyRequests} {
		refusing := routeByPath("frames", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }), log.newHandler())
		_, err := newTestReader(t, log, Config{}, refusing, refusing, refusing, refusing).Replay(t.Context(), ReplayOptions{})
		if !errors.Is(err, expected) {
			t.Errorf("status %d: error %v, expected %v", status, err, expected)
		}
	}
}

func TestReplayReadsOnlyTheTailFromMembers(t *testing.T) {
	bucketURL := os.Getenv("BULWARK_TEST_S3_URL")
	if bucketURL == "" {
		t.Skip("BULWARK_TEST_S3_URL is not set; run .ci/with-s3 go test ./internal/audit")
	}
	log := newTestLog(t).grow(3000)
	source := require.Value(archive.Open(archive.Config{URL: bucketURL + "/" + rand.Text()}, log.Council.ID()))
	skipThrottle := func(context.Context, int) error { return nil }
	if err := archive.NewArchiver(source, log.store, archive.Config{}, log.Council.VerifyQC, skipThrottle, slog.New(slog.DiscardHandler)).Synchronize(t.Context()); err != nil {
		t.Fatal(err)
	}
	member := routeByPath("frames", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if first, _ := parseHeights(r); first < log.Tip.Height/2 {
			t.Errorf("read height %d of %d from a member", first, log.Tip.Height)
		}
		log.newHandler().ServeHTTP(w, r)
	}), log.newHandler())
	checkWholeReplay(t, newTestReader(t, log, Config{Archive: source, Member: new(certificate.MemberID)}, member), log, ReplayOptions{})
}

func TestReplayFallsBackFromADamagedArchive(t *testing.T) {
	log := newTestLog(t).grow(1000).rotateKeys().grow(1100)
	var recorder faultRecorder
	config := Config{Archive: newTestLog(t).growAltered(1000, 500).store, OnWarning: recorder.record}
	checkWholeReplay(t, newTestReader(t, log, config), log, ReplayOptions{})
	if !slices.ContainsFunc(recorder.faults, func(fault Fault) bool { return fault.Source == "the archive" && fault.Index == 500 }) {
		t.Errorf("faults %+v, expected one of the archive at index 500", recorder.faults)
	}
}

func TestReplayWarnsOnceAboutAnArchiveThatLacksOldEntries(t *testing.T) {
	log := newTestLog(t).grow(2000)
	for archivedCount, expectedCount := range map[int]int32{1: 1, 1700: 0} {
		var warningCount atomic.Int32
		reader := newTestReader(t, log, Config{Archive: newTestLog(t).grow(archivedCount).store, OnWarning: func(err error) {
			if strings.Contains(err.Error(), "the archive lacks") {
				warningCount.Add(1)
			}
		}})
		reader.archiveLagLimit = 1000
		checkWholeReplay(t, reader, log, ReplayOptions{})
		if count := warningCount.Load(); count != expectedCount {
			t.Errorf("%d warnings with %d archived entries, expected %d", count, archivedCount, expectedCount)
		}
	}
}

func TestReplaySplitsAChunkOfLargeEntries(t *testing.T) {
	log := newTestLog(t).growWith(3*targetChunkBytes/2/certificate.MaxEntrySize, func(int, certificate.Timestamp) []byte {
		return make([]byte, certificate.MaxEntrySize)
	})
	reader := newTestReader(t, log, Config{})
	reader.chunkEntryCount = defaultChunkEntryCount
	chunkCount := 0
	checkWholeReplay(t, reader, log, ReplayOptions{OnProgress: func(uint64, uint64) { chunkCount++ }})
	if chunkCount != 2 {
		t.Errorf("read %d chunks, expected 2", chunkCount)
	}
}

func parseHeights(r *http.Request) (first, last uint64) {
	return require.Value(strconv.ParseUint(r.FormValue("first"), 10, 64)), require.Value(strconv.ParseUint(r.FormValue("last"), 10, 64))
}

// flakyArchive fails its first failureCount reads.
type flakyArchive struct {
	FrameSource
	failureCount atomic.Int32
	err          error
}

func (a *flakyArchive) ReadFrames(ctx context.Context, firstHeight, lastHeight uint64) iter.Seq2[[]byte, error] {
	if a.failureCount.Add(-1) < 0 {
		return a.FrameSource.ReadFrames(ctx, firstHeight, lastHeight)
	}
	return func(yield func([]byte, error) bool) { yield(nil, a.err) }
}

func TestReplayRetriesAnArchiveUnlessItRefuses(t *testing.T) {
	log := newTestLog(t).grow(100)
	replay := func(status int, timeout time.Duration) error {
		source := &flakyArchive{FrameSource: log.store, err: minio.ErrorResponse{StatusCode: status}}
		source.failureCount.Store(3)
		_, err := newTestReader(t, log, Config{Archive: source, Timeout: timeout}).Replay(t.Context(), ReplayOptions{})
		return err
	}
	require.NoError(t, replay(http.StatusServiceUnavailable, time.Minute))
	if err := replay(http.StatusServiceUnavailable, 0); !errors.Is(err, ErrNoSource) {
		t.Errorf("after the timeout: error %v, expected ErrNoSource", err)
	}
	if err := replay(http.StatusForbidden, time.Minute); err == nil || errors.Is(err, ErrNoSource) {
		t.Errorf("with wrong credentials: error %v, expected a refusal", err)
	}
}
