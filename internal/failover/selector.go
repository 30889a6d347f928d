package failover

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// lateFactor is the multiple of the usual latency after which a call is late.
	lateFactor = 1.5
	// latencyGain is the weight of one call in an average.
	latencyGain = 0.125
	// switchMargin is the hysteresis: the lead with which a member replaces the preferred one.
	switchMargin = 10 * time.Millisecond
	// scoreMemory is the time for which a measured latency, or a first penalty, counts.
	scoreMemory = 10 * time.Second
	// maxPenalty bounds a penalty, which doubles unless the last one ended that long ago.
	maxPenalty = 5 * time.Minute
)

// selector ranks the members by the expected wait for their answer. New
// calls go to the preferred member, so that they share headers and QCs.
type selector struct {
	preferred *Endpoint
	// ranking holds the members that have a stream, best first. It is valid for switchMargin from rankedAt.
	ranking      []*Endpoint
	rankedAt     time.Time
	suspectSites []string
	// baseline is the lowest recent average latency of any member, less the round trip to it.
	baseline   time.Duration
	baselineAt time.Time
	// usualLatency is a moving average over the submissions, from their last attempt and less the round trip.
	usualLatency time.Duration
	// minLatency is that of the council without a queue.
	minLatency windowedMinimum
	// timelyAt is the end of the last timely submission that needed no copy.
	timelyAt time.Time
	// servedSentAt is the latest sending of any submission that has succeeded.
	servedSentAt time.Time
	// overdueAge follows from the median of the members' delays, and horizon is the latest of theirs. Faulty
	// members can distort both, so they only rank the members, and never decide about a copy.
	overdueAge time.Duration
	horizon    time.Time
	// withheldAt is the last time at which the preferred member was found with an overdue call.
	withheldAt time.Time
	// ownLag is the lowest probeLag in the pool, and so the time for which the client itself, or every member, waits for a core. No faulty member can raise it.
	ownLag time.Duration
	// slowAt is the last time at which the median of the members' delays was at least timelyLatency.
	slowAt time.Time
	// recoveredAt is the end of the last slow period. The latency of an earlier call says nothing about its member.
	recoveredAt time.Time
	// lagProbedAt is the time of the last probe of refreshOwnLag.
	lagProbedAt time.Time
	delayBuffer []time.Duration
}

// history is what the client has seen of one member.
type history struct {
	// latency is a moving average over the timely submissions that went to the member first.
	latency    time.Duration
	measuredAt time.Time
	// penalty runs from penalizedAt.
	penalty     time.Duration
	penalizedAt time.Time
	// failedCallCount counts the calls that the member has failed from penalizedAt on.
	failedCallCount int
	// suspectedAt is the last time at which it lagged, or one of its calls needed a copy.
	suspectedAt time.Time
	// readAt is the time of the last answer to a read, whose connection stays open for IdleTimeout.
	readAt time.Time
	score  time.Duration
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// getLateAge returns the age from which the ticks visit a call. A faulty member can raise
// it only so far that the reports of the pool arrive by wholePoolAge.
func (r *Router) getLateAge() time.Duration {
	if r.usualLatency == 0 || r.preferred == nil {
		return timelyLatency
	}
	return min(scaleDuration(r.usualLatency+r.getRoundTrip(r.preferred.member.Site), lateFactor), wholePoolAge-timelyLatency/2)
}

// suspect sends new calls elsewhere, until the copies have shown whether e is at fault.
func (r *Router) suspect(e *Endpoint, now time.Time) {
	if !e.isSuspect(now) {
		r.rankedAt = time.Time{}
	}
	e.suspectedAt = now
}

// isLagging reports that e holds a submission for much longer than is usual. Sending new calls elsewhere costs no copy.
func (r *Router) isLagging(e *Endpoint, now time.Time) bool {
	oldest := e.stream.unanswered.first
	if oldest == nil {
		return false
	}
	arrivedAt := r.addQueueTime(e, oldest.sentAt.Add(r.getRoundTrip(e.member.Site)+r.getOwnHoldTime()))
	if arrivedAt.Before(r.horizon) {
		return now.Sub(arrivedAt) > r.overdueAge && now.Sub(oldest.sentAt) >= minCopyAge
	}
	return now.Sub(arrivedAt) > max(wholePoolAge, 2*r.usualLatency, 2*r.overdueAge)
}

// combineReports draws the conclusions that need the whole pool.
func (r *Router) combineReports(now time.Time) {
	delays := r.delayBuffer[:0]
	r.ownLag = 0
	for i, e := range r.ranking {
		if lag := r.getProbeLag(e, now); i == 0 || lag < r.ownLag {
			r.ownLag = lag
		}
		delays = append(delays, r.getExpectedDelay(e, now))
		r.horizon = selectLaterTime(r.horizon, e.stream.report.horizon)
	}
	slices.Sort(delays)
	if len(delays) > 0 {
		r.overdueAge, r.delayBuffer = addTolerance(delays[len(delays)/2]), delays
	}
	if r.overdueAge >= addTolerance(timelyLatency) {
		r.slowAt = now
	}
}

func (h *history) isSuspect(now time.Time) bool {
	return now.Sub(h.suspectedAt) < wholePoolAge || now.Before(h.getPenaltyEnd())
}

// computeScore returns the member's latency, plus its reported lag and what remains of its penalty. It adds
// timelyLatency for a handshake, and for a suspect at the site, which often fails as a whole.
func (r *Router) computeScore(e *Endpoint, now time.Time) time.Duration {
	score := e.latency
	if now.Sub(e.measuredAt) > scoreMemory {
		score = r.baseline + r.getRoundTrip(e.member.Site)
	}
	score += max(e.getPenaltyEnd().Sub(now), 0)
	if e.stream != nil {
		score += e.stream.report.lag
	}
	isUntested := now.Sub(r.withheldAt) < wholePoolAge && !e.measuredAt.After(r.withheldAt)
	for _, isWorse := range [...]bool{e.isSuspect(now), e.isOverloaded(), isUntested, !e.IsReady(), r.isAwaitingOwnSite(e, now), slices.Contains(r.suspectSites, e.member.Site)} {
		if isWorse {
			score += timelyLatency
		}
	}
	if e.isFrozen {
		score += 2 * maxPenalty
	}
	return score
}

// rankMembers updates the ranking and the preferred member.
func (r *Router) rankMembers(now time.Time) {
	if now.Sub(r.rankedAt) < switchMargin {
		return
	}
	r.rankedAt, r.ranking, r.suspectSites = now, r.ranking[:0], r.suspectSites[:0]
	isAnyUnpenalized := false
	for _, e := range r.endpoints {
		if e.stream == nil || !e.isPooled && !e.IsReady() {
			continue
		}
		r.ranking = append(r.ranking, e)
		isAnyUnpenalized = isAnyUnpenalized || e.isUsable() && !now.Before(e.getPenaltyEnd())
	}
	r.combineReports(now)
	for _, e := range r.ranking {
		if !isAnyUnpenalized && !e.isFrozen { // the council is at fault
			e.penalty = 0
		}
		if r.isLagging(e, now) {
			if e == r.preferred && !e.isSuspect(now) && e.stream.unanswered.first.sentAt.Before(r.horizon) {
				r.startSearch(now)
			}
			e.suspectedAt = now
		}
		if e.isFrozen || now.Sub(e.suspectedAt) < wholePoolAge || e.isSuspect(now) && r.countFailedCalls(e.member.Site, now) > 1 {
			r.suspectSites = append(r.suspectSites, e.member.Site)
		}
	}
	for _, e := range r.ranking {
		e.score = r.computeScore(e, now)
		if e == r.preferred && (r.site == "" || e.member.Site == r.site) { // a client returns to its own site for any gain
			e.score -= switchMargin
		}
	}
	slices.SortStableFunc(r.ranking, func(a, b *Endpoint) int { return cmp.Compare(a.score, b.score) })
	r.preferred = nil
	if len(r.ranking) > 0 {
		r.preferred = r.ranking[0]
	}
}

// countFailedCalls returns the calls for which the members of site have their current penalties. One call is no reason to leave a site.
func (r *Router) countFailedCalls(site string, now time.Time) (count int) {
	for _, e := range r.ranking {
		if e.member.Site == site && now.Before(e.getPenaltyEnd()) {
			count += e.failedCallCount
		}
	}
	return count
}

// startSearch takes an overdue call at the preferred member. For wholePoolAge, a member that serves a call then ranks above the others.
func (r *Router) startSearch(now time.Time) {
	if now.Sub(r.withheldAt) >= wholePoolAge {
		r.withheldAt = now
	}
}

// findUntestedMember gives each member of the pool one new submission, just after the preferred one has withheld a call.
// A busy client thus finds all the members that withhold in one round, and sends no copy for that.
func (r *Router) findUntestedMember(now time.Time) *Endpoint {
	if now.Sub(r.withheldAt) >= minCopyAge {
		return nil
	}
	for _, e := range r.ranking {
		if e.isUsable() && !e.hasAttempts() && e.waitingSince.Before(r.withheldAt) && !slices.Contains(r.suspectSites, e.member.Site) {
			return e
		}
	}
	return nil
}

// updateRanking learns from a call that has ended with a valid result. A member that
// withholds a request can still be the first to answer, so the winner gets no credit.
func (r *Router) updateRanking(call *Call, now time.Time) {
	first, last := call.attempts[0], call.attempts[len(call.attempts)-1]
	latency := now.Sub(call.lastSentAt)
	// No member is shown to be at fault unless a later attempt has succeeded promptly.
	isPrompt := !call.isSubmission() || latency <= max(r.overdueAge+r.getRoundTrip(last.endpoint.member.Site), timelyLatency)
	for _, a := range call.attempts {
		if isPrompt && r.hasFailedCall(a, now) {
			a.endpoint.penalize(now)
			r.rankedAt = time.Time{}
		}
	}
	if !call.isSubmission() {
		return
	}
	if e := last.endpoint; isPrompt && len(call.attempts) > 1 && !slices.ContainsFunc(call.attempts, func(a *Attempt) bool { return a != last && a.err == nil }) {
		e.endPenalty(now) // it has served a call that all the others had failed
	}
	r.recordCouncilLatency(max(latency-r.getRoundTrip(last.endpoint.member.Site), 1), len(call.attempts) == 1, now)
	call.growthFactor = computeGrowthFactor(now.Sub(first.sentAt)-r.getRoundTrip(first.endpoint.member.Site), r.getTargetLatency())
	r.servedSentAt = selectLaterTime(r.servedSentAt, call.lastSentAt)
	if first.wasReady && first.err == nil && !first.sentAt.Before(r.recoveredAt) && now.Sub(first.sentAt) < timelyLatency+r.getRoundTrip(first.endpoint.member.Site) {
		r.recordLatency(first.endpoint, now.Sub(first.sentAt), now)
	}
}

// hasFailedCall reports whether a was late or failed in a call that succeeded. An honest member
// can fail with a proof from just before a membership change, and in a read by lagging.
func (r *Router) hasFailedCall(a *Attempt, now time.Time) bool {
	switch {
	case a.err != nil:
		return a.wasReady && !errors.Is(a.err, certificate.ErrSupersededMembership) && (a.call.isSubmission() || a.claimed.Claim == ClaimNothing)
	case a.call.isSubmission() && r.minLatency.getMinimum() == 0 && a.call.overdueAt.IsZero():
		return false // neither an earlier call nor a report shows that the council is faster
	case a.call.isSubmission():
		// A success that follows the copies sooner than the council can serve one is that of a.
		servedBy := now.Add(-r.minLatency.getMinimum() * 3 / 4)
		return now.Sub(a.sentAt) > r.overdueAge && slices.ContainsFunc(a.call.attempts, func(later *Attempt) bool {
			return later.sentAt.Sub(a.sentAt) >= minCopyAge && !later.sentAt.After(servedBy)
		})
	}
	return !a.isFinished && now.After(a.sentAt.Add(max(a.call.plan.HedgeDelay, readTimeout)))
}

// recordCouncilLatency takes the time from the last attempt of a submission to its success, which is a lower bound unless isExact.
func (r *Router) recordCouncilLatency(latency time.Duration, isExact bool, now time.Time) {
	if latency < timelyLatency && isExact {
		r.timelyAt, r.ownLag = now, 0
		for _, e := range r.ranking {
			e.probeLag = 0
		}
	}
	if !isExact && latency < max(r.usualLatency, timelyLatency) {
		return
	}
	// The scores are from a slow period, unless the reports show that only the preferred member was slow.
	wasSlow := r.usualLatency >= timelyLatency && now.Sub(r.slowAt) < scoreMemory || r.usualLatency >= scaleDuration(timelyLatency, lateFactor)
	if latency < timelyLatency && wasSlow {
		r.usualLatency, r.recoveredAt = 0, now
		for _, e := range r.endpoints {
			e.penalty, e.measuredAt = 0, time.Time{}
		}
	}
	usual := cmp.Or(r.usualLatency, latency)
	r.usualLatency = usual + scaleDuration(latency-usual, latencyGain)
	r.minLatency.addSample(latency, now)
}

func (r *Router) recordLatency(e *Endpoint, latency time.Duration, now time.Time) {
	if now.Sub(e.measuredAt) > scoreMemory {
		e.latency = latency
	}
	e.latency, e.measuredAt = e.latency+scaleDuration(latency-e.latency, latencyGain), now
	// The baseline falls at once, and rises slowly enough for other members to be tried first.
	sample := max(e.latency-r.getRoundTrip(e.member.Site), 0)
	weight := min(now.Sub(r.baselineAt).Seconds()/scoreMemory.Seconds(), latencyGain)
	r.baseline, r.baselineAt = min(r.baseline+scaleDuration(sample-r.baseline, weight), sample), now
}

func (h *history) getPenaltyEnd() time.Time { return h.penalizedAt.Add(h.penalty) }

func (h *history) endPenalty(now time.Time) {
	h.penalizedAt = selectEarlierTime(h.penalizedAt, now.Add(-h.penalty))
}

func (h *history) penalize(now time.Time) {
	if now.Before(h.getPenaltyEnd()) {
		h.failedCallCount++
		return
	}
	h.failedCallCount = 1
	if now.Sub(h.getPenaltyEnd()) > maxPenalty {
		h.penalty = 0
	}
	h.penalty, h.penalizedAt = min(max(2*h.penalty, scoreMemory), maxPenalty), now
}
