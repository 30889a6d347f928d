package failover

import "time"

const (
	// probeInterval separates a busy client's probes of a slow council. Others probe every lightProbeInterval, in which they earn ten tokens.
	probeInterval      = time.Second
	lightProbeInterval = 25 * time.Second
	// A result expires probeMemory after the last late success that came before the next probe was due.
	probeMemory = 3 * time.Second
	// maxHedgeDelay bounds the hedge delay on a slow council. The budget limits the copies of slower calls.
	maxHedgeDelay = 400 * time.Millisecond
)

// probe tells a slow council from a faulty member, by timing one submission at a time
// that the whole pool has. One member of the pool is honest, so the others cannot
// make the council seem slow. Any timely submission shows that it is not.
type probe struct {
	// call has been at the whole pool since sentAt. It is nil between probes.
	call   *Call
	sentAt time.Time
	// isDue sends the next submission to the whole pool at once. A call that gets
	// there in rounds gives only a lower bound, since an earlier attempt may complete it.
	isDue bool
	// hedgedAt is the time at which a submission last began one of its first two rounds.
	hedgedAt time.Time
	// delay is the duration of the last probe, if that was late. It counts from measuredAt until expiresAt.
	delay                 time.Duration
	measuredAt, expiresAt time.Time
	// includesStall reports that the council was stalled during the probe that measured delay.
	includesStall bool
	// answeredAt is the time of the last successful submission, and resumedAt that of the first after a stall.
	answeredAt, resumedAt time.Time
	// timelyAt is the time of the last submission that succeeded within minHedgeDelay.
	timelyAt time.Time
}

// getCouncilDelay returns the council's latency if that is over minHedgeDelay, or else zero.
func (p *probe) getCouncilDelay(now time.Time) time.Duration {
	if p.isLate(now) {
		return max(p.getLastDelay(now), now.Sub(p.sentAt))
	}
	return p.getLastDelay(now)
}

// getLastDelay is getCouncilDelay without the probe in progress.
func (p *probe) getLastDelay(now time.Time) time.Duration {
	if now.Before(p.expiresAt) {
		return p.delay
	}
	return 0
}

func (p *probe) isLate(now time.Time) bool {
	return p.call != nil && now.Sub(p.sentAt) >= minHedgeDelay
}

// isStalled reports whether the probe is late, and no submission has succeeded since it was sent.
func (p *probe) isStalled(now time.Time) bool {
	return p.isLate(now) && !p.answeredAt.After(p.sentAt)
}

// endStall resumes the rounds of all submissions, if the council was stalled.
func (r *Router) endStall(now time.Time) {
	if !r.probe.isStalled(now) {
		return
	}
	r.probe.resumedAt = now
	for _, e := range r.endpoints {
		if e.stream != nil {
			for a := range e.stream.unanswered.all {
				a.call.unpark()
			}
		}
	}
}

// endProbe ends the probe, if it is call. Any answer ends it, since a refusal may be that of the honest member.
func (r *Router) endProbe(call *Call, now time.Time) {
	p := &r.probe
	if p.call != call {
		return
	}
	r.endStall(now)
	delay := now.Sub(p.sentAt)
	if delay >= minHedgeDelay {
		p.includesStall = p.resumedAt.After(p.sentAt) && delay > 2*p.getLastDelay(now)
	}
	p.call = nil
	switch {
	case delay < minHedgeDelay:
	case call.round > 0 && p.sentAt.After(call.attempts[0].sentAt):
		p.delay, p.expiresAt, p.isDue = max(p.getCouncilDelay(now), delay), now.Add(minHedgeDelay), true
	default:
		// An unexpected stall says nothing about the latency after it.
		p.isDue = p.resumedAt.Equal(now) && delay > 2*p.getLastDelay(now)
		p.delay, p.measuredAt, p.expiresAt = delay, now, now.Add(probeMemory)
	}
}

// recordCouncilLatency takes a submission that has succeeded after latency.
func (r *Router) recordCouncilLatency(latency time.Duration, now time.Time) {
	p := &r.probe
	r.endStall(now)
	if latency < minHedgeDelay {
		p.timelyAt = now
	}
	p.answeredAt = now
	if latency < minHedgeDelay && r.isCouncilSlow(now) {
		if p.getLastDelay(now) > maxRetryDelay { // the calls of a long stall may be with faulty members
			r.budget.waste = 0
		}
		p.call, p.delay, p.isDue = nil, 0, false
		r.resetScores(now)
	}
	if s := &r.selector; latency < minHedgeDelay && now.Sub(s.peakSilenceAt) > maxHedgeDelay {
		s.peakSilence = scaleDuration(s.peakSilence, peakSilenceDecay)
	}
	if p.getLastDelay(now) > 0 && now.Sub(p.measuredAt) < lightProbeInterval {
		p.expiresAt = now.Add(probeMemory)
	}
}

// sendProbe sends a new submission to the whole pool, if a probe is due and the budget has its copies.
func (r *Router) sendProbe(call *Call, now time.Time) {
	p := &r.probe
	interval := lightProbeInterval
	if r.isBusy() {
		interval = probeInterval
	}
	isDue := p.isDue || p.getCouncilDelay(now) > 0 && now.Sub(p.measuredAt) > interval
	if p.call != nil || !isDue || r.budget.tokens < float64(r.pool.size-1) {
		return
	}
	p.isDue = false
	for r.hasUntriedMember(call) && r.sendAttempt(call, now) {
		r.budget.tokens--
	}
}

// canProbe is false while the client is so new that a probe would time the handshakes.
func (r *Router) canProbe(now time.Time) bool { return now.Sub(r.pool.startedAt) > 3*minHedgeDelay }

// startProbe makes a submission that has reached the whole pool the probe, unless there is one.
func (r *Router) startProbe(call *Call, now time.Time) {
	if p := &r.probe; p.call == nil && r.canProbe(now) && r.isAtWholePool(call) {
		p.call, p.sentAt = call, now
	}
}

// extendProbe sends call, if it is the probe, to the members that have recovered or joined the pool since
// it started. One of them may be the only honest one, and in a stall no call has rounds that would find it.
func (r *Router) extendProbe(call *Call, now time.Time) {
	for isSent := r.probe.call == call; isSent; {
		isSent = r.sendAttemptTo(call, r.findUntriedMember(call), now)
	}
}

// isCouncilSlow also believes the preferred member, so it must not delay a call.
func (r *Router) isCouncilSlow(now time.Time) bool {
	return max(r.probe.getCouncilDelay(now), r.selector.usualLatency) >= minHedgeDelay
}

// isBusy reports whether a probe costs less than one copy of each call in progress.
func (r *Router) isBusy() bool { return r.window.CountActive() > r.pool.size }

// isAtWholePool reports whether every working member of the pool, and so an honest one, holds the call.
func (r *Router) isAtWholePool(call *Call) bool {
	return !r.hasUntriedMember(call) && call.countRunning() == len(call.attempts)
}

func (r *Router) hasUntriedMember(call *Call) bool { return r.findUntriedMember(call) != nil }

// findUntriedMember returns a working member of the pool that has no attempt of call, or nil.
func (r *Router) findUntriedMember(call *Call) *Endpoint {
	for _, e := range r.endpoints {
		if e.isPooled && e.failureCount == 0 && !e.isFrozen && call.findAttempt(e) == nil {
			return e
		}
	}
	return nil
}

// getHedgeDelay exceeds minHedgeDelay only while the council is slow.
func (r *Router) getHedgeDelay(now time.Time) time.Duration {
	return min(max(scaleDuration(r.probe.getCouncilDelay(now), 1+latencyTolerance), minHedgeDelay), maxHedgeDelay)
}
