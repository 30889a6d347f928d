package statesync

import (
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// A round that fails can leave blocks that are applied but not synced, and that no WAL holds.
func TestCatchUpEndsWithADurableLog(t *testing.T) {
	h, fileSystem := ledgertest.NewHistory(t, 4).Grow(5), memdisk.New(1)
	local := h.OpenPrefix(fileSystem, len(h.Runs)-1, ledgertest.NoSnapshotLag)
	require.NoError(t, local.Apply(h.Runs[len(h.Runs)-1]))
	require.NoError(t, newNetwork(t, h.Source).newClient(local).CatchUp(newTestContext(t)))
	fileSystem.Crash(memdisk.LoseUnsynced)
	if height := h.OpenLedger(fileSystem, ledgertest.NoSnapshotLag).Store.Tip().Header.Height; height != h.Chain.Tip.Height {
		t.Errorf("the durable tip is at height %d, expected %d", height, h.Chain.Tip.Height)
	}
}
