package audit

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/ledger/archive"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func replayShards(t *testing.T, reader *Reader, options ReplayOptions, shardCount uint64) (results []*ReplayResult) {
	for number := range shardCount {
		options.Shard = Shard{number + 1, shardCount}
		results = append(results, require.Value(reader.Replay(t.Context(), options)))
	}
	return results
}

func joinResults(results ...*ReplayResult) (*JoinResult, error) {
	outputs := make([]ShardOutput, len(results))
	for i, result := range results {
		outputs[i] = ShardOutput{fmt.Sprint("file ", i), codec.EncodeJSON(result)}
	}
	return JoinShards(outputs)
}

func TestShardsTogetherEqualOneReplay(t *testing.T) {
	t.Parallel()
	deleted, _ := newDeletedHistory(t)
	for name, h := range map[string]*ledgertest.History{
		"whole": ledgertest.NewHistory(t, testMemberCount).GrowKept(300).RotateKeys(testMemberCount).GrowKept(300), "deleted": deleted,
		"shorter than the shard count": ledgertest.NewHistory(t, testMemberCount).Grow(3), "without kept snapshots": ledgertest.NewHistory(t, testMemberCount).Grow(200),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reader, logSize := newHistoryReader(t, h, Config{}), h.Chain.Tip.LogSize
			for _, options := range []ReplayOptions{{Full: true}, {}, {Full: true, Range: logrecord.Range{FromIndex: logSize / 2, ToIndex: logSize - 1}}} {
				whole, shards := require.Value(reader.Replay(t.Context(), options)), replayShards(t, reader, options, 7)
				slices.Reverse(shards)
				joined := require.Value(joinResults(shards...)).ReplayResult
				joined.EntriesPerSecond, whole.EntriesPerSecond, whole.committedAt = 0, 0, time.Time{}
				require.Equal(t, "the joined result", string(codec.EncodeJSON(joined)), string(codec.EncodeJSON(whole)))
			}
		})
	}
}

func TestShardReadsOnlyFromTheSnapshotBeforeIt(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, testMemberCount).GrowKept(1500)
	honest := serveLedger(t, h, h.Source).newHandler()
	var lowestHeight atomic.Uint64
	lowestHeight.Store(math.MaxUint64)
	recording := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		first, _ := strconv.ParseUint(r.URL.Query().Get("first"), 10, 64)
		if last, _ := strconv.ParseUint(r.URL.Query().Get("last"), 10, 64); last > first && first < lowestHeight.Load() {
			lowestHeight.Store(first)
		}
		honest.ServeHTTP(w, r)
	})
	// Member 0 offers the oldest snapshot, and member 1 a changed one.
	oldest := routeByPath("snapshot", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.URL.RawQuery = "from=0"
		honest.ServeHTTP(w, r)
	}), recording)
	changed := routeByPath("snapshot", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := serveRequest(honest, "snapshot?"+r.URL.RawQuery, "").Body.Bytes()
		body[len(body)/2]++
		writeBody(w, body)
	}), recording)
	var warnings warningList
	reader := newHistoryReader(t, h, Config{OnWarning: warnings.add}, oldest, changed, recording, recording)
	reader.failureCounts["member 2"], reader.failureCounts["member 3"] = 1, 1
	result := require.Value(reader.Replay(t.Context(), ReplayOptions{Full: true, Shard: Shard{10, 10}}))
	if lowest := lowestHeight.Load(); lowest+400 < result.Shard.Start.Height || !strings.Contains(warnings.text, "member 1: the snapshot of index") {
		t.Fatalf("the shard from height %d read from height %d, with the warnings %q", result.Shard.Start.Height, lowest, warnings.text)
	}
}

func TestShardsAgreeOnTheirBoundariesWhileTheLogGrows(t *testing.T) {
	const size, shardCount = 66_000_000_000, 1000
	shard := Shard{1, shardCount}
	boundary := shard.computeBoundary(shardCount-1, 0, size, false)
	require.Equal(t, "the last boundary an hour later", shard.computeBoundary(shardCount-1, 0, size+1_000_000, false), boundary)
	if lastShare := size - boundary; lastShare > size/shardCount*9/8 {
		t.Fatalf("the last shard has %d entries", lastShare)
	}
}

func TestJoinRefusesMissingOverlappingAndAlteredShards(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, testMemberCount).GrowKept(100)
	shards := replayShards(t, newHistoryReader(t, h, Config{}), ReplayOptions{Full: true}, 3)
	hashesOnly := replayShards(t, newHistoryReader(t, h, Config{}), ReplayOptions{}, 3)
	forked := replayShards(t, newHistoryReader(t, ledgertest.NewHistory(t, testMemberCount).GrowKept(100), Config{}), ReplayOptions{Full: true}, 3)
	later := replayShards(t, newHistoryReader(t, h.GrowKept(100), Config{}), ReplayOptions{Full: true}, 3)
	alter := func(result *ReplayResult, updatesChecksum bool, change func(*ReplayResult)) *ReplayResult {
		altered := *result
		altered.Shard = new(*result.Shard)
		change(&altered)
		if updatesChecksum {
			altered.Shard.Checksum = altered.computeChecksum()
		}
		return &altered
	}
	for expected, sets := range map[string][][]*ReplayResult{
		"are missing":        {shards[1:], shards[:2], {shards[0], shards[2]}},
		"overlap":            {{shards[0], shards[1], shards[1], shards[2]}, {later[0], shards[1], shards[2]}},
		"no shard covers":    {{shards[0], shards[1], later[2]}},
		"not of one replay":  {{shards[0], hashesOnly[1], shards[2]}},
		"of different logs":  {{shards[0], forked[1], shards[2]}},
		"ends in the state":  {{shards[0], alter(shards[1], true, func(r *ReplayResult) { r.Shard.Start.StateDigest[0]++ }), shards[2]}},
		"match its checksum": {{shards[0], alter(hashesOnly[1], false, func(r *ReplayResult) { r.Full = true }), shards[2]}},
		"contradict its last header": {
			{shards[0], shards[1], alter(shards[2], true, func(r *ReplayResult) { r.Root[0]++ })},
			{shards[0], shards[1], alter(shards[2], true, func(r *ReplayResult) { r.EntryCount++ })},
			{shards[0], shards[1], alter(shards[2], true, func(r *ReplayResult) { r.Shard.LastHeader = nil })},
		},
	} {
		for i, set := range sets {
			if _, err := joinResults(set...); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("set %d gives %v, expected %q", i, err, expected)
			}
		}
	}
}

func TestShardStartsFromASnapshotInTheArchive(t *testing.T) {
	t.Parallel()
	bucketURL := os.Getenv("BULWARK_TEST_S3_URL")
	if bucketURL == "" {
		t.Skip("BULWARK_TEST_S3_URL is not set; run .ci/with-s3 go test ./internal/audit")
	}
	deleted, _ := newDeletedHistory(t)
	for _, h := range []*ledgertest.History{ledgertest.NewHistory(t, testMemberCount).GrowKept(600), deleted} {
		bucket := require.Value(archive.Open(archive.Config{URL: bucketURL + "/" + rand.Text()}, h.Chain.Council.ID()))
		archiver := archive.NewArchiver(bucket, h.Source.Store, archive.Config{}, h.Chain.Council.VerifyQC, searchindex.Unthrottled, slog.New(slog.DiscardHandler))
		require.NoError(t, errors.Join(archiver.Synchronize(t.Context()), archiver.UploadSnapshots(t.Context())))
		honest := serveLedger(t, h, h.Source).newHandler()
		member := routeByPath("snapshot", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.RawQuery == fmt.Sprint("before=", h.Chain.Tip.LogSize): // a member's newest snapshot proves its start
				honest.ServeHTTP(w, r)
			case h == deleted: // no replay can start without the archive's
				http.NotFound(w, r)
			default:
				t.Errorf("a member was asked for the snapshot %s", r.URL.RawQuery)
			}
		}), honest)
		reader := newHistoryReader(t, h, Config{Archive: bucket}, member, member, member, member)
		require.Equal(t, "the root of the shards", require.Value(joinResults(replayShards(t, reader, ReplayOptions{Full: true}, 4)...)).Root, h.Chain.Tip.Root)
	}
}
