package replica

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/pacemaker"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// handleCoreEvents runs the core's unfinished work and acts on its results. It follows each call that changes the core.
func (r *Replica) handleCoreEvents() {
	for event, found := r.core.TakeEvent(); found; event, found = r.core.TakeEvent() {
		switch event.Kind {
		case consensus.EventPenalty:
			r.peers.Penalize(event.Member, event.Cause)
		case consensus.EventQC:
			r.observeQC(event.QC)
		case consensus.EventExecution:
			r.peers.ObserveBlock(event.Layer.Cost())
		case consensus.EventCommit:
			r.observeCommit(event.Commit)
		case consensus.EventView:
			r.observeView(pacemaker.ViewChanged)
		case consensus.EventEpoch:
			r.observeView(pacemaker.SealCommitted)
		case consensus.EventResumedEpoch:
			r.observeView(pacemaker.LogResumed)
		}
	}
}

func (r *Replica) observeQC(qc *certificate.QC) {
	r.router.RelayQC(qc)
	if r.core.IsOtherVote(&qc.Statement) { // a member with a relay sees no single vote
		for _, signer := range qc.Signers {
			r.orderer.ShowCut(signer, qc.Height)
		}
	}
	if arrivedAt, found := r.core.FindArrival(qc.Hash); found && qc.Kind == certificate.KindPrepare {
		r.host.ObserveLatency(StagePrepare, r.now-arrivedAt)
	}
}

func (r *Replica) observeView(cause pacemaker.ViewCause) {
	isNewEpoch := cause != pacemaker.ViewChanged
	r.peers.UpdateMeasurements()
	r.pacemaker.ObserveView(cause)
	r.updateTiming()
	r.orderer.StartView()
	r.deadline.ObserveView(isNewEpoch)
	r.router.ResetView()
	r.nextHeartbeatAt, r.viewStartedAt, r.isViewCounted = r.now, r.now, isNewEpoch
	if !r.core.IsSealStored() && isNewEpoch {
		r.host.StartLogSync(r.core.Epoch())
	}
}

func (r *Replica) observeCommit(commit *consensus.Commit) {
	for _, arrivedAt := range commit.ArrivalTimes {
		r.host.ObserveLatency(StageCommit, r.now-arrivedAt)
	}
	if r.pacemaker.HasLeaderCommitted() && r.isStalled(commit.ArrivalTimes[0]) {
		r.host.Broadcast(&wire.QC{QC: *commit.QC}) // this member now stops resending a vote that its peers may lack
	}
	r.host.Commit(commit)
	r.diskBacklog.addBlocks(commit.Blocks)
	r.clock.Confirm(r.reading, r.core.Tip().Time)
	r.trackDiscontinuity(commit)
	r.pacemaker.ObserveCommit(commit.ArrivalTimes[len(commit.ArrivalTimes)-1])
	r.orderer.ObserveCommit(commit)
	r.deadline.ObserveCommit(commit.Ordered)
	if !r.isViewCounted && r.core.HasViewCommitted() {
		r.installedViewCount, r.isViewCounted = r.installedViewCount+1, true
	}
}
