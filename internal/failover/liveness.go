package failover

import "time"

const (
	// minPingTimeout is the time, beyond the round trip, in which a member must answer a ping.
	minPingTimeout = minHedgeDelay / 2
	// maxPingTimeout bounds the timeout of a member whose recent pings were slow.
	maxPingTimeout = time.Second
)

// liveness tells a frozen member from a busy one, which the latency of calls cannot. A member that has
// calls and sends nothing is pinged. A faulty member can answer pings, so an answer prevents no failover.
type liveness struct {
	// isFrozen is set when a ping is overdue. Any response clears it, and so does the end of the ping.
	isFrozen bool
	// reads holds the attempts of reads that are in progress at the member.
	reads attemptList

	// isMonitored reports that the driver will call CheckLiveness.
	isMonitored bool
	// waitingSince is the time of the last answer to a call, or of the first attempt after an idle period.
	waitingSince time.Time
	// respondedAt is the time of the last response to a call or to a ping.
	respondedAt time.Time
	// pingSentAt is zero unless a ping is in progress.
	pingSentAt, pingEndedAt time.Time
	// peakPingLatency counts for probeMemory after peakPingAt, so that an overloaded member is not repeatedly frozen.
	peakPingLatency time.Duration
	peakPingAt      time.Time
}

func selectLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (e *Endpoint) hasAttempts() bool {
	return e.reads.length > 0 || e.stream != nil && e.stream.unanswered.length > 0
}

func (l *liveness) getPeakPingLatency(now time.Time) time.Duration {
	if now.Sub(l.peakPingAt) > probeMemory {
		return 0
	}
	return l.peakPingLatency
}

// monitorEndpoint must be called before e gets an attempt.
func (r *Router) monitorEndpoint(e *Endpoint, now time.Time) {
	if !e.hasAttempts() {
		e.waitingSince = now
	}
	if !e.isMonitored {
		e.scheduleLivenessCheck(minHedgeDelay)
	}
}

// scheduleLivenessCheck waits at most minHedgeDelay, because an answer ends the backoff of the pings.
func (e *Endpoint) scheduleLivenessCheck(delay time.Duration) {
	e.isMonitored = true
	e.connection.ScheduleLivenessCheck(min(delay, minHedgeDelay))
}

// CheckLiveness takes the expiry of the timer of Connection.ScheduleLivenessCheck.
func (r *Router) CheckLiveness(e *Endpoint, now time.Time) {
	e.isMonitored = false
	if !r.isClosed && (e.hasAttempts() || !e.pingSentAt.IsZero() && !e.isFrozen) {
		e.scheduleLivenessCheck(r.advanceLiveness(e, now))
	}
}

// advanceLiveness sends a ping or marks e as frozen, if that is due. It returns the time until the next check.
func (r *Router) advanceLiveness(e *Endpoint, now time.Time) time.Duration {
	if e.pingSentAt.IsZero() {
		// The pings back off while the member answers them and no call, as in a stall or a long poll.
		// A silence within the latency of a slow council needs none, or every call of a light client would cause one.
		silentSince := selectLaterTime(e.pingEndedAt, e.waitingSince)
		interval := min(max(2*silentSince.Sub(e.waitingSince), minHedgeDelay, lagFactor*r.probe.getLastDelay(now)), maxRetryDelay)
		if delay := interval - now.Sub(silentSince); delay > 0 {
			return delay
		}
		if !r.needsPing(e) {
			return minHedgeDelay
		}
		e.startPing(now)
	}
	timeout := r.getRoundTrip(e.member.Site) + min(max(2*e.getPeakPingLatency(now), minPingTimeout), maxPingTimeout)
	if delay := timeout - now.Sub(selectLaterTime(e.pingSentAt, e.respondedAt)); delay > 0 {
		return delay
	}
	if !e.isFrozen {
		r.markSiteFrozen(e, now)
	}
	return minHedgeDelay
}

// needsPing reports whether e has a call that could go to another member. A submission at the whole pool cannot.
func (r *Router) needsPing(e *Endpoint) bool {
	if e.stream != nil {
		for a := range e.stream.unanswered.all {
			if a.call.countRunning() < r.pool.size {
				return true
			}
		}
	}
	return e.reads.length > 0
}

// markSiteFrozen marks overdue as frozen. A site often fails as a whole, so its other
// connected members that have been as silent count as frozen until they answer a ping.
func (r *Router) markSiteFrozen(overdue *Endpoint, now time.Time) {
	for _, e := range r.endpoints {
		if e != overdue && (e.member.Site != overdue.member.Site || !e.IsReady() || e.respondedAt.After(overdue.pingSentAt)) {
			continue
		}
		e.isFrozen = true
		if e.pingSentAt.IsZero() {
			e.startPing(now)
		}
		for a := range e.reads.all {
			a.call.caller.Wake()
		}
		if e.stream != nil {
			for a := range e.stream.unanswered.all {
				a.call.caller.Wake()
			}
		}
	}
}

func (e *Endpoint) startPing(now time.Time) {
	e.pingSentAt = now
	e.connection.SendPing()
}

// FinishPing takes the end of Connection.SendPing.
func (r *Router) FinishPing(e *Endpoint, isAnswered bool, now time.Time) {
	latency := now.Sub(e.pingSentAt) - r.getRoundTrip(e.member.Site)
	e.pingSentAt, e.pingEndedAt = time.Time{}, now
	if !isAnswered { // the member's calls fail with its connection, or else cause another ping
		e.isFrozen = false
		return
	}
	if peak := e.getPeakPingLatency(now); latency > peak/2 {
		e.peakPingLatency, e.peakPingAt = max(latency, scaleDuration(peak, 1-latencyGain)), now
	}
	r.recordResponse(e, now)
}

// recordCallResponse takes a message of a stream, or the response to a read.
func (r *Router) recordCallResponse(e *Endpoint, now time.Time) {
	e.waitingSince = now
	r.recordResponse(e, now)
}

func (r *Router) recordResponse(e *Endpoint, now time.Time) {
	e.respondedAt = now
	if e.isFrozen {
		e.isFrozen = false
		r.driver.AnnounceStream()
	}
}
