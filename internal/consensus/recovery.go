package consensus

import (
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const watermarkStoreInterval = time.Second

// recoveryState decides whether this member may vote after it starts. A member
// that has forgotten a signature is as dangerous as a Byzantine one.
type recoveryState struct {
	nonce  certificate.Hash
	stored *signer.Stored
	// baseline is the signer's state at start-up, or at the rejoin if later.
	baseline   signer.State
	hasReplied [certificate.MaxMemberCount]bool
	// votingSince is when the member passed its checks, or 0 until it has.
	votingSince time.Duration
	// hasKey reports that the current membership names a key that this member holds.
	hasKey bool
	// observerCause says why the member became an observer in this process.
	observerCause string

	// checkedEpochs holds, for each peer, the last epoch in which dropUnusableStatements ran.
	checkedEpochs [certificate.MaxMemberCount]uint64

	nextMaintenanceAt, nextWatermarkStoreAt time.Duration
}

func (r *Replica) startRecovery(nonce certificate.Hash, stored *signer.Stored) {
	r.recovery = recoveryState{
		nonce: nonce, baseline: *r.signer.Current(), observerCause: "an earlier run found that its WAL had lost signatures",
		stored: &signer.Stored{Prepares: stored.Prepares, CommitQC: stored.CommitQC},
	}
	if stored.Loss != nil {
		r.recovery.observerCause = "its WAL is missing or damaged: " + stored.Loss.Error()
		r.logger.Warn("starting as an observer", "cause", r.recovery.observerCause)
	}
	for i := range stored.PeerWatermarks {
		r.getPeer(stored.PeerWatermarks[i].Signer).recordOwnStatement(&stored.PeerWatermarks[i])
	}
}

func (r *Replica) isVoting() bool { return r.getMemberState() == wire.StateVoting }

func (r *Replica) getMemberState() wire.MemberState {
	switch {
	case r.fetcher.isBulkSyncing:
		return wire.StateSyncing
	case r.signer.Current().Observer || !r.recovery.hasKey:
		return wire.StateObserver
	case r.recovery.votingSince == 0:
		return wire.StateSyncing
	}
	return wire.StateVoting
}

func (r *Replica) sendRecoveryRequest(peer *peer) {
	if !r.recovery.hasReplied[peer.id] {
		r.host.Send(peer.id, &wire.RecoveryRequest{Nonce: r.recovery.nonce, Epoch: r.epoch.number})
	}
}

// answerRecoveryRequest answers in every state, so that a full restart completes.
func (r *Replica) answerRecoveryRequest(sender *peer, request *wire.RecoveryRequest) {
	if !sender.replies.allow(r.now, replyInterval, replyBurst) {
		return
	}
	reply := &wire.RecoveryReply{Nonce: request.Nonce}
	for _, statement := range sender.highest {
		if statement.Kind != 0 {
			reply.Statements = append(reply.Statements, statement)
		}
	}
	if qc := r.findCommitQC(request.Epoch); qc != nil {
		reply.CommitQC = &qc.QC
	}
	r.host.Send(sender.id, reply)
}

func (r *Replica) receiveRecoveryReply(sender *peer, reply *wire.RecoveryReply) {
	if reply.Nonce != r.recovery.nonce || r.recovery.hasReplied[sender.id] {
		return
	}
	r.recovery.hasReplied[sender.id] = true
	for i := range reply.Statements {
		if statement := &reply.Statements[i]; !r.signer.Current().Observer && r.provesRollback(statement) {
			r.recovery.observerCause = fmt.Sprintf("member %d holds its %s of epoch %d, view %d, height %d, which its WAL lacks",
				sender.id, statement.Kind, statement.Epoch, statement.View, statement.Height)
			r.logger.Warn("disk was rolled back; becoming an observer", "cause", r.recovery.observerCause)
			r.signer.BecomeObserver()
			r.recovery.votingSince = 0
			r.refuseRequests()
		}
	}
	if reply.CommitQC != nil {
		r.dispatch(sender, &wire.QC{QC: *reply.CommitQC})
	}
}

// provesRollback reports whether this member signed statement in an earlier run
// and its disk does not show it. A late reply can hold statements of this run:
// a watermark says so by its nonce, and a vote is compared with the present state.
// A loss in an epoch that the member has left can do no more harm.
func (r *Replica) provesRollback(statement *certificate.SignedStatement) bool {
	known := r.signer.Current()
	if statement.Kind == certificate.KindWatermark && statement.Hash != r.recovery.nonce && statement.Epoch >= known.Epoch {
		known = &r.recovery.baseline
	}
	return !known.Covers(&statement.Statement) && r.signer.IsOwn(statement, r.verify)
}

// updateRecovery lets the member vote once it may.
func (r *Replica) updateRecovery() {
	member, isMember := r.epoch.membership.Find(r.self)
	r.recovery.hasKey = isMember && r.signer.SelectKey(member.SigningKey)
	if !r.recovery.hasKey || r.recovery.votingSince != 0 {
		return
	}
	if r.signer.Current().Observer {
		nonce, sealedEpoch, found := r.machine.LastRejoin(r.self)
		if !found || nonce != r.recovery.nonce || sealedEpoch >= r.epoch.number || r.epoch.number <= r.signer.Current().Epoch {
			return
		}
		r.mustSign(r.signer.Rejoin(r.epoch.number, r.epoch.seal))
		r.recovery.baseline = *r.signer.Current()
	} else if r.countRecoveryReplies()+1 < r.epoch.membership.QuorumSize() || r.isBehind() {
		return
	}
	r.recovery.votingSince = r.now
	r.nextHeartbeatAt = r.now
	r.logger.Info("voting", "epoch", r.epoch.number, "view", r.view.number, "height", r.tree.root.block.Height)
}

func (r *Replica) countRecoveryReplies() (count int) {
	for _, member := range r.epoch.membership.Members() {
		if r.recovery.hasReplied[member.ID] {
			count++
		}
	}
	return count
}

// isBehind reports that a QC, or at least one honest peer, shows a longer log.
func (r *Replica) isBehind() bool {
	return len(r.commitQCs) > 0 || r.signer.Current().Epoch > r.epoch.number || r.isReportedByHonestPeer(func(heartbeat *wire.Heartbeat) bool {
		return heartbeat.Epoch > r.epoch.number || heartbeat.CommittedHeight > r.tree.root.block.Height+voteWindow
	})
}

// submitRejoin asks the council to seal the epoch, once this observer has caught up.
func (r *Replica) submitRejoin() {
	if !r.signer.Current().Observer || !r.recovery.hasKey || r.isBehind() {
		return
	}
	statement, err := r.signer.SignRejoin(r.epoch.number, r.recovery.nonce)
	if err == nil {
		_ = r.admit(state.NewRejoinInput(*statement)) // the log limits repeated rejoins; the next call retries
	}
}

// dropUnusableStatements runs once per epoch and peer. A Byzantine member can leave a
// statement for a distant epoch. After that member is replaced, that would outrank
// every statement of the next holder of its ID and hide its rollbacks.
func (r *Replica) dropUnusableStatements() {
	for peer := range r.livePeers {
		if peer.heartbeat.Epoch != r.epoch.number || r.recovery.checkedEpochs[peer.id] == r.epoch.number {
			continue
		}
		r.recovery.checkedEpochs[peer.id] = r.epoch.number
		member, _ := r.epoch.membership.Find(peer.id)
		for kind := range peer.highest {
			held := &peer.highest[kind]
			if held.Epoch >= r.epoch.number && !r.verify([]certificate.SignatureCheck{held.SignatureCheck(r.councilID, member.SigningKey)})[0] {
				*held = certificate.SignedStatement{}
			}
		}
	}
}

// storePeerWatermarks persists what lets peers detect their own rollback after
// a full restart.
func (r *Replica) storePeerWatermarks() {
	r.dropUnusableStatements()
	if r.now < r.recovery.nextWatermarkStoreAt {
		return
	}
	r.recovery.nextWatermarkStoreAt = r.now + watermarkStoreInterval
	var watermarks []certificate.SignedStatement
	for _, peer := range r.peers {
		if peer != nil && peer.highest[certificate.KindWatermark].Kind != 0 {
			watermarks = append(watermarks, peer.highest[certificate.KindWatermark])
		}
	}
	r.signer.StorePeerWatermarks(watermarks)
}
