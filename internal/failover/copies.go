package failover

import (
	"container/list"
	"math"
	"time"
)

// maxScanLength is the number of waiting principals above which they are scanned for an eligible call only every sweepInterval.
const maxScanLength = 64

// drainBacklog sends waiting copies without tokens, paced by successes as TCP is by acknowledgments. succeeded pays for one,
// or for less if lateness, its latency over that of a timely call, exceeds 1. A retry pays for its growth factor instead.
// So retries double with each round trip, and yield to new calls once they queue at the council.
func (r *Router) drainBacklog(succeeded *Call, lateness float64, now time.Time) {
	b := &r.budget
	// Members shed by principal, and a success says nothing about a refusal that came after its submission.
	isEligible := func(next *Call, _ int) bool {
		// An honest member keeps no call while a newer one is timely, nor for maxRetryDelay while newer ones succeed.
		lead := succeeded.startedAt.Sub(next.lastSentAt)
		return next.shedAt.Before(succeeded.lastSentAt) && (next.wasShed() || lead > maxRetryDelay || lead > 0 && lateness < 1)
	}
	credit, sendCopy := 1/max(lateness, 1), func() bool { return r.sendRateLimitedCopy(isEligible, false, now) }
	if succeeded.isSubmission() && succeeded.wasShed() {
		newest := succeeded.attempts[len(succeeded.attempts)-1]
		credit = computeGrowthFactor(now.Sub(newest.sentAt)-r.getRoundTrip(newest.endpoint.member.Site), b.minLatency.getMinimum())
		// The council serves retries, so maxCopyRate does not apply, and the calls that are nearest to their timeout go first.
		sendCopy = func() bool { return r.sendWaitingCopy(isEligible, findOldestShedCall, false, now) }
	}
	for b.drainCredit += credit; b.drainCredit >= 1 && sendCopy(); {
		b.drainCredit--
	}
	b.drainCredit = math.Mod(b.drainCredit, 1)
}

// RecordFailure takes a call that ends with a conflict or an agreed refusal. The
// council has served such a retry, so it pays for waiting copies as a successful one does.
func (r *Router) RecordFailure(call *Call, now time.Time) {
	if call.isSubmission() && call.wasShed() {
		r.budget.waiting.remove(call)
		r.drainBacklog(call, 1, now)
	}
}

// findOldestShedCall returns the call with the earliest refusal in one principal's waiting calls, or the first call if that was not shed.
func findOldestShedCall(calls *list.List) *Call {
	if first := getFirstCall(calls); !first.wasShed() {
		return first
	}
	element := calls.Back()
	for !getCall(element).wasShed() {
		element = element.Prev()
	}
	return getCall(element)
}

// sendHedges sends as many of the waiting copies as the tokens allow.
func (r *Router) sendHedges(now time.Time) {
	b := &r.budget
	if r.probe.getCouncilDelay(now) > 0 {
		b.tokens = min(b.tokens, baseBurst)
	}
	// A principal with a backlog leaves the others enough for a call to reach the whole pool, and
	// the hedges leave that to the next probe.
	needsProbe := r.canProbe(now) && (r.probe.getCouncilDelay(now) > 0 || r.probe.isDue && r.isBusy())
	if b.waiting.backlogs.Len() > maxScanLength && now.Sub(b.scannedAt) < sweepInterval {
		return
	}
	isEligible := func(next *Call, backlogLength int) bool {
		isReserved := backlogLength > baseBurst && now.Sub(b.sharedAt) < scoreMemory || needsProbe && !next.wasShed()
		return !isReserved || min(b.tokens, b.limiter.TokensAt(now))-1 >= baseBurst/2
	}
	for b.refill(now, 0); b.tokens >= 1 && r.sendRateLimitedCopy(isEligible, r.probe.getCouncilDelay(now) == 0, now); {
		b.tokens--
	}
	if b.tokens >= 1 {
		b.scannedAt = now
	}
}

// sendRateLimitedCopy is sendWaitingCopy for the first call of a principal, within maxCopyRate.
func (r *Router) sendRateLimitedCopy(isEligible func(next *Call, backlogLength int) bool, keepsTurn bool, now time.Time) bool {
	limiter := r.budget.limiter
	return limiter.TokensAt(now) >= 1 && r.sendWaitingCopy(isEligible, getFirstCall, keepsTurn, now) && limiter.AllowN(now, 1)
}

// sendWaitingCopy reports whether it has sent a copy of a call, which it chooses as fairQueue.pop does. With keepsTurn
// a call gets all its copies before the next of its principal gets any, which takes a few tokens to an honest member.
func (r *Router) sendWaitingCopy(isEligible func(next *Call, backlogLength int) bool, selectCall func(*list.List) *Call, keepsTurn bool, now time.Time) bool {
	b := &r.budget
	for call := b.waiting.pop(isEligible, selectCall); call != nil; call = b.waiting.pop(isEligible, selectCall) {
		if call.isParked {
			r.expireAttempts(call, now)
		}
		if call.dueHedgeCount == 0 || !r.sendAttempt(call, now) {
			call.dueHedgeCount = 0
			call.unpark()
			continue
		}
		call.dueHedgeCount--
		if call.dueHedgeCount > 0 {
			b.waiting.push(call, keepsTurn || call.wasShed())
		}
		return true
	}
	return false
}

// requestHedges makes at least count hedges of call due.
func (r *Router) requestHedges(call *Call, count int) {
	call.dueHedgeCount = max(call.dueHedgeCount, count)
	if count > 0 {
		r.budget.waiting.push(call, call.wasShed()) // the first call has the latest refusal of its principal
	}
}

// leaveSilentMembers sends a copy of a submission for free, if all its members answer nothing and none
// has shed it. In a stall, only a call's first copy is free.
func (r *Router) leaveSilentMembers(call *Call, now time.Time) bool {
	isFree := len(call.attempts) == 1 || r.probe.answeredAt.Sub(call.lastSentAt) > minHedgeDelay
	return call.isSubmission() && !call.wasShed() && isFree && r.countSilentAttempts(call, now) == len(call.attempts) && r.sendAttempt(call, now)
}
