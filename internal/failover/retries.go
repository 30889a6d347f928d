package failover

import "time"

// An overload or an outage leaves a backlog at every client at once. Its calls are retries, which the members take in turn.

const (
	// backlogAge is the bound under ten Byzantine leaders. An older call is a retry, and so yields to new ones.
	backlogAge = 5 * time.Second
	// retryTimeout is the time after which a member that reports no overload no longer waits for other members' turns.
	retryTimeout = 2500 * time.Millisecond
)

// isInBacklog reports that call is a retry at e. No other member can make it one.
func (e *Endpoint) isInBacklog(call *Call, now time.Time) bool {
	if call.isBacklog(now) || e.outage.hasDelayed(call) {
		return true
	}
	// A client's first submission is no backlog, so a member whose overload has ended may get it at once.
	return call.wasShed() && !call.isUrgent && (e.isOverloaded() || e.overloadedAt.After(call.startedAt) && call.tag > 1)
}

// getRecoveryTime returns the end of the last stall, overload or outage of e, which must have a stream.
func (e *Endpoint) getRecoveryTime() time.Time {
	return selectLaterTime(e.outage.endedAt, selectLaterTime(e.stream.report.stallEndedAt, e.overloadedAt))
}

// sendRetry sends a call of a backlog, at first to one member at a time.
func (c *copier) sendRetry(call *Call, e *Endpoint, notBefore time.Time) {
	r, window := c.router, &e.retries
	// A call that would time out wastes capacity only in an overload. Otherwise usualLatency may be the length of a past outage.
	expectedLatency := r.getTargetLatency()
	if e.isOverloaded() {
		expectedLatency = max(expectedLatency, r.usualLatency)
	}
	if call.isDueWithin(expectedLatency+timelyLatency, c.now) {
		return
	}
	if c.now.Before(call.replayAt) && (call.isBacklog(c.now) || e.outage.hasDelayed(call)) && !call.isDueWithin(call.replayAt.Sub(c.now)+maxBackoff, c.now) {
		notBefore = selectLaterTime(notBefore, call.replayAt)
	}
	heldSince := call.lastRetriedAt
	if !e.stream.report.isCongested() && c.now.Sub(selectLaterTime(selectLaterTime(call.firstRetriedAt, call.replayAt), e.getRecoveryTime())) >= retryTimeout {
		heldSince = call.firstRetriedAt
	}
	heldSince = selectLaterTime(heldSince, call.startedAt)
	if call.countRunning() > 0 {
		notBefore = selectLaterTime(notBefore, heldSince.Add(maxBackoff))
	}
	isTrial := window.size < 1 || window.servedAt.Before(e.overloadedAt)
	if isTrial {
		notBefore = selectLaterTime(notBefore, c.getTrialTime(e))
	} else if !window.hasRoom(call.principal, 0, c.now) {
		return
	}
	if !c.hasReached(notBefore) || call.countRunning() > 0 && !isTrial && !c.isOverdue(e, heldSince, notBefore) {
		return
	}
	if isTrial {
		r.trials = trials{c.now, r.trials.failureCount + 1}
	}
	call.firstRetriedAt, call.lastRetriedAt = selectEarlierTime(call.firstRetriedAt, c.now), c.now
	a := c.sendAttempt(call, e)
	window.admit(a, c.now)
	a.isLoneRetry = window.size < 2 && !r.hasRetryQueue()
}

// getTrialTime returns the time from which e may get a retry although its window is closed. Members take turns, since a faulty one may withhold every trial.
func (c *copier) getTrialTime(e *Endpoint) time.Time {
	t, usedAt := &c.router.trials, e.retries.usedAt
	trialAt := selectLaterTime(t.getNextTrialTime(), usedAt.Add(time.Duration(len(c.candidates))*t.getNextTrialTime().Sub(t.trialAt)))
	if e.isOverloaded() {
		return trialAt
	}
	return selectEarlierTime(trialAt, selectLaterTime(usedAt, e.overloadedAt).Add(retryTimeout))
}
