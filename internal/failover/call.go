package failover

import (
	"container/list"
	"errors"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// A call goes to one member. Each hedge delay starts another round: the first adds
// firstHedgeCount members, and the second the rest of the pool, of which one is
// honest. Later rounds back off, and add only as many as the call still needs answers.
const (
	firstHedgeCount = 2
	// maxRetryDelay bounds the backoff of calls and of reconnections.
	maxRetryDelay = time.Second
)

const (
	roundFirstHedge = 1 + iota
	roundWholePool
	roundRetry
)

// Call is one submission or read on its way to a result. It must not be copied once it is in use.
type Call struct {
	// principal is empty for a read.
	principal string
	plan      ReadPlan
	startedAt time.Time
	caller    Caller
	// tag identifies a submission on its streams, and size is that of its request. Both are zero for a read.
	tag  uint64
	size int
	// isStarted is set by StartCall.
	isStarted bool
	// needsMember reports that the call waits for a member that it can ask.
	needsMember bool

	// attempts has at most one element for each member, in the order of sending.
	attempts []*Attempt
	// earlierAttempts has, for each member of a read that has started over, its last attempt that claimed an absence.
	earlierAttempts []*Attempt
	// agreedCount is the size of the largest group of equal claims, and agreedClaim is its claim.
	agreedCount int
	agreedClaim Claim
	round       int
	// retryAt is the time of the next round, from roundWholePool on.
	retryAt    time.Time
	lastSentAt time.Time
	// dueHedgeCount hedges wait for the budget.
	dueHedgeCount int
	queueElement  *list.Element
	// isParked reports that the call sleeps beyond its next round, unless it is woken.
	isParked bool

	// hasWaited reports that the call found the window full.
	hasSlot, hasWaited bool
	// growthFactor is that of computeGrowthFactor once a submission has succeeded, and zero until then.
	growthFactor float64
	// overdueCopyAt is the time of the first copy that a report of spare capacity has allowed, or zero.
	overdueCopyAt time.Time
	// shedAt is the time of the call's last refusal for overload, or zero.
	shedAt time.Time
}

// Attempt is a call at one member.
type Attempt struct {
	listLinks
	call     *Call
	endpoint *Endpoint
	sentAt   time.Time
	// wasReady reports that the attempt did not wait for a handshake.
	wasReady bool

	// isAnswered is set by the attempt's only answer, and isFinished once the call has verified that.
	isAnswered bool
	isFinished bool
	value      any
	claim      Claim
	err        error
}

// ReadPlan says how many members a read starts with, and when it asks more.
type ReadPlan struct {
	// NeedsAgreement starts with f + 1 members instead of one.
	NeedsAgreement bool
	// ExpectsAbsence makes NeedsAgreement start with a quorum, which saves a round trip if the answers make ClaimAbsence.
	ExpectsAbsence bool
	// HedgeDelay replaces the default for a method that is expected to block.
	HedgeDelay time.Duration
}

// NewSubmission returns the call for a request of size bytes, whose rounds count from startedAt.
// The tags of a Router's submissions count from 1.
func NewSubmission(caller Caller, principal string, tag uint64, size int, startedAt time.Time) Call {
	return Call{caller: caller, principal: principal, tag: tag, size: size, startedAt: startedAt}
}

// NewRead returns the call for a read.
func NewRead(caller Caller, plan ReadPlan, startedAt time.Time) Call {
	return Call{caller: caller, plan: plan, startedAt: startedAt}
}

// GetTag returns the tag of a submission.
func (c *Call) GetTag() uint64 { return c.tag }

// GetCaller returns the driver's part of the call.
func (c *Call) GetCaller() Caller { return c.caller }

// GetStartTime returns the time from which the rounds count. A wait for the Window moves it.
func (c *Call) GetStartTime() time.Time { return c.startedAt }

// NeedsMember reports that the driver must run AdvanceCall after the next Driver.AnnounceStream.
func (c *Call) NeedsMember() bool { return c.needsMember }

// HasReachedMember reports whether an attempt has gone to a member that was connected.
func (c *Call) HasReachedMember() bool {
	return slices.ContainsFunc(c.attempts, func(a *Attempt) bool { return a.wasReady })
}

// GetCall returns the call of a.
func (a *Attempt) GetCall() *Call { return a.call }

// GetEndpoint returns the member of a.
func (a *Attempt) GetEndpoint() *Endpoint { return a.endpoint }

// isBenignFailure reports whether an honest member could have failed so in a call that
// succeeded: with a proof from just before a membership change, or by lagging.
func (a *Attempt) isBenignFailure() bool {
	return errors.Is(a.err, certificate.ErrSupersededMembership) || !a.call.isSubmission() && a.claim != ClaimNothing
}

func (c *Call) isSubmission() bool { return c.tag != 0 }

func (c *Call) wasShed() bool { return !c.shedAt.IsZero() }

// isPaced reports whether the call's needed attempts draw on the budget: it was shed, and no later attempt has got a claim.
func (c *Call) isPaced() bool {
	return c.wasShed() && !slices.ContainsFunc(c.attempts, func(a *Attempt) bool { return a.claim != ClaimNothing && !a.sentAt.Before(c.shedAt) })
}

func (c *Call) needsAgreement() bool { return c.plan.NeedsAgreement || c.agreedCount > 0 }

// countRequiredClaims returns the size at which the largest group of equal claims ends call.
func (r *Router) countRequiredClaims(call *Call) int {
	return r.countRequiredMembers(call.agreedClaim.NeedsQuorum() || call.plan.ExpectsAbsence && call.agreedCount == 0)
}

// countRequiredMembers falls back to CountRequiredAgreement if Config.Members has no quorum.
func (r *Router) countRequiredMembers(needsQuorum bool) int {
	if quorumSize := r.membership.QuorumSize(); needsQuorum && len(r.endpoints) >= quorumSize {
		return quorumSize
	}
	return r.CountRequiredAgreement()
}

func (c *Call) findAttempt(e *Endpoint) *Attempt {
	for _, a := range c.attempts {
		if a.endpoint == e {
			return a
		}
	}
	return nil
}

func (c *Call) hasTriedSite(site string) bool {
	return slices.ContainsFunc(c.attempts, func(a *Attempt) bool { return a.endpoint.member.Site == site })
}

// getLatency returns the age of the oldest attempt that has not failed.
func (c *Call) getLatency(now time.Time) (latency time.Duration) {
	for _, a := range c.attempts {
		if a.err == nil {
			latency = max(latency, now.Sub(a.sentAt))
		}
	}
	return latency
}

func (c *Call) countRunning() (count int) {
	for _, a := range c.attempts {
		if !a.isFinished {
			count++
		}
	}
	return count
}

// countSilentAttempts counts the running attempts at members that answer nothing, or are overtaken.
func (r *Router) countSilentAttempts(call *Call, now time.Time) (count int) {
	for _, a := range call.attempts {
		if !a.isFinished && r.isUnresponsive(a.endpoint, now) {
			count++
		}
	}
	return count
}

// StartCall sends the first attempts, and returns the time until AdvanceCall must run.
func (r *Router) StartCall(call *Call, now time.Time) time.Duration {
	call.isStarted = true
	r.budget.callCount++
	r.budget.recordCall(call.principal, now)
	if call.tag <= startupCallCount && now.Sub(r.pool.startedAt) < burstMemory {
		r.budget.refill(now, 1)
	}
	delay := r.AdvanceCall(call, false, now)
	if call.isSubmission() {
		r.sendProbe(call, now)
	}
	return delay
}

// getRoundInterval allows a read time for a handshake too, since it may go beyond the pool.
func (r *Router) getRoundInterval(call *Call, now time.Time) time.Duration {
	if call.isSubmission() {
		return r.getHedgeDelay(now)
	}
	return max(call.plan.HedgeDelay, r.getHedgeDelay(now)+minHedgeDelay)
}

// getRoundDelay returns the time until the call's next round. In a stall the probe stands for
// all submissions, and at its end the members get minHedgeDelay to answer the others.
func (r *Router) getRoundDelay(call *Call, now time.Time) time.Duration {
	roundAt := call.retryAt
	if call.round < roundWholePool {
		interval := time.Duration(call.round+1) * r.getRoundInterval(call, now)
		if call.round == 0 && len(call.attempts) > 0 {
			interval = r.getFirstRoundInterval(call, call.attempts[0].endpoint, now)
		}
		roundAt = call.startedAt.Add(interval)
	}
	switch {
	case !call.isSubmission():
		return roundAt.Sub(now)
	case r.probe.isStalled(now):
		return minHedgeDelay
	}
	// The hedge delay may fall while the call waits.
	return min(max(roundAt.Sub(now), r.probe.resumedAt.Add(minHedgeDelay).Sub(now)), max(minHedgeDelay, r.getPollInterval()))
}

// AdvanceCall sends the attempts that are due, and returns the time until it
// must run again. An attempt that the call cannot finish without is free, unless
// the call is paced. The others are hedges, and draw on the budget.
func (r *Router) AdvanceCall(call *Call, isTimeout bool, now time.Time) time.Duration {
	call.isParked = false
	neededCount := 1
	if call.needsAgreement() || len(call.attempts) > 0 {
		r.MarkWarm()
	}
	r.MaintainPool(now)
	r.updatePreferred(now)
	if isTimeout {
		r.expireAttempts(call, now)
	}
	if call.needsAgreement() {
		neededCount = r.countRequiredClaims(call) - call.agreedCount
	}
	missingCount := neededCount - call.countRunning()
	for !call.isPaced() && missingCount > 0 && r.sendAttempt(call, now) {
		missingCount--
	}
	call.needsMember = !r.replaceStuckAttempts(call, neededCount, now) || missingCount > 0 && !call.isPaced()
	r.extendProbe(call, now)
	for r.getRoundDelay(call, now) <= 0 {
		r.startRound(call, neededCount, now)
	}
	if call.wasShed() {
		r.requestHedges(call, missingCount+r.countSilentAttempts(call, now))
	}
	r.sendHedges(now)
	delay := r.getRoundDelay(call, now)
	if call.countRunning() < neededCount {
		delay = min(delay, r.drawBackoff(max(now.Sub(call.startedAt), minHedgeDelay), 0))
	}
	if r.probe.call == call { // for extendProbe, whatever the backlog
		delay = min(delay, minHedgeDelay)
	}
	if r.copyOverdueSubmission(call, now) {
		delay = min(delay, capacityQueryInterval/2)
	}
	return r.parkCall(call, delay, now)
}

func (r *Router) startRound(call *Call, neededCount int, now time.Time) {
	call.round++
	interval, count := r.getRoundInterval(call, now), neededCount
	call.retryAt = now.Add(max(interval, r.drawBackoff(interval, max(call.round-roundWholePool, 0))))
	// Due copies stay due, so that a few tokens take one call to the whole pool and return. A backlog
	// whose copies exceed the limiter's burst gets one for each call, which finds an honest member sooner.
	isBacklogLarge := r.window.CountActive()*r.pool.size > maxActiveCallCount
	if call.round >= roundRetry && (isBacklogLarge || call.wasShed() || !call.isSubmission() || !r.hasUntriedMember(call)) {
		call.dueHedgeCount = 0
	}
	if call.countRunning() == 0 {
		return
	}
	switch call.round {
	case roundFirstHedge:
		count = firstHedgeCount + call.dueHedgeCount
	case roundWholePool:
		count = r.pool.size - 1 - firstHedgeCount + call.dueHedgeCount
	}
	if r.leaveSilentMembers(call, now) {
		count--
	}
	if call.isSubmission() && !call.needsAgreement() && call.round < roundRetry {
		count = min(count, r.pool.size-len(call.attempts))
		// With several late calls the probe comes a round earlier, so that a stall is known before they go to the whole pool.
		needsProbe := call.round == roundWholePool || now.Sub(r.probe.hedgedAt) < minHedgeDelay
		r.probe.hedgedAt = now
		r.probe.isDue = r.probe.isDue || needsProbe && r.probe.call == nil && r.probe.getCouncilDelay(now) == 0
	}
	r.requestHedges(call, count)
}

// sendAttempt reports whether a member could be asked.
func (r *Router) sendAttempt(call *Call, now time.Time) bool {
	return r.sendAttemptTo(call, r.chooseEndpoint(call, now), now)
}

// sendAttemptTo reports false if e is nil, or the client is closed.
func (r *Router) sendAttemptTo(call *Call, e *Endpoint, now time.Time) bool {
	if e == nil || r.isClosed {
		return false
	}
	r.monitorEndpoint(e, now)
	if call.isParked {
		r.skipMissedRounds(call, now)
		call.unpark()
	}
	a := call.findAttempt(e)
	if a == nil {
		a = &Attempt{call: call, endpoint: e}
		call.attempts = append(call.attempts, a)
	}
	a.sentAt, a.wasReady, call.lastSentAt = now, e.IsReady(), now
	if call.isSubmission() {
		r.openStream(e, now)
		e.stream.enqueue(a)
		r.startProbe(call, now)
	} else {
		e.reads.add(a)
		call.caller.StartRead(a)
	}
	return true
}

// StopCopies withdraws the copies of call that wait for the budget.
func (r *Router) StopCopies(call *Call) { r.budget.waiting.remove(call) }

// FinishCall releases what the call holds, except its slot in the Window.
func (r *Router) FinishCall(call *Call, now time.Time) {
	if call.isStarted {
		r.budget.callCount--
	}
	for _, a := range call.attempts {
		if s := a.endpoint.stream; s != nil && call.isSubmission() {
			s.removeAttempt(call.tag)
		}
	}
	r.endProbe(call, now)
	r.StopCopies(call)
	if !r.isClosed {
		r.updatePreferred(now)
		r.sendHedges(now)
	}
}
