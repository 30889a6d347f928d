package archive

import (
	"os"
	"testing"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestBackfillOfExpiredSegmentsWaitsForEviction(t *testing.T) {
	f := newFixture(t, os.Getenv(serverVariable), 100)
	f.appendDays(3, 100)
	require.NoError(t, f.fileSystem.Remove("/log/segments/"+f.store.ListSealed()[0].FileName()))
	f.store = f.openStore(f.fileSystem)
	gap, recent := f.store.Gaps()[0], logstore.Gap{FirstHeight: f.Tip.Height, LastHeight: f.Tip.Height}
	archiver := f.newArchiver(Config{RetentionDays: 1, IsReadOnly: true})
	require.Equal(t, "CanRestore before a pass", archiver.CanRestore(gap, minFreeBytes), false)
	require.Equal(t, "CanRestore of a recent segment", archiver.CanRestore(recent, 0), true)
	require.NoError(t, archiver.Synchronize(t.Context()))
	require.Equal(t, "CanRestore while nothing can be evicted", archiver.CanRestore(gap, minFreeBytes), true)
	require.Equal(t, "CanRestore with a nearly full disk", archiver.CanRestore(gap, minFreeBytes-1), false)
	archiver.config.IsReadOnly = false
	require.NoError(t, archiver.Synchronize(t.Context()))
	require.Equal(t, "CanRestore after the eviction", archiver.CanRestore(gap, 0), true)
}
