package statesync

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// A block prunes a bounded number of expired rows, so an empty block can change the state.
func TestEmptyBlocksAfterASnapshotWithAnEmptyWindowAreReplayed(t *testing.T) {
	h := newHistoryWithPolicy(t, 4, `@id("gate") @quota("1 per 1h by resource") permit (principal, action, resource);`)
	newRequest := func(resource string) *certificate.Request {
		return &certificate.Request{Kind: certificate.RequestAction, Action: "floodgate.open", Resource: resource}
	}
	h.commitBlock(newRequest("floodgate/1"), newRequest("floodgate/2"))
	h.commitBlockAfter(time.Hour - time.Second) // takes a snapshot, just before the two quota rows expire
	h.commitBlockAfter(2 * time.Second)
	emptyHeight := h.chain.Tip.Height
	h.commitBlockAfter(time.Minute, newRequest("floodgate/3")) // certifies that snapshot, and takes the next
	h.grow(0)
	if snapshot, _ := h.builder.LatestSnapshot(); snapshot == nil || snapshot.WindowStart != snapshot.LogSize {
		t.Fatalf("the stored snapshot is %+v, expected one with an empty window", snapshot)
	}

	restarted := h.openLedger(h.sourceDisk.Clone(1), testSnapshotLag)
	if _, firstHeight, err := restarted.newMachine(require.Value(restarted.readSnapshot())); err != nil || firstHeight != emptyHeight {
		t.Errorf("the replay starts at height %d with error %v, expected height %d", firstHeight, err, emptyHeight)
	}
	h.commitBlockAfter(time.Minute)
	require.NoError(t, restarted.Apply(h.runs[len(h.runs)-1]))
	h.checkState(restarted)
}
