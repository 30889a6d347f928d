package failover

import (
	"cmp"
	"slices"
	"time"
)

const (
	// timelyLatency is above the p99 of the worst site on a national network.
	timelyLatency = 100 * time.Millisecond
	// A call gets its first copy after minCopyAge at the earliest, and goes to the rest of the pool from wholePoolAge.
	minCopyAge   = timelyLatency * 3 / 4
	wholePoolAge = 2 * timelyLatency
	// firstCopyCandidateCount members are queried for a call's first copy.
	firstCopyCandidateCount = 2
	// On a slow council firstRoundSize members get a copy first, since each honest one spreads it to all members.
	firstRoundSize = 2
	// waitBound is that of docs/protocol.md under one Byzantine leader.
	waitBound = 1200 * time.Millisecond
	// maxCopyTimeout is the age by which a call has gone to the whole pool. It leaves the council half of waitBound.
	maxCopyTimeout = waitBound / 2
	// overloadHoldTime keeps that timer stopped between the reports of a lasting overload, whose flag comes and goes.
	overloadHoldTime = time.Second
	// unreportedCopyInterval separates the first copies that go without a report, which saves a client with few calls the wait for one.
	unreportedCopyInterval = 6 * time.Second
	// urgentCopyAge replaces maxCopyTimeout for an urgent request, also in an overload.
	urgentCopyAge = 500 * time.Millisecond
	// A report that has expired postpones the next query by at most maxTrustedDelay, since the council may have recovered.
	maxTrustedDelay = 400 * time.Millisecond
)

// candidate is a member as a target for the late submissions of one principal.
type candidate struct {
	endpoint *Endpoint
	// backoff is nil unless the member has refused that principal.
	backoff *backoff
}

// copier sends the late submissions of one principal to the pool. What other members report, refuse or hold can only
// bring a member's copy forward from its timeout. So f faulty members cannot keep a call from the honest member of the pool.
type copier struct {
	router *Router
	now    time.Time
	// candidates starts with the best member.
	candidates []candidate
	dueAt      time.Time
	hasCopied  bool
}

func (r *Router) newCopier(principal string, now time.Time) copier {
	c := copier{router: r, now: now, candidates: r.candidateBuffer[:0]}
	if principal == "" {
		return c
	}
	needsStandbys := !r.isPoolUsable()
	for _, e := range r.ranking {
		if e.isUsable() && (needsStandbys || !e.isStandby) {
			c.candidates = append(c.candidates, candidate{e, e.findBackoff(principal, now)})
		}
	}
	r.candidateBuffer = c.candidates
	return c
}

func (c *copier) wakeAt(dueAt time.Time) { c.dueAt = selectEarlierTime(c.dueAt, dueAt) }

// hasReached reports whether it is dueAt yet, and otherwise asks for a tick then.
func (c *copier) hasReached(dueAt time.Time) bool {
	if c.now.Before(dueAt) {
		c.wakeAt(dueAt)
		return false
	}
	return true
}

// visitCall sends call to each member that should have it by now.
func (c *copier) visitCall(call *Call) {
	for _, a := range call.attempts {
		if a.window != nil && c.router.isLost(a) {
			a.releaseSlot()
		}
	}
	if slices.ContainsFunc(call.attempts, func(a *Attempt) bool { return a.isAnswered && !a.isFinished }) {
		return
	}
	firstCopyCount, firstRoundCount := 0, 0
	for _, next := range c.candidates {
		e, earlier := next.endpoint, call.findAttempt(next.endpoint)
		isRetry := e.isInBacklog(call, c.now)
		if !isRetry && next.backoff != nil && !c.hasReached(next.backoff.endsAt) {
			continue
		}
		notBefore := call.startedAt.Add(wholePoolAge)
		if firstCopyCount < firstCopyCandidateCount && !call.hasTriedSite(e.member.Site) && !call.hasPromisingCopy(c.now) {
			firstCopyCount++
			notBefore = call.startedAt.Add(max(c.router.getLateAge(), minCopyAge))
		}
		isInFirstRound := firstRoundCount < firstRoundSize
		if earlier == nil || earlier != call.attempts[0] && !earlier.isFinished {
			firstRoundCount++
		}
		if earlier != nil {
			repeatAt := earlier.getRepeatTime()
			if earlier.isShed && earlier.isFinished && !isRetry { // the member's backoff paces it, and one of its own would let newer calls take the principal's share
				repeatAt = earlier.sentAt.Add(minRefusalBackoff)
			}
			notBefore = selectLaterTime(notBefore, repeatAt)
			if earlier.claimed.Claim != ClaimNothing || !earlier.isFinished && (!c.router.isLost(earlier) || !c.isOverdue(e, earlier.sentAt.Add(maxBackoff), notBefore)) {
				continue
			}
		}
		if isRetry {
			c.sendRetry(call, e, notBefore)
		} else {
			c.sendCopy(call, e, notBefore, isInFirstRound)
		}
	}
}

// hasPromisingCopy reports that a copy of the call is running at a member that is not suspect.
func (c *Call) hasPromisingCopy(now time.Time) bool {
	return len(c.attempts) > 1 && slices.ContainsFunc(c.attempts[1:], func(a *Attempt) bool { return !a.isFinished && !a.endpoint.isSuspect(now) })
}

// isOverdue reports whether a request that reached an honest member at sentAt would have been committed, by the reports of e.
// Otherwise it queries e, as soon as the answer may show that and arrive no sooner than notBefore.
func (c *copier) isOverdue(e *Endpoint, sentAt, notBefore time.Time) bool {
	r, p := c.router, &e.stream.report
	sentAt = sentAt.Add(r.getOwnHoldTime())
	switch {
	case p.receivedAt.IsZero():
		return c.hasReached(sentAt.Add(addTolerance(r.usualLatency)))
	case sentAt.Before(p.horizon):
		return true
	case p.isStalled: // the member reports the end, if there is one
		notBefore = selectLaterTime(notBefore, p.receivedAt.Add(max(maxBackoff, p.delay)))
	}
	roundTrip := r.getRoundTrip(e.member.Site)
	expectedDelay := r.getExpectedDelay(e, c.now)
	queryAt := sentAt.Add(addTolerance(expectedDelay) - roundTrip/2 + minTickPause)
	if expectedDelay > maxTrustedDelay && !p.isStalled {
		queryAt = selectEarlierTime(queryAt, selectLaterTime(sentAt.Add(addTolerance(maxTrustedDelay)), p.getExpiry()))
	}
	c.wakeAt(r.queryLoad(e, selectLaterTime(queryAt, notBefore.Add(-roundTrip)), c.now))
	return false
}

// getArrivalTime returns the time at which the answer to call would be back, if the council took no time.
func (r *Router) getArrivalTime(call *Call) time.Time {
	if len(call.attempts) == 0 {
		return call.startedAt
	}
	return call.startedAt.Add(r.getRoundTrip(call.attempts[0].endpoint.member.Site))
}

// sendCopy sends a call that other members withhold, or have refused without reason.
func (c *copier) sendCopy(call *Call, e *Endpoint, notBefore time.Time, isInFirstRound bool) {
	r, p := c.router, &e.stream.report
	isFirstCopy := notBefore.Before(call.startedAt.Add(wholePoolAge))
	window := &e.copies
	if c.now.Sub(call.startedAt) < wholePoolAge {
		window = &e.firstCopies
	}
	if !window.hasRoom(call.principal, r.getMinCopyCount(e, c.now), c.now) {
		if c.hasReached(call.startedAt.Add(wholePoolAge)) && c.mayExceedWindow(call, e) && c.hasTimedOut(call, e) && c.hasReached(notBefore) {
			e.timedOutCopies.admit(c.sendAttempt(call, e), c.now)
		}
		return
	}
	isUnreported := isFirstCopy && window == &e.firstCopies && len(call.attempts) == 1 && !call.wasShed() && r.allowsUnreportedCopy(e, c.now)
	isUnheld := call.countRunning() == 0 && p.receivedAt.After(call.startedAt)
	isDue := isUnreported || isUnheld || c.hasTimedOut(call, e) || c.isRoundDue(call, e, notBefore, isInFirstRound)
	if !isDue || !c.hasReached(notBefore) {
		return
	}
	if isUnreported {
		r.unreportedCopyAt = selectLaterTime(r.unreportedCopyAt, c.now.Add(-unreportedCopyInterval-1)).Add(unreportedCopyInterval)
		r.suspect(call.attempts[0].endpoint, c.now)
	}
	window.admit(c.sendAttempt(call, e), c.now)
}

// mayExceedWindow lets the calls of a gateway meet their timeout, which a window that doubles from maxInitialCopyCount would miss.
// It excludes a flood that e refuses, a recent overload of e, and a client that is cut off from the quorum, whose backlog no copy serves.
func (c *copier) mayExceedWindow(call *Call, e *Endpoint) bool {
	return call.startedAt.Sub(c.router.servedSentAt) < waitBound && !e.hasRefused(call.principal, c.now) &&
		c.now.Sub(e.overloadedAt) >= scoreMemory && e.timedOutCopies.hasRoom(call.principal, maxTimedOutCopyCount, c.now)
}

// getCopyTimeout returns the age at which e gets a call whoever else holds it. On a slow council that is the last age at which a copy meets waitBound.
func (r *Router) getCopyTimeout(e *Endpoint, now time.Time) time.Duration {
	// The reported delay is that of the council's slowest request, which beside floods is several times the usual one.
	delay := r.getExpectedDelay(e, now)
	lastAge := waitBound - min(delay, cmp.Or(r.usualLatency, delay)) - r.getRoundTrip(e.member.Site) - minCopyAge
	return min(max(lastAge, wholePoolAge), maxCopyTimeout)
}

// hasTimedOut reports that call has reached its timeout at e. The timer does not run while e itself reports a stall or an overload,
// in which the pool's copies of every call would only lengthen the queue. A client that is short of CPU learns that from a query first.
func (c *copier) hasTimedOut(call *Call, e *Endpoint) bool {
	r, p := c.router, &e.stream.report
	if call.isUrgent && !p.isStalled { // members admit it in an overload
		return c.hasReached(call.startedAt.Add(min(r.getCopyTimeout(e, c.now), urgentCopyAge)))
	}
	if p.isCongested() || r.getExpectedDelay(e, c.now) >= waitBound {
		return false
	}
	startedAt := selectLaterTime(call.startedAt, selectLaterTime(p.stallEndedAt, e.overloadedAt.Add(overloadHoldTime)))
	timeoutAt := startedAt.Add(r.getCopyTimeout(e, c.now) + r.GetOwnDelay())
	if !p.receivedAt.IsZero() && p.observedAt.Before(timeoutAt.Add(-wholePoolAge)) {
		c.wakeAt(r.queryLoad(e, timeoutAt.Add(-r.getRoundTrip(e.member.Site)-minTolerance), c.now))
		return false
	}
	return c.hasReached(timeoutAt)
}

// isRoundDue reports that call is overdue at e. Outside the first round on a slow council, the copies of that round must be
// overdue too. Otherwise the calls that ten members withhold would triple the council's load.
func (c *copier) isRoundDue(call *Call, e *Endpoint, notBefore time.Time, isInFirstRound bool) bool {
	r := c.router
	sentAt := r.addQueueTime(e, r.getArrivalTime(call))
	if !c.isOverdue(e, sentAt, notBefore) || !c.hasReached(notBefore) {
		return false
	}
	call.overdueAt = selectEarlierTime(call.overdueAt, c.now)
	delay := r.getExpectedDelay(e, c.now)
	if isInFirstRound || call.isUrgent || delay < timelyLatency && c.now.Sub(call.startedAt) < waitBound {
		return true
	}
	return c.isOverdue(e, selectLaterTime(call.overdueAt, sentAt.Add(addTolerance(delay))), c.now)
}

// allowsUnreportedCopy reports that the client has few calls, and one of two tokens, each of which returns after unreportedCopyInterval.
func (r *Router) allowsUnreportedCopy(e *Endpoint, now time.Time) bool {
	return r.callRate.countRecent(now) < busyClientCallCount && r.unreportedCopyAt.Before(now) && !e.stream.report.isCongested()
}

func (c *copier) sendAttempt(call *Call, e *Endpoint) *Attempt {
	r := c.router
	c.hasCopied = true
	if pending := e.findBackoff(call.principal, c.now); pending != nil {
		pending.start(c.now)
	}
	a := r.sendAttempt(call, e, c.now)
	a.expectedLatency = max(addTolerance(e.stream.report.delay)+r.getRoundTrip(e.member.Site), timelyLatency)
	return a
}

// isLost reports that the council has served a submission that was sent much later than a.
func (r *Router) isLost(a *Attempt) bool { return r.servedSentAt.Sub(a.sentAt) >= maxBackoff }
