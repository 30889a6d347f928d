package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

const (
	// minPingTimeout is the time, beyond the round trip, in which a member must answer a ping.
	minPingTimeout = minHedgeDelay / 2
	// maxPingTimeout bounds the timeout of a member whose recent pings were slow.
	maxPingTimeout = time.Second
)

// liveness tells a frozen member from a busy one, which the latency of calls cannot. A member that has
// calls and sends nothing is pinged. A faulty member can answer pings, so an answer prevents no failover.
type liveness struct {
	// isFrozen is set when a ping is overdue. Any response clears it, and so does the end of the ping.
	isFrozen bool
	// reads holds the attempts of reads that are in progress at the member.
	reads map[*attempt]struct{}

	// isMonitored reports that monitorTimer will run checkLiveness.
	isMonitored  bool
	monitorTimer *time.Timer
	// waitingSince is the time of the last answer to a call, or of the first attempt after an idle period.
	waitingSince time.Time
	// respondedAt is the time of the last response to a call or to a ping.
	respondedAt time.Time
	// pingSentAt is zero unless a ping is in progress.
	pingSentAt, pingEndedAt time.Time
	// peakPingLatency counts for probeMemory after peakPingAt, so that an overloaded member is not repeatedly frozen.
	peakPingLatency time.Duration
	peakPingAt      time.Time
}

func selectLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (e *endpoint) hasAttempts() bool {
	return len(e.reads) > 0 || e.stream != nil && len(e.stream.unanswered) > 0
}

func (l *liveness) addRead(a *attempt) {
	if l.reads == nil {
		l.reads = map[*attempt]struct{}{}
	}
	l.reads[a] = struct{}{}
}

func (l *liveness) getPeakPingLatency(now time.Time) time.Duration {
	if now.Sub(l.peakPingAt) > probeMemory {
		return 0
	}
	return l.peakPingLatency
}

// monitorEndpoint must be called before e gets an attempt.
func (c *Client) monitorEndpoint(e *endpoint, now time.Time) {
	if !e.hasAttempts() {
		e.waitingSince = now
	}
	if !e.isMonitored {
		c.scheduleLivenessCheck(e, minHedgeDelay)
	}
}

// scheduleLivenessCheck waits at most minHedgeDelay, because an answer ends the backoff of the pings.
func (c *Client) scheduleLivenessCheck(e *endpoint, delay time.Duration) {
	e.isMonitored, delay = true, min(delay, minHedgeDelay)
	if e.monitorTimer != nil {
		e.monitorTimer.Reset(delay)
		return
	}
	e.monitorTimer = time.AfterFunc(delay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if e.isMonitored = false; c.lifetime.Err() == nil && (e.hasAttempts() || !e.pingSentAt.IsZero() && !e.isFrozen) {
			c.scheduleLivenessCheck(e, c.checkLiveness(e, time.Now()))
		}
	})
}

// checkLiveness sends a ping or marks e as frozen, if that is due. It returns the time until the next check.
func (c *Client) checkLiveness(e *endpoint, now time.Time) time.Duration {
	if e.pingSentAt.IsZero() {
		// The pings back off while the member answers them and no call, as in a stall or a long poll.
		// A silence within the latency of a slow council needs none, or every call of a light client would cause one.
		silentSince := selectLaterTime(e.pingEndedAt, e.waitingSince)
		interval := min(max(2*silentSince.Sub(e.waitingSince), minHedgeDelay, lagFactor*c.probe.getLastDelay(now)), maxRetryDelay)
		if delay := interval - now.Sub(silentSince); delay > 0 {
			return delay
		}
		if !c.needsPing(e) {
			return minHedgeDelay
		}
		c.startPing(e, now)
	}
	timeout := c.getRoundTrip(e.member.Site) + min(max(2*e.getPeakPingLatency(now), minPingTimeout), maxPingTimeout)
	if delay := timeout - now.Sub(selectLaterTime(e.pingSentAt, e.respondedAt)); delay > 0 {
		return delay
	}
	if !e.isFrozen {
		c.markSiteFrozen(e, now)
	}
	return minHedgeDelay
}

// needsPing reports whether e has a call that could go to another member. A submission at the whole pool cannot.
func (c *Client) needsPing(e *endpoint) bool {
	if e.stream != nil {
		for _, a := range e.stream.unanswered {
			if a.call.countRunning() < c.pool.size {
				return true
			}
		}
	}
	return len(e.reads) > 0
}

// markSiteFrozen marks overdue as frozen. A site often fails as a whole, so its other
// connected members that have been as silent count as frozen until they answer a ping.
func (c *Client) markSiteFrozen(overdue *endpoint, now time.Time) {
	for _, e := range c.endpoints {
		if e != overdue && (e.member.Site != overdue.member.Site || !e.isReady() || e.respondedAt.After(overdue.pingSentAt)) {
			continue
		}
		if e.isFrozen = true; e.pingSentAt.IsZero() {
			c.startPing(e, now)
		}
		for a := range e.reads {
			a.call.wakeup.Notify()
		}
		if e.stream != nil {
			for _, a := range e.stream.unanswered {
				a.call.wakeup.Notify()
			}
		}
	}
}

func (c *Client) startPing(e *endpoint, sentAt time.Time) {
	e.pingSentAt = sentAt
	c.streams.Go(func() {
		err := e.sendPing()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		now := time.Now()
		e.pingSentAt, e.pingEndedAt = time.Time{}, now
		if err != nil { // the member's calls fail with its connection, or else cause another ping
			e.isFrozen = false
			return
		}
		if latency, peak := now.Sub(sentAt)-c.getRoundTrip(e.member.Site), e.getPeakPingLatency(now); latency > peak/2 {
			e.peakPingLatency, e.peakPingAt = max(latency, scaleDuration(peak, 1-latencyGain)), now
		}
		c.recordResponse(e, now)
	})
}

// sendPing sends "OPTIONS *", which an HTTP server answers without running a handler. Any status is an answer.
func (e *endpoint) sendPing() error {
	ctx, cancel := context.WithTimeout(e.dialer.lifetime, idleTimeout)
	defer cancel()
	request := &http.Request{Method: http.MethodOptions, URL: &url.URL{Scheme: "https", Host: e.member.APIAddress, Path: "*"}, Header: http.Header{}}
	response, err := e.transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// recordCallResponse takes a message of a stream, or the response to a read.
func (c *Client) recordCallResponse(e *endpoint, now time.Time) {
	e.waitingSince = now
	c.recordResponse(e, now)
}

func (c *Client) recordResponse(e *endpoint, now time.Time) {
	if e.respondedAt = now; e.isFrozen {
		e.isFrozen = false
		c.announceStream()
	}
}
