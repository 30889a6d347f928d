package statesync

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// A block prunes at most 65,536 expired rows of a table, so an empty block can change the state.
func TestEmptyBlocksAfterASnapshotWithAnEmptyWindowAreReplayed(t *testing.T) {
	const quotaCount, blockCount, requestsPerBlock = 7, 5, 2000
	policy := ""
	for index := range quotaCount {
		policy += fmt.Sprintf("@id(\"q%d\") @quota(\"1 per 1h by resource\") permit (principal, action, resource);\n", index)
	}
	h := newHistoryWithPolicy(t, 4, policy)
	for block := range blockCount {
		var requests []*certificate.Request
		for index := range requestsPerBlock {
			requests = append(requests, &certificate.Request{Kind: certificate.RequestAction, Action: "floodgate.open", Resource: fmt.Sprintf("floodgate/%d-%d", block, index)})
		}
		h.commitBlockAfter(time.Millisecond, requests...)
	}
	h.commitBlockAfter(time.Hour - time.Second) // takes the snapshot, just before the rows expire
	h.commitBlockAfter(2 * time.Second)
	// This block holds the digest of that snapshot, and takes the next one.
	h.commitBlockAfter(time.Minute, &certificate.Request{Kind: certificate.RequestAction, Action: "floodgate.open", Resource: "floodgate/1"})
	h.grow(0)
	if snapshot, _ := h.builder.LatestSnapshot(); snapshot == nil || snapshot.WindowStart != snapshot.LogSize {
		t.Fatalf("the stored snapshot is %+v, expected one with an empty window", snapshot)
	}

	restarted := h.openLedger(h.sourceDisk.Clone(1), testSnapshotLag)
	h.commitBlockAfter(time.Minute)
	if err := restarted.Apply(h.runs[len(h.runs)-1]); err != nil {
		t.Fatalf("the restarted member has diverged: %v", err)
	}
	h.checkState(restarted)
}
