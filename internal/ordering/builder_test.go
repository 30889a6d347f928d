package ordering

import (
	"math"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// A block with a distant time takes a snapshot, and its child would compute the digest of the whole state on the consensus goroutine.
func TestUntimelyBlockGetsNoChildUntilItHasAQC(t *testing.T) {
	for name, cutTime := range map[string]certificate.Timestamp{"a day ahead": chaintest.GenesisTime.Add(24 * time.Hour), "the largest": math.MaxInt64} {
		t.Run(name, func(t *testing.T) {
			h := startFollower(t)
			for range 2 {
				cut := h.makeCut()
				cut.Time, cut.Inline = cutTime, []wire.InlineGroup{{Origin: 2, Inputs: h.makeInputs(1)}}
				h.deliver(0, h.signCut(cut))
			}
			require.Equal(t, "IsVoteWithheld", h.voter.IsVoteWithheld(), true)
			require.Equal(t, "the child is built without a QC", h.blocks[3] != nil, false)
			if cutTime < math.MaxInt64 {
				h.voter.Receive(2, &wire.QC{QC: h.council.Certify(certificate.KindPrepare, h.blocks[2].Header).QC})
				h.advance()
				require.Equal(t, "the child is built with a QC", h.blocks[3] != nil, true)
			}
		})
	}
}
