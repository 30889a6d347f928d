package failover

import (
	"container/list"
	"slices"
	"time"
)

// Call is one submission or read on its way to a result. It must not be copied once it is in use.
type Call struct {
	// principal is empty for a read.
	principal string
	plan      ReadPlan
	startedAt time.Time
	refusedAt time.Time // since when a submission may lack only the refusals of silent members
	// deadline is zero if the call has none.
	deadline time.Time
	caller   Caller
	// tag identifies a submission on its streams, and size is that of its request. Both are zero for a read.
	tag  uint64
	size int

	// attempts has at most one element for each member, in the order of their first sending.
	attempts []*Attempt
	// agreedCount is the size of the largest group of equal claims, and agreedClaim is its claim.
	agreedCount int
	agreedClaim Claim
	// isUrgent reports that members admit the request also in an overload.
	isUrgent   bool
	lastSentAt time.Time
	// overdueAt is the first time at which a report showed the call to be overdue, or zero.
	overdueAt time.Time
	// shedAt is the time of the call's last refusal for overload, or zero.
	shedAt time.Time
	// firstRetriedAt and lastRetriedAt are zero until the call has been sent as a retry.
	firstRetriedAt, lastRetriedAt time.Time
	// replayAt is the time from which the call is retried after an outage, or zero.
	replayAt time.Time

	// timelyElement is set while the call is in Router.timelyCalls, and queueElement while it is in a fairQueue.
	timelyElement, queueElement *list.Element
	// hasWaited reports that the call found the window full.
	hasSlot, hasWaited bool
	// growthFactor is that of computeGrowthFactor once a submission has succeeded, and zero until then.
	growthFactor float64
}

// Attempt is a call at one member.
type Attempt struct {
	listLinks
	call     *Call
	endpoint *Endpoint
	sentAt   time.Time
	// wasReady reports that the attempt did not wait for a handshake.
	wasReady bool
	// repeatCount counts the times that the member was asked again.
	repeatCount int
	// window is the copyWindow in which the attempt has a slot, or nil.
	window *copyWindow
	// expectedLatency is the time within which a copy should succeed, by its member's report.
	expectedLatency time.Duration
	// isLoneRetry reports a retry that was sent while no member held a queue of them.
	isLoneRetry bool

	// isAnswered is set by the member's answer, and isFinished once the call has verified that. A repetition clears both.
	isAnswered, isFinished bool
	// claimed is the member's last answer that made a claim.
	claimed Answer
	// err is the error of its last answer, and isShed reports that as a submission's refusal for overload.
	err    error
	isShed bool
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

// NewSubmission returns the call for a request of size bytes, whose age counts from startedAt.
// The tags of a Router's submissions count from 1.
func NewSubmission(caller Caller, principal string, tag uint64, size int, startedAt time.Time) Call {
	return Call{caller: caller, principal: principal, tag: tag, size: size, startedAt: startedAt}
}

// NewRead returns the call for a read.
func NewRead(caller Caller, plan ReadPlan, startedAt time.Time) Call {
	return Call{caller: caller, plan: plan, startedAt: startedAt}
}

// SetDeadline saves the submissions that could not succeed by deadline.
func (c *Call) SetDeadline(deadline time.Time) { c.deadline = deadline }

// MarkUrgent has the call copied also in an overload.
func (c *Call) MarkUrgent() { c.isUrgent = true }

// GetTag returns the tag of a submission.
func (c *Call) GetTag() uint64 { return c.tag }

// GetCaller returns the driver's part of the call.
func (c *Call) GetCaller() Caller { return c.caller }

// GetStartTime returns the time from which the call's age counts. A wait for the Window moves it.
func (c *Call) GetStartTime() time.Time { return c.startedAt }

// HasReachedMember reports whether an attempt has gone to a member that was connected.
func (c *Call) HasReachedMember() bool {
	return slices.ContainsFunc(c.attempts, func(a *Attempt) bool { return a.wasReady })
}

// GetCall returns the call of a.
func (a *Attempt) GetCall() *Call { return a.call }

// GetEndpoint returns the member of a.
func (a *Attempt) GetEndpoint() *Endpoint { return a.endpoint }

func (c *Call) isSubmission() bool { return c.tag != 0 }

func (c *Call) wasShed() bool { return !c.shedAt.IsZero() }

// isBacklog reports an ordinary submission that only an outage can have kept waiting. Many clients have such calls at its end.
func (c *Call) isBacklog(now time.Time) bool {
	return c.isSubmission() && !c.isUrgent && c.agreedCount == 0 && len(c.attempts) > 0 && now.Sub(c.startedAt) >= backlogAge
}

// isDueWithin reports that the call's deadline is less than duration away.
func (c *Call) isDueWithin(duration time.Duration, now time.Time) bool {
	return !c.deadline.IsZero() && c.deadline.Sub(now) < duration
}

func (c *Call) isActive() bool { return c.timelyElement != nil || c.queueElement != nil }

func (c *Call) needsAgreement() bool { return c.plan.NeedsAgreement || c.agreedCount > 0 }

func (c *Call) findAttempt(e *Endpoint) *Attempt {
	for _, a := range c.attempts {
		if a.endpoint == e {
			return a
		}
	}
	return nil
}

// countRunning does not count attempts at frozen members.
func (c *Call) countRunning() (count int) {
	for _, a := range c.attempts {
		if !a.isFinished && !a.endpoint.isFrozen {
			count++
		}
	}
	return count
}

func (c *Call) hasTriedSite(site string) bool {
	return slices.ContainsFunc(c.attempts, func(a *Attempt) bool { return a.endpoint.member.Site == site })
}

// StartCall sends the first attempts.
func (r *Router) StartCall(call *Call, now time.Time) {
	r.callRate.addCalls(1, now)
	call.timelyElement = r.timelyCalls.PushBack(call)
	if call.needsAgreement() {
		r.MarkWarm()
	}
	r.MaintainPool(now)
	r.rankMembers(now)
	r.routeCall(call, now)
	r.scheduleTick(call.startedAt.Add(r.getLateAge()), now)
}

// sendAttempt sends call to e, or sends it there again.
func (r *Router) sendAttempt(call *Call, e *Endpoint, now time.Time) *Attempt {
	if !e.hasAttempts() {
		e.waitingSince = now
	}
	a := call.findAttempt(e)
	if a == nil {
		a = &Attempt{call: call, endpoint: e}
		call.attempts = append(call.attempts, a)
	} else {
		a.repeatCount++
		a.isAnswered, a.isFinished = false, false
		a.releaseSlot()
	}
	a.sentAt, a.wasReady, call.lastSentAt = now, e.IsReady(), now
	if call.isSubmission() {
		r.openStream(e, now)
		r.enqueue(e.stream, a, now)
	} else {
		e.reads.add(a)
		call.caller.StartRead(a)
	}
	return a
}

// StopCopies sends call to no further member.
func (r *Router) StopCopies(call *Call) {
	if call.timelyElement != nil {
		r.timelyCalls.Remove(call.timelyElement)
		call.timelyElement = nil
	}
	r.lateCalls.remove(call)
}

// FinishCall releases what the call holds, except its slot in the Window.
func (r *Router) FinishCall(call *Call, now time.Time) {
	r.StopCopies(call)
	for _, a := range call.attempts {
		if s := a.endpoint.stream; s != nil && call.isSubmission() {
			s.removeAttempt(call.tag)
		}
		if a.releaseSlot() {
			r.scheduleTick(now, now)
		}
	}
	if !r.hasCalls() {
		r.stopTicks()
	}
}
