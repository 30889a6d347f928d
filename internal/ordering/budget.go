package ordering

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	// Replies to one peer are limited to replyByteRate bytes a second, after a burst of a second. Each counts as at least minReplySize.
	replyByteRate = 4 << 20
	minReplySize  = 8 << 10
	// Requests of one kind to one peer are limited to one in each requestInterval, after a burst of requestBurst. One small message can
	// call for dozens of them. They would keep this member busy, and exceed the rate at which an honest peer reads its frames.
	requestInterval = 4 * time.Millisecond
	requestBurst    = 500 * time.Millisecond
)

// peerBudgets limits what this member sends to one peer because of other members' messages. The leader is
// timed on cuts and QCs, and an origin waits for its acknowledgements, so the fetching of batches has budgets of its own.
type peerBudgets struct {
	replies, batchReplies           budget
	manifestRequests, batchRequests budget
	// originRequests is for the batches of the peer's own manifests.
	originRequests budget
}

// budget is a leaky bucket whose unit is time. Its zero value is full.
type budget struct{ paidUntil time.Duration }

// trySpend takes cost, unless the spending is burst ahead of now.
func (b *budget) trySpend(now, cost, burst time.Duration) bool {
	if b.paidUntil-now >= burst {
		return false
	}
	b.paidUntil = max(b.paidUntil, now) + cost
	return true
}

func (o *Orderer) sendReply(to certificate.MemberID, message wire.Message) {
	cost := time.Duration(max(wire.EstimateSize(message), minReplySize)) * time.Second / replyByteRate
	limit := &o.budgets[to].replies
	if _, isBatch := message.(*wire.Batch); isBatch {
		limit = &o.budgets[to].batchReplies
	}
	if limit.trySpend(o.now, cost, time.Second) {
		o.host.Send(to, message)
	}
}

// sendRequest drops a request that exceeds limit. Every request is repeated for as long as it is needed.
func (o *Orderer) sendRequest(limit *budget, to certificate.MemberID, request wire.Message) {
	if limit.trySpend(o.now, requestInterval, requestBurst) {
		o.host.Send(to, request)
	}
}
