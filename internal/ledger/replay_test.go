package ledger_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// A block prunes a bounded number of expired rows, so an empty block can change the state.
func TestEmptyBlocksAfterASnapshotWithAnEmptyWindowAreReplayed(t *testing.T) {
	h := ledgertest.NewHistoryWithPolicy(t, 4, `@id("gate") @quota("1 per 1h by resource") permit (principal, action, resource);`)
	newRequest := func(resource string) *certificate.Request {
		return &certificate.Request{Kind: certificate.RequestAction, Action: "floodgate.open", Resource: resource}
	}
	h.CommitBlock(newRequest("floodgate/1"), newRequest("floodgate/2"))
	h.CommitBlockAfter(time.Hour - time.Second) // takes a snapshot, just before the two quota rows expire
	h.CommitBlockAfter(2 * time.Second)
	emptyHeight := h.Chain.Tip.Height
	h.CommitBlockAfter(time.Minute, newRequest("floodgate/3")) // certifies that snapshot, and takes the next
	h.Grow(0)
	if snapshot, _ := h.Builder.LatestSnapshot(); snapshot == nil || snapshot.WindowStart != snapshot.LogSize {
		t.Fatalf("the stored snapshot is %+v, expected one with an empty window", snapshot)
	}

	restarted := h.OpenLedger(h.SourceDisk.Clone(1), ledgertest.TestSnapshotLag)
	if _, firstHeight, err := ledger.NewMachine(restarted, require.Value(restarted.ReadSnapshot()), state.Options{}); err != nil || firstHeight != emptyHeight {
		t.Errorf("the replay starts at height %d with error %v, expected height %d", firstHeight, err, emptyHeight)
	}
	h.CommitBlockAfter(time.Minute)
	require.NoError(t, restarted.Apply(h.Runs[len(h.Runs)-1]))
	h.CheckState(restarted)
}

func TestOpenLedgerReadsOnlyTheLogAfterTheWindowStart(t *testing.T) {
	h := ledgertest.NewHistory(t, 4).Grow(100).RotateKeys(4).Grow(300)
	fileSystem := h.SourceDisk.Clone(1)
	require.NoError(t, fileSystem.Remove(ledgertest.GetSegmentPath(t, fileSystem, 5)))
	h.CheckState(h.OpenLedger(fileSystem, ledgertest.TestSnapshotLag))
}
