package ordering

import (
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func forgeCopy(encoded []byte) []byte {
	forged := slices.Clone(encoded)
	forged[len(forged)-1] ^= 1
	return forged
}

// Each group is a source, and so could cost the block the verification of a forgery.
func TestInlineGroupOfANonMemberIsAFault(t *testing.T) {
	h := startFollower(t)
	cut := h.makeCut()
	cut.Inline = []wire.InlineGroup{{Origin: memberCount, Inputs: wire.Inputs{forgeCopy(h.makeInputs(1)[0])}}}
	h.deliver(0, h.signCut(cut))
	require.Equal(t, "the fault", h.observe().Fault, "leader named an origin that is no member")
	require.Equal(t, "the block is built", h.blocks[2] != nil, false)
}

// The jobs verify only the first copy of a request ahead of its block.
func TestForgerBehindAnotherCopyIsPenalizedOnce(t *testing.T) {
	h := startHarness(t, 0)
	forged := wire.Inputs{forgeCopy(h.makeInputs(1)[0])}
	h.deliver(2, &wire.Forward{Inputs: forged})
	h.runFor(peers.TickInterval)
	h.spread(3, 1, forged)
	for range 3 {
		h.deliver(1, &wire.Forward{Inputs: h.makeInputs(1)})
		h.runFor(minBatchInterval)
	}
	require.Equal(t, "members 2 and 3 are each penalized once", slices.Equal(h.penalized, []certificate.MemberID{2, 3}), true)
}

// The member's timers run only between two turns.
func TestCostlyEmptyBlocksAreBuiltInSeveralTurns(t *testing.T) {
	h := startFollower(t)
	rejoin := h.council.NewRejoin(2, 1, certificate.Hash{1})
	var entries []wire.Entry
	for _, origin := range h.listPeers() {
		batch, qc := h.makeBatch(origin, 1, slices.Repeat(wire.Inputs{rejoin.Bytes()}, wire.MaxBatchSize))
		qc.Batches = nil
		var batches []wire.Message
		for size := range wire.MaxManifestSize / wire.MaxBatchSize {
			shorter := wire.NewBatch(h.view.id, origin, batch.Inputs[size:])
			qc.Batches, batches = append(qc.Batches, shorter.GetID()), append(batches, shorter)
		}
		h.deliver(origin, append([]wire.Message{&qc.Manifest}, batches...)...)
		entries = append(entries, qc.GetEntry())
	}
	sendDeferringCut := func() {
		cut := h.makeCut(entries...)
		cut.DefersRejoins = true
		h.Receive(0, h.signCut(cut))
	}
	sendDeferringCut()
	h.advance()
	for range acceptWindow - 1 {
		sendDeferringCut()
	}
	h.voter.Settle()
	h.takeEvents()
	h.Advance()
	if height := h.view.builder.height; height == 2 || height == h.cutHeight {
		t.Errorf("one turn has built up to height %d, expected some of the heights 3 to %d", height, h.cutHeight)
	}
	h.advance()
	require.Equal(t, "the built height after further turns", h.view.builder.height, h.cutHeight)
}
