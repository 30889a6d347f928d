package client

import (
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	// baseBurst takes two calls to the whole pool. Each exposes three faulty members, and they earn what a third needs.
	baseBurst = 20
	// Tokens beyond baseBurst decay with the time constant burstMemory, so the burst is in
	// proportion to the client's rate: a thousand light clients may each be spending theirs.
	burstMemory = time.Second

	// A call earns one token. While the council is slow it earns only
	// slowRefillPerCall, so hedges are a twentieth of the calls plus one every two seconds.
	slowRefillPerCall = 0.05
	refillPerSecond   = 0.5
	// refillPerTimelyCall is above 1 so that retries speed up once an overload has ended.
	refillPerTimelyCall = 2
	// Faulty members delay few calls before they are avoided, so more hedged calls than these show a slow council.
	maxHedgedCallRate  = 100
	maxHedgedCallBurst = 400
)

// budget is a token bucket that keeps hedges and retries from multiplying the
// load on a council that is already slow. Each costs one token.
type budget struct {
	tokens    float64
	updatedAt time.Time
	// isSlow is set when the pool sheds or a call reaches roundStalled, and cleared by a timely call.
	isSlow bool
	// hedgedCalls counts the calls that succeeded soon after a hedge. It is nil before the first.
	hedgedCalls *rate.Limiter
	// waiting holds the calls that have hedges due.
	waiting fairQueue
	// succeededAt is the time of the last success, and shedAt that of the last refusal for overload.
	succeededAt, shedAt time.Time
	// exemptedAt is the time of the last round that grantExemption allowed.
	exemptedAt time.Time
	// sharedAt is the time of the last call that followed one of another principal.
	sharedAt      time.Time
	lastPrincipal string
}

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
	if b.isSlow {
		b.refill(now, slowRefillPerCall)
	} else {
		b.refill(now, 1)
	}
	if principal != b.lastPrincipal && b.lastPrincipal != "" {
		b.sharedAt = now
	}
	b.lastPrincipal = principal
}

// recordSuccess takes a call that an attempt from sentAt completed. It is timely
// if that took less than hedgeDelay, and no member shed a call meanwhile.
func (b *budget) recordSuccess(sentAt, now time.Time, hedgeDelay time.Duration, wasHedged bool) {
	if now.Sub(b.succeededAt) > maxRetryDelay {
		// The other calls of a stall are about to succeed without an exemption.
		b.exemptedAt = now.Add(hedgeDelay - maxRetryDelay)
	}
	if b.succeededAt = now; now.Sub(sentAt) < hedgeDelay && b.shedAt.Before(sentAt) {
		if wasHedged && !b.allowHedgedCall(now) {
			b.isSlow = true
			return
		}
		b.isSlow = b.isSlow && now.Sub(b.shedAt) < maxRetryDelay
		b.refill(now, refillPerTimelyCall)
	}
}

// allowHedgedCall limits the hedged calls that count as timely. On a slow council the first attempt
// commits soon after the hedge, which would otherwise earn back its tokens and triple the load.
func (b *budget) allowHedgedCall(now time.Time) bool {
	if b.hedgedCalls == nil {
		b.hedgedCalls = rate.NewLimiter(maxHedgedCallRate, maxHedgedCallBurst)
	}
	return b.hedgedCalls.AllowN(now, 1)
}

// grantExemption lets one long-waiting call a second hedge for free, if the
// council has answered another meanwhile. Otherwise a stall could empty the
// budget, and leave the call with a member that withholds it.
func (b *budget) grantExemption(call *call, now time.Time) bool {
	if call.wasShed || b.succeededAt.Before(call.startedAt) || min(now.Sub(call.startedAt), now.Sub(b.exemptedAt)) < maxRetryDelay {
		return false
	}
	b.exemptedAt = now
	return true
}

// sendHedges sends as many of the hedges that are due as the budget allows.
func (c *Client) sendHedges(now time.Time) {
	b := &c.budget
	for b.refill(now, 0); b.tokens >= 1; {
		// A principal with a backlog leaves the others enough for a call to reach the whole pool.
		maxBacklog := math.MaxInt
		if b.tokens-1 < baseBurst/2 && now.Sub(b.sharedAt) < scoreMemory {
			maxBacklog = baseBurst
		}
		call := b.waiting.pop(maxBacklog)
		if call == nil {
			return
		}
		if call.dueHedgeCount == 0 || !c.sendAttempt(call, now) {
			call.dueHedgeCount = 0
			continue
		}
		b.tokens--
		if call.dueHedgeCount--; call.dueHedgeCount > 0 {
			b.waiting.push(call, true)
		}
	}
}

// requestHedges makes at least count hedges of call due.
func (c *Client) requestHedges(call *call, count int) {
	if call.dueHedgeCount = max(call.dueHedgeCount, count); count > 0 {
		c.budget.waiting.push(call, call.wasShed) // as in the window
	}
}

// isPoolShedding reports whether every working member of the pool, and so an honest one, has just shed a call.
func (c *Client) isPoolShedding(now time.Time) bool {
	return !slices.ContainsFunc(c.endpoints, func(e *endpoint) bool {
		return e.isPooled && e.failureCount == 0 && now.Sub(e.shedAt) > maxRetryDelay
	})
}
