package consensus

import (
	"log/slog"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/clock"
	"github.com/bulwark-council/bulwark/internal/evidence"
	"github.com/bulwark-council/bulwark/internal/logstore"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/routing"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Replica is one member's consensus state. It belongs to one goroutine.
type Replica struct {
	councilID certificate.Hash
	self      certificate.MemberID
	store     *logstore.Store
	machine   *state.Machine
	signer    *signer.Signer
	host      Host
	logger    *slog.Logger
	verify    certificate.VerifyFunc

	clock   clock.Clock
	reading clock.Reading
	now     time.Duration // reading.Monotonic
	// failure is the first disk failure or broken trust assumption. It is final.
	failure error

	epoch epochState
	view  viewState
	tree  blockTree
	// rounds holds recent votes, proposals and QCs.
	rounds map[certificate.Rank]*round
	// quorumRounds have matching votes that are due to be verified.
	quorumRounds []*round
	// commitQCs are verified and above the committed height, lowest first.
	commitQCs []*certificate.QC

	peers [certificate.MaxMemberCount]*peer
	// hasDeferredWork is set when deferred messages may have become current.
	hasDeferredWork bool

	requests requestState
	proposer proposerState
	monitor  monitorState
	fetcher  fetcherState
	recovery recoveryState
	evidence *evidence.Detector
	relays   routing.Selector

	nextTickAt, nextHeartbeatAt time.Duration
	installedViewCount          uint64
}

// New returns a replica that resumes from config's store, machine and signer.
// It does not vote until its peers confirm that its disk is current.
func New(config Config, now clock.Reading) (*Replica, error) {
	r := &Replica{
		councilID: config.CouncilID, self: config.Self, store: config.Store, machine: config.Machine,
		signer: config.Signer, host: config.Host, logger: config.Logger, verify: config.Verify,
		clock:  clock.New(now),
		rounds: make(map[certificate.Rank]*round),
		tree:   blockTree{nodes: make(map[certificate.Hash]*blockNode)},
	}
	r.setTime(now)
	r.evidence = evidence.New(config.CouncilID, config.Self, config.Verify)
	r.requests.pending, r.requests.queue = mempool.NewPending(), mempool.NewQueue()
	r.startRecovery(config.Nonce, config.Stored)
	for _, block := range config.Stored.Blocks {
		r.tree.add(block, r.self, r.now).isStored = true
	}
	r.resumeFromStore()
	return r, r.failure
}

func (r *Replica) setTime(now clock.Reading) {
	r.reading, r.now = now, now.Monotonic
}

func (r *Replica) councilTime() certificate.Timestamp {
	return clock.FollowLog(r.clock.CouncilTime(r.reading), r.machine.Directory().Time())
}

func (r *Replica) fail(err error) {
	if r.failure == nil {
		r.failure = err
	}
}

// Receive records a message from the authenticated peer from.
func (r *Replica) Receive(now clock.Reading, from certificate.MemberID, message wire.Message) {
	r.setTime(now)
	if from == r.self {
		return
	}
	sender := r.getPeer(from)
	switch message := message.(type) {
	case *wire.Heartbeat:
		r.receiveHeartbeat(sender, message)
	case *wire.RecoveryRequest:
		r.answerRecoveryRequest(sender, message)
	case *wire.RecoveryReply:
		r.receiveRecoveryReply(sender, message)
	default:
		r.dispatch(sender, message)
		r.observeMessage(sender, message)
	}
}

// dispatch handles the messages that need the log store and the state machine.
func (r *Replica) dispatch(sender *peer, message wire.Message) {
	if r.fetcher.isBulkSyncing || r.now < sender.ignoredUntil {
		return
	}
	switch message := message.(type) {
	case *wire.Proposal:
		r.receiveProposal(sender, message)
	case *wire.Votes:
		r.receiveStatements(sender, message.Votes)
	case *wire.QC:
		r.receiveQC(sender, &message.QC)
	case *wire.ViewChange:
		r.receiveViewChange(sender, message)
	case *wire.NewView:
		r.receiveNewView(sender, message)
	case *wire.BlockRequest:
		r.answerBlockRequest(sender, message)
	case *wire.Blocks:
		r.receiveBlocks(sender, message)
	case *wire.Forward:
		r.receiveForward(sender, message)
	}
}

// FinishBatch reports that the batch from Advance is durable, and broadcasts
// the signatures that waited for it.
func (r *Replica) FinishBatch(now clock.Reading, batch *signer.Batch) {
	r.setTime(now)
	r.finishProcessing()
	for _, message := range r.signer.Release(batch) {
		switch message := message.(type) {
		case *wire.Votes:
			r.sendVotes(message)
		case *wire.Proposal:
			r.sendProposal(message)
		default:
			r.host.Broadcast(message)
		}
		r.receiveOwn(message)
	}
}

// receiveOwn counts this member's released signatures like any other member's.
func (r *Replica) receiveOwn(message wire.Message) {
	if !r.fetcher.isBulkSyncing {
		r.dispatch(r.getPeer(r.self), message)
	}
}

// Advance acts on the events so far. It returns the next WAL batch, if there is
// one and none is in flight. The caller writes it, on any goroutine, and then
// calls FinishBatch. After an error the member must stop.
func (r *Replica) Advance(now clock.Reading) (*signer.Batch, error) {
	r.setTime(now)
	isTickDue := r.now >= r.nextTickAt
	if isTickDue {
		r.tick()
	}
	if !r.fetcher.isBulkSyncing {
		r.settle()
	}
	if isTickDue {
		r.updateRoute() // after settle, so that QCs that have arrived count as on time
		r.bypassLateRelays()
	}
	if r.now >= r.nextHeartbeatAt {
		r.sendHeartbeats()
	}
	if r.isVoting() && r.failure == nil {
		r.vote()
	}
	if !r.fetcher.isBulkSyncing {
		r.flushForwards()
		r.fetchMissingBlocks()
		r.flushGossip()
	}
	if r.failure != nil {
		return nil, r.failure
	}
	batch := r.signer.TakeBatch()
	if batch != nil {
		r.startProcessing()
	}
	return batch, nil
}

// settle applies what the recorded messages prove, until they prove nothing more.
func (r *Replica) settle() {
	for r.failure == nil {
		r.formQCs()
		r.commitCertifiedBlocks()
		r.updateRecovery()
		r.followComplaints()
		if !r.hasDeferredWork {
			return
		}
		r.replayDeferred()
	}
}

// vote signs whatever the rules allow in the current state.
func (r *Replica) vote() {
	if !r.alignSigner() {
		return
	}
	r.sendCommitVotes()
	if r.view.leader == r.self {
		r.sendNewView()
	}
	r.sendPrepareVotes()
	if r.view.leader == r.self {
		r.propose()
	}
}

// tick runs the timers.
func (r *Replica) tick() {
	r.nextTickAt = r.now + tickInterval
	r.updateTimeouts()
	if r.fetcher.isBulkSyncing {
		return
	}
	r.escalateRequests()
	r.rerouteOmittedRequests()
	r.checkLeader()
}

// Deadline returns the monotonic time at which Advance must next be called.
func (r *Replica) Deadline() time.Duration {
	deadline := r.nextHeartbeatAt
	if r.fetcher.isBulkSyncing {
		return deadline
	}
	if r.requests.pending.Len() > 0 || r.fetcher.isMissing || !r.view.hasCommitted ||
		r.relays.IsWaiting() || len(r.view.relayedProposals) > 0 {
		deadline = min(deadline, r.nextTickAt)
	}
	if r.proposer.nextProposalAt > r.now && r.view.leader == r.self && r.requests.queue.Len() > 0 {
		deadline = min(deadline, r.proposer.nextProposalAt)
	}
	return min(deadline, r.evidence.Deadline())
}
