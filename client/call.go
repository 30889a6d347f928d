package client

import (
	"container/list"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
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

// call is one submission or read on its way to a result.
type call struct {
	// principal is empty for a read.
	principal string
	plan      queryPlan
	startedAt time.Time
	// wakeup signals that answers is not empty, or that the window has admitted the call.
	wakeup wait.Signal
	// streamChanged is nil unless the call waits for a member that it can ask.
	streamChanged <-chan struct{}

	// A submission has request, encoded and tag. A read has startRead, which must not block.
	request   *certificate.Request
	encoded   []byte
	tag       uint64
	startRead func(*attempt)

	// unrefusedCount is the number of copies of a submission that were written to a stream and not refused.
	unrefusedCount int
	// attempts has at most one element for each member, in the order of sending.
	attempts []*attempt
	answers  []answer
	// agreedCount is the size of the largest group of equal claims, and agreedClaim is its claim.
	agreedCount int
	agreedClaim claim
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
	hint   error
}

// attempt is a call at one member.
type attempt struct {
	call     *call
	endpoint *endpoint
	sentAt   time.Time
	// wasReady reports that the attempt did not wait for a handshake.
	wasReady bool

	// isAnswered is set by the attempt's only answer, and isFinished once the call has verified that.
	isAnswered bool
	isFinished bool
	value      any
	claim      claim
	err        error
}

// answer ends an attempt. It has an error, an unverified entry with its header, or a read's value.
type answer struct {
	attempt *attempt
	err     error
	stream  *stream
	header  *certificate.CertifiedHeader
	entry   *bulwarkv1.ProvenEntry
	value   any
	claim   claim
}

func (a *attempt) deliver(result answer) {
	result.attempt, a.isAnswered = a, true
	a.call.answers = append(a.call.answers, result)
	a.call.wakeup.Notify()
}

// isBenignFailure reports whether an honest member could have failed so in a call that
// succeeded: with a proof from just before a membership change, or by lagging.
func (a *attempt) isBenignFailure() bool {
	return errors.Is(a.err, certificate.ErrSupersededMembership) || !a.call.isSubmission() && a.claim != claimNothing
}

func (c *call) isSubmission() bool { return c.request != nil }

func (c *call) wasShed() bool { return !c.shedAt.IsZero() }

// isPaced reports whether the call's needed attempts draw on the budget: it was shed, and no later attempt has got a claim.
func (c *call) isPaced() bool {
	return c.wasShed() && !slices.ContainsFunc(c.attempts, func(a *attempt) bool { return a.claim != claimNothing && !a.sentAt.Before(c.shedAt) })
}

func (c *call) needsAgreement() bool { return c.plan.needsAgreement || c.agreedCount > 0 }

// countRequiredClaims returns the size at which the largest group of equal claims ends call.
func (c *Client) countRequiredClaims(call *call) int {
	return c.countRequiredMembers(call.agreedClaim.needsQuorum() || call.plan.expectsAbsence && call.agreedCount == 0)
}

// countRequiredMembers falls back to countRequiredAgreement if Options.Members has no quorum.
func (c *Client) countRequiredMembers(needsQuorum bool) int {
	if quorumSize := c.membership.QuorumSize(); needsQuorum && len(c.endpoints) >= quorumSize {
		return quorumSize
	}
	return c.countRequiredAgreement()
}

func (c *call) findAttempt(e *endpoint) *attempt {
	for _, a := range c.attempts {
		if a.endpoint == e {
			return a
		}
	}
	return nil
}

func (c *call) hasTriedSite(site string) bool {
	return slices.ContainsFunc(c.attempts, func(a *attempt) bool { return a.endpoint.member.Site == site })
}

// getLatency returns the age of the oldest attempt that has not failed.
func (c *call) getLatency(now time.Time) (latency time.Duration) {
	for _, a := range c.attempts {
		if a.err == nil {
			latency = max(latency, now.Sub(a.sentAt))
		}
	}
	return latency
}

func (c *call) countRunning() (count int) {
	for _, a := range c.attempts {
		if !a.isFinished {
			count++
		}
	}
	return count
}

// countSilentAttempts counts the running attempts at members that answer nothing, or are overtaken.
func (c *Client) countSilentAttempts(call *call, now time.Time) (count int) {
	for _, a := range call.attempts {
		if !a.isFinished && c.isUnresponsive(a.endpoint, now) {
			count++
		}
	}
	return count
}

// runCall returns the first value that proves itself, or the values or the
// refusal on which f + 1 members agree.
func (c *Client) runCall(ctx context.Context, call *call) ([]any, error) {
	if ctx.Err() != nil {
		return nil, c.newUnknownOutcome(call, context.Cause(ctx))
	}
	c.budget.callCount.Add(1)
	defer c.budget.callCount.Add(-1)
	timer := time.NewTimer(c.startCall(call))
	defer timer.Stop()
	for {
		isTimeout := false
		select {
		case <-call.wakeup:
			if values, err := c.handleAnswers(call); values != nil || err != nil {
				if err != nil {
					c.recordFailure(call)
				}
				return values, err
			}
		case <-call.streamChanged:
		case <-timer.C:
			isTimeout = true
		case <-ctx.Done():
			return nil, c.newUnknownOutcome(call, context.Cause(ctx))
		case <-c.lifetime.Done():
			return nil, c.newUnknownOutcome(call, errClosed)
		}
		c.mutex.Lock()
		timer.Reset(c.advanceCall(call, isTimeout, time.Now()))
		c.mutex.Unlock()
	}
}

// startCall sends the first attempts, and returns the time until the next round.
func (c *Client) startCall(call *call) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.budget.recordCall(call.principal, now)
	if call.tag <= startupCallCount && now.Sub(c.pool.startedAt) < burstMemory {
		c.budget.refill(now, 1)
	}
	delay := c.advanceCall(call, false, now)
	if call.isSubmission() {
		c.sendProbe(call, now)
	}
	return delay
}

// getRoundInterval allows a read time for a handshake too, since it may go beyond the pool.
func (c *Client) getRoundInterval(call *call, now time.Time) time.Duration {
	if call.isSubmission() {
		return c.getHedgeDelay(now)
	}
	return max(call.plan.hedgeDelay, c.getHedgeDelay(now)+minHedgeDelay)
}

// getRoundDelay returns the time until the call's next round. In a stall the probe stands for
// all submissions, and at its end the members get minHedgeDelay to answer the others.
func (c *Client) getRoundDelay(call *call, now time.Time) time.Duration {
	roundAt := call.retryAt
	if call.round < roundWholePool {
		interval := time.Duration(call.round+1) * c.getRoundInterval(call, now)
		if call.round == 0 && len(call.attempts) > 0 {
			interval = c.getFirstRoundInterval(call, call.attempts[0].endpoint, now)
		}
		roundAt = call.startedAt.Add(interval)
	}
	switch {
	case !call.isSubmission():
		return roundAt.Sub(now)
	case c.probe.isStalled(now):
		return minHedgeDelay
	}
	// The hedge delay may fall while the call waits.
	return min(max(roundAt.Sub(now), c.probe.resumedAt.Add(minHedgeDelay).Sub(now)), max(minHedgeDelay, c.getPollInterval()))
}

// advanceCall sends the attempts that are due, and returns the time until it
// must run again. An attempt that the call cannot finish without is free, unless
// the call is paced. The others are hedges, and draw on the budget.
func (c *Client) advanceCall(call *call, isTimeout bool, now time.Time) time.Duration {
	call.isParked = false
	neededCount := 1
	if call.needsAgreement() || len(call.attempts) > 0 {
		c.pool.markWarm()
	}
	c.maintainPool(now)
	c.updatePreferred(now)
	if isTimeout {
		c.expireAttempts(call, now)
	}
	if call.needsAgreement() {
		neededCount = c.countRequiredClaims(call) - call.agreedCount
	}
	missingCount := neededCount - call.countRunning()
	for !call.isPaced() && missingCount > 0 && c.sendAttempt(call, now) {
		missingCount--
	}
	needsMember := !c.replaceStuckAttempts(call, neededCount, now) || missingCount > 0 && !call.isPaced()
	c.extendProbe(call, now)
	for c.getRoundDelay(call, now) <= 0 {
		c.startRound(call, neededCount, now)
	}
	if call.wasShed() {
		c.requestHedges(call, missingCount+c.countSilentAttempts(call, now))
	}
	c.sendHedges(now)
	if call.streamChanged = nil; needsMember {
		call.streamChanged = c.streamChanged
	}
	delay := c.getRoundDelay(call, now)
	if call.countRunning() < neededCount {
		delay = min(delay, computeBackoff(max(now.Sub(call.startedAt), minHedgeDelay), 0))
	}
	if c.probe.call == call { // for extendProbe, whatever the backlog
		delay = min(delay, minHedgeDelay)
	}
	if c.copyOverdueSubmission(call, now) {
		delay = min(delay, capacityQueryInterval/2)
	}
	return c.parkCall(call, delay, now)
}

func (c *Client) startRound(call *call, neededCount int, now time.Time) {
	call.round++
	interval, count := c.getRoundInterval(call, now), neededCount
	call.retryAt = now.Add(max(interval, computeBackoff(interval, max(call.round-roundWholePool, 0))))
	// Due copies stay due, so that a few tokens take one call to the whole pool and return. A backlog
	// whose copies exceed the limiter's burst gets one for each call, which finds an honest member sooner.
	isBacklogLarge := c.window.countActive()*c.pool.size > maxActiveCallCount
	if call.round >= roundRetry && (isBacklogLarge || call.wasShed() || !call.isSubmission() || !c.hasUntriedMember(call)) {
		call.dueHedgeCount = 0
	}
	if call.countRunning() == 0 {
		return
	}
	switch call.round {
	case roundFirstHedge:
		count = firstHedgeCount + call.dueHedgeCount
	case roundWholePool:
		count = c.pool.size - 1 - firstHedgeCount + call.dueHedgeCount
	}
	if c.leaveSilentMembers(call, now) {
		count--
	}
	if call.isSubmission() && !call.needsAgreement() && call.round < roundRetry {
		count = min(count, c.pool.size-len(call.attempts))
		// With several late calls the probe comes a round earlier, so that a stall is known before they go to the whole pool.
		needsProbe := call.round == roundWholePool || now.Sub(c.probe.hedgedAt) < minHedgeDelay
		c.probe.hedgedAt = now
		c.probe.isDue = c.probe.isDue || needsProbe && c.probe.call == nil && c.probe.getCouncilDelay(now) == 0
	}
	c.requestHedges(call, count)
}

// sendAttempt reports whether a member could be asked.
func (c *Client) sendAttempt(call *call, now time.Time) bool {
	return c.sendAttemptTo(call, c.chooseEndpoint(call, now), now)
}

// sendAttemptTo reports false if e is nil, or the client is closed.
func (c *Client) sendAttemptTo(call *call, e *endpoint, now time.Time) bool {
	if e == nil || c.lifetime.Err() != nil {
		return false
	}
	c.monitorEndpoint(e, now)
	if call.isParked {
		call.skipMissedRounds(now)
		call.unpark()
	}
	a := call.findAttempt(e)
	if a == nil {
		a = &attempt{call: call, endpoint: e}
		call.attempts = append(call.attempts, a)
	}
	a.sentAt, a.wasReady, call.lastSentAt = now, e.isReady(), now
	if call.isSubmission() {
		c.openStream(e, now)
		e.stream.enqueue(a)
		c.startProbe(call, now)
	} else {
		call.startRead(a)
	}
	return true
}

func (c *Client) newUnknownOutcome(call *call, cause error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	unknown := &UnknownOutcomeError{Cause: cause, Hint: call.hint}
	if call.isSubmission() {
		unknown.ID = call.request.ID
	}
	if unknown.Hint == nil && !slices.ContainsFunc(call.attempts, func(a *attempt) bool { return a.wasReady }) {
		unknown.Hint = c.pool.lastError
	}
	return unknown
}

// finishCall releases what the call holds.
func (c *Client) finishCall(call *call) {
	c.window.release(call)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, a := range call.attempts {
		if s := a.endpoint.stream; s != nil && call.isSubmission() {
			delete(s.unanswered, call.tag)
		}
	}
	now := time.Now()
	c.endProbe(call, now)
	c.budget.waiting.remove(call)
	if c.lifetime.Err() == nil {
		c.updatePreferred(now)
		c.sendHedges(now)
	}
}
