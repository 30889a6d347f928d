package failover

import (
	"cmp"
	"slices"
	"time"
)

// A member of the pool that is disconnected or frozen may be its only honest one. A spare is a stream to a member outside the pool, which stands in for it.

// spareAge is the age of a submission from which the client opens spares, and the time that each has for its handshake.
// It exceeds the wait of a failover, which thus causes no handshake.
const spareAge = 500 * time.Millisecond

func (e *Endpoint) isUsable() bool { return e.IsReady() && !e.isFrozen }

func (e *Endpoint) isSpare() bool { return !e.isPooled && e.stream != nil }

func (e *Endpoint) isReadyOrSpare() bool { return e.IsReady() || e.isSpare() }

// closeSurplusSpares returns the number of members that the pool still lacks with its spares.
func (r *Router) closeSurplusSpares(now time.Time) (missingCount int) {
	for _, e := range r.endpoints { // the pool comes first
		switch {
		case e.isPooled && !e.isUsable():
			missingCount++
		case !e.isSpare():
		case missingCount == 0 && e.stream.unanswered.length == 0 && !e.isStandby:
			r.CloseStream(e.stream, ErrIdle, now)
		case e.isUsable() || now.Sub(e.stream.openedAt) < spareAge:
			missingCount = max(missingCount-1, 0)
		}
	}
	return missingCount
}

// completePool opens spares if a submission from startedAt has waited for spareAge. It returns the time of its next step, or zero.
func (r *Router) completePool(startedAt, now time.Time) time.Time {
	missingCount := r.closeSurplusSpares(now)
	// Without a usable or a prompt member, the client itself is probably cut off or short of CPU.
	if missingCount == 0 || r.GetOwnDelay() > 0 || !slices.ContainsFunc(r.endpoints, (*Endpoint).isUsable) {
		return time.Time{}
	}
	if dueAt := startedAt.Add(spareAge); now.Before(dueAt) {
		return dueAt
	}
	for range missingCount {
		r.openSpare(now)
	}
	return now.Add(spareAge)
}

// openSpare takes the member with the fewest failures. It avoids a site that has a missing member, and then a handshake.
func (r *Router) openSpare(now time.Time) {
	var best *Endpoint
	bestRank := 0
	for _, e := range r.endpoints {
		if e.isPooled || e.stream != nil || now.Before(e.retryAt) {
			continue
		}
		rank := 0
		if r.hasMissingMember(e.member.Site) {
			rank += 2
		}
		if now.Sub(e.readAt) >= IdleTimeout {
			rank++
		}
		if best == nil || cmp.Or(cmp.Compare(e.failureCount, best.failureCount), cmp.Compare(rank, bestRank)) < 0 {
			best, bestRank = e, rank
		}
	}
	if best != nil {
		r.openStream(best, now)
	}
}

// RecordRedemption takes a successful redemption. A device needs f + 1 answers for each, which the pool cannot give without one of
// its sites. So each but a client's first adds a standby, until f + 1 streams remain whichever site is lost.
func (r *Router) RecordRedemption(now time.Time) {
	isFirst := !r.pool.hasRedeemed
	r.pool.hasRedeemed = true
	if isFirst || r.GetOwnDelay() > 0 || !r.isPoolUsable() {
		return
	}
	// The endpoints take the sites in turn, so the last of a prefix is at a site with the most members in it.
	countOutsideSite := func(length int) int { return length - (r.endpoints[length-1].indexInSite + 1) }
	requiredCount := r.CountRequiredAgreement()
	if len(r.endpoints) == 0 || countOutsideSite(len(r.endpoints)) < requiredCount {
		return
	}
	for i := r.pool.size; i < len(r.endpoints) && countOutsideSite(i) < requiredCount; i++ {
		if e := r.endpoints[i]; !e.isStandby {
			e.isStandby = true
			r.openStream(e, now)
			return
		}
	}
}

func (r *Router) isPoolUsable() bool {
	return !slices.ContainsFunc(r.endpoints, func(e *Endpoint) bool { return e.isPooled && !e.isUsable() })
}

func (r *Router) hasMissingMember(site string) bool {
	return slices.ContainsFunc(r.endpoints, func(e *Endpoint) bool {
		return e.member.Site == site && (e.isPooled || e.isSpare()) && !e.isUsable()
	})
}
