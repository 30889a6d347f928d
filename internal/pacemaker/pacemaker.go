package pacemaker

import (
	"log/slog"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const maxBackoffShift = 4

// Core is the part of consensus.Core that a Pacemaker reads, and the view that it changes.
type Core interface {
	Membership() *certificate.Membership
	Epoch() uint64
	View() uint64
	Leader() certificate.MemberID
	Leaders() []certificate.MemberID
	Tip() *certificate.Header

	IsVoting() bool
	GetFence() uint64
	CanChangeView() bool
	HasViewCommitted() bool
	HasUntimelyBlock() bool
	IsAccused(id certificate.MemberID) bool

	EnterView(number uint64)
}

// Pacemaker is one member's timers. It belongs to one goroutine.
type Pacemaker struct {
	self   certificate.MemberID
	core   Core
	peers  *peers.Tracker
	logger *slog.Logger
	now    time.Duration
	// getLeaderOrder returns the governed order of the sites, best first.
	getLeaderOrder func() []string

	timeouts Timeouts

	tickedAt time.Duration
	// votingSince is when the member began to vote, or 0. watchingSince is when it
	// last started to run, vote and hear a quorum.
	votingSince, watchingSince time.Duration
	interruptions              []interruption
	// At sampledAt an honest peer had committed sampledHeight. caughtUpAt is the
	// time of the last such sample that this member has reached.
	sampledAt, caughtUpAt time.Duration
	sampledHeight         uint64
	// committedAt is the time of the last commit, and blockArrivedAt that at which its block arrived.
	committedAt, blockArrivedAt time.Duration
	// graceEndedAt is the time of the commit that ended isStarting, or 0. No earlier time counts against the leader.
	graceEndedAt time.Duration

	sites map[string]siteRecord

	tenure, previousTenure tenure
	// failedViewCount counts the views that were left since a leader last proved itself.
	failedViewCount int
	// absences has the peers that were absent when one of those views failed.
	absences map[certificate.MemberID]*absence

	// ownTarget is the view that this member asks for on its own grounds, and
	// target the one that it announces, including echoes. 0 means no complaint.
	ownTarget, target uint64
	hasNewComplaints  bool
}

// tenure is the record of one leader. It outlasts the seals that the leader proposes.
type tenure struct {
	leader certificate.MemberID
	// provenAt is when the leader last lowered the backoff, or took over.
	provenAt     time.Duration
	hasCommitted bool
	// isProven reports that the leader has lasted for peers.ProvenPeriod or led before this member voted, and isHandingOver that only a handover is asked for.
	isProven, isHandingOver bool
	// peakLate is the highest Timeouts.BaseLate since the oldest timer started, and peakLateAt its last time.
	peakLate, peakLateAt time.Duration
	// usedCredit is for how long the leader has lately been beyond the deadline that a quorum's delays give.
	usedCredit time.Duration
	// If isReplaced, this member had gone on to successor before the leader's seal was committed, at sealedAt.
	isReplaced bool
	successor  certificate.MemberID
	sealedAt   time.Duration
}

// New returns a pacemaker whose timers start at now.
func New(self certificate.MemberID, core Core, tracker *peers.Tracker, getLeaderOrder func() []string, logger *slog.Logger, now time.Duration) *Pacemaker {
	return &Pacemaker{
		self: self, core: core, peers: tracker, getLeaderOrder: getLeaderOrder, logger: logger,
		now: now, tickedAt: now, watchingSince: now, sites: make(map[string]siteRecord),
		absences: make(map[certificate.MemberID]*absence),
	}
}

// SetTime sets the time of the calls that follow.
func (p *Pacemaker) SetTime(now time.Duration) { p.now = now }

// Target returns the view that this member asks for, or 0.
func (p *Pacemaker) Target() uint64 { return p.target }

// CommittedAt returns the time of the last commit, or 0.
func (p *Pacemaker) CommittedAt() time.Duration { return p.committedAt }

// HasLeaderCommitted reports that the leader has committed a block of its own, in this epoch or before its seal.
func (p *Pacemaker) HasLeaderCommitted() bool { return p.tenure.hasCommitted }

// ViewCause says why a member is in a new view.
type ViewCause uint8

// The causes of a new view.
const (
	// ViewChanged is a later view of the same epoch.
	ViewChanged ViewCause = iota
	// SealCommitted is the first view after a seal that the member committed.
	SealCommitted
	// LogResumed is the first view of the epoch in which the member's log ends.
	LogResumed
)

// ObserveView starts the timers of a new view.
// The caller first updates the tracker's measurements, since the membership may have changed.
func (p *Pacemaker) ObserveView(cause ViewCause) {
	previous, leader := p.tenure, p.core.Leader()
	p.ownTarget, p.target, p.hasNewComplaints = 0, 0, true
	if cause == ViewChanged && !previous.isHandingOver {
		p.recordAbsences()
		p.failedViewCount++
		p.recordFailure(previous.leader)
	}
	if cause != SealCommitted || leader != previous.leader {
		p.tenure = tenure{leader: leader, provenAt: p.now, isProven: p.votingSince == 0}
		// The proposer of the seal leads the new epoch, unless it has left the membership.
		if cause == SealCommitted && leader == p.core.Tip().Proposer {
			if leader == p.previousTenure.leader {
				p.tenure = p.previousTenure
			}
			p.tenure.isReplaced, p.tenure.successor, p.tenure.sealedAt = true, previous.leader, p.now
		}
		// A quorum with Byzantine members can enter a view below the one that the honest members ask for.
		if cause == ViewChanged && previous.isReplaced && p.now < previous.sealedAt+peers.ProvenPeriod && p.core.View() < p.findSuccessorView(&previous) {
			p.tenure.isReplaced, p.tenure.successor, p.tenure.sealedAt = true, previous.successor, previous.sealedAt
		}
		p.previousTenure = previous
	}
	p.updateTimeouts()
}

// ObserveCommit reports a commit whose last block arrived at arrivedAt.
func (p *Pacemaker) ObserveCommit(arrivedAt time.Duration) {
	if p.isStarting() {
		p.graceEndedAt = p.now
	}
	p.committedAt, p.blockArrivedAt = p.now, arrivedAt
	p.tenure.hasCommitted = p.tenure.hasCommitted || p.core.HasViewCommitted()
}

// Tick updates the timeouts, after peers.Tracker.Tick. The caller then passes the result to CheckLeader.
func (p *Pacemaker) Tick() Watch {
	p.updateTimeouts()
	heardCount := p.peers.CountLivePeers(func(peer *peers.Peer) bool {
		return p.peers.GetSilence(peer) <= p.timeouts.Silence*3/4 && peer.Heartbeat.State != wire.StateObserver
	})
	watch := Watch{IsQuorumHeard: heardCount+1 >= p.core.Membership().QuorumSize(), elapsed: p.now - p.tickedAt}
	p.tickedAt = p.now
	if p.votingSince == 0 && p.core.IsVoting() {
		p.votingSince = p.now
	}
	p.recordInterruption(watch)
	p.updateCatchUp()
	p.lowerBackoff()
	p.discountAbsences()
	p.updateSites()
	watch.Since, watch.Until = p.watchingSince, p.caughtUpAt
	watch.interruptions, watch.allowance = p.interruptions, interruptionLateCount*p.timeouts.Late
	return watch
}

// updateCatchUp samples the peers' height again only once the member has reached the last
// sample. So a leader that keeps it just behind delays its judgment by one catch-up, not for ever. A sample holds only
// while f + 1 peers still report its height: they may have lost it, or the reports may have come under retired keys.
func (p *Pacemaker) updateCatchUp() {
	var buffer [64]uint64
	heights := buffer[:0]
	for peer := range p.peers.LivePeers {
		heights = append(heights, peer.Heartbeat.CommittedHeight)
	}
	height, reportedHeight := p.core.Tip().Height, findHighest(heights, p.core.Membership().FaultLimit()+1)
	if height < min(p.sampledHeight, reportedHeight) {
		p.sampledHeight = min(p.sampledHeight, reportedHeight)
		return
	}
	p.caughtUpAt = p.sampledAt
	p.sampledAt, p.sampledHeight = p.now, reportedHeight
	if height >= p.sampledHeight {
		p.caughtUpAt = p.now
	}
}

// getBackoffShift counts the doublings of the timeouts. One per view would turn f bad leaders
// into minutes. Only f + 1 failed views in a row show that the timeouts themselves are too short.
func (p *Pacemaker) getBackoffShift() int {
	return min(p.failedViewCount/(p.core.Membership().FaultLimit()+1), maxBackoffShift)
}

// lowerBackoff undoes one doubling under a leader that lasts. If it was needed, one failed view brings it back.
func (p *Pacemaker) lowerBackoff() {
	if p.tenure.hasCommitted && p.now-max(p.tenure.provenAt, p.watchingSince) >= max(peers.ProvenPeriod, 5*p.timeouts.Late) {
		p.tenure.provenAt, p.tenure.isProven = p.now, true
		clear(p.absences)
		p.failedViewCount = max(p.getBackoffShift()*(p.core.Membership().FaultLimit()+1)-1, 0)
	}
}

// isViewBlocked reports that a longer timeout would not help the view: this member cannot
// vote for its next block, or the live members that neither observe, complain nor have left are
// fewer than a quorum. The wait after start-up and the backoff then do not apply, but the base timeouts do.
func (p *Pacemaker) isViewBlocked() bool {
	// A late heartbeat is a sign of the slow network for which the backoff exists.
	remainingCount, silence := 1, p.timeouts.Silence<<p.getBackoffShift()
	for _, member := range p.core.Membership().Members() {
		peer := p.peers.GetPeer(member.ID)
		isSilent := peer.HeardAt == 0 || p.peers.GetSilence(peer) > silence
		isLeaving := peer.Heartbeat.Epoch == p.core.Epoch() && getRequestedView(&peer.Heartbeat) > p.core.View()
		if member.ID != p.self && !isSilent && !isLeaving && peer.Heartbeat.State != wire.StateObserver {
			remainingCount++
		}
	}
	return p.core.HasUntimelyBlock() || remainingCount < p.core.Membership().QuorumSize()
}
