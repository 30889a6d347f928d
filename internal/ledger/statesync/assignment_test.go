package statesync

import (
	"context"
	"io"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// assignedHeights is a logstore.Assignment of the segments with these first heights.
type assignedHeights []uint64

func (a assignedHeights) IsAssigned(firstHeight uint64) bool { return slices.Contains(a, firstHeight) }
func (a assignedHeights) CanEvict(firstHeight uint64) bool   { return !a.IsAssigned(firstHeight) }

func TestRepairFetchesAssignedSegmentsAtALimitedRate(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4).Grow(400)
	for name, archive := range map[string]logstore.Source{
		"archive": h.Source.Store, "emptied archive": h.OpenLedger(memdisk.New(1), ledgertest.NoSnapshotLag).Store, "no archive": nil,
	} {
		local, network := h.OpenLedger(h.SourceDisk.Clone(1), ledgertest.TestSnapshotLag), newNetwork(t, h.Source)
		sealed := local.Store.ListSealed()
		local.Store.SetArchive(h.Source.Store, local.VerifyLinkedQC)
		for _, segment := range sealed[:4] {
			require.NoError(t, local.Store.Evict(t.Context(), segment.SegmentRange, ledgertest.NewArchivedCopy(h.Source.Store)))
		}
		local.Store.SetArchive(archive, local.VerifyLinkedQC)
		local.Store.SetAssignment(assignedHeights{0, sealed[2].Start.BlockCount})
		network.isDown.Store(name == "archive")
		client, throttledCount := network.newClient(local), 0
		client.config.Throttle = func(_ context.Context, byteCount int) error { throttledCount += byteCount; return nil }
		require.NoError(t, client.Repair(newTestContext(t)))
		fetchedCount := 0
		for index, segment := range local.Store.ListSealed()[:4] {
			require.Equal(t, name+": a segment is evicted", segment.IsEvicted, index%2 == 1)
			if !segment.IsEvicted {
				require.NoError(t, local.Store.ExportSegment(segment.SegmentRange, func(file *io.SectionReader) error { fetchedCount += int(file.Size()); return nil }))
			}
		}
		if throttledCount < fetchedCount/2 { // the indexes are computed locally
			t.Errorf("%s: %d bytes were throttled for segments of %d bytes", name, throttledCount, fetchedCount)
		}
	}
}
