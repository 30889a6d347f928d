package client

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
func (c *Client) recordSuccess(call *call, now time.Time) {
	timelyLatency, latency := c.getRoundInterval(call, now), call.getLatency(now)
	if call.isSubmission() {
		timelyLatency, latency = minHedgeDelay, latency-c.getRoundTrip(call.attempts[0].endpoint.member.Site)
		c.recordWaste(call, now)
		c.recordCouncilLatency(latency, now)
	}
	switch b := &c.budget; {
	case !b.shedAt.Before(call.lastSentAt):
	case latency < timelyLatency:
		if b.waiting.backlogs.Len() == 0 && !b.isWasteful() {
			b.refill(now, refillPerTimelyCall)
		}
	case !call.wasShed() && call.round >= roundWholePool && c.hasCopyHelped(call, now) && !c.isCouncilSlow(now):
		// The copies seem to have completed the call. If the first attempt did, the next probe ends these refunds.
		b.refill(now, float64(len(call.attempts)))
	}
	c.drainBacklog(call, latency.Seconds()/timelyLatency.Seconds(), now)
}

// hasCopyHelped reports whether a call has succeeded a timely call's latency after one of its hedges.
func (c *Client) hasCopyHelped(call *call, now time.Time) bool {
	if !call.isSubmission() {
		return now.Sub(call.lastSentAt) < c.getRoundInterval(call, now)
	}
	return call.round > 0 && slices.ContainsFunc(call.attempts[1:], func(a *attempt) bool {
		latency := now.Sub(a.sentAt)
		return latency < minHedgeDelay && latency >= min(c.router.baseline, minCommitLatency)
	})
}

// recordWaste takes a submission that has succeeded. The limit on the waste is about a burst, so that a long overload is soon forgiven.
func (c *Client) recordWaste(call *call, now time.Time) {
	b := &c.budget
	if limit := float64(baseBurst * (c.window.activeCount + 1)); b.waste < limit && !call.wasShed() && (!c.hasCopyHelped(call, now) || c.isCouncilSlow(now)) {
		b.waste += float64(len(call.attempts) - 1)
	}
	b.waste = max(b.waste-wastePerSuccess, 0)
}

func (b *budget) isWasteful() bool { return b.waste > maxWaste }

// drainBacklog sends waiting copies without tokens, paced by successes as TCP is by acknowledgments. succeeded pays for one,
// or for less if lateness, its latency over that of a timely call, exceeds 1. A retry also passes on its own.
// So retries double with each round trip, and stop growing as they queue at the council.
func (c *Client) drainBacklog(succeeded *call, lateness float64, now time.Time) {
	b := &c.budget
	b.drainCredit += 1 / max(lateness, 1)
	if succeeded.wasShed() {
		b.drainCredit++
	}
	// Members shed by principal, and a success says nothing about a refusal that came after its submission.
	isEligible := func(next *call, _ int) bool {
		// An honest member keeps no call while a newer one is timely, nor for maxRetryDelay while newer ones succeed.
		lead := succeeded.startedAt.Sub(next.lastSentAt)
		return next.shedAt.Before(succeeded.lastSentAt) && (next.wasShed() || lead > maxRetryDelay || lead > 0 && lateness < 1)
	}
	for b.drainCredit >= 1 && c.sendWaitingCopy(isEligible, false, now) {
		b.drainCredit--
	}
	b.drainCredit = math.Mod(b.drainCredit, 1)
}

// sendHedges sends as many of the waiting copies as the tokens allow.
func (c *Client) sendHedges(now time.Time) {
	b := &c.budget
	if c.probe.getCouncilDelay(now) > 0 {
		b.tokens = min(b.tokens, baseBurst)
	}
	// A principal with a backlog leaves the others enough for a call to reach the whole pool, and
	// on a slow council the hedges leave that to the next probe.
	isEligible := func(next *call, backlogLength int) bool {
		isReserved := backlogLength > baseBurst && now.Sub(b.sharedAt) < scoreMemory || c.probe.getCouncilDelay(now) > 0 && !next.wasShed()
		return !isReserved || min(b.tokens, b.limiter.TokensAt(now))-1 >= baseBurst/2
	}
	for b.refill(now, 0); b.tokens >= 1 && c.sendWaitingCopy(isEligible, c.probe.getCouncilDelay(now) == 0, now); {
		b.tokens--
	}
}

// sendWaitingCopy reports whether it has sent a copy of a call that isEligible accepts. With keepsTurn
// a call gets all its copies before the next of its principal gets any, which takes a few tokens to an honest member.
func (c *Client) sendWaitingCopy(isEligible func(next *call, backlogLength int) bool, keepsTurn bool, now time.Time) bool {
	for b := &c.budget; b.limiter.TokensAt(now) >= 1; {
		call := b.waiting.pop(isEligible)
		if call == nil {
			break
		}
		if call.dueHedgeCount == 0 || !c.sendAttempt(call, now) {
			call.dueHedgeCount = 0
			continue
		}
		b.limiter.AllowN(now, 1)
		if call.dueHedgeCount--; call.dueHedgeCount > 0 {
			b.waiting.push(call, keepsTurn || call.wasShed())
		}
		return true
	}
	return false
}

// requestHedges makes at least count hedges of call due.
func (c *Client) requestHedges(call *call, count int) {
	if call.dueHedgeCount = max(call.dueHedgeCount, count); count > 0 {
		c.budget.waiting.push(call, call.wasShed()) // as in the window
	}
}

// leaveSilentMembers sends a copy of a submission for free, if all its members answer nothing. So an
// empty budget leaves no call with a frozen member. In a stall, only a call's first copy is free.
func (c *Client) leaveSilentMembers(call *call, now time.Time) bool {
	isFree := len(call.attempts) == 1 || c.probe.answeredAt.Sub(call.lastSentAt) > minHedgeDelay
	return call.isSubmission() && isFree && c.countSilentAttempts(call, now) == len(call.attempts) && c.sendAttempt(call, now)
}
