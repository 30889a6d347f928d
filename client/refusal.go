package client

import (
	"context"
	"errors"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// refusalTimeout bounds the wait for the other copies of a request that f + 1 members have refused.
const refusalTimeout = 5 * time.Second

// isReversibleRefusal reports whether the cause of refusal can end while a request with id can be
// ordered: by the registration or resumption of its key, by a change of the policy, or by time.
func (c *Client) isReversibleRefusal(refusal *RefusalError, id certificate.RequestID) bool {
	switch refusal.Reason {
	case bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL, bulwarkv1.Reason_REASON_REVOKED, bulwarkv1.Reason_REASON_TOO_LARGE:
		return true
	}
	return refusal.Reason == bulwarkv1.Reason_REASON_EXPIRED && !c.hasExpired(id)
}

// confirmRefusal returns the refusal on which f + 1 members agree only if no honest member can still have
// the request approved. Otherwise it returns the entry from such a member, or an unknown outcome.
func (c *Client) confirmRefusal(ctx context.Context, call *call, refusal *RefusalError) ([]any, error) {
	c.mutex.Lock()
	c.budget.waiting.remove(call)
	c.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, refusalTimeout)
	defer cancel()
	if refusal.Reason == bulwarkv1.Reason_REASON_EXPIRED && !c.hasExpired(call.request.ID) && c.hasUnrefusedCopy(call) {
		_ = c.synchronizeClock(ctx) // after a failure the ID counts as one from the future
	}
	for c.isReversibleRefusal(refusal, call.request.ID) && c.hasUnrefusedCopy(call) {
		if values, err := c.handleAnswers(call); values != nil || errors.Is(err, ErrConflict) {
			return values, err
		}
		select {
		case <-call.wakeup:
		case <-ctx.Done():
			return nil, &UnknownOutcomeError{call.request.ID, ErrUnrefusedCopy, refusal}
		case <-c.lifetime.Done():
			return nil, c.newUnknownOutcome(call, errClosed)
		}
	}
	return nil, &RefusalError{Reason: refusal.Reason, Message: refusal.Message, ID: call.request.ID}
}

func (c *Client) hasUnrefusedCopy(call *call) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return call.unrefusedCount > 0
}
