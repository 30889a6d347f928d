package failover

import (
	"maps"
	"time"
)

const (
	// minRefusalBackoff is the time for which a member refuses a principal without looking at its requests.
	minRefusalBackoff = 2 * timelyLatency
	// backoffLifetime is the time after its last refusal at which a backoff ends without a success.
	backoffLifetime = 2 * maxBackoff
)

// backoff paces one principal's copies at one member that has refused it. The member gets one
// copy in each interval, and the interval doubles with each refusal of one. A success there ends it.
type backoff struct {
	refusedAt, endsAt time.Time
	// repeatCount counts the refusals of calls that were sent after the first one.
	repeatCount int
	hasEnded    bool
}

func (b *backoff) start(now time.Time) {
	b.endsAt = now.Add(computeBackoff(minRefusalBackoff, b.repeatCount))
}

// refusalHistory is what the client has learned about a member's admission.
type refusalHistory struct {
	// overloadedAt is the last time at which the member was overloaded, by its reports.
	overloadedAt time.Time
	// backoffs is indexed by principal.
	backoffs map[string]*backoff
	prunedAt time.Time
}

// hasRefused reports a refusal of principal within backoffLifetime.
func (h *refusalHistory) hasRefused(principal string, now time.Time) bool {
	known := h.backoffs[principal]
	return known != nil && now.Sub(known.refusedAt) <= backoffLifetime
}

// findBackoff returns nil unless a backoff of principal is in force.
func (h *refusalHistory) findBackoff(principal string, now time.Time) *backoff {
	if h.hasRefused(principal, now) && !h.backoffs[principal].hasEnded {
		return h.backoffs[principal]
	}
	return nil
}

// recordRefusal takes the member's refusal of a for overload.
func (h *refusalHistory) recordRefusal(a *Attempt, now time.Time) {
	if h.backoffs == nil {
		h.backoffs = map[string]*backoff{}
	}
	if now.Sub(h.prunedAt) > scoreMemory {
		h.prunedAt = now
		maps.DeleteFunc(h.backoffs, func(_ string, known *backoff) bool { return now.Sub(known.refusedAt) > backoffLifetime })
	}
	pending := h.findBackoff(a.call.principal, now)
	switch {
	case pending == nil:
		pending = new(backoff)
		h.backoffs[a.call.principal] = pending
	case a.sentAt.Sub(pending.refusedAt) < minRefusalBackoff:
		return
	default:
		pending.repeatCount++
	}
	pending.refusedAt = now
	pending.start(now)
}

// endBackoff takes the success of a call that the member has not refused.
func (h *refusalHistory) endBackoff(a *Attempt) {
	if pending := h.backoffs[a.call.principal]; pending != nil && a.sentAt.After(pending.refusedAt) {
		pending.hasEnded = true
	}
}
