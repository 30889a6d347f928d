package pacemaker

import (
	"testing"

	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// The flooder asks for its own view, and is among the first f + 1 to complain.
func TestEchoedComplaintSkipsAFloodingLeader(t *testing.T) {
	const flooder = 2
	h := startSettled(t)
	h.EnterView(1)
	h.peers.Distrust(flooder)
	h.fakePeers[flooder].TargetView, h.fakePeers[3].TargetView, h.fakePeers[4].TargetView = 2, 3, 3
	h.runFor(2 * peers.TickInterval)
	require.Equal(t, "Target", h.Target(), uint64(3))
}
