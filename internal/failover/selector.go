package failover

import (
	"cmp"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// minHedgeDelay is above the p99 of the worst site on a national network.
	minHedgeDelay = 100 * time.Millisecond
	// latencyTolerance is the fraction by which a call may exceed the usual latency.
	latencyTolerance = 0.25
	// firstRoundFactor is the multiple of the usual latency after which a call is hedged.
	firstRoundFactor = 1.5
	// latencyGain is the weight of one call in a member's average.
	latencyGain = 0.125
	// peakSilenceDecay is the factor by which a timely call reduces selector.peakSilence, unless that is under maxHedgeDelay old.
	peakSilenceDecay = 0.95
	// switchMargin is the hysteresis: the lead with which a member replaces the preferred one.
	switchMargin = 10 * time.Millisecond
	// sweepInterval separates the scans of the calls at one silent member.
	sweepInterval = 20 * time.Millisecond
	// sweepPauseFactor is the multiple of a sweep's duration, up to maxRetryDelay, for which no other sweep follows it.
	sweepPauseFactor = 4
	// scoreMemory is the time for which a measured latency, or a first penalty, counts.
	scoreMemory = 10 * time.Second
	// maxPenalty bounds a penalty, which doubles unless the last one ended that long ago.
	maxPenalty = 5 * time.Minute
)

// selector keeps one score for each member: the expected wait for its answer.
// New calls go to the preferred member, so that they share headers and QCs.
type selector struct {
	preferred    *Endpoint
	suspectSites []string
	// leaderSite is the site that proposed the newest verified block, of height leaderHeight.
	leaderSite   string
	leaderHeight uint64
	// isLeaderSuspect is set when the preferred member is silent or the probe is late, and nothing succeeds. A success clears it.
	isLeaderSuspect bool
	// baseline is the lowest recent average latency of any member, less the round trip to it.
	baseline   time.Duration
	baselineAt time.Time
	// usualLatency is a moving average over the submissions that needed no copy, less the round trip.
	usualLatency time.Duration
	// servedStartedAt is the start of the newest submission that has succeeded.
	servedStartedAt time.Time
	// peakSilence is about the longest late silence outside a stall. Timely calls reduce it.
	peakSilence   time.Duration
	peakSilenceAt time.Time
	// resetAt is the end of the last period in which the council was slow.
	resetAt time.Time
	// nextSweepAt is the earliest time at which sweepSilentMembers scans any member again.
	nextSweepAt time.Time
}

// history is what the client has seen of one member.
type history struct {
	// latency is a moving average over the submissions that went to the member first.
	latency    time.Duration
	measuredAt time.Time
	// penalty runs from penalizedAt.
	penalty     time.Duration
	penalizedAt time.Time
	shedAt      time.Time
	sweptAt     time.Time
	// readAt is the time of the last answer to a read, whose connection stays open for IdleTimeout.
	readAt time.Time
	liveness
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// estimateLatency assumes the baseline and the round trip for a member without a recent
// measurement. With a councilDelay the members differ only in their round trips.
func (r *Router) estimateLatency(e *Endpoint, councilDelay time.Duration, now time.Time) time.Duration {
	if councilDelay > 0 {
		return councilDelay + r.getRoundTrip(e.member.Site)
	}
	if now.Sub(e.measuredAt) > scoreMemory {
		return r.selector.baseline + r.getRoundTrip(e.member.Site)
	}
	return e.latency
}

// isSilent reports whether the member is late with every answer.
func (r *Router) isSilent(e *Endpoint, now time.Time) bool {
	councilDelay := r.probe.getCouncilDelay(now)
	if r.isAtSuspectLeaderSite(e) { // the stall does not excuse it
		councilDelay = r.probe.getLastDelay(now)
	}
	if sinceStall := now.Sub(r.probe.resumedAt); councilDelay > 0 && sinceStall < minHedgeDelay/2 {
		councilDelay += sinceStall // the nearest member ends a stall, and the others' answers are on their way
	}
	usual := r.selector.usualLatency + r.getRoundTrip(e.member.Site)
	return e.getSilence(now) > max(r.estimateLatency(e, councilDelay, now)+switchMargin, scaleDuration(usual, 1+latencyTolerance), 2*r.selector.getPeakSilence(now))
}

func (s *selector) getPeakSilence(now time.Time) time.Duration {
	if now.Sub(s.peakSilenceAt) > probeMemory {
		return 0
	}
	return s.peakSilence
}

// recordSilence takes a silence that a member has ended by answering a call. With few calls that
// is one call's latency, which varies widely in an overload, and the budget may allow no probe.
func (r *Router) recordSilence(silence time.Duration, now time.Time) {
	isInStall := r.probe.isStalled(now) || now.Add(-silence).Before(r.probe.resumedAt)
	if s := &r.selector; !isInStall && silence > max(minHedgeDelay, s.getPeakSilence(now)/2) {
		s.peakSilence, s.peakSilenceAt = max(silence, scaleDuration(s.getPeakSilence(now), 1-latencyGain)), now
	}
}

// isUnresponsive reports whether the member's calls need another member.
func (r *Router) isUnresponsive(e *Endpoint, now time.Time) bool {
	return e.isFrozen || e.isOvertaken || r.isSilent(e, now)
}

func (r *Router) isSuspect(e *Endpoint, now time.Time) bool {
	return now.Before(e.getPenaltyEnd()) || r.isSilent(e, now)
}

// computeScore returns the member's latency, plus what remains of its penalty. It adds
// minHedgeDelay for a handshake, and for a suspect at the site, which often fails as a whole.
func (r *Router) computeScore(e *Endpoint, now time.Time) time.Duration {
	score := r.estimateLatency(e, r.probe.getCouncilDelay(now), now)
	if r.isSilent(e, now) {
		score = e.getSilence(now)
	}
	score += max(e.getPenaltyEnd().Sub(now), 0) + e.computeLagScore(now)
	if !e.IsReady() {
		score += minHedgeDelay
	}
	if r.isAwaitingOwnSite(e, now) {
		score += minHedgeDelay
	}
	if slices.Contains(r.selector.suspectSites, e.member.Site) {
		score += minHedgeDelay
	}
	if r.isAtSuspectLeaderSite(e) {
		score += maxHedgeDelay
	}
	if e.isFrozen {
		score += 2 * maxPenalty
	}
	return score
}

// isAtSuspectLeaderSite tells the members that may be frozen. In a stall all are
// equally silent, but the only site whose loss stalls the council is the leader's.
func (r *Router) isAtSuspectLeaderSite(e *Endpoint) bool {
	return r.selector.isLeaderSuspect && e.member.Site == r.selector.leaderSite
}

// recordLeader takes the verified header of a submission.
func (r *Router) recordLeader(header *certificate.Header) {
	s := &r.selector
	s.isLeaderSuspect = false
	if header.Height > s.leaderHeight {
		s.leaderSite, s.leaderHeight = "", header.Height
		// A membership change since the header's verification may have removed its proposer.
		if leader, found := r.membership.Find(header.Proposer); found {
			s.leaderSite = leader.Site
		}
	}
}

func (e *Endpoint) getSilence(now time.Time) time.Duration {
	if !e.IsReady() || e.stream.unansweredSince.IsZero() {
		return 0
	}
	return now.Sub(e.stream.unansweredSince)
}

// getFirstRoundInterval follows the usual latency, so that few calls are hedged at any
// load. A faulty member can raise it only to the time at which the whole pool is asked.
func (r *Router) getFirstRoundInterval(call *Call, e *Endpoint, now time.Time) time.Duration {
	interval := r.getRoundInterval(call, now)
	if !call.isSubmission() || r.selector.usualLatency == 0 {
		return interval
	}
	latency := max(r.selector.usualLatency, r.probe.getCouncilDelay(now)) + r.getRoundTrip(e.member.Site)
	return min(max(scaleDuration(latency, firstRoundFactor), scaleDuration(interval, 1-latencyTolerance)), 2*interval)
}

// updatePreferred applies the switching rule. If the former member is suspect, its calls follow at once.
func (r *Router) updatePreferred(now time.Time) {
	if e := r.selector.preferred; now.Sub(r.probe.answeredAt) > minHedgeDelay/2 && (r.probe.isLate(now) || e != nil && r.isSilent(e, now)) {
		r.selector.isLeaderSuspect = true
	}
	r.selector.suspectSites = r.selector.suspectSites[:0]
	for _, e := range r.endpoints {
		if e.isFrozen || e.isLagging || e.isPooled && r.isSuspect(e, now) {
			r.selector.suspectSites = append(r.selector.suspectSites, e.member.Site)
		}
	}
	former := r.selector.preferred
	best, bestScore := former, time.Duration(0)
	if former != nil {
		bestScore = r.computeScore(former, now) - switchMargin
	}
	for _, e := range r.endpoints {
		if e.stream == nil || !e.isPooled && !e.IsReady() {
			continue
		}
		if score := r.computeScore(e, now); best == nil || score < bestScore {
			best, bestScore = e, score
		}
	}
	if best != nil && now.Before(best.getPenaltyEnd()) {
		// Every member that answers has a penalty, so the council is at fault.
		for _, e := range r.endpoints {
			e.penalty = 0
		}
		r.updatePreferred(now)
		return
	}
	r.selector.preferred = best
	r.sweepSilentMembers(now)
	if best == former || former == nil || !former.IsReady() || !r.isSuspect(former, now) {
		return
	}
	for open := range former.stream.unanswered.all {
		if open.call.findAttempt(best) == nil && r.probe.getCouncilDelay(now) == 0 {
			r.requestHedges(open.call, 1)
		}
	}
}

// sweepSilentMembers offers the calls of each silent or overtaken member their free copy, also in a stall.
// Every event of a call runs it, and a sweep of a large backlog outlasts sweepInterval, so a pause follows each.
func (r *Router) sweepSilentMembers(now time.Time) {
	if now.Before(r.selector.nextSweepAt) {
		return
	}
	isVisited := map[*Call]bool{}
	for _, e := range r.endpoints {
		if !e.IsReady() {
			e.isLagging, e.isOvertaken = false, false
			continue
		}
		if now.Sub(e.judgedAt) >= sweepInterval {
			e.judgedAt = now
			r.updateLag(e, now)
		}
		if now.Sub(e.sweptAt) < sweepInterval || !r.isUnresponsive(e, now) {
			continue
		}
		e.sweptAt = now
		for open := range e.stream.unanswered.all {
			if !isVisited[open.call] {
				isVisited[open.call] = true
				r.leaveSilentMembers(open.call, now)
			}
		}
	}
	duration := r.driver.MeasureElapsedTime(now)
	r.selector.nextSweepAt = now.Add(duration + min(sweepPauseFactor*duration, maxRetryDelay))
}

// chooseEndpoint returns the member for the call's next attempt, or nil.
func (r *Router) chooseEndpoint(call *Call, now time.Time) (best *Endpoint) {
	if e := r.selector.preferred; e != nil && e.stream != nil && !e.isFrozen && call.findAttempt(e) == nil && !r.isAwaitingDistance(e, now) {
		return e
	}
	var bestRank int
	var bestScore time.Duration
	for _, e := range r.endpoints {
		rank, score := 0, r.computeScore(e, now)
		switch earlier := call.findAttempt(e); {
		case r.isAwaitingDistance(e, now), call.isSubmission() && e.stream == nil && now.Before(e.retryAt):
			continue
		case earlier != nil:
			// If the council answers much later calls, the member has lost this one.
			if !call.isSubmission() || earlier.isAnswered || e.isFrozen || r.probe.answeredAt.Sub(earlier.sentAt) < maxRetryDelay {
				continue
			}
			rank, score = 2, earlier.sentAt.Sub(now)
		case call.needsAgreement(): // the nearest members, in or out of the pool
			if !call.isSubmission() && !e.IsReady() && now.Sub(e.readAt) < IdleTimeout {
				score -= minHedgeDelay // it needs no handshake
			}
		case !e.isPooled && !e.IsReady():
			if call.isSubmission() {
				continue
			}
			rank = 1
		case call.wasShed() && (now.Sub(e.shedAt) < 2*minHedgeDelay || r.isUnresponsive(e, now)):
			score += scoreMemory // it would shed this call too, or keep it
		case call.hasTriedSite(e.member.Site):
			score += minHedgeDelay
		}
		if e.isFrozen {
			rank += 3
		}
		if best == nil || cmp.Or(cmp.Compare(rank, bestRank), cmp.Compare(score, bestScore)) < 0 {
			best, bestRank, bestScore = e, rank, score
		}
	}
	return best
}

// updateScores learns from a call that has ended with a valid result. A member that
// withholds a request can still be the first to answer, so the winner gets no credit.
func (r *Router) updateScores(call *Call, now time.Time) {
	if call.isSubmission() && (!call.startedAt.After(r.probe.resumedAt) || call.startedAt.Before(r.selector.resetAt)) {
		return
	}
	// No member is shown to be at fault if no copy has completed a submission promptly, or a retry has only after the overload.
	isCouncilLate := call.isSubmission() && (now.Sub(call.lastSentAt) >= r.getHedgeDelay(now) || call.wasShed() && call.round >= roundRetry)
	for _, a := range call.attempts {
		limit := scaleDuration(r.getFirstRoundInterval(call, a.endpoint, now), 1+latencyTolerance)
		// A read that was answered was not withheld.
		isLate := now.Sub(a.sentAt) > limit && (call.isSubmission() || !a.isFinished)
		if !isCouncilLate && (isLate || a.wasReady && a.err != nil && !a.isBenignFailure()) {
			a.endpoint.penalize(now)
		}
	}
	if first := call.attempts[0]; call.isSubmission() && first.wasReady {
		latency := now.Sub(first.sentAt)
		if !first.isFinished { // another member has overtaken it, so latency is only a lower bound
			first.endpoint.latency = max(first.endpoint.latency, latency)
		}
		r.recordLatency(first.endpoint, latency, now)
		if s := &r.selector; len(call.attempts) == 1 {
			sample := latency - r.getRoundTrip(first.endpoint.member.Site)
			usual := cmp.Or(s.usualLatency, sample)
			s.usualLatency = max(usual+scaleDuration(sample-usual, latencyGain), 1)
		}
	}
}

// resetScores discards the penalties and latencies of a period in which the council was slow.
func (r *Router) resetScores(now time.Time) {
	r.selector.usualLatency, r.selector.resetAt = 0, now
	for _, e := range r.endpoints {
		e.penalty, e.measuredAt = 0, time.Time{}
	}
}

func (r *Router) recordLatency(e *Endpoint, latency time.Duration, now time.Time) {
	if now.Sub(e.measuredAt) > scoreMemory {
		e.latency = latency
	}
	e.latency, e.measuredAt = e.latency+scaleDuration(latency-e.latency, latencyGain), now
	// The baseline falls at once, and rises slowly enough for other members to be tried first.
	s, sample := &r.selector, max(e.latency-r.getRoundTrip(e.member.Site), 0)
	weight := min(now.Sub(s.baselineAt).Seconds()/scoreMemory.Seconds(), latencyGain)
	s.baseline, s.baselineAt = min(s.baseline+scaleDuration(sample-s.baseline, weight), sample), now
}

func (h *history) getPenaltyEnd() time.Time { return h.penalizedAt.Add(h.penalty) }

func (h *history) penalize(now time.Time) {
	if now.Before(h.getPenaltyEnd()) {
		return
	}
	if now.Sub(h.getPenaltyEnd()) > maxPenalty {
		h.penalty = 0
	}
	h.penalty, h.penalizedAt = min(max(2*h.penalty, scoreMemory), maxPenalty), now
}
