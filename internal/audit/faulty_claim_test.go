package audit

import (
	"errors"
	"io"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// addStartClaim makes a member that has deleted nothing say that its log starts at height.
func addStartClaim(handler http.Handler, height uint64) http.Handler {
	return routeByPath("tip", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(segment.LogStartHeader, strconv.FormatUint(height, 10))
		handler.ServeHTTP(w, r)
	}), handler)
}

func TestOneMemberCannotMoveTheStartOfTheLog(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, testMemberCount)
	h.GrowUntilExpiry()
	pruned := h.GrowKept(100).OpenLedger(h.SourceDisk.Clone(1), ledgertest.NoSnapshotLag)
	h.DeleteExpired(pruned)
	complete, deleting := serveLedger(t, h, h.Source).newHandler(), serveLedger(t, h, pruned).newHandler()
	start, insideSegment := pruned.Store.GetStart(), h.Source.Store.ListSealed()[1].Start.BlockCount+1
	denyingDeletion := routeByPath("tip", complete, deleting)
	for name, test := range map[string]struct {
		handlers      []http.Handler
		expectedIndex uint64
	}{
		"a claim inside a segment":      {[]http.Handler{addStartClaim(complete, insideSegment)}, 0},
		"a claim of an expired segment": {[]http.Handler{addStartClaim(complete, start.BlockCount)}, 0},
		"one honest member has deleted": {[]http.Handler{addStartClaim(complete, insideSegment), deleting}, 0},
		"between two honest starts":     {[]http.Handler{addStartClaim(complete, insideSegment), deleting, deleting}, start.LogSize},
		"a denial of the deletion":      {[]http.Handler{denyingDeletion, deleting, deleting, deleting}, start.LogSize},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, "the first index", require.Value(newHistoryReader(t, h, Config{}, test.handlers...).Replay(t.Context(), ReplayOptions{})).FirstIndex, test.expectedIndex)
			require.Value(newHistoryReader(t, h, Config{}, test.handlers...).Replay(t.Context(), ReplayOptions{Full: true}))
			require.Value(updateMirror(t.Context(), newHistoryReader(t, h, Config{}, test.handlers...), t.TempDir(), nil))
		})
	}
}

// tricklingTransport answers a request for a snapshot with one byte in 5 s, without an end.
type tricklingTransport struct{ handlerTransport }

func (p tricklingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(request.URL.Path, "/snapshot") {
		return p.handlerTransport.RoundTrip(request)
	}
	reader, writer := io.Pipe()
	go func() {
		for wait.Sleep(request.Context(), 5*time.Second) == nil {
			if _, err := writer.Write([]byte{0}); err != nil {
				break
			}
		}
		writer.CloseWithError(request.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: reader}, nil
}

func TestEndlessSnapshotDoesNotStallAnAudit(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		log := newTestLog(t).grow(1000)
		newReader := func(member *certificate.MemberID) *Reader {
			return newSmallReader(Config{
				Council: func() *certificate.Council { return log.Council }, Site: "any", Member: member, Preferred: new(certificate.MemberID), Timeout: 10 * time.Second,
				Connect: func(id certificate.MemberID) (*http.Client, string, error) {
					if id == 0 {
						return &http.Client{Timeout: time.Hour, Transport: tricklingTransport{handlerTransport{addStartClaim(log.newHandler(), 1)}}}, "http://member.invalid", nil
					}
					return &http.Client{Transport: handlerTransport{log.newHandler()}}, "http://member.invalid", nil
				},
			})
		}
		requireDuration := func(what string, limit time.Duration, run func()) {
			startedAt := time.Now()
			run()
			if duration := time.Since(startedAt); duration > limit {
				t.Errorf("%s took %s of simulated time, expected at most %s", what, duration, limit)
			}
		}
		reader := newReader(nil)
		requireDuration("a replay", time.Second, func() {
			require.Equal(t, "the entry count", require.Value(reader.Replay(t.Context(), ReplayOptions{})).EntryCount, 1000)
		})
		// No honest member has a snapshot, so only the faulty one is left. It delays the first search alone.
		for _, limit := range []time.Duration{30 * time.Second, time.Second} {
			requireDuration("the search for a snapshot", limit, func() { require.Value(reader.findSnapshotBefore(t.Context(), &log.Tip, 1000)) })
		}
		requireDuration("a replay of the faulty member", 15*time.Minute, func() {
			require.Value(newReader(new(certificate.MemberID)).Replay(t.Context(), ReplayOptions{}))
		})
	})
}

func TestOneMemberCannotMoveTheBase(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, testMemberCount)
	h.GrowUntilExpiry()
	pruned := h.GrowKept(100).OpenLedger(h.SourceDisk.Clone(1), ledgertest.NoSnapshotLag)
	h.DeleteExpired(pruned)
	// The honest members have deleted less than they could, so several of their snapshots have expired.
	honest := addStartClaim(serveLedger(t, h, h.Source).newHandler(), h.Source.Store.ListSealed()[1].Start.BlockCount)
	expectedIndex := require.Value(newHistoryReader(t, h, Config{}, honest, honest, honest, honest).Replay(t.Context(), ReplayOptions{Full: true})).FirstIndex
	faulty := routeByPath("snapshot", serveLedger(t, h, pruned).newHandler(), honest)
	reader := newHistoryReader(t, h, Config{Preferred: new(certificate.MemberID)}, faulty, honest, honest, honest)
	require.Equal(t, "the first index", require.Value(reader.Replay(t.Context(), ReplayOptions{Full: true})).FirstIndex, expectedIndex)
}

func TestMonitorPassesOverACheckpointBeforeTheRetainedLog(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, testMemberCount).GrowKept(20)
	outdated, oldStatePath := serveLedger(t, h, h.Source).newHandler(), filepath.Join(t.TempDir(), "old.json")
	_, _, err := newHistoryReader(t, h, Config{}).Monitor(t.Context(), oldStatePath)
	require.NoError(t, err)
	h.GrowUntilExpiry()
	h.GrowKept(100).DeleteExpired(h.Source)
	var warnings warningRecorder
	reader := newHistoryReader(t, h, Config{OnWarning: warnings.record}, outdated)
	newest, _, err := reader.Monitor(t.Context(), filepath.Join(t.TempDir(), "monitor.json"))
	require.NoError(t, err)
	require.Equal(t, "the log size", newest.LogSize, h.Chain.Tip.LogSize)
	if text := warnings.takeText(); !strings.Contains(text, "member 0") {
		t.Errorf("the warnings %q do not name member 0", text)
	}
	if _, _, err := reader.Monitor(t.Context(), oldStatePath); !errors.Is(err, ErrNoSource) {
		t.Errorf("a state file before the retained log gives %v, expected ErrNoSource", err)
	}
}

// The members have deleted the snapshots of the held segments, so none has a base in the first segment.
func TestEndlessSnapshotDoesNotDelayAFullReplay(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		h := newHeldHistory(t, false, 0)
		honest := routeByPath("snapshot", serveSnapshotsFrom(h.newHandler(t), h.Source.Store.GetStart().LogSize), h.newHandler(t))
		reader := newSmallReader(Config{
			Council: func() *certificate.Council { return h.Chain.Council }, Site: "any", Timeout: 10 * time.Second,
			Connect: func(id certificate.MemberID) (*http.Client, string, error) {
				if id == 0 {
					return &http.Client{Transport: tricklingTransport{handlerTransport{honest}}}, "http://member.invalid", nil
				}
				return &http.Client{Transport: handlerTransport{honest}}, "http://member.invalid", nil
			},
		})
		reader.layout = historyLayout
		startedAt := time.Now()
		require.Value(reader.Replay(t.Context(), ReplayOptions{Full: true}))
		if duration := time.Since(startedAt); duration < 10*time.Second || duration > time.Minute {
			t.Errorf("the replay took %s of simulated time, expected one wait for member 0 of 10 s to 1 minute", duration)
		}
	})
}

// serveSnapshotsFrom makes handler pass over the snapshots before minIndex in a forward query.
func serveSnapshotsFrom(handler http.Handler, minIndex uint64) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if index, err := strconv.ParseUint(r.URL.Query().Get("from"), 10, 64); err == nil {
			r.URL.RawQuery = "from=" + strconv.FormatUint(max(index, minIndex), 10)
		}
		handler.ServeHTTP(w, r)
	})
}

func TestMonitorPassesOverOneCheckpointWithUnreadableTiles(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, testMemberCount).GrowKept(20)
	outdated, oldStatePath := serveLedger(t, h, h.Source), filepath.Join(t.TempDir(), "old.json")
	_, _, err := newHistoryReader(t, h, Config{}).Monitor(t.Context(), oldStatePath)
	require.NoError(t, err)
	h.GrowKept(200)
	// No member can read the first tile, and a monitor may read no frames.
	hideOldData := func(log *testLog) http.Handler {
		return routeByPath("tile/0/000", http.NotFoundHandler(), routeByPath("frames", http.NotFoundHandler(), log.newHandler()))
	}
	current, old := hideOldData(serveLedger(t, h, h.Source)), hideOldData(outdated)
	var warnings warningRecorder
	newest, memberCount, err := newHistoryReader(t, h, Config{OnWarning: warnings.record}, old, current, current, current).Monitor(t.Context(), filepath.Join(t.TempDir(), "monitor.json"))
	require.NoError(t, err)
	require.Equal(t, "the log size", newest.LogSize, h.Chain.Tip.LogSize)
	require.Equal(t, "the number of members that agree", memberCount, 3)
	require.Equal(t, "whether a warning names member 0", strings.Contains(warnings.takeText(), "the checkpoint of member 0"), true)

	_, _, err = newHistoryReader(t, h, Config{}, old, old, current, current).Monitor(t.Context(), filepath.Join(t.TempDir(), "monitor.json"))
	require.Equal(t, "whether f + 1 such members are an outage", errors.Is(err, ErrNoSource), true)
	_, _, err = newHistoryReader(t, h, Config{}, current, current, current, current).Monitor(t.Context(), oldStatePath)
	require.Equal(t, "whether such a state file is an outage", errors.Is(err, ErrNoSource), true)

	statePath, down := filepath.Join(t.TempDir(), "monitor.json"), http.NotFoundHandler()
	_, _, err = newHistoryReader(t, h, Config{}, current, current, current, current).Monitor(t.Context(), statePath)
	require.NoError(t, err)
	_, _, err = newHistoryReader(t, h, Config{}, old, current, down, down).Monitor(t.Context(), statePath)
	require.Equal(t, "whether one of two members is an outage beside a state file", errors.Is(err, ErrNoSource), true)
}

// Two of four members have started from a snapshot, and have not learned where the log starts.
func TestMembersThatBackfillDoNotLowerTheStart(t *testing.T) {
	t.Parallel()
	h, _ := newDeletedHistory(t)
	joinedDisk := h.SourceDisk.Clone(1)
	require.NoError(t, joinedDisk.Remove("/data/log/log-start"))
	joined := h.OpenLedger(joinedDisk, ledgertest.NoSnapshotLag)
	require.Equal(t, "the start of a new member", joined.Store.GetStart().LogSize, 0)
	backfilling := serveLedger(t, h, joined).newHandler()
	var warnings warningRecorder
	result, err := newHistoryReader(t, h, Config{OnWarning: warnings.record}, backfilling, backfilling).Replay(t.Context(), ReplayOptions{})
	require.NoError(t, err)
	require.Equal(t, "the first index", result.FirstIndex, h.Source.Store.GetStart().LogSize)
	require.Equal(t, "whether a warning blames a member", strings.Contains(warnings.takeText(), "member"), false)
}
