package approverproof

import (
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestScanEndsAtTheStartOfTheRetainedLog(t *testing.T) {
	h := ledgertest.NewHistory(t, 4)
	h.GrowUntilExpiry()
	h.DeleteExpired(h.Source)
	scanner := Scanner{Store: h.Source.Store, Machine: h.Source.Machine}
	for _, endIndex := range []uint64{h.Source.Store.GetStart().LogSize - 1, h.Source.Store.GetMinIndex() + 10} {
		nextEndIndex, _, err := scanner.scanChunk(t.Context(), endIndex)
		require.NoError(t, err)
		require.Equal(t, "the end of the next chunk", nextEndIndex, 0)
	}
}
