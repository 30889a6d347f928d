package failover

import (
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
	// backlogAge is the bound under ten Byzantine leaders. An older call is a retry, and so yields to new ones.
	backlogAge = 5 * time.Second
	// unreportedCopyInterval separates the first copies that go without a report, which saves a client with few calls the wait for one.
	unreportedCopyInterval = 6 * time.Second
	// urgentCopyAge is the age at which an urgent request goes to the pool in an overload.
	urgentCopyAge = 500 * time.Millisecond
	// A report that has expired postpones the next query by at most maxTrustedDelay, since the council may have recovered.
	maxTrustedDelay = 400 * time.Millisecond
	// refusalPause is the time after a refusal for overload in which a member gets no retry of that principal.
	refusalPause = 2 * timelyLatency
)

// candidate is a member as a target for the late submissions of one principal.
type candidate struct {
	endpoint *Endpoint
	// refusedAt is the time of its last refusal of the principal for overload, or zero.
	refusedAt time.Time
}

// copier sends the late submissions of one principal to the members whose reports show them to be overdue.
// A faulty member's report brings copies only to itself, and withholds none from the honest member of the pool.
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
			c.candidates = append(c.candidates, candidate{e, e.refusedAt[principal]})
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
		e := next.endpoint
		notBefore := call.startedAt.Add(wholePoolAge)
		if firstCopyCount < firstCopyCandidateCount && !call.hasTriedSite(e.member.Site) && !call.hasPromisingCopy(c.now) {
			// A member that refused in a past overload gets no first copy, so the next candidate is queried instead.
			if call.wasShed() || !next.needsRetryWindow(call, c.now) || !c.router.timelyAt.After(next.refusedAt) {
				firstCopyCount++
			}
			notBefore = call.startedAt.Add(max(c.router.getLateAge(), minCopyAge))
		}
		earlier := call.findAttempt(e)
		isInFirstRound := firstRoundCount < firstRoundSize
		if earlier == nil || earlier != call.attempts[0] && !earlier.isFinished {
			firstRoundCount++
		}
		if earlier != nil {
			notBefore = selectLaterTime(notBefore, earlier.getRepeatTime())
			if earlier.claimed.Claim != ClaimNothing || !earlier.isFinished && (!c.router.isLost(earlier) || !c.isOverdue(e, earlier.sentAt.Add(maxBackoff), notBefore)) {
				continue
			}
		}
		if next.needsRetryWindow(call, c.now) {
			c.sendRetry(call, next, notBefore)
		} else {
			c.sendCopy(call, e, notBefore, isInFirstRound)
		}
	}
}

// hasPromisingCopy reports that a copy of the call is running at a member that is not suspect.
func (c *Call) hasPromisingCopy(now time.Time) bool {
	return len(c.attempts) > 1 && slices.ContainsFunc(c.attempts[1:], func(a *Attempt) bool { return !a.isFinished && !a.endpoint.isSuspect(now) })
}

// needsRetryWindow reports that the member may have no capacity for call, which is then no withheld call but part of a backlog.
func (next candidate) needsRetryWindow(call *Call, now time.Time) bool {
	e := next.endpoint
	if call.isBacklog(now) || e.outage.hasDelayed(call) || now.Sub(next.refusedAt) < scoreMemory || call.wasShed() && now.Sub(call.startedAt) >= maxBackoff {
		return true
	}
	// A client's first submission is no backlog, so a member whose overload has ended may get it at once.
	return call.wasShed() && !call.isUrgent && (e.isOverloaded() || e.overloadedAt.After(call.startedAt) && call.tag > 1)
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
		c.hasReached(call.startedAt.Add(wholePoolAge))
		return
	}
	isUnreported := isFirstCopy && window == &e.firstCopies && len(call.attempts) == 1 && !call.wasShed() && r.allowsUnreportedCopy(e, c.now)
	isUnheld := call.countRunning() == 0 && p.receivedAt.After(call.startedAt)
	if call.isUrgent && p.isOverloaded { // the report does not cover it
		isUnheld, notBefore = true, selectLaterTime(notBefore, call.startedAt.Add(urgentCopyAge))
	}
	sentAt := r.addQueueTime(e, r.getArrivalTime(call))
	if !isUnreported && !isUnheld && !c.isOverdue(e, sentAt, notBefore) || !c.hasReached(notBefore) {
		return
	}
	if !isUnreported && !isUnheld && !c.isRoundDue(call, e, sentAt, isInFirstRound) {
		return
	}
	if isUnreported {
		r.unreportedCopyAt = selectLaterTime(r.unreportedCopyAt, c.now.Add(-unreportedCopyInterval-1)).Add(unreportedCopyInterval)
		r.suspect(call.attempts[0].endpoint, c.now)
	}
	window.admit(c.sendAttempt(call, e), c.now)
}

// isRoundDue takes a call from sentAt that is overdue at e. Outside the first round, e gets it once the copies of that round are overdue too,
// or at the last time at which a copy still meets waitBound. Otherwise the calls that ten members withhold would triple the council's load.
func (c *copier) isRoundDue(call *Call, e *Endpoint, sentAt time.Time, isInFirstRound bool) bool {
	call.overdueAt = selectEarlierTime(call.overdueAt, c.now)
	if isInFirstRound || call.isUrgent {
		return true
	}
	delay := c.router.getExpectedDelay(e, c.now)
	if lastAt := call.startedAt.Add(waitBound - delay); c.now.Before(lastAt) && (delay < timelyLatency || c.hasReached(lastAt.Add(-wholePoolAge))) {
		return true
	}
	return c.isOverdue(e, selectLaterTime(call.overdueAt, sentAt.Add(addTolerance(delay))), c.now)
}

// allowsUnreportedCopy reports that the client has few calls, and one of two tokens, each of which returns after unreportedCopyInterval.
func (r *Router) allowsUnreportedCopy(e *Endpoint, now time.Time) bool {
	return r.callRate.countRecent(now) < busyClientCallCount && r.unreportedCopyAt.Before(now) && !e.stream.report.isCongested()
}

// sendRetry sends a call of a backlog, to one member at a time.
func (c *copier) sendRetry(call *Call, next candidate, notBefore time.Time) {
	r, e := c.router, next.endpoint
	window := &e.retries
	// A call that would time out wastes capacity only in an overload. Otherwise usualLatency may be the length of a past outage.
	expectedLatency := r.getTargetLatency()
	if e.isOverloaded() {
		expectedLatency = max(expectedLatency, r.usualLatency)
	}
	if call.isDueWithin(expectedLatency+timelyLatency, c.now) {
		return
	}
	notBefore = selectLaterTime(notBefore, next.refusedAt.Add(refusalPause))
	if c.now.Before(call.replayAt) && (call.isBacklog(c.now) || e.outage.hasDelayed(call)) && !call.isDueWithin(call.replayAt.Sub(c.now)+maxBackoff, c.now) {
		notBefore = selectLaterTime(notBefore, call.replayAt)
	}
	if call.countRunning() > 0 {
		notBefore = selectLaterTime(notBefore, call.lastSentAt.Add(maxBackoff))
	}
	isTrial := window.size < 1 || window.servedAt.Before(selectLaterTime(next.refusedAt, e.overloadedAt))
	if isTrial { // members take turns, since a faulty one may withhold every trial
		notBefore = selectLaterTime(notBefore, r.trials.getNextTrialTime())
		notBefore = selectLaterTime(notBefore, window.usedAt.Add(2*r.trials.getNextTrialTime().Sub(r.trials.trialAt)))
	} else if !window.hasRoom(call.principal, 0, c.now) {
		return
	}
	if !c.hasReached(notBefore) || call.countRunning() > 0 && !isTrial && !c.isOverdue(e, call.lastSentAt, notBefore) {
		return
	}
	if isTrial {
		r.trials = trials{c.now, r.trials.failureCount + 1}
	}
	a := c.sendAttempt(call, e)
	window.admit(a, c.now)
	a.isLoneRetry = window.size < 2 && !r.hasRetryQueue()
}

func (c *copier) sendAttempt(call *Call, e *Endpoint) *Attempt {
	r := c.router
	c.hasCopied = true
	a := r.sendAttempt(call, e, c.now)
	a.expectedLatency = max(addTolerance(e.stream.report.delay)+r.getRoundTrip(e.member.Site), timelyLatency)
	return a
}

// isLost reports that the council has served a submission that was sent much later than a.
func (r *Router) isLost(a *Attempt) bool { return r.servedSentAt.Sub(a.sentAt) >= maxBackoff }
