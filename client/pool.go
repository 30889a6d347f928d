package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

// pool is the state of the members to which the client keeps streams: f + 1 of
// them, so that one is honest, spread over all sites. The set is fixed, and a
// failed member is not replaced. A failover then waits for no handshake, and a
// thousand clients that lose a site start none.
//
// A new client is cold, and connects only to its nearest member, because most
// processes make one request. It becomes warm after a failure or minHedgeDelay.
type pool struct {
	size      int
	startedAt time.Time
	// warmed is closed when the client becomes warm.
	warmed chan struct{}
	// roundTrips holds the shortest TCP handshake with each site.
	roundTrips     map[string]time.Duration
	lastError      error
	hasDialedEarly bool
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func (p *pool) markWarm() {
	if !isClosed(p.warmed) {
		close(p.warmed)
	}
}

func (c *Client) getRoundTrip(site string) time.Duration {
	if site == c.options.Site {
		return 0
	}
	return cmp.Or(c.pool.roundTrips[site], minHedgeDelay)
}

// choosePool takes members from each site in turn, starting with Options.Site.
func (c *Client) choosePool() {
	counts := map[string]int{}
	for _, e := range c.endpoints {
		e.indexInSite = counts[e.member.Site]
		counts[e.member.Site]++
	}
	getRank := func(e *endpoint) int {
		if e.member.Site == c.options.Site {
			return 2 * e.indexInSite
		}
		return 2*e.indexInSite + 1
	}
	slices.SortStableFunc(c.endpoints, func(a, b *endpoint) int { return getRank(a) - getRank(b) })
	c.pool.size = max(c.countRequiredAgreement(), len(counts))
	for i, e := range c.endpoints {
		e.isPooled = i < c.pool.size
	}
}

// maintainPool opens and closes streams. Only calls drive it, so an idle client
// makes no connection attempts.
func (c *Client) maintainPool(now time.Time) {
	p := &c.pool
	if p.startedAt.IsZero() {
		p.startedAt = now
	}
	if now.Sub(p.startedAt) >= minHedgeDelay {
		p.markWarm()
	}
	isWarm, knowsSite := isClosed(p.warmed), len(c.endpoints) > 0 && c.endpoints[0].member.Site == c.options.Site
	isPoolReady, hasSpare := false, false
	for i, e := range c.endpoints { // the pool comes first
		switch {
		case e.isPooled:
			isPoolReady = isPoolReady || e.isReady()
			if isWarm || i == 0 || !knowsSite && e.indexInSite == 0 {
				c.openStream(e, now)
			}
		case e.stream != nil && isPoolReady && len(e.stream.unanswered) == 0:
			c.closeStream(e.stream, errIdle)
		default:
			hasSpare = hasSpare || e.stream != nil
		}
	}
	// This client's network may reach no member of the pool.
	if others := c.endpoints[min(p.size, len(c.endpoints)):]; !isPoolReady && !hasSpare && p.lastError != nil && len(others) > 0 {
		c.openStream(others[rand.IntN(len(others))], now)
	}
}

// prepareAgreement starts a TCP handshake with every member, if the client has just started.
// The nearest f + 1 are then connected as soon as they are known, one round trip sooner.
func (c *Client) prepareAgreement() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pool.hasDialedEarly || !c.pool.startedAt.IsZero() && time.Since(c.pool.startedAt) >= minHedgeDelay {
		return
	}
	c.pool.hasDialedEarly = true
	for _, e := range c.endpoints {
		if e.stream == nil {
			e.dialer.dialEarly()
		}
	}
}

// recordConnection takes a TCP handshake. It delays the TLS handshake of all but the
// first connection of a cold client, which has then found its nearest site.
func (c *Client) recordConnection(ctx context.Context, site string, roundTrip time.Duration) {
	c.mutex.Lock()
	p := &c.pool
	isFirst := len(p.roundTrips) == 0
	p.roundTrips[site] = max(min(roundTrip, cmp.Or(p.roundTrips[site], roundTrip)), 1)
	warmAt := p.startedAt.Add(minHedgeDelay)
	c.announceStream()
	c.mutex.Unlock()
	// Under testing/synctest, concurrent receives from expired timers can crash the race detector.
	if isFirst || !time.Now().Before(warmAt) {
		return
	}
	select {
	case <-p.warmed:
	case <-time.After(time.Until(warmAt)):
	case <-ctx.Done():
	}
}

// isAwaitingDistance reports whether a new client still waits for a TCP handshake
// with the member's site. It asks nearer members, which it is about to find.
func (c *Client) isAwaitingDistance(e *endpoint, now time.Time) bool {
	return now.Sub(c.pool.startedAt) < minHedgeDelay && e.member.Site != c.options.Site && c.pool.roundTrips[e.member.Site] == 0
}

// isAwaitingOwnSite reports whether a new client prefers a handshake at Options.Site to e, even if e is ready first.
func (c *Client) isAwaitingOwnSite(e *endpoint, now time.Time) bool {
	return c.options.Site != "" && e.member.Site != c.options.Site && now.Sub(c.pool.startedAt) < minHedgeDelay
}

// WaitReady connects to the council, and returns when a member can take requests.
// It starts to confirm the membership, and does not wait for that.
func (c *Client) WaitReady(ctx context.Context) error {
	c.renewConfirmation(ctx)
	for {
		c.mutex.Lock()
		now := time.Now()
		c.maintainPool(now)
		isReady, streamChanged, hint := slices.ContainsFunc(c.endpoints, (*endpoint).isReady), c.streamChanged, c.pool.lastError
		delay := minHedgeDelay - now.Sub(c.pool.startedAt)%minHedgeDelay
		c.mutex.Unlock()
		if isReady {
			return nil
		}
		select {
		case <-streamChanged:
		case <-time.After(delay):
		case <-ctx.Done():
			return &UnknownOutcomeError{Cause: context.Cause(ctx), Hint: hint}
		case <-c.lifetime.Done():
			return &UnknownOutcomeError{Cause: errClosed}
		}
	}
}
