package failover

import (
	"cmp"
	"slices"
	"time"
)

// pool is the state of the members to which the client keeps streams: f + 1 of
// them, so that one is honest, spread over all sites. The set is fixed. A failover then waits
// for no handshake, and a thousand clients that lose a site start none unless their calls wait (spares.go).
//
// A new client is cold, and connects only to its nearest member, because most
// processes make one request. It becomes warm after a failure or timelyLatency.
type pool struct {
	size      int
	startedAt time.Time
	isWarm    bool
	// roundTrips holds the shortest TCP handshake with each site.
	roundTrips map[string]time.Duration
	// hasFailure reports that a stream has failed.
	hasFailure     bool
	hasDialedEarly bool
	// hasRedeemed is set by the first RecordRedemption.
	hasRedeemed bool
}

// MarkWarm lets the client connect to its whole pool.
func (r *Router) MarkWarm() {
	if !r.pool.isWarm {
		r.pool.isWarm = true
		r.driver.ReleaseHandshakes()
	}
}

func (r *Router) getRoundTrip(site string) time.Duration {
	if site == r.site {
		return 0
	}
	return cmp.Or(r.pool.roundTrips[site], timelyLatency)
}

// choosePool takes members from each site in turn, starting with Config.Site.
func (r *Router) choosePool() {
	counts := map[string]int{}
	for _, e := range r.endpoints {
		e.indexInSite = counts[e.member.Site]
		counts[e.member.Site]++
	}
	getRank := func(e *Endpoint) int {
		if e.member.Site == r.site {
			return 2 * e.indexInSite
		}
		return 2*e.indexInSite + 1
	}
	slices.SortStableFunc(r.endpoints, func(a, b *Endpoint) int { return getRank(a) - getRank(b) })
	r.pool.size = max(r.CountRequiredAgreement(), len(counts))
	for i, e := range r.endpoints {
		e.isPooled, e.isStandby = i < r.pool.size, false
	}
}

// MaintainPool opens and closes streams. Only calls drive it, so an idle client
// makes no connection attempts.
func (r *Router) MaintainPool(now time.Time) {
	p := &r.pool
	if p.startedAt.IsZero() {
		p.startedAt = now
	}
	if now.Sub(p.startedAt) >= timelyLatency {
		r.MarkWarm()
	}
	knowsSite := len(r.endpoints) > 0 && r.endpoints[0].member.Site == r.site
	for i, e := range r.endpoints {
		if e.isStandby || e.isPooled && (p.isWarm || i == 0 || !knowsSite && e.indexInSite == 0) {
			r.openStream(e, now)
		}
		r.updateOutage(e, now)
	}
	// This client's network may reach no member of the pool.
	if r.closeSurplusSpares(now) > 0 && p.hasFailure && !slices.ContainsFunc(r.endpoints, (*Endpoint).isReadyOrSpare) {
		r.openSpare(now)
	}
}

// PrepareAgreement starts a TCP handshake with every member, if the client has just started.
// The nearest f + 1 are then connected as soon as they are known, one round trip sooner.
func (r *Router) PrepareAgreement(now time.Time) {
	if r.pool.hasDialedEarly || !r.pool.startedAt.IsZero() && now.Sub(r.pool.startedAt) >= timelyLatency {
		return
	}
	r.pool.hasDialedEarly = true
	for _, e := range r.endpoints {
		if e.stream == nil {
			e.connection.DialEarly()
		}
	}
}

// RecordConnection takes a TCP handshake with a member of site. It returns the time until which the TLS handshake
// waits for Driver.ReleaseHandshakes. That of the first connection does not wait: a cold client has then found its nearest site.
func (r *Router) RecordConnection(site string, roundTrip time.Duration, now time.Time) (handshakeAt time.Time) {
	p := &r.pool
	if len(p.roundTrips) > 0 && !p.isWarm {
		handshakeAt = p.startedAt.Add(timelyLatency)
	}
	p.roundTrips[site] = max(min(roundTrip, cmp.Or(p.roundTrips[site], roundTrip)), 1)
	r.announceStream(now)
	return handshakeAt
}

// isAwaitingDistance reports whether a new client still waits for a TCP handshake
// with the member's site. It asks nearer members, which it is about to find.
func (r *Router) isAwaitingDistance(e *Endpoint, now time.Time) bool {
	return now.Sub(r.pool.startedAt) < timelyLatency && e.member.Site != r.site && r.pool.roundTrips[e.member.Site] == 0
}

// isAwaitingOwnSite reports whether a new client prefers a handshake at Config.Site to e, even if e is ready first.
func (r *Router) isAwaitingOwnSite(e *Endpoint, now time.Time) bool {
	return r.site != "" && e.member.Site != r.site && now.Sub(r.pool.startedAt) < timelyLatency
}

// PollReady maintains the pool for a caller that has no call yet, and reports whether a member can take requests.
// If none can, the caller polls again after delay, or after Driver.AnnounceStream.
func (r *Router) PollReady(now time.Time) (isReady bool, delay time.Duration) {
	r.MaintainPool(now)
	return slices.ContainsFunc(r.endpoints, (*Endpoint).IsReady), timelyLatency - now.Sub(r.pool.startedAt)%timelyLatency
}
