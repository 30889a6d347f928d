package client

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// Latency alone does not tell a primary that withholds requests from a slow council.
// Certificates do: an entry's time shows when the leader had the request, and the
// heights show whether it proposed other blocks meanwhile (journal/faulty-primary.md).
const (
	// A call was withheld if it was ordered minWithheldTime late, after
	// minSkippedBlockCount blocks without any call of this client.
	minWithheldTime      = 75 * time.Millisecond
	minSkippedBlockCount = 4
	// Below minBusyCallRate, in calls a second, most blocks hold no call anyway.
	minBusyCallRate = 100
	// After a primary has withheld calls, a successor that forwards is worth more than a nearer
	// member that may not. holdDownTime keeps the calls that such a member delays under 1%.
	holdDownTime = 30 * time.Second
	// maxWithheldCount bounds the evictions in one hold-down, since a leader can withhold calls too.
	maxWithheldCount = 4
	// maxReferenceAge bounds the drift between the local clock and the council's.
	maxReferenceAge = 5 * time.Second
)

// ordering relates the local time at which a call was sent to the council's time of its entry.
type ordering struct {
	sentAt    time.Time
	orderedAt certificate.Timestamp
}

// orderingState follows when this client's calls enter blocks.
type orderingState struct {
	// latest is the newest call that needed one attempt, and reference is that of an earlier block.
	latest, reference ordering
	// height is the highest in a certificate.
	height uint64
	// gapEndedAt is the time of the last block that followed minSkippedBlockCount skipped ones.
	gapEndedAt certificate.Timestamp
}

// forwarding is what a certificate shows about the first attempt of its call.
type forwarding int

const (
	forwardingUnknown forwarding = iota
	// forwardingConfirmed means that the call was ordered without the help of another attempt.
	forwardingConfirmed
	// forwardingLate means that it was ordered only after another attempt, as in a stall of the council too.
	forwardingLate
	// forwardingWithheld means that the council passed over it, and over every call of this client.
	forwardingWithheld
)

func (r *routerState) isBusy() bool { return r.hedgeBudget.callRate >= minBusyCallRate }

// recordOrdering takes a successful call, and classifies its first attempt.
func (r *routerState) recordOrdering(call *call, result *Result, now time.Time) forwarding {
	if call.probe != nil {
		return forwardingUnknown
	}
	o, current := &r.ordering, ordering{call.attempts[0].sentAt, result.Entry.Time}
	if height := result.Certificate.Header.Height; height > o.height {
		if height-o.height > minSkippedBlockCount && r.isBusy() {
			o.gapEndedAt = current.orderedAt
		}
		o.height, o.reference = height, o.latest
	}
	// A repeated request returns an old entry, whose time says nothing about this call.
	if len(call.attempts) == 1 && current.sentAt.After(o.latest.sentAt) && current.orderedAt >= o.latest.orderedAt {
		o.latest = current
	}
	age := current.sentAt.Sub(o.reference.sentAt)
	expectedAt := o.reference.orderedAt.Add(min(age, maxReferenceAge))
	// A reference is wrong if it makes the call later than its whole latency.
	hasReference := age < maxReferenceAge && current.orderedAt.Sub(expectedAt) < now.Sub(current.sentAt)
	threshold := minWithheldTime
	// An older call has shown the rest of the delay, and a single copy shows who forwarded.
	if !call.hedgedEarlyAt.IsZero() && len(call.attempts) == 2 {
		threshold = hedgeMargin
	}
	switch {
	case hasReference && current.orderedAt >= o.gapEndedAt && o.gapEndedAt.Sub(expectedAt) >= threshold:
		return forwardingWithheld
	case len(call.attempts) == 1:
		return forwardingConfirmed
	case !hasReference:
		return forwardingLate
	case current.orderedAt.Sub(expectedAt)+hedgeMargin < call.attempts[1].sentAt.Sub(current.sentAt):
		return forwardingConfirmed
	case current.orderedAt.Sub(expectedAt) < hedgeMargin:
		return forwardingUnknown
	}
	return forwardingLate
}

// holdDown suspends probes, and moves to a nearer member.
type holdDown struct {
	until time.Time
	// maxLatency ends it for a successor that is slow.
	maxLatency    time.Duration
	evictionCount int
}

func (r *routerState) isHeldDown(now time.Time) bool {
	return now.Before(r.holdDown.until) && r.latency < r.holdDown.maxLatency
}

// startHoldDown takes a withheld call, and reports whether the primary should be replaced.
func (r *routerState) startHoldDown(now time.Time) bool {
	if !now.Before(r.holdDown.until) {
		r.holdDown = holdDown{maxLatency: min(r.latency+minWithheldTime, maxHedgeDelay-hedgeMargin)}
	}
	if r.holdDown.evictionCount == maxWithheldCount || !r.canEvict(now) {
		return false
	}
	r.holdDown.until = now.Add(holdDownTime)
	r.holdDown.evictionCount++
	return true
}
