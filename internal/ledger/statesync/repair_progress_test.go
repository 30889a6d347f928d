package statesync

import (
	"net"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
)

// newClientWithTwoGaps returns a client that lacks two segments. Its peers close the stream
// after one frame, so each segment needs more attempts than one call of tryPeers makes.
func newClientWithTwoGaps(t *testing.T, h *ledgertest.History) *Client {
	fileSystem, network := h.SourceDisk.Clone(1), newNetwork(t, h.Source)
	for _, segmentIndex := range []int{4, 6} {
		require.NoError(t, fileSystem.Remove(ledgertest.GetSegmentPath(t, h.SourceDisk, segmentIndex)))
	}
	network.setAllBehaviors(overrideRequest(requestFrames, func(stream net.Conn, _ request, honest [][]byte) {
		_ = writeChunk(stream, chunkData, honest[0])
		stream.Close()
	}))
	return network.newClient(h.OpenLedger(fileSystem, ledgertest.TestSnapshotLag))
}

func TestTwoRepairsKeepTheirProgress(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		h := ledgertest.NewHistory(t, 4).Grow(400)
		client := newClientWithTwoGaps(t, h)
		require.Equal(t, "the number of gaps", len(client.ledger.Store.Gaps()), 2)
		require.NoError(t, client.Repair(t.Context()))
		h.CheckEntries(client.ledger)
	})
}
