package archive

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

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
