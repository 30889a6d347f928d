package ordering

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Every peer that is asked also passes on its next cuts, so the member would get each one many times.
func TestLaggingMemberAsksForNoCutThatItWouldDrop(t *testing.T) {
	h := startFollower(t)
	header := h.blocks[1].Header
	header.Height = h.getMaxHeldHeight()
	h.voter.Receive(2, &wire.QC{QC: h.council.Certify(certificate.KindCommit, header).QC})
	h.deliver(3, &wire.Heartbeat{Epoch: 1, CutHeight: header.Height + 1})
	require.Equal(t, "the certified height", h.voter.CertifiedHeight(), header.Height)
	h.runFor(delay)
	require.Equal(t, "the requests for cuts", len(takeSent[*wire.CutRequest](h, 3)), 0)
}
