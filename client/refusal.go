package client

import (
	"context"
	"errors"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// From rules version 5, an honest member refuses a request only if no block can approve it,
// with one exception: an ID that is too far in the future becomes valid.

// refusalTimeout bounds the wait for the other copies of a request that f + 1 members have refused.
const refusalTimeout = 5 * time.Second

// confirmRefusal returns the refusal on which enough members agree only if the request can no longer
// be approved. Otherwise it returns the entry from a member that held a copy, or an unknown outcome.
func (c *Client) confirmRefusal(ctx context.Context, call *call, refusal *RefusalError) ([]any, error) {
	c.mutex.Lock()
	c.router.StopCopies(&call.route)
	c.mutex.Unlock()
	final := &RefusalError{Reason: refusal.Reason, Message: refusal.Message, ID: call.request.ID}
	switch refusal.Reason {
	case bulwarkv1.Reason_REASON_EXPIRED:
		return nil, c.confirmExpiry(ctx, final, call.route.GetStartTime())
	case bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL, bulwarkv1.Reason_REASON_REVOKED, bulwarkv1.Reason_REASON_TOO_LARGE:
		return c.waitForCopies(ctx, call, final)
	}
	return nil, final
}

// confirmExpiry returns refusal if its ID was too old for a call that started at startedAt, and an unknown outcome if it may have been too new.
func (c *Client) confirmExpiry(ctx context.Context, refusal *RefusalError, startedAt time.Time) error {
	header, err := c.GetLatestHeader(ctx)
	if err != nil {
		return &UnknownOutcomeError{refusal.ID, err, refusal}
	}
	// The margin covers the age of the header, and the difference between the members' clocks.
	const maxLead = certificate.RequestWindow / 2
	if refusal.ID.Time().Sub(header.Header.Time)+time.Since(startedAt) > maxLead {
		_ = c.synchronizeClock(ctx) // for the next ID; after a failure that ID ends here too
		return &UnknownOutcomeError{refusal.ID, ErrFutureID, refusal}
	}
	refusal.logTime = header.Header.Time
	return refusal
}

// findReplacementID returns a new ID if err is the refusal of an ID that had not expired, and so
// was older than its key. That happens if the local clock is behind, and the key was just added or resumed.
func findReplacementID(err error) (id certificate.RequestID, ok bool) {
	refusal, ok := errors.AsType[*RefusalError](err)
	if !ok || refusal.logTime == 0 || refusal.ID.CheckTime(refusal.logTime) != nil {
		return id, false
	}
	return certificate.NewRequestID(refusal.logTime.Time()), true
}

// waitForCopies returns refusal once every member that got the request has refused it. Before rules version 5, which
// a client cannot see, an honest member with a late copy has it approved if the key or the policy has changed.
func (c *Client) waitForCopies(ctx context.Context, call *call, refusal *RefusalError) ([]any, error) {
	ctx, cancel := context.WithTimeout(ctx, refusalTimeout)
	defer cancel()
	for c.hasUnrefusedCopy(call) {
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
	return nil, refusal
}

func (c *Client) hasUnrefusedCopy(call *call) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(call.unrefusedStreams) > 0
}
