package client

import (
	"math/rand/v2"
	"time"
)

const (
	// maxPollRate bounds the timer events a second of all parked calls together.
	maxPollRate = 1000
	// minParkInterval leaves the calls of a small backlog on their schedule.
	minParkInterval = 500 * time.Millisecond
)

// parkCall returns the time for which call sleeps. That exceeds delay in a large backlog, if only the end of a stall or
// a copy from the budget can advance the call. Both wake it, so the client's CPU time does not grow with its backlog.
func (c *Client) parkCall(call *call, delay time.Duration, now time.Time) time.Duration {
	isWaiting := call.queueElement != nil && call.round >= roundRetry
	if c.probe.isStalled(now) {
		isWaiting = call.queueElement != nil || call.countRunning() > 0
	}
	interval := time.Duration(c.budget.callCount.Load()) * time.Second / maxPollRate
	if !call.isSubmission() || !isWaiting || c.probe.call == call || interval <= max(delay, minParkInterval) {
		return delay
	}
	// The timers of calls drive the budget and the pool, so they must not expire together.
	call.isParked = true
	return delay + rand.N(2*(interval-delay))
}

func (c *call) unpark() {
	if c.isParked {
		c.isParked = false
		c.wakeup.Notify()
	}
}

// skipMissedRounds keeps the overdue rounds of a parked call from copying its new attempt at once.
func (c *call) skipMissedRounds(now time.Time) {
	if c.wasShed() {
		c.round = max(c.round, roundRetry)
	}
	c.retryAt = selectLaterTime(c.retryAt, now.Add(computeBackoff(maxRetryDelay, 0)))
}
