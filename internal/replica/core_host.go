package replica

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/pacemaker"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// coreHost is the Replica as a consensus.Host and as consensus.Effects.
type coreHost Replica

func (h *coreHost) ReadClocks() (time.Duration, certificate.Timestamp) {
	return h.now, (*Replica)(h).getCouncilTime()
}

func (h *coreHost) OrderLeaders(membership *certificate.Membership, seal *certificate.Header) []certificate.MemberID {
	first := seal.Proposer
	if seal.Epoch == 0 {
		first = pacemaker.ChooseFirstLeader(membership, (*Replica)(h).getLeaderOrder())
	}
	return pacemaker.OrderLeaders(membership, first)
}

func (h *coreHost) IsBehindPeers() bool {
	return h.peers.IsReportedByHonestPeer(func(heartbeat *wire.Heartbeat) bool {
		return heartbeat.Epoch > h.core.Epoch() || heartbeat.CommittedHeight > h.core.Tip().Height+consensus.VoteWindow
	})
}

func (h *coreHost) MayRejoinSeal() bool { return h.orderer.MayRejoinSeal() }

func (h *coreHost) MayRedeem() bool { return (*Replica)(h).mayRedeem() }

func (h *coreHost) IsIgnoring(peer certificate.MemberID) bool { return h.peers.IsIgnoring(peer) }

func (h *coreHost) Append(blocks []*certificate.Block, qc *certificate.QC) error {
	return h.store.Append(blocks, qc)
}

func (h *coreHost) StartPreverify(block *certificate.Block) {
	h.preverifiedSince[block] = h.now
	h.host.StartPreverify(block)
}
