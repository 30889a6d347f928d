package failover

import (
	"time"
)

const (
	// maxPollRate bounds the timer events a second of all parked calls together.
	maxPollRate = 1000
	// minParkInterval leaves the calls of a small backlog on their schedule.
	minParkInterval = 500 * time.Millisecond
	// queuedLatencyFactor is the multiple of the lowest recent latency, or of minHedgeDelay, above which a submission has queued.
	queuedLatencyFactor = 1.5
	// maxGrowthFactor lets a backlog double its rate with each round trip.
	maxGrowthFactor = 2
)

// getPollInterval returns the mean time between the timer events of a parked call, or zero for a small backlog.
func (r *Router) getPollInterval() time.Duration {
	if interval := time.Duration(r.budget.callCount) * time.Second / maxPollRate; interval > minParkInterval {
		return interval
	}
	return 0
}

// parkCall returns the time for which call sleeps. That exceeds delay in a large backlog, if only the end of a stall or
// a copy from the budget can advance the call. Both wake it, so the client's CPU time does not grow with its backlog.
func (r *Router) parkCall(call *Call, delay time.Duration, now time.Time) time.Duration {
	isWaiting := call.queueElement != nil && call.round >= roundRetry
	if r.probe.isStalled(now) {
		isWaiting = call.queueElement != nil || call.countRunning() > 0
	}
	interval := r.getPollInterval()
	if !call.isSubmission() || !isWaiting || r.probe.call == call || interval <= delay {
		return delay
	}
	// The timers of calls drive the budget and the pool, so they must not expire together.
	call.isParked = true
	return delay + r.drawDuration(2*(interval-delay))
}

func (c *Call) unpark() {
	if c.isParked {
		c.isParked = false
		c.caller.Wake()
	}
}

// skipMissedRounds keeps the overdue rounds of a parked call from copying its new attempt at once.
func (r *Router) skipMissedRounds(call *Call, now time.Time) {
	if call.wasShed() {
		call.round = max(call.round, roundRetry)
	}
	call.retryAt = selectLaterTime(call.retryAt, now.Add(r.drawBackoff(maxRetryDelay, 0)))
}

// computeGrowthFactor returns how many calls of a backlog may follow one that has succeeded after latency. A queue's
// latency is in proportion to its length, so this factor brings it to queuedLatencyFactor times minLatency in one round trip.
func computeGrowthFactor(latency, minLatency time.Duration) float64 {
	return min(queuedLatencyFactor*max(minLatency, minHedgeDelay).Seconds()/max(latency, 1).Seconds(), maxGrowthFactor)
}

// windowedMinimum is the lowest sample of the last one to two periods of scoreMemory.
type windowedMinimum struct {
	current, previous time.Duration
	startedAt         time.Time
}

// addSample returns the minimum, including sample.
func (m *windowedMinimum) addSample(sample time.Duration, now time.Time) time.Duration {
	switch age := now.Sub(m.startedAt); {
	case age > 2*scoreMemory:
		*m = windowedMinimum{sample, sample, now}
	case age > scoreMemory:
		*m = windowedMinimum{sample, m.current, now}
	}
	m.current = min(m.current, sample)
	return m.getMinimum()
}

func (m *windowedMinimum) getMinimum() time.Duration { return min(m.current, m.previous) }
