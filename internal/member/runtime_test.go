package member

import (
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestHeapHeadroomGrowsWithTheConnectionsUpToALimit(t *testing.T) {
	const baseHeadroom, liveSize = 64 << 20, 100<<20 - 1
	for stackSize, expectedMiB := range map[uint64]int{2 << 20: 64, 40 << 20: 192, 1 << 30: 256} {
		require.Equal(t, "the headroom in MiB", computeGCPercent(baseHeadroom, liveSize, stackSize), expectedMiB)
	}
}
