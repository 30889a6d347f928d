package evidence

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/bulwark-council/bulwark/certificate"
)

// Only a verification tells half of a conflicting pair from a forgery, and a member can send forgeries faster than any
// other can verify them. So a sender's invalid signatures are limited, and its further statements wait for their turn.

const (
	// A sender's statements are verified on arrival while it has sent at most forgeryRate invalid ones a second, after a burst of forgeryBurst.
	forgeryRate  = 4
	forgeryBurst = 16
	// The senders share deferredRate turns a second equally. Ten full queues of maxDeferredCount take 80 s, which is within retention.
	deferredRate     = 128
	deferredBurst    = 64
	maxDeferredCount = 1024
)

// mayVerify reports whether the invalid signatures of sender are within forgeryRate.
func (d *Detector) mayVerify(now time.Duration, sender certificate.MemberID) bool {
	return d.members[sender].forgeryLimiter.TokensAt(convertToTime(now)) >= 1
}

// verifyArrival verifies a statement once. It defers the statement, and fails, unless mayVerify holds for its sender.
func (d *Detector) verifyArrival(now time.Duration, arrived *arrival) bool {
	if arrived.isVerified {
		return true
	}
	sender := &d.members[arrived.sender]
	if !arrived.hasWaited && !d.mayVerify(now, arrived.sender) {
		sender.deferArrival(arrived)
		return false
	}
	arrived.isVerified = d.verify([]certificate.SignatureCheck{d.getCheck(*arrived.SignedStatement)})[0]
	if !arrived.isVerified {
		sender.forgeryLimiter.AllowN(convertToTime(now), 1)
	}
	return arrived.isVerified
}

// deferArrival queues arrived at the expense of m, unless the queue has it already or is full.
func (m *member) deferArrival(arrived *arrival) {
	if m.deferred == nil {
		m.deferred, _ = simplelru.NewLRU[certificate.SignedStatement, arrival](maxDeferredCount, nil) // fails only for a size below 1
	}
	if m.deferred.Len() < maxDeferredCount && !m.deferred.Contains(*arrived.SignedStatement) {
		m.deferred.Add(*arrived.SignedStatement, arrival{sender: arrived.sender, from: arrived.from, isVerified: arrived.isVerified, hasWaited: true})
	}
}

// observeDeferred gives turns to the deferred statements in round-robin order, while their limit allows.
func (d *Detector) observeDeferred(now time.Duration) {
	for emptyCount := 0; emptyCount < len(d.members); d.deferredCursor = (d.deferredCursor + 1) % len(d.members) {
		deferred := d.members[d.deferredCursor].deferred
		if deferred == nil || deferred.Len() == 0 {
			emptyCount++
			continue
		}
		if !d.deferredLimiter.AllowN(convertToTime(now), 1) {
			return
		}
		statement, arrived, _ := deferred.RemoveOldest()
		arrived.SignedStatement, emptyCount = &statement, 0
		d.observeArrival(now, arrived)
	}
}
