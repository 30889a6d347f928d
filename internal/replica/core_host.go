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

func (h *coreHost) MayExtend(costInFlight int) bool {
	h.isVoteDelayed = !h.pool.IsWithinPace()
	return !h.isVoteDelayed && h.pool.HasRoomInFlight(costInFlight)
}

func (h *coreHost) MayRejoinSeal() bool {
	h.isVoteDelayed = h.pacemaker.LeaderTenure() < pacemaker.RejoinVoteTenure*h.pacemaker.Timeouts().BaseLate
	return !h.isVoteDelayed
}

func (h *coreHost) MayRedeem() bool {
	h.isVoteDelayed = !(*Replica)(h).mayRedeem()
	return !h.isVoteDelayed
}

func (h *coreHost) IsIgnoring(peer certificate.MemberID) bool { return h.peers.IsIgnoring(peer) }

func (h *coreHost) AcceptsEntries(peer certificate.MemberID) bool {
	return h.router.Route().UsesRelay(peer)
}

func (h *coreHost) Append(blocks []*certificate.Block, qc *certificate.QC) error {
	return h.store.Append(blocks, qc)
}

func (h *coreHost) StartPreverify(block *certificate.Block) {
	h.preverifiedSince[block] = h.now
	if h.machine.Directory().HoldsLargeChangeSet(block.Entries) {
		h.pool.StartBlockCheck(block)
	}
	h.host.StartPreverify(block)
}
