package ordering

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/pacemaker"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// A rejoin seals the epoch, which ends every timer. So it waits until the view is older than the timers that began with it.
// These are that age, in multiples of T: for a vote, for a correct leader's cut, and for a follower's demand.
const (
	rejoinVoteAge = 2 + iota
	rejoinCutAge
	rejoinDemandAge
)

// timerState is what the leader owes this member, besides the QCs in the lanes.
type timerState struct {
	// isWindowFull reports that the leader may not cut. fullUntil is the last time at which that held.
	isWindowFull bool
	fullUntil    time.Duration
	// The leader has owed cuts up to demandedHeight since demandedAt, because a block left a backlog.
	demandedHeight uint64
	demandedAt     time.Duration
	// withheldAt is since when this member has refused its next vote, and deferredAt since when
	// the leader has kept out an input that this member would vote for. Each may be 0.
	withheldAt, deferredAt  time.Duration
	committedAt, remindedAt time.Duration
	// excessAt is since when the member has held a cut beyond acceptWindow, or 0. A correct leader has one commit QC that allows all its cuts.
	// Another could keep dozens of cuts ahead, and no other timer would run while they keep the window full.
	excessAt time.Duration
	// remindedHeight is that of the last commit QC that a reminder has carried.
	remindedHeight uint64
}

func (s *timerState) observeWindow(now time.Duration, isFull bool) {
	if isFull || s.isWindowFull {
		s.fullUntil = now
	}
	s.isWindowFull = isFull
}

// MayRejoinSeal reports whether this member votes now for a block with a rejoin.
func (o *Orderer) MayRejoinSeal() bool {
	return !o.view.isStartObserved || o.now-o.view.startedAt >= rejoinVoteAge*o.timing.Late
}

// observeBuilt starts the timer for a backlog, since the leader could otherwise serve it at one block in each T.
func (o *Orderer) observeBuilt() {
	timers, builder := &o.view.timers, &o.view.builder
	if !builder.hasBacklog {
		timers.demandedHeight = 0
	} else if timers.demandedHeight <= o.view.cuts.getAcceptedHeight() {
		timers.demandedHeight, timers.demandedAt = max(o.getWindowStart()+pipelineDepth, builder.height+1), o.now
	}
}

// getOwedTime returns how much of the time from start to until counts against the leader. That leaves out only the time after its
// last cut in which the window was full. So a leader that fills the window with other cuts is late as soon as it makes one after T.
func (o *Orderer) getOwedTime(start, until time.Duration) time.Duration {
	view := o.view
	if view.cuts.accepted == nil {
		return until - start
	}
	if view.isStartObserved && start < view.startedAt+3*o.timing.Delay {
		return until - start // a correct leader's window is not full yet
	}
	return until - start - max(min(view.timers.fullUntil, until)-max(start, view.cuts.accepted.arrival.Monotonic), 0)
}

// getTimerStart dates a QC that the view's start has caused from before its round trip, which ran beside the view change.
func (o *Orderer) getTimerStart(held *heldManifest) time.Duration {
	if o.view.isStartObserved && held.certifiedAt < o.view.startedAt+3*o.timing.Delay {
		return max(held.certifiedAt-o.timing.Delay, o.view.startedAt)
	}
	return held.certifiedAt
}

// iterateUnnamed yields the manifests that their origins say are certified, and that no accepted cut has reached.
func (o *Orderer) iterateUnnamed(yield func(*heldManifest) bool) {
	for _, origin := range o.view.lanes {
		if len(origin.manifests) == 0 {
			continue
		}
		namedSequence := o.view.cuts.findEntry(origin.origin).Sequence
		for _, held := range origin.manifests {
			if held.certifiedAt != 0 && held.entry.Sequence > namedSequence && !yield(held) {
				return
			}
		}
	}
}

// findOwedCut returns since when the leader has owed a cut, whatever it names, and why. The time may be in the future.
func (o *Orderer) findOwedCut() (since time.Duration, cause string) {
	cuts, timers := &o.view.cuts, &o.view.timers
	if cuts.accepted == nil {
		return o.view.startedAt, "new leader sent no valid cut"
	}
	since, cause = cuts.accepted.arrival.Monotonic+peers.IdleBlockInterval, "leader sent no cut"
	if timers.demandedHeight > cuts.getAcceptedHeight() && timers.demandedAt < since {
		since, cause = timers.demandedAt, "leader did not serve a backlog"
	}
	for held := range o.iterateCuts {
		if held.message.Height > cuts.getAcceptedHeight() && held.arrival.Monotonic < since {
			since, cause = held.arrival.Monotonic, "leader's cut follows a gap or names an unknown manifest"
		}
	}
	return since, cause
}

// remindLeader tells the leader, directly, what it owes. A timer counts only from a moment before that.
func (o *Orderer) remindLeader() {
	timers, reminderDelay := &o.view.timers, 3*o.timing.Delay/2
	since, _ := o.findOwedCut()
	isOwed := o.getOwedTime(since, o.now) >= reminderDelay
	timed, isManifestOwed := o.startTimers(reminderDelay)
	isOwed = isOwed || isManifestOwed
	isQCOwed := timers.excessAt != 0 && o.now-timers.excessAt >= reminderDelay
	if !isOwed && !isQCOwed || o.isLeader() || o.now-timers.remindedAt < o.timing.Delay {
		return
	}
	timers.remindedAt = o.now
	if isQCOwed {
		o.host.Send(o.core.Leader(), &wire.QCRequest{Epoch: o.view.id.Epoch})
	}
	if qc := o.core.FindHighestCommitQC(); qc != nil && qc.Height > timers.remindedHeight {
		timers.remindedHeight = qc.Height
		o.host.Send(o.core.Leader(), &wire.QC{QC: *qc})
	}
	reminder := &wire.CutRequest{ViewID: o.view.id, AboveHeight: o.getCutHeight(), DemandedHeight: timers.demandedHeight, Timed: timed}
	// The next inherited part is always due. A request without a demand would report its cut as lost, and get 256 KiB more each time.
	if o.config.Machine.Directory().IsLoading() {
		reminder.DemandedHeight = max(reminder.DemandedHeight, o.core.Tip().Height+1)
	}
	o.host.Send(o.core.Leader(), reminder)
}

// startTimers reports whether the leader has owed a manifest for reminderDelay, and returns the highest unnamed entry of each origin.
// Sending the leader their QCs instead would overload one that is merely slow, and verifying them would overload the followers.
func (o *Orderer) startTimers(reminderDelay time.Duration) (timed []wire.Entry, isOwed bool) {
	for held := range o.iterateUnnamed {
		if !held.isTimed && o.getOwedTime(held.certifiedAt, o.now) >= reminderDelay {
			// The origin may have kept the QC from the leader for as long as the window was full.
			held.isTimed, held.certifiedAt = true, max(held.certifiedAt, o.now-reminderDelay-peers.TickInterval)
		}
		isOwed = isOwed || held.isTimed
		// Reminders are d apart, so one lists a manifest before its timer starts, or at once.
		if o.now-held.certifiedAt < reminderDelay-o.timing.Delay {
			continue
		}
		if last := len(timed) - 1; last < 0 || timed[last].Origin != held.entry.Origin {
			timed = append(timed, held.entry)
		} else if held.entry.Sequence > timed[last].Sequence {
			timed[last] = held.entry
		}
	}
	return timed, isOwed
}

// IsActive reports that some input waits for the leader, or that a cut waits for this member.
func (o *Orderer) IsActive() bool {
	return o.HasInputs() || len(o.view.fetcher.claims) > 0 || o.view.cuts.highestHeight > o.core.Tip().Height || o.view.cuts.accepted == nil
}

// HasInputs reports that this member or a peer has an input that waits for the leader.
func (o *Orderer) HasInputs() bool {
	builder := &o.view.builder
	if o.config.Pool.Len() > 0 || builder.hasBacklog || builder.hasDeferredRejoin || builder.hasDeferredRedemption {
		return true
	}
	for _, origin := range o.view.lanes {
		if count := len(origin.manifests); count > 0 {
			last := origin.manifests[count-1]
			if !last.entry.IsEmpty() && last.entry.Sequence > o.view.cuts.findEntry(origin.origin).Sequence {
				return true
			}
		}
	}
	return false
}

// Observe returns what the pacemaker needs to judge the leader in the time of watch.
func (o *Orderer) Observe(watch pacemaker.Watch) pacemaker.Observation {
	o.readClock()
	observed := pacemaker.Observation{
		Fault: o.view.cuts.fault, HasInputs: o.HasInputs(), IsBusy: o.IsBusy(),
		CutArrivedAt: o.view.cuts.lastArrivedAt, NextArrivedAt: o.FindNextArrival(), BuildTime: o.jobs.getWorkTime(o.now),
	}
	addWait := func(wait time.Duration, cause string) {
		if wait > observed.Wait {
			observed.Wait, observed.WaitCause = wait, cause
		}
	}
	since, cause := o.findOwedCut()
	addWait(o.getOwedTime(watch.GetStart(since), watch.Until), cause)
	for held := range o.iterateUnnamed {
		if !held.isTimed {
			continue
		}
		// The QC is verified only when the leader is about to be late.
		if wait := o.getOwedTime(watch.GetStart(o.getTimerStart(held)), watch.Until); wait < o.timing.Late-peers.TickInterval || o.checkTimedQC(held) {
			addWait(wait, "a certified manifest is in no cut")
		}
	}
	if since := o.findBlockedVote(); since != 0 {
		wait := watch.Until - watch.GetStart(max(since, o.view.timers.committedAt)) - 2*observed.BuildTime
		if o.hasNextCutExpired() { // as after an outage; only the votes that are on their way can still commit it
			wait += o.timing.Late - 2*o.timing.Delay
		}
		addWait(wait, "members cannot vote for the leader's block")
	}
	if since := o.view.timers.excessAt; since != 0 {
		addWait(watch.Until-watch.GetStart(since), "leader has cut beyond its window")
	}
	if since := o.findLostBatch(); since != 0 {
		addWait(watch.Until-watch.GetStart(max(since, o.view.timers.committedAt)), "no peer has a batch that the leader has named")
	}
	if since := o.findDeferral(); since != 0 {
		addWait(o.getOwedTime(watch.GetStart(since), watch.Until), "leader keeps a rejoin or a redemption out of its blocks")
	}
	return observed
}

// findBlockedVote returns since when this member has refused its next vote, or since when the next cut has had a
// time that some honest members may refuse. The others would otherwise see only a slow commit. It returns 0 if neither holds.
func (o *Orderer) findBlockedVote() time.Duration {
	timers := &o.view.timers
	timers.withheldAt = trackCondition(o.core.IsVoteWithheld(), timers.withheldAt, o.now)
	next := o.view.cuts.held[o.core.Tip().Height+1]
	if next != nil && next.message.Time.Sub(next.arrival.Council).Abs() > clock.MaxSkew/2 {
		return max(next.arrival.Monotonic, 1)
	}
	return timers.withheldAt
}

// hasNextCutExpired reports that the cut above the last committed block arrived too late for this member's vote.
func (o *Orderer) hasNextCutExpired() bool {
	next := o.view.cuts.held[o.core.Tip().Height+1]
	return next != nil && next.message.Time < next.arrival.Council.Add(-clock.MaxSkew) && o.core.IsVoteWithheld()
}

// findDeferral returns since when the leader has deferred an input without a reason that this member shares, or 0.
func (o *Orderer) findDeferral() time.Duration {
	timers, builder := &o.view.timers, &o.view.builder
	isDeferred := builder.hasDeferredRejoin && o.now-o.view.startedAt >= rejoinDemandAge*o.timing.Late || builder.hasDeferredRedemption && o.host.MayRedeem()
	if last := o.view.cuts.accepted; last != nil && !last.message.DefersRejoins && !last.message.DefersRedemptions {
		isDeferred = false
	}
	timers.deferredAt = trackCondition(isDeferred, timers.deferredAt, o.now)
	return timers.deferredAt
}

// trackCondition returns since when a condition has held, or 0.
func trackCondition(holds bool, since, now time.Duration) time.Duration {
	switch {
	case !holds:
		return 0
	case since == 0:
		return max(now, 1)
	}
	return since
}

// IsTiming reports that the leader is being timed on a manifest, so that this member needs each commit QC at once.
func (o *Orderer) IsTiming() bool {
	for held := range o.iterateUnnamed {
		if held.isTimed {
			return true
		}
	}
	return o.view.cuts.highestHeight >= o.getWindowStart()+CutWindow
}
