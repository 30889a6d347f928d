package member

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// host is the member as a consensus.Host. Its methods run on the consensus goroutine.
type host struct{ *member }

func (h *host) Send(to certificate.MemberID, message wire.Message) {
	h.sendEncoded(to, message, wire.Encode(message))
}

func (h *host) Multicast(to []certificate.MemberID, message wire.Message) { h.multicast(to, message) }

func (h *host) Broadcast(message wire.Message) { h.broadcast(message) }

func (h *host) StartPreverify(block *certificate.Block) bool {
	select {
	case h.proposedBlocks <- block:
		return true
	default:
		return false
	}
}

func (h *host) Commit(commit *consensus.Commit) {
	last := &commit.Blocks[len(commit.Blocks)-1].Header
	if last.NextMembershipHash != last.MembershipHash {
		h.followTransition(certificate.Transition{
			CertifiedHeader: certificate.CertifiedHeader{Header: *last, QC: *commit.QC}, Next: h.ledger.Machine.Membership(),
		})
	}
	h.server.Resolve(commit.Ordered)
	for _, block := range commit.Blocks {
		h.checkpoints.Commit(&block.Header, commit.Membership)
		h.metrics.observeBlock(block)
	}
}

func (h *host) Refuse(input *state.Input, err error) { h.server.Refuse(input, err) }

func (h *host) StartBulkSync() { h.isBulkSyncRequested = true }

func (h *host) ObserveLatency(stage consensus.Stage, duration time.Duration) {
	h.metrics.stages[stage].Observe(duration.Seconds())
}
