package failover

import (
	"cmp"
	"slices"
	"time"
)

const (
	// readTimeout is the time after which a read is overdue. It allows for a handshake, since a read may go beyond the pool.
	readTimeout = 2 * timelyLatency
	// withheldReadFactor is the multiple of the timeout after which a read is overdue even at a member that answers others.
	withheldReadFactor = 3
)

// routeCall keeps as many attempts running as call needs answers, at members that it has not tried, or else again at
// those that it has. It returns the time at which that number may change, or zero.
func (r *Router) routeCall(call *Call, now time.Time) (dueAt time.Time) {
	if call.isBacklog(now) || call.isWaitingForInvitation(r.membership.FaultLimit()) {
		return time.Time{}
	}
	missingCount, dueAt := r.countMissingAttempts(call, now)
	if !call.isSubmission() || call.mayLackOnlyWithheldClaims(r.membership.FaultLimit()) {
		if call.isSubmission() && call.refusedAt.IsZero() {
			call.refusedAt = now
		}
		if unaskedCount, timeoutAt := r.countUnaskedMembers(call); now.Before(timeoutAt) {
			dueAt = selectEarlierTime(dueAt, timeoutAt)
		} else {
			missingCount = max(missingCount, unaskedCount)
		}
	}
	for ; missingCount > 0 && !r.isClosed; missingCount-- {
		if e := r.chooseEndpoint(call, now); e != nil {
			r.sendAttempt(call, e, now)
		} else if call.hasConflictingClaims() && r.repeatAllAttempts(call, now) {
			break
		} else if call.hasConflictingClaims() || !r.repeatAttempt(call, now) {
			r.unroutedAt = now
			return selectEarlierTime(dueAt, now.Add(timelyLatency))
		}
	}
	return dueAt
}

// mayLackOnlyWithheldClaims reports that faultLimit silent members can be all that keeps a refused submission from ending.
// A quorum that is asked has more honest members than that, so false claims alone never take a call beyond a quorum.
func (c *Call) mayLackOnlyWithheldClaims(faultLimit int) bool {
	return c.agreedCount > faultLimit || c.agreedCount > 0 && !c.agreedClaim.NeedsQuorum()
}

// countUnaskedMembers returns how many more members a read or a refused submission needs to have its answers whatever f of them do, and the time from which it asks them.
// Faulty members could otherwise fail it one after another, each just before its attempt is overdue. A read of one member may be long, and gets more time.
func (r *Router) countUnaskedMembers(call *Call) (count int, timeoutAt time.Time) {
	count, timeout := 1, withheldReadFactor*(max(call.plan.HedgeDelay, readTimeout)+r.GetOwnDelay())
	if call.needsAgreement() {
		count = r.countRequiredClaims(call)
	} else {
		timeout *= withheldReadFactor
	}
	startedAt := call.startedAt
	if call.isSubmission() { // honest members can delay a refusal until it is final
		startedAt = call.refusedAt
	}
	return min(count+r.membership.FaultLimit(), len(r.endpoints)) - len(call.attempts), startedAt.Add(timeout)
}

// isWaitingForInvitation reports that a member has refused the call for overload, and no later attempt has got a claim.
// Moving it to the next member would take a flood through the whole council. A call with a claim may need
// members outside the pool, which invite nothing, so it waits only once more than faultLimit have refused it.
func (c *Call) isWaitingForInvitation(faultLimit int) bool {
	if !c.wasShed() || c.agreedCount > 0 && c.countShedAttempts() <= faultLimit {
		return false
	}
	return !slices.ContainsFunc(c.attempts, func(a *Attempt) bool { return a.claimed.Claim != ClaimNothing && !a.sentAt.Before(c.shedAt) })
}

func (c *Call) countShedAttempts() (count int) {
	for _, a := range c.attempts {
		if a.isShed {
			count++
		}
	}
	return count
}

// countMissingAttempts does not depend on attempts at frozen members, nor on up to f overdue ones of a read,
// since f members may withhold it. An overdue attempt counts twice, so that three rounds get past ten such members.
// It counts once if the loss of one site explains all of them, which must not send a thousand clients to twice the members that they need.
func (r *Router) countMissingAttempts(call *Call, now time.Time) (missingCount int, dueAt time.Time) {
	missingCount = 1
	if call.needsAgreement() {
		// Only an answer ends a call, so it needs one more even if a membership change has lowered the required number.
		missingCount = max(r.countRequiredClaims(call)-call.agreedCount, 1)
	}
	overdueCount, overdueSite, hasSeveralSites := 0, "", false
	for _, a := range call.attempts {
		if a.isFinished || !a.isAnswered && a.endpoint.isFrozen {
			continue
		}
		missingCount--
		if call.isSubmission() || a.isAnswered {
			continue
		}
		if overdueAt := a.getOverdueTime().Add(r.GetOwnDelay()); now.Before(overdueAt) {
			dueAt = selectEarlierTime(dueAt, overdueAt)
		} else {
			hasSeveralSites = hasSeveralSites || overdueCount > 0 && overdueSite != a.endpoint.member.Site
			overdueCount, overdueSite = overdueCount+1, a.endpoint.member.Site
		}
	}
	if overdueCount > 0 && (overdueCount == 1 || hasSeveralSites || !call.isSiteSilent(overdueSite, now)) {
		overdueCount *= 2
	}
	return missingCount + min(overdueCount, r.membership.FaultLimit()), dueAt
}

// isSiteSilent reports that an attempt at site is overdue or frozen, and that no member there has answered the call.
func (c *Call) isSiteSilent(site string, now time.Time) (isSilent bool) {
	for _, a := range c.attempts {
		switch {
		case a.endpoint.member.Site != site:
		case a.isAnswered:
			return false
		case a.endpoint.isFrozen || !now.Before(a.getOverdueTime()):
			isSilent = true
		}
	}
	return isSilent
}

// getOverdueTime allows a read more time while its member answers other reads, and no other member has answered this one.
func (a *Attempt) getOverdueTime() time.Time {
	timeout := max(a.call.plan.HedgeDelay, readTimeout)
	if a.call.agreedCount > 0 {
		return a.sentAt.Add(timeout)
	}
	return selectEarlierTime(selectLaterTime(a.sentAt, a.endpoint.readAt).Add(timeout), a.sentAt.Add(withheldReadFactor*timeout))
}

// countRequiredClaims returns the size at which the largest group of equal claims ends call.
func (r *Router) countRequiredClaims(call *Call) int {
	return r.countRequiredMembers(call.agreedClaim.NeedsQuorum() || call.plan.ExpectsAbsence && call.agreedCount == 0)
}

// countRequiredMembers can exceed the length of Config.Members, since fewer than a quorum can all be out of date.
func (r *Router) countRequiredMembers(needsQuorum bool) int {
	if needsQuorum {
		return r.membership.QuorumSize()
	}
	return r.CountRequiredAgreement()
}

// canAsk reports whether e may take an attempt now.
func (r *Router) canAsk(e *Endpoint, now time.Time) bool {
	return !e.isFrozen && (e.stream != nil || !now.Before(e.retryAt)) && !r.isAwaitingDistance(e, now)
}

// chooseEndpoint returns the best member that call has not tried, or nil.
func (r *Router) chooseEndpoint(call *Call, now time.Time) (best *Endpoint) {
	if e := r.findUntestedMember(now); e != nil && call.isSubmission() && len(call.attempts) == 0 {
		return e
	}
	if e := r.preferred; e != nil && e.stream != nil && call.findAttempt(e) == nil && r.canAsk(e, now) {
		return e
	}
	var bestRank int
	var bestScore time.Duration
	for _, e := range r.endpoints {
		if !r.canAsk(e, now) || call.findAttempt(e) != nil {
			continue
		}
		rank, score := 0, r.computeScore(e, now)
		switch {
		case call.needsAgreement(): // the pool, and then the nearest members
			if !call.isSubmission() && !e.IsReady() && now.Sub(e.readAt) < IdleTimeout {
				score -= timelyLatency // it needs no handshake
			}
			if !e.IsReady() || now.Before(e.getPenaltyEnd()) {
				rank = 1
			}
			if call.agreedCount > 0 && !call.isSubmission() && call.isSiteSilent(e.member.Site, now) {
				rank = 2
			}
		case !e.isPooled && !e.IsReady():
			if call.isSubmission() {
				continue
			}
			rank = 1
		case call.hasTriedSite(e.member.Site):
			score += timelyLatency
		}
		if best == nil || cmp.Or(cmp.Compare(rank, bestRank), cmp.Compare(score, bestScore)) < 0 {
			best, bestRank, bestScore = e, rank, score
		}
	}
	return best
}

// repeatAttempt asks again the member whose answer is oldest, within its window for repetitions. It reports false if none is due.
func (r *Router) repeatAttempt(call *Call, now time.Time) bool {
	var oldest *Attempt
	for _, a := range call.attempts {
		isDue := r.canRepeat(a, now) && !now.Before(a.getRepeatTime())
		if isDue && (oldest == nil || a.sentAt.Before(oldest.sentAt)) {
			oldest = a
		}
	}
	if oldest == nil {
		return false
	}
	oldest.endpoint.repeats.admit(r.sendAttempt(call, oldest.endpoint, now), now)
	return true
}

// canRepeat reports whether a has ended, and its member can take it again.
func (r *Router) canRepeat(a *Attempt, now time.Time) bool {
	e := a.endpoint
	return a.isFinished && !e.isRemoved && r.canAsk(e, now) && e.repeats.hasRoom(a.call.principal, 1, now)
}

// hasConflictingClaims reports a read to which members have given different answers.
func (c *Call) hasConflictingClaims() bool {
	isDifferent := func(a *Attempt) bool { return a.claimed.Claim != ClaimNothing && a.claimed.Claim != c.agreedClaim }
	return !c.isSubmission() && c.agreedCount > 0 && slices.ContainsFunc(c.attempts, isDifferent)
}

// repeatAllAttempts asks all members again at one moment, once all are due, and reports whether it has. If the
// state changes often, members that are asked one after another never agree, and none repeats an earlier claim.
func (r *Router) repeatAllAttempts(call *Call, now time.Time) (hasRepeated bool) {
	if slices.ContainsFunc(call.attempts, func(a *Attempt) bool { return r.canRepeat(a, now) && now.Before(a.getRepeatTime()) }) {
		return false
	}
	for r.repeatAttempt(call, now) {
		hasRepeated = true
	}
	return hasRepeated
}

// getRepeatTime returns the time from which a member that has answered may be asked again.
func (a *Attempt) getRepeatTime() time.Time {
	return a.sentAt.Add(computeBackoff(readTimeout, a.repeatCount))
}
