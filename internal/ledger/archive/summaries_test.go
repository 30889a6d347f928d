package archive

import (
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestSummaryStaysInTheArchiveAsLongAsItsObject(t *testing.T) {
	t.Parallel()
	var lockedName atomic.Value
	f := newProxiedFixture(t, func(writer http.ResponseWriter, request *http.Request) bool {
		isLocked := request.Method == http.MethodDelete && path.Base(request.URL.Path) == lockedName.Load()
		if isLocked {
			writer.WriteHeader(http.StatusForbidden)
		}
		return isLocked
	})
	f.appendDays(4, 100)
	archiver, sealed, ctx := f.newArchiver(Config{}), f.store.ListSealed(), t.Context()
	readSummary := func(height uint64) ([]byte, error) { return fmt.Append(nil, "summary ", height), nil }
	checkSummaries := func(expectedIndexes ...int) {
		t.Helper()
		for index, candidate := range sealed[:4] {
			summary, _ := archiver.ReadSummary(ctx, candidate.SegmentRange)
			isArchived := slices.Equal(summary, require.Value(readSummary(candidate.Start.BlockCount)))
			require.Equal(t, fmt.Sprint("whether the archive has summary ", index), isArchived, slices.Contains(expectedIndexes, index))
		}
	}
	require.NoError(t, errors.Join(archiver.Synchronize(ctx), archiver.UploadSummaries(ctx, readSummary)))
	checkSummaries(0, 1, 2, 3)

	f.deleteLocallyBefore(sealed[3])
	lockedName.Store(sealed[1].FileName())
	require.Equal(t, "whether the deletion is refused", IsRefusal(archiver.DeleteExpired(ctx, time.Now(), 0)), true)
	checkSummaries(1, 3)
	require.Equal(t, "the remaining segments", fmt.Sprint(require.Value(archiver.ListSegments(ctx, 0, sealed[2].End.BlockCount-1))), fmt.Sprint([]segment.SegmentRange{sealed[1].SegmentRange}))

	lockedName.Store("")
	require.NoError(t, errors.Join(archiver.DeleteExpired(ctx, time.Now(), 0), archiver.Synchronize(ctx), archiver.UploadSummaries(ctx, readSummary)))
	checkSummaries(3)
}
