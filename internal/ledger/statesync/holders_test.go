package statesync

import (
	"context"
	"errors"
	"iter"
	"net"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/internal/ledger/assignment"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

type failedArchive struct{ logstore.Source }

func (failedArchive) ReadFrames(context.Context, uint64, uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) { yield(nil, errors.New("the status is 503")) }
}

func TestHoldersServeEvictedFramesDuringAnOutageOfTheArchive(t *testing.T) {
	t.Parallel()
	h, ctx := ledgertest.NewHistory(t, 4).Grow(500), newTestContext(t)
	local, archived := h.OpenLedger(h.SourceDisk.Clone(1), ledgertest.TestSnapshotLag), ledgertest.NewArchivedCopy(h.Source.Store)
	local.Store.SetArchive(h.Source.Store, local.VerifyLinkedQC)
	sealed := local.Store.ListSealed()
	evicted := slices.DeleteFunc(slices.Clone(sealed[:len(sealed)-1]), func(candidate logstore.SealedSegment) bool {
		return slices.Contains(assignment.ListHolders(h.Chain.Council.Membership(), candidate.Start.BlockCount), 0)
	})
	for _, candidate := range evicted {
		require.NoError(t, local.Store.Evict(ctx, candidate.SegmentRange, archived))
	}
	local.Store.SetArchive(failedArchive{h.Source.Store}, local.VerifyLinkedQC)
	_, err := local.Store.Prove(evicted[0].Start.LogSize)
	require.Equal(t, "whether a proof fails without the holders", errors.Is(err, segment.ErrUnavailable), true)

	n := newNetwork(t, h.Source)
	n.behaviors[2] = func(stream net.Conn, _ request, _ [][]byte) { // a faulty holder sends another frame
		writeResponse(stream, listChunks(n.server, request{requestFrames, h.Chain.Tip.Height, h.Chain.Tip.Height}))
	}
	n.newClient(local).UseHolders()
	for _, isReachable := range []bool{true, false} {
		local.Store.SetArchiveReachable(isReachable)
		h.CheckEntries(local)
		for _, candidate := range sealed {
			require.NoError(t, require.Value(local.Store.Prove(candidate.End.LogSize-1)).VerifyInclusion())
		}
		verifier := NewFrameVerifier(local.Council(), new(RetiredChain), 1)
		for data, err := range local.Store.NewReader(ctx, nil).ScanFrames(1, h.Chain.Tip.Height) {
			require.Value(verifier.Verify(require.Value(data, err)))
		}
	}
	require.Equal(t, "whether the faulty holder was asked", n.frameRequestCounts[2].Load() > 0, true)

	// Otherwise two members that lack a frame could ask each other for ever.
	for _, err := range local.Store.ScanFrames(ctx, evicted[0].Start.BlockCount, evicted[0].Start.BlockCount) {
		require.Equal(t, "whether a peer's request fails", errors.Is(err, segment.ErrUnavailable), true)
	}
}
