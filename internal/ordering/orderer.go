// Package ordering turns the members' inputs into blocks, and times the leader on a duty whose cost does not depend on the load.
//
// Each member is the origin of its own clients' inputs. It broadcasts them in batches, lists those in a manifest, and
// collects a QC that a quorum holds them. The leader signs a cut, which names the newest certified manifest of
// each origin. Every member builds the block from its parent and the cut, and package consensus votes on it.
// Manifests, QCs and cuts end with their view. No rule of safety depends on this package. It is deterministic.
//
// Invariants, while a quorum of honest members is connected:
//
//  1. Honest members that build on one parent from one cut build the same block.
//  2. Every batch of a certified manifest is at f + 1 honest members, until a committed cut names a later manifest.
//  3. A timer runs only on something that the leader has been offered, and never while the window of cuts keeps the leader from cutting.
//  4. The memory and the work that one peer can cause are bounded. A batch is parsed only once a cut names it.
//
// docs/protocol.md has the rules, and derives the bound on a request's wait from them.
package ordering

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// maxEarlyCount bounds one peer's messages for a view that this member has yet to enter.
const maxEarlyCount = 8

// Core is the part of consensus.Core that an Orderer uses.
type Core interface {
	Membership() *certificate.Membership
	Epoch() uint64
	View() uint64
	Leader() certificate.MemberID
	Tip() *certificate.Header
	CertifiedHeight() uint64
	HighestQC() *certificate.QC
	FindHighestCommitQC() *certificate.QC
	FindBaseHeight() (uint64, bool)
	IsVoting() bool
	CanLead() bool
	IsVoteWithheld() bool

	FindHead() (consensus.Head, bool)
	AddBlock(head consensus.Head, cutTime certificate.Timestamp, arrival consensus.Arrival, layer *state.Layer, entries [][]byte)
	AddExecutedCost(cost int)
}

// Host carries out an Orderer's effects. Its methods must not block or call the Orderer.
type Host interface {
	// ReadClocks returns the monotonic time and the council time.
	ReadClocks() (time.Duration, certificate.Timestamp)
	Send(to certificate.MemberID, message wire.Message)
	Broadcast(message wire.Message)
	// SendCut sends this member's own cut, and returns the members that get it directly.
	SendCut(cut *wire.Cut) []certificate.MemberID
	// RelayCut takes a peer's new cut, whose signature is valid, and reports that from is neither the leader nor this member's relay.
	RelayCut(from certificate.MemberID, cut *wire.Cut) (isRepair bool)
	// SignOrdering reports false if the member holds no current key.
	SignOrdering(hash certificate.Hash) (certificate.Signature, bool)
	// SignCut also reports false if the signature could conflict with an earlier one.
	SignCut(cut *wire.Cut) (certificate.Signature, bool)
	// StartJob asks for a call of job.Run on another goroutine, and then of FinishJob. At most MaxJobCount are in flight.
	StartJob(job *Job)

	// Penalize reports a peer that sent what no honest member sends. IsIgnoring then holds for a while.
	Penalize(peer certificate.MemberID, cause string)
	IsIgnoring(peer certificate.MemberID) bool
	// ObserveEvidence reports verified evidence, from a peer's batch or the leader's cuts.
	ObserveEvidence(evidence *certificate.Evidence)
	// MayRedeem reports whether the member would vote for a redemption.
	MayRedeem() bool
	// TakePadding reports whether a peer's fence calls for an empty block above height, and counts that block.
	TakePadding(height uint64) bool
}

// Config holds what an Orderer is made of.
type Config struct {
	CouncilID certificate.Hash
	Self      certificate.MemberID
	Machine   *state.Machine
	Verify    certificate.VerifyFunc
	Core      Core
	Pool      *mempool.Pool
	Host      Host
}

// Timing has the measurements that an Orderer's timers follow.
type Timing struct {
	// Delay is d, and Late is T without its backoff.
	Delay, Late time.Duration
	// UsualLate is Late on machines that are not short of CPU.
	UsualLate time.Duration
	// IsSingleSite reports that there is no WAN between the members of a quorum.
	IsSingleSite bool
	// CutFanOut is the number of members to which the leader sends a large cut itself.
	CutFanOut int
}

// Orderer is one member's part in ordering. It belongs to one goroutine.
type Orderer struct {
	config Config
	core   Core
	host   Host
	timing Timing
	now    time.Duration

	view *viewState
	// early has each peer's latest messages for later views.
	early [certificate.MaxMemberCount][]wire.Message
	// The rest describes the peers, the network and the workers, so it outlasts a view.
	budgets       [certificate.MaxMemberCount]peerBudgets
	commitLatency time.Duration
	busyUntil     time.Duration
	nextForwardAt time.Duration
	// peakOriginCount is the highest recent result of countActiveOrigins.
	peakOriginCount   int
	peakOriginCountAt time.Duration
	progress          progressState
	jobs              jobState
	overdue           overdueQueue
	failure           error
}

// viewState is all that ends with a view.
type viewState struct {
	id        wire.ViewID
	startedAt time.Duration
	// isStartObserved is false if the view had begun before this member entered it.
	isStartObserved bool
	// lanes has one element for each member, in the order of the membership. laneByID indexes the same.
	lanes    []*lane
	laneByID [certificate.MaxMemberCount]*lane

	origin  originState
	cuts    cutState
	leader  leaderState
	fetcher fetcherState
	builder builderState
	timers  timerState
	// No input goes inline while isInlineClosed, or until inlineHoldDown is over.
	isInlineClosed bool
	inlineHoldDown peers.HoldDown
	// seenKeys has the inputs that the jobs have verified ahead of a selection.
	seenKeys state.KeyFilter
}

// New returns an orderer. The caller calls SetTiming and StartView before any other method.
func New(config Config) *Orderer {
	return &Orderer{config: config, core: config.Core, host: config.Host}
}

// SetTiming sets the measurements for the calls that follow.
func (o *Orderer) SetTiming(timing Timing) { o.timing = timing }

// Err returns the failure after which the member must stop, or nil.
func (o *Orderer) Err() error { return o.failure }

func (o *Orderer) readClock() { o.now, _ = o.host.ReadClocks() }

func (o *Orderer) isLeader() bool { return o.core.Leader() == o.config.Self }

// StartView follows the core into its current view.
func (o *Orderer) StartView() {
	o.readClock()
	id := wire.ViewID{Epoch: o.core.Epoch(), View: o.core.View()}
	previous := o.view
	o.progress.inheritedSince = o.findPendingSince()
	isNewEpoch := previous == nil || previous.id.Epoch != id.Epoch
	inline := o.config.Pool.StartView(isNewEpoch)
	o.view = &viewState{id: id, startedAt: o.now, isStartObserved: o.core.IsVoting() && o.core.HighestQC() == nil}
	o.view.inlineHoldDown.FirstDuration = firstInlineHoldDown
	o.view.cuts.held = make(map[uint64]*heldCut)
	for _, member := range o.core.Membership().Members() {
		added := &lane{origin: member.ID}
		if !isNewEpoch {
			added.inherit(previous.laneByID[member.ID])
		}
		o.view.laneByID[member.ID], o.view.lanes = added, append(o.view.lanes, added)
	}
	if !isNewEpoch && o.isLeader() { // an origin may have entered the view first
		o.view.leader.inline = previous.leader.inline
	}
	if len(inline) > 0 {
		o.sendOrHandle(o.core.Leader(), &wire.Forward{Inputs: inline})
	}
	for from, messages := range o.early {
		o.early[from] = nil
		for _, message := range messages {
			o.Receive(certificate.MemberID(from), message)
		}
	}
}

// Receive takes a message from the authenticated peer from. It ignores the types that are not about ordering.
func (o *Orderer) Receive(from certificate.MemberID, message wire.Message) {
	o.readClock()
	// Only an inherited part can make a cut large, and members pass cuts on before they build them.
	if cut, isCut := message.(*wire.Cut); isCut && len(cut.InheritedPart) > 0 && !o.config.Machine.Directory().IsLoading() {
		return
	}
	if viewed, hasView := message.(interface{ GetViewID() wire.ViewID }); hasView && viewed.GetViewID() != o.view.id {
		o.keepIfEarly(from, viewed.GetViewID(), message)
		return
	}
	if o.view.laneByID[from] == nil {
		return
	}
	switch message := message.(type) {
	case *wire.Heartbeat:
		o.compareCuts(from, message)
	case *wire.Forward:
		o.receiveForward(from, message.Inputs)
	case *wire.OverdueForward:
		o.overdue.add(o.now, from, message)
	case *wire.Manifest:
		o.receiveManifest(from, message)
	case *wire.Batch:
		o.receiveBatch(from, message)
	case *wire.Ack:
		o.receiveAck(from, message)
	case *wire.ManifestQC:
		o.receiveManifestQC(from, message)
	case *wire.Cut:
		o.receiveCut(from, message)
	case *wire.CutRequest:
		o.answerCutRequest(from, message)
	case *wire.ManifestRequest:
		o.answerManifestRequest(from, message)
	case *wire.BatchRequest:
		o.answerBatchRequest(from, message)
	}
}

func (o *Orderer) keepIfEarly(from certificate.MemberID, id wire.ViewID, message wire.Message) {
	current := o.view.id
	if id.Epoch != current.Epoch+1 && (id.Epoch != current.Epoch || id.View < current.View) {
		return
	}
	if len(o.early[from]) == maxEarlyCount {
		o.early[from] = slices.Delete(o.early[from], 0, 1)
	}
	o.early[from] = append(o.early[from], message)
}

// Advance acts on the events so far: it sends this member's inputs, cuts if it leads, and builds blocks.
func (o *Orderer) Advance() {
	o.readClock()
	o.sendInputs()
	o.makeCut()
	o.acceptCuts()
	o.buildBlocks()
}

// Tick runs the timers. The caller calls it each peers.TickInterval while IsActive, and otherwise with its heartbeats.
func (o *Orderer) Tick() {
	o.readClock()
	o.config.Pool.ExpireInline(o.getInlineTimeout())
	o.acceptCuts()
	o.resendManifest()
	o.fetchMissing()
	o.remindLeader()
	o.updateInlinePath()
	if o.view.cuts.highestHeight > o.core.Tip().Height {
		o.observeCPUShortage()
	}
}

// Deadline returns the next time at which Advance has something to do without a further event.
func (o *Orderer) Deadline() time.Duration {
	return min(o.getForwardDeadline(), o.getBatchDeadline(), o.getCutDeadline())
}

// ObserveCommit follows each commit of the core.
func (o *Orderer) ObserveCommit(commit *consensus.Commit) {
	o.readClock()
	for _, arrivedAt := range commit.ArrivalTimes {
		o.commitLatency += (min(o.now-arrivedAt, 2*o.commitLatency+minCutInterval) - o.commitLatency) / 8
	}
	o.acceptCuts()
	o.observeCPUShortage()
	o.config.Pool.MarkCommitted(commit.Ordered, o.core.Tip().Height)
	// The earlier blocks may have waited for a deferred commit.
	if o.now-commit.ArrivalTimes[len(commit.ArrivalTimes)-1] > o.getCongestedLatency() {
		o.config.Pool.MarkCongested(o.now - commit.ArrivalTimes[0])
	}
	o.jobs.workTime, o.jobs.busySince = 0, o.now
	o.view.timers.committedAt = o.now
}

// getCongestedLatency is twice the time from the cut to the commit of an unloaded block.
func (o *Orderer) getCongestedLatency() time.Duration {
	switch {
	case !o.timing.IsSingleSite:
		return o.timing.UsualLate * 2 / 5
	case o.view.builder.hasBacklog: // one block at a time is in flight, and its limit keeps it short
		return o.timing.UsualLate / 10
	}
	return o.timing.UsualLate / 5
}

// sendOrHandle is Send, also to this member itself.
func (o *Orderer) sendOrHandle(to certificate.MemberID, message wire.Message) {
	if to == o.config.Self {
		o.Receive(to, message)
	} else {
		o.host.Send(to, message)
	}
}
