package failover

import (
	"slices"
	"time"
)

const (
	// Before any copy has succeeded, a member may hold those of the calls that start within minCopyAge or twice its delay, within these limits.
	minCopyCount        = 8
	maxInitialCopyCount = 64
	// maxTimedOutCopyCount further copies may go at their timeout. That covers a third of an incident's calls at a delay of 350 ms.
	maxTimedOutCopyCount = 512
	// Retries may lengthen the council's queue up to queuedLatencyFactor times its lowest recent latency, within these limits.
	minTargetLatency    = 150 * time.Millisecond
	maxTargetLatency    = 500 * time.Millisecond
	queuedLatencyFactor = 1.5
	// maxGrowthFactor lets a backlog double its rate with each round trip.
	maxGrowthFactor = 2
	// minNewCallGrowthFactor keeps the retries in proportion to the new calls on a council that is just within the target.
	minNewCallGrowthFactor = 1.5
	// maxTrialInterval separates the retries of a client whose members all refuse them.
	maxTrialInterval = 4 * time.Second
)

// copyWindow bounds the attempts at one member that no call needs at once. Successes widen it, as acknowledgments do in TCP.
type copyWindow struct {
	shares
	// size is the number of slots. A window of less than one is closed.
	size float64
	// usedAt is the last time at which a slot was taken, and servedAt that of the last success within the target latency.
	usedAt, servedAt time.Time
	pausedUntil      time.Time
	// peakCount is the highest activeCount since the window was last idle.
	peakCount int
	// baseLatency is that of a retry which had no queue of this client's retries before it, or 0.
	baseLatency time.Duration
}

func (w *copyWindow) hasRoom(principal string, minSize int, now time.Time) bool {
	return !now.Before(w.pausedUntil) && w.admits(principal, max(int(w.size), minSize))
}

func (w *copyWindow) admit(a *Attempt, now time.Time) {
	if now.Sub(selectLaterTime(w.usedAt, w.servedAt)) > maxBackoff {
		w.size, w.peakCount = min(w.size, minCopyCount), 0
	}
	w.add(a.call.principal)
	w.peakCount = max(w.peakCount, w.activeCount)
	a.window, w.usedAt = w, now
}

// resize applies a growth factor for one attempt. A window that is not in use does not grow.
func (w *copyWindow) resize(growthFactor, minSize float64) {
	w.size = max(min(w.size+growthFactor-1, float64(maxGrowthFactor*(w.peakCount+1))), minSize)
}

func (a *Attempt) isInCopyWindow() bool {
	return a.window == &a.endpoint.firstCopies || a.window == &a.endpoint.copies
}

// releaseSlot reports whether a had a slot.
func (a *Attempt) releaseSlot() bool {
	if a.window == nil {
		return false
	}
	a.window.remove(a.call.principal)
	a.window = nil
	return true
}

// trials paces the retries at members whose windows are closed. It is one for the client, since a thousand clients may each have a backlog.
type trials struct {
	trialAt time.Time
	// failureCount counts the trials since the last success within the target latency.
	failureCount int
}

func (t *trials) getNextTrialTime() time.Time {
	return t.trialAt.Add(min(minTargetLatency<<min(t.failureCount, 5), maxTrialInterval))
}

// narrowWindows takes the failure of a. A refusal by a member that reports no overload concerns only its principal.
func (r *Router) narrowWindows(a *Attempt, isShed bool, now time.Time) {
	e := a.endpoint
	switch {
	case a.window == &e.repeats:
		e.repeats.size, e.repeats.pausedUntil = 1, now.Add(timelyLatency)
	case a.isInCopyWindow():
		a.window.size = 0
	}
	switch {
	case !isShed || !e.isOverloaded():
	case now.Sub(e.retries.servedAt) < r.getTargetLatency():
		e.retries.size--
	default:
		e.retries.size = 0
	}
}

// RecordService takes a call that the council has served, with a result or with a conflict. RecordAnswer calls it for a result.
func (r *Router) RecordService(call *Call, now time.Time) {
	for _, a := range call.attempts {
		if a.err == nil {
			r.recordService(a, now)
		}
	}
}

// recordService frees the slot of a. Copies double with each round trip while they take no longer than their member has reported.
// Retries do so only while the council has no queue, so that they yield to new calls. A new call that shows this makes room for a retry.
func (r *Router) recordService(a *Attempt, now time.Time) {
	e, latency := a.endpoint, now.Sub(a.sentAt)
	target := r.getTargetLatency() + r.getRoundTrip(e.member.Site)
	switch {
	case a.isInCopyWindow():
		a.window.resize(computeGrowthFactor(latency, max(target, a.expectedLatency)), float64(r.getMinCopyCount(e, now)))
	case a.window == &e.repeats:
		e.repeats.resize(maxGrowthFactor, 1)
	case !a.call.isSubmission() || a.window == nil && len(a.call.attempts) > 1:
	default:
		if a.window == &e.retries {
			e.updateBaseLatency(a, latency)
			target = max(target, scaleDuration(e.retries.baseLatency, queuedLatencyFactor))
		}
		growthFactor := computeGrowthFactor(latency, target)
		if a.window == nil {
			growthFactor = max(growthFactor, minNewCallGrowthFactor)
		}
		e.retries.resize(growthFactor, 1)
		if growthFactor > 1 {
			e.retries.servedAt, r.trials.failureCount = now, 0
		}
	}
	a.releaseSlot()
	e.endBackoff(a)
	if r.lateCalls.backlogs.Len() > 0 {
		r.scheduleTick(now, now)
	}
}

// updateBaseLatency takes the latency of the retry a. If no queue of this client's retries was before it and the member reports
// no overload, fewer retries would not lower that latency: the council is slow, and a backlog that waited for a faster one would time out.
func (e *Endpoint) updateBaseLatency(a *Attempt, latency time.Duration) {
	switch {
	case e.isOverloaded():
		e.retries.baseLatency = 0
	case a.isLoneRetry:
		e.retries.baseLatency = latency
	case latency >= e.retries.baseLatency/2: // a much faster answer is for a request that was already on its way
		e.retries.baseLatency = min(e.retries.baseLatency, latency)
	}
}

// hasRetryQueue reports that some member holds more retries than a window of one admits, which is two if they are of different principals.
func (r *Router) hasRetryQueue() bool {
	return slices.ContainsFunc(r.ranking, func(e *Endpoint) bool { return e.retries.activeCount > 2 })
}

// callRate counts the calls of consecutive periods of wholePoolAge.
type callRate struct {
	currentCount, previousCount int
	startedAt                   time.Time
}

func (c *callRate) addCalls(count int, now time.Time) {
	switch age := now.Sub(c.startedAt); {
	case age >= 2*wholePoolAge:
		*c = callRate{startedAt: now}
	case age >= wholePoolAge:
		*c = callRate{previousCount: c.currentCount, startedAt: c.startedAt.Add(wholePoolAge)}
	}
	c.currentCount += count
}

// countRecent returns the higher count of the last two periods.
func (c *callRate) countRecent(now time.Time) int {
	c.addCalls(0, now)
	return max(c.currentCount, c.previousCount)
}

// getMinCopyCount lets one member take over all calls from the others, even before its first copy has succeeded.
func (r *Router) getMinCopyCount(e *Endpoint, now time.Time) int {
	count := int(time.Duration(r.callRate.countRecent(now)) * max(minCopyAge, 2*r.getExpectedDelay(e, now)) / wholePoolAge)
	return min(max(count, minCopyCount), maxInitialCopyCount)
}

func (r *Router) getTargetLatency() time.Duration {
	return min(max(scaleDuration(r.minLatency.getMinimum(), queuedLatencyFactor), minTargetLatency), maxTargetLatency)
}

// computeGrowthFactor returns how many calls of a backlog may follow one that has succeeded after latency.
// A queue's latency is in proportion to its length, so this factor brings it to target in one round trip.
func computeGrowthFactor(latency, target time.Duration) float64 {
	return min(target.Seconds()/max(latency, 1).Seconds(), maxGrowthFactor)
}

// windowedMinimum is the lowest sample of the last one to two periods of scoreMemory.
type windowedMinimum struct {
	current, previous time.Duration
	startedAt         time.Time
}

func (m *windowedMinimum) addSample(sample time.Duration, now time.Time) {
	switch age := now.Sub(m.startedAt); {
	case age > 2*scoreMemory:
		*m = windowedMinimum{sample, sample, now}
	case age > scoreMemory:
		*m = windowedMinimum{sample, m.current, now}
	}
	m.current = min(m.current, sample)
}

func (m *windowedMinimum) getMinimum() time.Duration { return min(m.current, m.previous) }
