package failover

import (
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	// baseBurst takes two calls to the whole pool.
	baseBurst = 20
	// Tokens beyond baseBurst decay with the time constant burstMemory, so the burst is in
	// proportion to the client's rate: a thousand light clients may each be spending theirs.
	burstMemory = time.Second

	// These are all that a slow council gets: a twentieth of the calls, and two copies in five seconds.
	refillPerCall   = 0.05
	refillPerSecond = 0.4
	// A timely call shows that the council is fast, and pays for taking another to the whole pool.
	refillPerTimelyCall = 10
	// The first startupCallCount calls earn one more, in the client's first burstMemory: none has been timely yet.
	startupCallCount = 100
	// Each success forgives wastePerSuccess copies that did not help. With more than maxWaste outstanding, a timely
	// call earns nothing: on a council that is a little slow, half of the calls would spend what the others earn.
	wastePerSuccess = 0.1
	maxWaste        = baseBurst / 2
	// minCommitLatency is below that of any request on a national network.
	minCommitLatency = 40 * time.Millisecond
	// maxCopyRate, in copies a second, holds when a loaded council is fast for only some principals.
	maxCopyRate = 500
)

// budget is a token bucket that keeps hedges and retries from multiplying the
// load on a council that is already slow. Each costs one token.
type budget struct {
	tokens    float64
	updatedAt time.Time
	limiter   *rate.Limiter
	// waiting holds the calls that have hedges due.
	waiting fairQueue
	// scannedAt is the last time at which tokens were left, and no waiting call could use them.
	scannedAt time.Time
	// callCount counts the calls in progress, except those that wait for the window.
	callCount int
	// minLatency is that of the council without a queue.
	minLatency windowedMinimum
	// drainCredit is the part of a copy that successes have paid for.
	drainCredit float64
	// waste counts the copies that did not help, and are not yet forgiven.
	waste float64
	// shedAt is the time of the last refusal for overload.
	shedAt time.Time
	// sharedAt is the time of the last call that followed one of another principal.
	sharedAt      time.Time
	lastPrincipal string
}

func newBudget() budget { return budget{limiter: rate.NewLimiter(maxCopyRate, maxActiveCallCount)} }

// refill adds amount, after the change that time has made.
func (b *budget) refill(now time.Time, amount float64) {
	elapsed := now.Sub(b.updatedAt).Seconds()
	if b.tokens > baseBurst {
		b.tokens = baseBurst + (b.tokens-baseBurst)*math.Exp(-elapsed/burstMemory.Seconds())
	} else {
		b.tokens = min(b.tokens+elapsed*refillPerSecond, baseBurst)
	}
	b.tokens, b.updatedAt = min(b.tokens+amount, maxActiveCallCount), now
}

func (b *budget) recordCall(principal string, now time.Time) {
	b.refill(now, refillPerCall)
	if principal != b.lastPrincipal && b.lastPrincipal != "" {
		b.sharedAt = now
	}
	b.lastPrincipal = principal
}

// recordSuccess takes a call that has succeeded, and adds what it has earned.
func (r *Router) recordSuccess(call *Call, now time.Time) {
	timelyLatency, latency := r.getRoundInterval(call, now), call.getLatency(now)
	if call.isSubmission() {
		timelyLatency, latency = minHedgeDelay, latency-r.getRoundTrip(call.attempts[0].endpoint.member.Site)
		r.recordServed(call)
		r.recordWaste(call, now)
		r.recordCouncilLatency(latency, now)
		call.growthFactor = computeGrowthFactor(latency, r.budget.minLatency.addSample(latency, now))
	}
	switch b := &r.budget; {
	case !b.shedAt.Before(call.lastSentAt):
	case latency < timelyLatency:
		if b.waiting.backlogs.Len() == 0 && !b.isWasteful() {
			b.refill(now, refillPerTimelyCall)
		}
	case !call.wasShed() && call.round >= roundWholePool && r.hasCopyHelped(call, now) && !r.isCouncilSlow(now):
		// The copies seem to have completed the call. If the first attempt did, the next probe ends these refunds.
		b.refill(now, float64(len(call.attempts)))
	}
	r.drainBacklog(call, latency.Seconds()/timelyLatency.Seconds(), now)
}

// hasCopyHelped reports whether a call has succeeded a timely call's latency after one of its hedges.
func (r *Router) hasCopyHelped(call *Call, now time.Time) bool {
	if !call.isSubmission() {
		return now.Sub(call.lastSentAt) < r.getRoundInterval(call, now)
	}
	return call.round > 0 && slices.ContainsFunc(call.attempts[1:], func(a *Attempt) bool {
		latency := now.Sub(a.sentAt)
		return latency < minHedgeDelay && latency >= min(r.selector.baseline, minCommitLatency)
	})
}

// recordWaste takes a submission that has succeeded. The limit on the waste is about a burst, so that a long overload is soon forgiven.
func (r *Router) recordWaste(call *Call, now time.Time) {
	b := &r.budget
	if limit := float64(baseBurst * (r.window.CountActive() + 1)); b.waste < limit && !call.wasShed() && (!r.hasCopyHelped(call, now) || r.isCouncilSlow(now)) {
		b.waste += float64(len(call.attempts) - 1)
	}
	b.waste = max(b.waste-wastePerSuccess, 0)
}

func (b *budget) isWasteful() bool { return b.waste > maxWaste }
