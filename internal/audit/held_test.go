package audit

import (
	"context"
	"errors"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// A hold has stopped every member between the move of its start and the removal of the segments.
func TestAuditReadsHeldSegmentsBeforeTheStart(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, testMemberCount)
	h.GrowUntilExpiry()
	h.Source.Store.SetDeletionBarrier(func(context.Context) error { return errors.New("a hold has arrived") })
	h.GrowKept(100).DeleteExpired(h.Source)
	index := h.Source.Store.GetStart().LogSize - 1
	require.Value(h.Source.Store.Prove(index))
	_, err := newHistoryReader(t, h, Config{}).ReadEntry(t.Context(), index)
	require.ExpectFailure(t, "has deleted it after its retention", err)
}
