package ordering

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
)

func TestShortageOfCPULimitsTheBatchesWithoutAFullBlock(t *testing.T) {
	const inputCount, commitGap = 200, 3 * time.Second
	for name, testCase := range map[string]struct{ isShortOfCPU, hasCut, isCommitted, isLimited bool }{
		"after a commit":                {isShortOfCPU: true, hasCut: true, isCommitted: true, isLimited: true},
		"between distant commits":       {isShortOfCPU: true, hasCut: true, isLimited: true},
		"under a mute leader":           {isShortOfCPU: true},
		"with a slow commit and no lag": {hasCut: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := startFollower(t)
			if testCase.isShortOfCPU {
				h.SetTiming(Timing{Delay: 4 * delay, Late: 4 * late, UsualLate: late})
			}
			if testCase.hasCut {
				h.sendCut()
			}
			h.runFor(commitGap)
			if testCase.isCommitted {
				h.commit(2)
			}
			for range inputCount {
				require.NoError(t, h.config.Pool.Submit(h.council.NewRequest(statetest.RequestSpec{Time: h.getTime()}), 0))
			}
			h.Advance()
			require.Equal(t, "the batch is limited", len(h.config.Pool.ListBatches()[0].Inputs) < inputCount, testCase.isLimited)
			require.Equal(t, "the member reports an overload", h.GetProgress().OverloadedUntil > h.now, testCase.isLimited)
		})
	}
}
