package failover

import (
	"slices"
	"time"
)

// expireAttempts forgets finished attempts, so that their members can be asked again.
func (r *Router) expireAttempts(call *Call, now time.Time) {
	if call.countRunning() == len(call.attempts) {
		return
	}
	// If every member has been asked without a result, the call starts over, unless it is about to reach an agreement.
	canAgree := call.agreedCount > 0 && call.agreedCount+call.countRunning()-r.countStuckAttempts(call, now) >= r.countRequiredClaims(call)
	isExhausted := !canAgree && now.Sub(r.pool.startedAt) >= minHedgeDelay && r.chooseUnfrozenEndpoint(call, now) == nil
	if isExhausted {
		call.agreedCount, call.agreedClaim = 0, ClaimNothing
		call.keepAbsenceClaims()
	}
	call.attempts = slices.DeleteFunc(call.attempts, func(a *Attempt) bool {
		isTemporaryFailure := a.err != nil && a.claim == ClaimNothing
		return a.isFinished && isExhausted || isTemporaryFailure && now.Sub(a.sentAt) >= maxRetryDelay
	})
}

// keepAbsenceClaims lets the answers of a read count after it starts over. Each shows that its member lacked the
// entry after the read began. Without them, members that are slow enough to seem frozen would never complete a quorum.
func (c *Call) keepAbsenceClaims() {
	if c.isSubmission() {
		return
	}
	for _, a := range c.attempts {
		if a.isFinished && a.claim.NeedsQuorum() {
			c.earlierAttempts = slices.DeleteFunc(c.earlierAttempts, func(earlier *Attempt) bool { return earlier.endpoint == a.endpoint })
			c.earlierAttempts = append(c.earlierAttempts, a)
		}
	}
}

func (r *Router) chooseUnfrozenEndpoint(call *Call, now time.Time) *Endpoint {
	if e := r.chooseEndpoint(call, now); e != nil && !e.isFrozen {
		return e
	}
	return nil
}

// countStuckAttempts returns how many attempts the call must not depend on: those at frozen members, and up to f of
// a read, since f members may withhold it. An overdue attempt counts twice, so that three rounds get past ten such members.
func (r *Router) countStuckAttempts(call *Call, now time.Time) int {
	frozenCount, overdueCount := 0, 0
	for _, a := range call.attempts {
		switch {
		case a.isAnswered:
		case a.endpoint.isFrozen:
			frozenCount++
		case !call.isSubmission() && r.isReadOverdue(a, now):
			overdueCount = min(overdueCount+2, r.membership.FaultLimit())
		}
	}
	return frozenCount + overdueCount
}

// isReadOverdue reports whether a has run for a round, in which its member has answered
// no read, or other members have answered this one.
func (r *Router) isReadOverdue(a *Attempt, now time.Time) bool {
	interval := r.getRoundInterval(a.call, now)
	return now.Sub(a.sentAt) >= interval && (a.call.agreedCount > 0 || now.Sub(a.endpoint.readAt) >= interval)
}

// replaceStuckAttempts sends copies, whatever the budget, until neededCount running attempts
// are not stuck. It reports false if it has found no member for one.
func (r *Router) replaceStuckAttempts(call *Call, neededCount int, now time.Time) bool {
	if call.wasShed() && !call.lastSentAt.After(call.shedAt) {
		return true // the budget paces the attempt after a refusal
	}
	stuckCount := r.countStuckAttempts(call, now)
	for range min(stuckCount, neededCount-call.countRunning()+stuckCount) {
		if !r.sendAttemptTo(call, r.chooseUnfrozenEndpoint(call, now), now) {
			return false
		}
	}
	return true
}
