package replica

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/deadline"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/ordering"
	"github.com/bulwark-council/bulwark/internal/pacemaker"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/relay"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Replica is one member's part in the protocol. It belongs to one goroutine.
type Replica struct {
	self    certificate.MemberID
	store   *logstore.Store
	machine *state.Machine
	signer  *signer.Signer
	host    Host
	logger  *slog.Logger

	clock     clock.Clock
	clockPoll clock.Poll
	reading   clock.Reading
	now       time.Duration // reading.Monotonic
	// failure is a failure to read the log store. It is final.
	failure error

	core      *consensus.Core
	peers     *peers.Tracker
	pacemaker *pacemaker.Pacemaker
	pool      *mempool.Pool
	orderer   *ordering.Orderer
	deadline  *deadline.Tracker
	router    *relay.Router

	// connectedPeers has every peer that was ever connected, member or not.
	connectedPeers [certificate.MaxMemberCount]*peers.Peer
	links          [certificate.MaxMemberCount]link
	fetcher        fetcherState
	deferral       deferralState
	diskBacklog    diskBacklog
	// preverifiedSince has the start of each preverification in flight.
	preverifiedSince map[*certificate.Block]time.Duration
	// hasFencedPeer is false only if no peer's fence calls for an empty block.
	hasFencedPeer bool
	viewStartedAt time.Duration
	// hasDeferredRecoveryRequests reports that a link may have one.
	hasDeferredRecoveryRequests bool
	// announced is the position in the last round of heartbeats.
	announced wire.Heartbeat

	nextTickAt, nextHeartbeatAt, nextMaintenanceAt, nextWatermarkStoreAt time.Duration
	// installedViewCount is Status.ViewChangeCount, and isViewCounted reports that it includes the current view.
	installedViewCount uint64
	isViewCounted      bool
}

// New returns a replica that resumes from config's store, machine and signer.
// It does not vote until its peers confirm that its disk is current.
func New(config Config, now clock.Reading) (*Replica, error) {
	r := &Replica{
		self: config.Self, store: config.Store, machine: config.Machine, signer: config.Signer, host: config.Host, logger: config.Logger,
		clock: clock.New(now), reading: now, now: now.Monotonic, preverifiedSince: make(map[*certificate.Block]time.Duration),
	}
	r.clock.RestoreLead(now, r.machine.Directory().Time(), config.LeadEnd)
	r.core = consensus.New(config.Config, (*coreHost)(r), (*coreHost)(r))
	r.peers = peers.New(r.self, r.core, r.logger, r.now)
	r.pacemaker = pacemaker.New(r.self, r.core, r.peers, r.getLeaderOrder, r.logger, r.now)
	r.pool = mempool.New(config.Machine, (*orderingHost)(r))
	r.orderer = ordering.New(ordering.Config{
		CouncilID: config.CouncilID, Self: r.self, Machine: config.Machine, Verify: config.Verify, Core: r.core, Pool: r.pool, Host: (*orderingHost)(r),
	})
	r.deadline = deadline.New(r.self, r.core, r.peers, (*deadlineHost)(r))
	r.router = relay.New(r.self, r.core, r.peers, r.pacemaker.HasLeaderCommitted, r.host)
	r.resumeFromStore()
	return r, r.getFailure()
}

func (r *Replica) setTime(now clock.Reading) {
	r.reading, r.now = now, now.Monotonic
	r.peers.SetTime(r.now)
	r.pacemaker.SetTime(r.now)
}

func (r *Replica) getCouncilTime() certificate.Timestamp {
	return r.clock.FollowLog(r.reading, r.machine.Directory().Time())
}

func (r *Replica) getFailure() error {
	if r.failure != nil {
		return r.failure
	}
	return cmp.Or(r.core.Err(), r.orderer.Err())
}

func (r *Replica) getLeaderOrder() []string { return r.machine.Directory().LeaderOrder() }

func (r *Replica) isLeader() bool { return r.core.Leader() == r.self }

// Receive records a message from the authenticated peer from.
func (r *Replica) Receive(now clock.Reading, from certificate.MemberID, message wire.Message) {
	r.setTime(now)
	if from == r.self {
		return
	}
	r.core.Receive(from, message)
	r.handleCoreEvents()
	switch message := message.(type) {
	case *wire.Heartbeat:
		r.receiveHeartbeat(from, message)
	case *wire.RecoveryRequest:
		r.receiveRecoveryRequest(from, message)
	case *wire.QCRequest:
		r.answerQCRequest(from, message)
	}
	if r.core.IsSuspended() || r.peers.IsIgnoring(from) {
		return
	}
	switch message := message.(type) {
	case *wire.Votes:
		r.router.ReceiveVotes(from, message)
		for i := range message.Votes {
			r.compareVotes(&message.Votes[i].Statement, from)
		}
	case *wire.Cut:
		r.router.ObserveCut(from, message)
		r.orderer.Receive(from, message)
	case *wire.OverdueOffer:
		r.deadline.ReceiveOffer(from, message)
	case *wire.BlockRequest:
		r.answerBlockRequest(from, message)
	case *wire.Blocks:
		r.receiveBlocks(from, message)
	case *wire.ClockRequest:
		r.answerClockRequest(from, message)
	case *wire.ClockReply:
		r.receiveClockReply(from, message)
	default:
		r.orderer.Receive(from, message)
	}
}

// FinishPreverify reports the result of Host.StartPreverify.
func (r *Replica) FinishPreverify(now clock.Reading, block *certificate.Block, body *state.Body) {
	r.setTime(now)
	if startedAt, found := r.preverifiedSince[block]; found {
		delete(r.preverifiedSince, block)
		r.observeVerification(cmp.Or(body.VerifiedCost(), maxVerificationCost), body.ChangeSetCost(), startedAt)
		r.core.FinishPreverify(block, body)
	}
}

const (
	// maxVerificationCost stands for work of unknown cost, as on a large change set.
	maxVerificationCost = 3 * state.MaxBlockCost
	// parsedPerUnit is the number of inputs that can be parsed in state.UnitDuration.
	parsedPerUnit = 16
)

// observeVerification bounds the time that a verification needed by its cost. A delay beyond that shows a slow machine.
func (r *Replica) observeVerification(cost, changeSetCost int, startedAt time.Duration) {
	r.peers.ObserveBlock(min(cost+changeSetCost*maxVerificationCost/state.MaxActionCost, maxVerificationCost))
	r.peers.ObserveVerification(r.now - startedAt)
}

// FinishLogSync reports that the work of Host.StartLogSync is done.
func (r *Replica) FinishLogSync(epoch uint64) { r.core.MarkSealStored(epoch) }

// FinishBatch reports that the batch from Advance became durable in duration, and
// sends the signatures that waited for it.
func (r *Replica) FinishBatch(now clock.Reading, batch *signer.Batch, duration time.Duration) {
	r.setTime(now)
	delay := r.peers.ObserveWrite(duration)
	for _, message := range r.signer.Release(batch) {
		r.core.Receive(r.self, message)
		r.handleCoreEvents()
		switch message := message.(type) {
		case *wire.Votes:
			r.host.ObserveLatency(StageVote, delay)
			r.sendVotes(message)
		default:
			r.host.Broadcast(message)
		}
	}
	r.answerDeferredRecoveryRequests()
}

// Advance acts on the events so far. It returns the next WAL batch, if there is
// one and none is in flight. The caller writes it, on any goroutine, and then
// calls FinishBatch. After an error the member must stop.
func (r *Replica) Advance(now clock.Reading) (*signer.Batch, error) {
	r.setTime(now)
	r.limitDiskBacklog()
	r.core.Settle()
	r.handleCoreEvents()
	if r.now >= r.nextTickAt {
		r.tick() // after Settle, so that what has arrived counts as on time
	}
	if r.pacemaker.FollowComplaints() {
		for r.handleCoreEvents(); r.pacemaker.FollowComplaints(); { // complaints can also ask to leave the new view
			r.handleCoreEvents()
		}
		r.nextHeartbeatAt = r.now
		r.core.Settle()
		r.handleCoreEvents()
	}
	r.sendHeartbeats()
	r.core.Vote() // the vote for a base, and a new view, come before the blocks that follow them
	r.handleCoreEvents()
	if !r.core.IsSuspended() {
		r.orderer.Advance()
		r.core.Vote()
		r.handleCoreEvents()
		r.flushGossip()
		r.fetchMissingBlocks()
	}
	if err := r.getFailure(); err != nil {
		return nil, err
	}
	batch := r.signer.TakeBatch()
	if batch != nil {
		r.peers.ObserveWriteStart()
	}
	return batch, nil
}

// tick runs the timers.
func (r *Replica) tick() {
	r.nextTickAt = r.now + peers.TickInterval
	r.peers.Tick()
	watch := r.pacemaker.Tick()
	timeouts := r.pacemaker.Timeouts()
	r.updateTiming()
	r.core.VerifiesEarly = !timeouts.IsSingleSite
	var observed pacemaker.Observation
	if !r.core.IsSuspended() {
		r.orderer.Tick()
		observed = r.orderer.Observe(watch)
		r.tickDeadline(watch, &observed)
		r.requestCommitQCs()
		r.submitEvidence()
	}
	r.pacemaker.CheckLeader(watch, observed)
	r.router.Tick(r.now, timeouts.Late)
}

// Deadline returns the monotonic time at which Advance must next be called.
func (r *Replica) Deadline() time.Duration {
	deadline := r.nextHeartbeatAt
	switch {
	case r.core.IsSuspended():
		return deadline
	case r.core.HasWork():
		return r.now
	case r.peers.Availability() == wire.AvailabilityStopping || r.orderer.IsActive() ||
		r.fetcher.isMissing || r.fetcher.isPeerAhead || !r.pacemaker.HasLeaderCommitted() || r.router.IsWaiting() || r.deadline.IsTiming():
		deadline = min(deadline, r.nextTickAt)
	}
	return min(deadline, r.orderer.Deadline(), r.core.Evidence().Deadline())
}
