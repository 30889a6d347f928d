package failover

import (
	"time"

	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// minProbeTimeout is the time, beyond the round trip, in which a member must answer a probe.
	minProbeTimeout = timelyLatency / 2
	// A query waits behind the submissions on its stream, so each beyond one full message adds submissionReadTime to that.
	submissionReadTime = 500 * time.Microsecond
	// reconnectTimeout is the time after which a connection without an answer to a probe is replaced.
	reconnectTimeout = 3 * time.Second
	// unneededConnectionDelay is added for a member that no call needs.
	unneededConnectionDelay = 10 * time.Second
)

// liveness tells a frozen member from a busy one, which the latency of calls cannot. A member that has calls and sends nothing
// gets a probe: a query on its stream, or else a ping. A faulty member can answer probes, so an answer prevents no copy.
type liveness struct {
	// isFrozen is set when a probe is overdue. Any response clears it.
	isFrozen bool
	// reads holds the attempts of reads that are in progress at the member.
	reads attemptList
	// waitingSince is the time of the last answer to a call, or of the first attempt after an idle period.
	waitingSince time.Time
	respondedAt  time.Time
	// probedAt is zero unless a probe is in progress.
	probedAt  time.Time
	isPinging bool
	// queuedCount is the number of those submissions for the probe in progress.
	queuedCount int
	// probeLag is the time beyond the round trip that the last probe took. It includes the waits for both machines' cores.
	probeLag time.Duration
	// reconnectAt is the time at which the probe's connection is replaced, or zero until that is drawn.
	reconnectAt time.Time
	outage      outage
}

func (e *Endpoint) hasAttempts() bool {
	return e.reads.length > 0 || e.stream != nil && e.stream.unanswered.length > 0
}

func (e *Endpoint) sendProbe(now time.Time) {
	e.probedAt, e.reconnectAt, e.queuedCount = now, time.Time{}, 0
	switch {
	case e.IsReady() && !e.stream.report.receivedAt.IsZero():
		e.stream.isQueryDue, e.stream.report.queriedAt = true, now
		e.queuedCount = max(e.stream.unanswered.length-bulwarkv1.MaxSubmissionCount, 0)
		e.stream.sender.Wake()
	case (e.stream == nil || e.IsReady()) && !e.isPinging: // the first message of a new stream has a report
		e.isPinging = true
		e.connection.SendPing()
	}
}

// FinishPing takes the end of Connection.SendPing.
func (r *Router) FinishPing(e *Endpoint, isAnswered bool, now time.Time) {
	e.isPinging = false
	if isAnswered {
		r.finishProbe(e, now)
		r.recordResponse(e, now)
	} else { // the member's reads fail with its connection, or else cause another ping
		e.probedAt, e.isFrozen = time.Time{}, false
	}
}

func (r *Router) measureProbe(e *Endpoint, now time.Time) time.Duration {
	return min(max(now.Sub(e.probedAt)-r.getRoundTrip(e.member.Site), 0), maxBackoff/2)
}

// getProbeLag includes the probe in progress.
func (r *Router) getProbeLag(e *Endpoint, now time.Time) time.Duration {
	if e.probedAt.IsZero() || !e.IsReady() {
		return e.probeLag
	}
	return max(e.probeLag, r.measureProbe(e, now))
}

// GetOwnDelay returns the time to add to a read's timeout while the whole pool answers late. The
// client is then short of CPU, and the handshakes with further members would only slow it more.
func (r *Router) GetOwnDelay() time.Duration {
	if r.ownLag < minProbeTimeout {
		return 0
	}
	return 4 * r.ownLag
}

// refreshOwnLag probes the pool's members in turn while all have answered late. Otherwise a client whose calls succeed would never learn that this has ended.
func (r *Router) refreshOwnLag(now time.Time) {
	if r.GetOwnDelay() == 0 || now.Sub(r.lagProbedAt) < wholePoolAge {
		return
	}
	var oldest *Endpoint
	for _, e := range r.ranking {
		if e.IsReady() && e.probedAt.IsZero() && (oldest == nil || e.stream.report.queriedAt.Before(oldest.stream.report.queriedAt)) {
			oldest = e
		}
	}
	if oldest != nil {
		r.lagProbedAt = now
		oldest.sendProbe(now)
	}
}

func (r *Router) finishProbe(e *Endpoint, now time.Time) {
	if !e.probedAt.IsZero() {
		e.probeLag = r.measureProbe(e, now)
		e.probedAt = time.Time{}
	}
	r.scheduleTick(now, now)
}

func (r *Router) recordResponse(e *Endpoint, now time.Time) {
	e.respondedAt, e.reconnectAt = now, time.Time{}
	if e.isFrozen {
		e.isFrozen, r.rankedAt = false, time.Time{}
		r.scheduleTick(now, now)
	}
}

// checkLiveness sends the probes that are due, and acts on those that are overdue. It returns the time of its next step.
func (r *Router) checkLiveness(now time.Time) (dueAt time.Time) {
	r.refreshOwnLag(now)
	for _, e := range r.endpoints {
		if e.probedAt.IsZero() && e.hasAttempts() {
			if probeAt := r.getProbeTime(e); now.Before(probeAt) {
				dueAt = selectEarlierTime(dueAt, probeAt)
			} else {
				e.sendProbe(now)
			}
		}
		if !e.probedAt.IsZero() {
			dueAt = selectEarlierTime(dueAt, selectEarlierTime(r.checkFrozen(e, now), r.checkConnection(e, now)))
		}
	}
	return dueAt
}

// getProbeTime backs off while the member answers probes and no call, as in a stall or a long poll.
func (r *Router) getProbeTime(e *Endpoint) time.Time {
	silentSince := selectLaterTime(e.respondedAt, e.waitingSince)
	return silentSince.Add(min(max(silentSince.Sub(e.waitingSince), r.getLateAge(), minCopyAge, r.usualLatency), maxBackoff))
}

// checkFrozen judges e by the members that have answered since its probe. If none has, the client itself
// may be short of CPU or cut off, and it probes the pool. It returns the time of its next step.
func (r *Router) checkFrozen(e *Endpoint, now time.Time) time.Time {
	if e.isFrozen {
		return time.Time{}
	}
	timeout := r.getRoundTrip(e.member.Site) + max(minProbeTimeout, 2*e.probeLag) + submissionReadTime*time.Duration(e.queuedCount)
	if !e.IsReady() {
		timeout += readTimeout // for a handshake
	}
	silentSince := selectLaterTime(e.probedAt, e.respondedAt)
	if now.Sub(silentSince) < timeout {
		return silentSince.Add(timeout)
	}
	var frozenAt time.Time
	for _, other := range r.endpoints {
		if other.respondedAt.After(silentSince) {
			frozenAt = selectEarlierTime(frozenAt, silentSince.Add(timeout+2*r.getProbeLag(other, now)))
		}
	}
	if !frozenAt.IsZero() && now.Before(frozenAt) {
		return frozenAt
	}
	if !frozenAt.IsZero() {
		r.markFrozen(e)
	}
	// A site often fails as a whole, and the calls need a member that has not.
	for _, other := range r.ranking {
		if e.hasAttempts() && other.IsReady() && other.probedAt.IsZero() && !other.respondedAt.After(silentSince) {
			other.sendProbe(now)
		}
	}
	return now.Add(minProbeTimeout)
}

// markFrozen has the current tick visit all calls of e.
func (r *Router) markFrozen(e *Endpoint) {
	e.isFrozen, r.rankedAt = true, time.Time{}
	for a := range e.reads.all {
		r.markLate(a.call)
	}
	if e.stream != nil {
		for a := range e.stream.unanswered.all {
			r.markLate(a.call)
		}
	}
}

// checkConnection has a connection replaced that has been silent for too long. After an outage, TCP would wait
// about as long again, and a firewall may have dropped the flow for good. It returns the time of its next step.
func (r *Router) checkConnection(e *Endpoint, now time.Time) time.Time {
	silentSince := selectLaterTime(e.probedAt, e.respondedAt)
	if e.reconnectAt.IsZero() {
		e.reconnectAt = silentSince.Add(reconnectTimeout + r.drawDuration(reconnectTimeout/8))
	}
	if now.Before(e.reconnectAt) {
		return e.reconnectAt
	}
	// While other members serve the calls, the handshakes of a thousand clients would only slow this one's recovery.
	if e.isFrozen && now.Sub(r.unroutedAt) > maxBackoff && now.Sub(e.reconnectAt) < unneededConnectionDelay {
		return now.Add(maxBackoff / 2)
	}
	e.connection.ReplaceIfSilent(now.Sub(silentSince))
	e.reconnectAt = now.Add(reconnectTimeout + r.drawDuration(reconnectTimeout))
	return e.reconnectAt
}
