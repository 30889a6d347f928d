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
	canRestore := func(gap logstore.Gap, freeBytes uint64) bool {
		return len(archiver.SelectRestorable([]logstore.Gap{gap}, freeBytes)) == 1
	}
	require.Equal(t, "canRestore before a pass", canRestore(gap, MinFreeBytes), false)
	require.Equal(t, "canRestore of a recent segment", canRestore(recent, 0), true)
	require.NoError(t, archiver.Synchronize(t.Context()))
	require.Equal(t, "canRestore while nothing can be evicted", canRestore(gap, MinFreeBytes), true)
	require.Equal(t, "canRestore with a nearly full disk", canRestore(gap, MinFreeBytes-1), false)
	archiver.config.IsReadOnly = false
	require.NoError(t, archiver.Synchronize(t.Context()))
	require.Equal(t, "canRestore after the eviction", canRestore(gap, 0), true)
}

// formerHolderAssignment also keeps the segment at formerHeight.
type formerHolderAssignment struct {
	firstSegmentAssignment
	formerHeight uint64
}

func (a formerHolderAssignment) CanEvict(firstHeight uint64) bool {
	return a.firstSegmentAssignment.CanEvict(firstHeight) && firstHeight != a.formerHeight
}

func TestRetentionKeepsAssignedSegments(t *testing.T) {
	f := newFixture(t, os.Getenv(serverVariable), 100)
	f.appendDays(2, 100)
	f.store.SetAssignment(formerHolderAssignment{formerHeight: f.store.ListSealed()[1].Start.BlockCount})
	archiver := f.newArchiver(Config{RetentionDays: 1})
	require.NoError(t, archiver.Synchronize(t.Context()))
	f.requireEvicted(false, false, true, false)
	require.Equal(t, "the unarchived segments", archiver.CountUnarchived(), 0)
	// The two expired segments that stay must not hold back a backfill.
	require.Equal(t, "the restorable gaps", len(archiver.SelectRestorable([]logstore.Gap{{}}, 0)), 1)
	f.store.SetAssignment(firstSegmentAssignment{})
	require.NoError(t, archiver.Synchronize(t.Context()))
	f.requireEvicted(false, true, true, false)
}
