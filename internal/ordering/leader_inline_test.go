package ordering

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestOnlyANewLeaderKeepsTheInlineInputsThatExceedACut(t *testing.T) {
	const forwardedCount = wire.MaxInlineSize * 3 / 2
	for viewAge, expectedCount := range map[time.Duration]int{0: forwardedCount, late / 2: wire.MaxInlineSize} {
		t.Run(viewAge.String(), func(t *testing.T) {
			h := startHarness(t, 0)
			h.runFor(viewAge)
			h.sent = nil
			h.Receive(2, &wire.Forward{Inputs: h.makeInputs(forwardedCount / 2)})
			h.Receive(3, &wire.Forward{Inputs: h.makeInputs(forwardedCount / 2)})
			h.runFor(late / 4)
			inlineCount := 0
			for _, cut := range takeSent[*wire.Cut](h, everyone) {
				for _, group := range cut.Inline {
					inlineCount += len(group.Inputs)
				}
			}
			require.Equal(t, "the inline inputs of the cuts", inlineCount, expectedCount)
		})
	}
}
