package replica

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/pacemaker"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// coreHost is the Replica as a consensus.Host.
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

func (h *coreHost) Penalize(peer certificate.MemberID, cause string) {
	h.peers.Penalize(peer, cause)
}

func (h *coreHost) IsIgnoring(peer certificate.MemberID) bool { return h.peers.IsIgnoring(peer) }

func (h *coreHost) AcceptsEntries(peer certificate.MemberID) bool {
	return h.router.Route().UsesRelay(peer)
}

func (h *coreHost) RejectEntries(peer certificate.MemberID) {
	if h.router.Route().UsesRelay(peer) {
		h.router.DropRelay()
	}
}

func (h *coreHost) StartPreverify(block *certificate.Block) {
	h.preverifiedSince[block] = h.now
	h.host.StartPreverify(block)
}

func (h *coreHost) ObserveProposal(from certificate.MemberID, proposal *wire.Proposal, isNew bool) {
	h.router.ObserveProposal(h.now, from, proposal, isNew)
}

func (h *coreHost) ObserveQC(qc *certificate.QC) {
	h.router.RelayQC(h.now, qc)
	if arrivedAt, found := h.core.FindArrival(qc.Hash); found && qc.Kind == certificate.KindPrepare {
		h.host.ObserveLatency(StagePrepare, h.now-arrivedAt)
	}
}

func (h *coreHost) ObserveExecution(layer *state.Layer, proposer certificate.MemberID) {
	h.peers.ObserveBlock(mempool.SumCharges(layer.Ordered()))
	if proposer == h.core.Leader() {
		h.pool.MarkProposed(layer.Ordered())
	}
}

func (h *coreHost) ObserveView(isNewEpoch bool) {
	cause := pacemaker.ViewChanged
	switch {
	case isNewEpoch && h.isResuming:
		cause = pacemaker.LogResumed
	case isNewEpoch:
		cause = pacemaker.SealCommitted
	}
	if isNewEpoch {
		h.pool.RefuseUnorderable()
	}
	h.peers.UpdateMeasurements()
	isNewTenure := h.pacemaker.ObserveView(cause)
	if (*Replica)(h).updatePoolLimits(); isNewTenure {
		h.pool.ChangeLeader()
	}
	h.router.ResetView()
	h.nextHeartbeatAt, h.isViewCounted = h.now, isNewEpoch
	if !h.core.IsSealStored() && isNewEpoch {
		h.host.StartLogSync(h.core.Epoch())
	}
}

func (h *coreHost) Append(commit *consensus.Commit) error {
	return h.store.Append(commit.Blocks, commit.QC)
}

func (h *coreHost) ObserveCommit(commit *consensus.Commit) {
	for _, arrivedAt := range commit.ArrivalTimes {
		h.host.ObserveLatency(StageCommit, h.now-arrivedAt)
		h.proposer.observeCommitLatency(h.now - arrivedAt)
	}
	if h.pacemaker.HasLeaderCommitted() && (*Replica)(h).isStalled(commit.ArrivalTimes[0]) {
		h.host.Broadcast(&wire.QC{QC: *commit.QC}) // this member now stops resending a vote that its peers may lack
	}
	h.host.Commit(commit)
	h.clock.Confirm(h.reading, h.core.Tip().Time)
	h.pacemaker.ObserveCommit(commit.ArrivalTimes[len(commit.ArrivalTimes)-1])
	h.pool.MarkCommitted(commit.Ordered)
	if !(*Replica)(h).IsQueueOpen() {
		h.pool.CloseQueue()
	}
	if !h.isViewCounted && h.core.HasViewCommitted() {
		h.installedViewCount, h.isViewCounted = h.installedViewCount+1, true
	}
}
