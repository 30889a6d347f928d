package archive

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestEvictedEntriesCountOnlyWhileTheArchiveServesThem(t *testing.T) {
	var isDenied atomic.Bool
	f := newProxiedFixture(t, func(writer http.ResponseWriter, request *http.Request) bool {
		if !isDenied.Load() || !strings.HasSuffix(request.URL.Path, ".segment") { // listings still succeed
			return false
		}
		writer.WriteHeader(http.StatusForbidden)
		return true
	})
	requireUnavailable := func(step string, expected uint64) {
		t.Helper()
		if actual := f.store.CountUnavailableEntries(); actual != expected || len(f.store.Gaps()) > 0 {
			t.Errorf("%s: %d entries are unavailable with the gaps %v, expected %d and no gap", step, actual, f.store.Gaps(), expected)
		}
	}
	require.NoError(t, f.newArchiver(Config{RetentionDays: 1}).Synchronize(t.Context()))
	requireUnavailable("after the eviction", 0)
	evictedCount := f.store.ListSealed()[1].End.LogSize
	f.store = f.openStore(f.fileSystem)
	requireUnavailable("without an archive", evictedCount)
	archiver := f.newArchiver(Config{RetentionDays: 1})
	requireUnavailable("before the first check", evictedCount)
	for _, expected := range []uint64{0, evictedCount, 0} {
		isDenied.Store(expected > 0)
		if err := archiver.CheckReachability(t.Context()); (err != nil) != isDenied.Load() {
			t.Errorf("CheckReachability = %v with isDenied = %t", err, isDenied.Load())
		}
		requireUnavailable("after a check", expected)
	}
}

func TestOneRefusedObjectMakesTheArchiveUnreachable(t *testing.T) {
	var refusedName atomic.Value
	refusedName.Store("none")
	f := newProxiedFixture(t, func(writer http.ResponseWriter, request *http.Request) bool {
		isRefused := strings.HasSuffix(request.URL.Path, refusedName.Load().(string))
		if isRefused {
			writer.WriteHeader(http.StatusForbidden)
		}
		return isRefused
	})
	archiver := f.newArchiver(Config{RetentionDays: 1})
	require.NoError(t, archiver.Synchronize(t.Context()))
	segment := f.store.ListSealed()[1]
	requireWhole := func(step string, expected bool) {
		t.Helper()
		err := archiver.CheckReachability(t.Context())
		if (err == nil) != expected || (f.store.CountUnavailableEntries() == 0) != expected {
			t.Errorf("%s: CheckReachability = %v with %d unavailable entries, expected a whole log: %t", step, err, f.store.CountUnavailableEntries(), expected)
		}
	}
	refusedName.Store(segment.FileName())
	requireWhole("in its turn", false)
	requireWhole("at the next check", false)
	refusedName.Store("none")
	requireWhole("after the refusal has ended", true)

	refusedName.Store(segment.FileName())
	for _, err := range f.store.ReadFrames(t.Context(), segment.Start.BlockCount, segment.Start.BlockCount) {
		require.Equal(t, "the read has failed", errors.Is(err, logstore.ErrArchiveFailed), true)
	}
	require.Equal(t, "the segment is checked out of turn", slices.Contains(f.store.ListFailedCopies(), segment.SegmentRange), true)
}

func TestCheckFindsATruncatedObject(t *testing.T) {
	f := newFixture(t, os.Getenv(serverVariable), 100)
	archiver := f.newArchiver(Config{RetentionDays: 1})
	require.NoError(t, archiver.Synchronize(t.Context()))
	f.alterObject(func(data []byte) []byte { return data[:len(data)/2] })
	require.NoError(t, archiver.CheckReachability(t.Context()))
	require.Equal(t, "the number of damaged segments", f.store.CountDamagedSegments(), 1)
}

func TestCheckFindsADeletedObjectBeforeItsTurn(t *testing.T) {
	f := newFixture(t, os.Getenv(serverVariable), 10)
	f.appendDays(8, 10)
	archiver := f.newArchiver(Config{RetentionDays: 1})
	require.NoError(t, archiver.Synchronize(t.Context()))
	sealed := f.store.ListSealed()
	segment := sealed[rotatingProbeCount+1]
	require.Equal(t, "a later segment is evicted", sealed[rotatingProbeCount+2].IsEvicted, true)
	require.NoError(t, f.archive.client.RemoveObject(t.Context(), f.archive.bucket, f.archive.prefix+segment.FileName(), minio.RemoveObjectOptions{}))
	require.NoError(t, archiver.CheckReachability(t.Context()))
	if expected := (logstore.Gap{FirstHeight: segment.Start.BlockCount, LastHeight: segment.End.BlockCount - 1, IsDamaged: true}); !slices.Equal(f.store.Gaps(), []logstore.Gap{expected}) {
		t.Errorf("the gaps are %v, expected %v", f.store.Gaps(), expected)
	}
}
