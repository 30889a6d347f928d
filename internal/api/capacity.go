package api

import "time"

// A member has spare capacity unless the council is busy or, within congestionMemory, it has refused a submission for overload or
// has had one wait for congestedLatency. Clients then send it copies of the requests that other members may withhold.
// They do so only for older requests, so a council whose latency rises stops inviting copies before they start.
const (
	congestedLatency = 500 * time.Millisecond
	congestionMemory = sweepInterval + congestedLatency
	// The waits and refusals of up to maxColluderCount principals count only for their own streams.
	maxColluderCount = 10
	// A gap of minStallDuration between commits is a stall, unless a late submission was committed within
	// minStallInterval: a council that is short of CPU has such gaps all the time.
	minStallDuration = congestedLatency / 2
	minStallInterval = 5 * time.Second
	// The waits of a stall count for minDrainMemory, plus drainMemoryFactor times the time that its backlog has taken to drain.
	minDrainMemory    = 100 * time.Millisecond
	drainMemoryFactor = 2
)

// congestion holds the last times at which a submission was found late, and refused for overload.
type congestion struct{ lateAt, shedAt time.Time }

// isRecent reports whether c still counts. resumedAt is the end of the last stall.
func (c congestion) isRecent(resumedAt time.Time) bool {
	drainTime := max(c.lateAt.Sub(resumedAt), 0)
	isDrained := drainTime < congestionMemory && time.Since(resumedAt)-drainTime >= minDrainMemory+drainMemoryFactor*drainTime
	return time.Since(c.shedAt) < congestionMemory || time.Since(c.lateAt) < congestionMemory && !isDrained
}

// recordWaitLocked reports whether w is a late submission.
func (t *waiterTable) recordWaitLocked(w waiter, now time.Time) (isLate bool) {
	if isLate = w.isSubmission() && now.Sub(w.receivedAt) >= congestedLatency; isLate {
		w.outbox.congestion.lateAt = now
		t.congestions[w.principal] = congestion{lateAt: now, shedAt: t.congestions[w.principal].shedAt}
	}
	return isLate
}

func (t *waiterTable) recordCommitLocked(now time.Time) {
	if now.Sub(t.committedAt) >= minStallDuration && now.Sub(t.lateCommitAt) >= minStallInterval {
		t.resumedAt = now
	}
	t.committedAt = now
}

// markStreamShed takes a refusal for overload whose principal may be unverified.
func (t *waiterTable) markStreamShed(box *outbox) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	box.congestion.shedAt = time.Now()
}

// markPrincipalShed takes the mempool's refusal for overload.
func (t *waiterTable) markPrincipalShed(principal string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.congestions[principal] = congestion{lateAt: t.congestions[principal].lateAt, shedAt: time.Now()}
}

func (s *Server) hasSpareCapacity(box *outbox) bool {
	return !s.config.Backend.Status().IsBusy && !s.waiters.isCongested(box)
}

// isCongested reports a recent congestion of the stream of box, of its principal, or of more than
// maxColluderCount principals. A stream without a submission may be that of any principal.
func (t *waiterTable) isCongested(box *outbox) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	recentCount := 0
	for principal, found := range t.congestions {
		if !found.isRecent(t.resumedAt) {
			delete(t.congestions, principal)
		} else if recentCount++; recentCount > maxColluderCount || box.principal == principal || box.principal == "" {
			return true
		}
	}
	return box.congestion.isRecent(t.resumedAt)
}
