package ledgertest

import (
	"bytes"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// Day is the unit of a retention.
const Day = 24 * time.Hour

// Govern commits a reviewed change set.
func (h *History) Govern(changes ...certificate.Change) *History {
	requests, err := certificate.NewGovernanceRequests(changes, "test")
	require.NoError(h.test, err)
	h.CommitBlock(requests...)
	h.CommitBlock(&certificate.Request{Kind: certificate.RequestReview, Principal: "reviewer", Target: requests[len(requests)-1].AsTarget(), Approve: true})
	return h.Grow(0)
}

// GrowKept is Grow, during which Source keeps its snapshots as a member does.
func (h *History) GrowKept(blockCount int) *History {
	for range (blockCount + 19) / 20 {
		require.NoError(h.test, h.Grow(20).Source.KeepSnapshot())
	}
	return h
}

// RunFor commits a block each hour, with three requests a day. Source keeps its snapshots as a member does.
func (h *History) RunFor(duration time.Duration) *History {
	for hour := range int(duration / time.Hour) {
		var requests []*certificate.Request
		if hour%8 == 0 {
			requests = append(requests, &certificate.Request{Kind: certificate.RequestAction, Action: "floodgate.open", Resource: "floodgate/1"})
		}
		h.CommitBlockAfter(time.Hour, requests...)
		require.NoError(h.test, h.Source.KeepSnapshot())
	}
	return h.Grow(0)
}

// GrowUntilExpiry commits about 1,500 entries that expire, then 1,500 that do not, and the retention and its notice. It deletes nothing.
// It returns the index of the first entry that has not expired.
func (h *History) GrowUntilExpiry() (retainedIndex uint64) {
	h.GrowKept(500)
	retainedIndex = h.Chain.Tip.LogSize
	h.CommitBlockAfter(100 * Day)
	h.GrowKept(500).Govern(certificate.Change{Kind: certificate.ChangeSetRetention, Value: 90}).RunFor(state.DeletionNotice + 8*Day)
	return retainedIndex
}

// DeleteExpired lets local delete without a peer.
func (h *History) DeleteExpired(local *ledger.Ledger) {
	h.test.Helper()
	require.NoError(h.test, local.DeleteExpired(h.test.Context(), func(uint64) ([]segment.Hash, error) { return nil, segment.ErrUnavailable }))
}

// CheckRetained checks that local has deleted a part of the log, has no gap, and proves every entry from retainedIndex on.
func (h *History) CheckRetained(local *ledger.Ledger, retainedIndex uint64) {
	h.test.Helper()
	start := local.Store.GetStart().LogSize
	if gaps := local.Store.Gaps(); start == 0 || start > retainedIndex || len(gaps) > 0 || local.Store.HasSegmentBefore(start) {
		h.test.Fatalf("the log starts at index %d with the gaps %v, expected a start from 1 to %d", start, gaps, retainedIndex)
	}
	for index := start; index < h.Chain.Tip.LogSize; index++ {
		proved, err := local.Store.Prove(index)
		if err != nil || proved.VerifyInclusion() != nil || !bytes.Equal(proved.Entry, h.Chain.Entries[index]) {
			h.test.Fatalf("entry %d has no valid proof: %v", index, err)
		}
	}
	_, err := local.Store.ReadHashes(segment.TileHeight, 0, h.Chain.Tip.LogSize>>segment.TileHeight)
	require.NoError(h.test, err)
}

// VerifyMembership commits each member's statement that it has verified its whole log.
func (h *History) VerifyMembership() *History {
	directory := h.Builder.Directory()
	var statements []*state.Input
	for _, member := range directory.Membership().Members() {
		statements = append(statements, state.NewStatementInput(h.Chain.Sign(member.ID, directory.MakeLogVerification(member.ID, true))))
	}
	h.commitInputs(BlockInterval, statements)
	return h.Grow(0)
}
