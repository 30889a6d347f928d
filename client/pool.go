package client

import (
	"context"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// poolCheckInterval spaces out the scans for streams to open and close. It
	// is also the head start of the preferred or the nearest site.
	poolCheckInterval = 40 * time.Millisecond
	// slowConnectTime is the time after which another member of the same site
	// is tried too. It allows for three round trips to a far site.
	slowConnectTime = 250 * time.Millisecond

	// connectionCost is what a connection beyond one to each site takes from the budget.
	connectionCost = 2

	minReconnectDelay = 100 * time.Millisecond
	maxReconnectDelay = 2 * time.Second
)

// poolState schedules the opening of streams. The client keeps one working
// stream to each site, so that a failover never waits for a handshake. It opens
// more only for a call that has tried those: every client sees a stall of the
// council at the same time, and their handshakes would prolong it.
type poolState struct {
	startedAt    time.Time
	checkedAt    time.Time
	grownAt      time.Time
	wasEverReady bool
	lastError    error
	budget       budget
	// headStartEnd is set when the first connection is established.
	headStartEnd time.Time
}

// coldStreamKey marks the context of a stream that races to be the first.
type coldStreamKey struct{}

// waitForHeadStart delays the TLS handshake of all but the first connection. The
// TCP handshakes have shown which site is nearest, and a process that makes one
// request ends before it has paid for the others.
func (c *Client) waitForHeadStart(ctx context.Context, s *stream) {
	c.mutex.Lock()
	delay := max(time.Until(c.pool.headStartEnd), 0)
	if c.pool.headStartEnd.IsZero() {
		c.pool.headStartEnd = time.Now().Add(poolCheckInterval)
	}
	s.openedAt = s.openedAt.Add(delay)
	c.mutex.Unlock()
	_ = wait.Sleep(ctx, delay) // the TLS handshake reports a context that has ended
}

// WaitReady connects to the council, and returns when a member can take requests.
func (c *Client) WaitReady(ctx context.Context) error {
	for {
		c.mutex.Lock()
		c.maintainPool(time.Now())
		isReady, streamReady, hint := slices.ContainsFunc(c.endpoints, (*endpoint).isReady), c.streamReady, c.pool.lastError
		c.mutex.Unlock()
		if isReady {
			return nil
		}
		select {
		case <-streamReady:
		case <-time.After(poolCheckInterval):
		case <-ctx.Done():
			return &UnknownOutcomeError{Cause: context.Cause(ctx), Hint: hint}
		case <-c.lifetime.Done():
			return &UnknownOutcomeError{Cause: errClosed}
		}
	}
}

// maintainPool opens and closes streams. Only calls drive it, so an idle client
// makes no connection attempts.
func (c *Client) maintainPool(now time.Time) {
	pool := &c.pool
	if now.Sub(pool.checkedAt) < poolCheckInterval {
		return
	}
	pool.checkedAt = now
	if pool.startedAt.IsZero() {
		pool.startedAt = now
	}
	c.returnToNearerMember(now)
	coveredSites, workingCount := map[string]bool{}, 0
	if primary := c.router.primary; primary != nil {
		coveredSites[primary.endpoint.member.Site] = true
	}
	for _, e := range c.endpoints {
		if e.stream == nil {
			continue
		}
		if e.stream != c.router.primary && coveredSites[e.member.Site] && now.Sub(e.stream.usedAt) > idleTimeout {
			c.closeStream(e.stream, errIdle)
		} else if e.stream.isReady || !e.stream.isStalled(now, 0) {
			coveredSites[e.member.Site] = true
			workingCount++
		}
	}
	hasHeadStart := !pool.wasEverReady && pool.lastError == nil && now.Sub(pool.startedAt) < poolCheckInterval &&
		slices.ContainsFunc(c.endpoints, func(e *endpoint) bool { return e.member.Site == c.options.Site })
	isNeeded := func(e *endpoint) bool {
		return e.canConnect(now) && !coveredSites[e.member.Site] && (!hasHeadStart || !e.isRemote)
	}
	for e := c.findBestEndpoint(isNeeded); e != nil; e = c.findBestEndpoint(isNeeded) {
		coveredSites[e.member.Site] = true
		hasStalledStream := slices.ContainsFunc(c.endpoints, func(other *endpoint) bool { return other.stream != nil && other.member.Site == e.member.Site })
		if !hasStalledStream || pool.budget.spend(now, connectionCost) {
			c.openStream(e, now)
			workingCount++
		}
	}
	if workingCount < 2 && !hasHeadStart && pool.budget.spend(now, connectionCost) {
		c.openStreams(now, 1)
	}
}

// openStreams opens up to count more streams.
func (c *Client) openStreams(now time.Time, count int) {
	for ; count > 0; count-- {
		e := c.findBestEndpoint(func(e *endpoint) bool { return e.canConnect(now) })
		if e == nil {
			return
		}
		c.openStream(e, now)
	}
}

func (e *endpoint) canConnect(now time.Time) bool { return e.stream == nil && !now.Before(e.retryAt) }

// growPool opens streams for a call that lacks count of them, less those that
// are being opened. Unless the call is confirming a refusal, at most two open
// in a hedge delay, and the pool stops at f + 1 streams, of which one is honest.
func (c *Client) growPool(now time.Time, count int, isConfirming bool) {
	if count == 0 || !c.pool.wasEverReady {
		return
	}
	openCount := 0
	for _, e := range c.endpoints {
		if e.isReady() {
			openCount++
		} else if e.stream != nil && !e.stream.isStalled(now, 0) {
			openCount++
			count--
		}
	}
	if !isConfirming {
		count = min(count, 2, c.countRequiredAgreement()-openCount)
		if count <= 0 || now.Sub(c.pool.grownAt) < minHedgeDelay || !c.pool.budget.spend(now, float64(count*connectionCost)) {
			return
		}
		c.pool.grownAt = now
	}
	c.openStreams(now, count)
}
