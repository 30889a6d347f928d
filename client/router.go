package client

import (
	"cmp"
	"slices"
	"time"
)

const (
	// minHedgeDelay is above the p99 of the worst site on a national network.
	minHedgeDelay = 100 * time.Millisecond
	// latencyTolerance is the fraction by which a call may exceed the usual latency.
	latencyTolerance = 0.25
	// latencyGain is the weight of one call in a member's average.
	latencyGain = 0.125
	// switchMargin is the hysteresis: the lead with which a member replaces the preferred one.
	switchMargin = 10 * time.Millisecond
	// scoreMemory is the time for which a measured latency, or a first penalty, counts.
	scoreMemory = 10 * time.Second
	// maxPenalty bounds a penalty, which doubles unless the last one ended that long ago.
	maxPenalty = 5 * time.Minute
)

// router keeps one score for each member: the expected wait for its answer.
// New calls go to the preferred member, so that they share headers and QCs.
type router struct {
	preferred    *endpoint
	suspectSites []string
	// baseline is the lowest recent average latency of any member, less the round trip to it.
	baseline   time.Duration
	baselineAt time.Time
	// stalledCallCount counts the calls that the whole pool is late with, and stallEndedAt
	// is when the last one ended. The pool has an honest member, so the council is at fault.
	stalledCallCount int
	stallEndedAt     time.Time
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
	// readAt is the time of the last answer to a read, whose connection stays open for idleTimeout.
	readAt time.Time
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// estimateLatency assumes the baseline and the round trip for a member without a recent measurement.
func (c *Client) estimateLatency(e *endpoint, now time.Time) time.Duration {
	if now.Sub(e.measuredAt) > scoreMemory {
		return c.router.baseline + c.getRoundTrip(e.member.Site)
	}
	return e.latency
}

// isSuspect reports whether the member has a penalty, or is late with every answer.
func (c *Client) isSuspect(e *endpoint, now time.Time) bool {
	return now.Before(e.getPenaltyEnd()) || e.getSilence(now) > c.estimateLatency(e, now)+switchMargin
}

// computeScore returns the member's latency, plus what remains of its penalty. It adds
// minHedgeDelay for a handshake, and for a suspect at the site, which often fails as a whole.
func (c *Client) computeScore(e *endpoint, now time.Time) time.Duration {
	score := max(c.estimateLatency(e, now), e.getSilence(now)) + max(e.getPenaltyEnd().Sub(now), 0)
	if !e.isReady() {
		score += minHedgeDelay
	}
	if slices.Contains(c.router.suspectSites, e.member.Site) {
		score += minHedgeDelay
	}
	return score
}

func (e *endpoint) getSilence(now time.Time) time.Duration {
	if !e.isReady() || e.stream.unansweredSince.IsZero() {
		return 0
	}
	return now.Sub(e.stream.unansweredSince)
}

// getFirstRoundInterval shortens the first round of a submission to a member that is usually fast.
func (c *Client) getFirstRoundInterval(call *call, e *endpoint, now time.Time) time.Duration {
	interval := c.getRoundInterval(call)
	if !call.isSubmission() || e == nil {
		return interval
	}
	return min(max(scaleDuration(c.estimateLatency(e, now), 1+latencyTolerance), scaleDuration(interval, 1-latencyTolerance)), interval)
}

// getHedgeDelay exceeds minHedgeDelay only if every member of the pool has been
// measured as slow. One of them is honest, so faulty members cannot raise it.
func (c *Client) getHedgeDelay() time.Duration {
	lowest := time.Duration(-1)
	for _, e := range c.endpoints {
		if e.isPooled && e.failureCount == 0 && (lowest < 0 || e.latency < lowest) {
			lowest = e.latency
		}
	}
	return max(minHedgeDelay, scaleDuration(lowest, 1+latencyTolerance))
}

// updatePreferred applies the switching rule. If the former member is suspect, its calls follow at once.
func (c *Client) updatePreferred(now time.Time) {
	c.router.suspectSites = c.router.suspectSites[:0]
	for _, e := range c.endpoints {
		if e.isPooled && c.isSuspect(e, now) {
			c.router.suspectSites = append(c.router.suspectSites, e.member.Site)
		}
	}
	former := c.router.preferred
	best, bestScore := former, time.Duration(0)
	if former != nil {
		bestScore = c.computeScore(former, now) - switchMargin
	}
	for _, e := range c.endpoints {
		if e.stream == nil || !e.isPooled && !e.isReady() {
			continue
		}
		if score := c.computeScore(e, now); best == nil || score < bestScore {
			best, bestScore = e, score
		}
	}
	if best != nil && now.Before(best.getPenaltyEnd()) {
		// Every member that answers has a penalty, so the council is at fault.
		for _, e := range c.endpoints {
			e.penalty = 0
		}
		c.updatePreferred(now)
		return
	}
	c.router.preferred = best
	if best == former || former == nil || !former.isReady() || !c.isSuspect(former, now) {
		return
	}
	for _, open := range former.stream.unanswered {
		if open.call.findAttempt(best) == nil {
			c.requestHedges(open.call, 1)
		}
	}
}

// chooseEndpoint returns the member for the call's next attempt, or nil.
func (c *Client) chooseEndpoint(call *call, now time.Time) (best *endpoint) {
	if e := c.router.preferred; e != nil && e.stream != nil && call.findAttempt(e) == nil && !c.isAwaitingDistance(e, now) {
		return e
	}
	var bestRank int
	var bestScore time.Duration
	for _, e := range c.endpoints {
		rank, score := 0, c.computeScore(e, now)
		switch earlier := call.findAttempt(e); {
		case c.isAwaitingDistance(e, now), call.isSubmission() && e.stream == nil && now.Before(e.retryAt):
			continue
		case earlier != nil:
			// If the council answers much later calls, the member has lost this one.
			if !call.isSubmission() || earlier.isFinished || c.budget.succeededAt.Sub(earlier.sentAt) < maxRetryDelay {
				continue
			}
			rank, score = 2, earlier.sentAt.Sub(now)
		case call.needsAgreement(): // the nearest members, in or out of the pool
			if !call.isSubmission() && !e.isReady() && now.Sub(e.readAt) < idleTimeout {
				score -= minHedgeDelay // it needs no handshake
			}
		case !e.isPooled && !e.isReady():
			if call.isSubmission() {
				continue
			}
			rank = 1
		case call.wasShed && call.startedAt.Sub(e.shedAt) < minHedgeDelay:
			score += scoreMemory // it would shed this call too
		case call.hasTriedSite(e.member.Site):
			score += minHedgeDelay
		}
		if best == nil || cmp.Or(cmp.Compare(rank, bestRank), cmp.Compare(score, bestScore)) < 0 {
			best, bestRank, bestScore = e, rank, score
		}
	}
	return best
}

// updateScores learns from a call that has ended with a valid result. A member that
// withholds a request can still be the first to answer, so the winner gets no credit.
func (c *Client) updateScores(call *call, now time.Time) {
	r := &c.router
	if call.isSubmission() && (r.stalledCallCount > 0 || !call.startedAt.After(r.stallEndedAt)) {
		return
	}
	for _, a := range call.attempts {
		limit := scaleDuration(c.getFirstRoundInterval(call, a.endpoint, now), 1+latencyTolerance)
		// A read that was answered was not withheld.
		isLate := now.Sub(a.sentAt) > limit && (call.isSubmission() || !a.isFinished)
		if isLate || a.wasReady && a.err != nil && !a.isExcused() {
			a.endpoint.penalize(now)
		}
	}
	if first := call.attempts[0]; call.isSubmission() && first.wasReady {
		latency := now.Sub(first.sentAt)
		if !first.isFinished { // another member has overtaken it, so latency is only a lower bound
			first.endpoint.latency = max(first.endpoint.latency, latency)
		}
		c.recordLatency(first.endpoint, latency, now)
	}
}

func (c *Client) recordLatency(e *endpoint, latency time.Duration, now time.Time) {
	if now.Sub(e.measuredAt) > scoreMemory {
		e.latency = latency
	}
	e.latency, e.measuredAt = e.latency+scaleDuration(latency-e.latency, latencyGain), now
	// The baseline falls at once, and rises slowly enough for other members to be tried first.
	r, sample := &c.router, max(e.latency-c.getRoundTrip(e.member.Site), 0)
	weight := min(now.Sub(r.baselineAt).Seconds()/scoreMemory.Seconds(), latencyGain)
	r.baseline, r.baselineAt = min(r.baseline+scaleDuration(sample-r.baseline, weight), sample), now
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
