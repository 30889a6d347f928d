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
func (r *routerState) recordOrdering(call *call, result *Result) forwarding {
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
	if len(call.attempts) == 1 && current.sentAt.After(o.latest.sentAt) {
		o.latest = current
	}
	age := current.sentAt.Sub(o.reference.sentAt)
	hasReference, expectedAt := age < maxReferenceAge, o.reference.orderedAt.Add(min(age, maxReferenceAge))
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
