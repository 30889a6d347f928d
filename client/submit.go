package client

import (
	"context"
	"errors"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/failover"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// Sign returns a signed copy of request. It sets the principal, the ID if that
// is zero, and the kind certificate.RequestAction if that is zero. It asks
// no member, so call CheckProposal before you sign a proposal or its approval.
func (c *Client) Sign(signer Signer, request certificate.Request) (*certificate.Request, error) {
	request.Principal = signer.Principal()
	if request.Kind == 0 {
		request.Kind = certificate.RequestAction
	}
	if request.ID == (certificate.RequestID{}) {
		request.ID = c.NewRequestID()
	}
	if err := request.Sign(c.Council().ID(), signer); err != nil {
		return nil, err
	}
	return &request, nil
}

// SubmitSigned submits a signed request and returns its verified entry: the
// decision, or its pending entry if a quorum of members knows of no decision.
// It is safe to repeat at any later time.
func (c *Client) SubmitSigned(ctx context.Context, request *certificate.Request) (*Result, error) {
	result, err := c.SubmitNew(ctx, request)
	if err != nil || !result.IsPending() {
		return result, err
	}
	return c.confirmPending(ctx, request)
}

// SubmitNew is SubmitSigned for a request that nobody has submitted before. No decision
// can then precede the call, so a pending entry needs no further members.
func (c *Client) SubmitNew(ctx context.Context, request *certificate.Request) (*Result, error) {
	return c.runSubmission(ctx, request, time.Now())
}

// runSubmission counts the age of the call from startedAt.
func (c *Client) runSubmission(ctx context.Context, request *certificate.Request, startedAt time.Time) (*Result, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	result, err := runConfirmed(ctx, c, nil, func() (*Result, error) {
		defer func() { startedAt = time.Now() }()
		return c.runUnconfirmedSubmission(ctx, request, startedAt)
	})
	if unknown, ok := errors.AsType[*UnknownOutcomeError](err); ok {
		unknown.ID = request.ID
	}
	return result, err
}

func (c *Client) runUnconfirmedSubmission(ctx context.Context, request *certificate.Request, startedAt time.Time) (result *Result, err error) {
	call := &call{wakeup: wait.NewSignal(), request: request, encoded: request.Encode()}
	call.route = failover.NewSubmission(call, request.Principal, c.lastTag.Add(1), len(call.encoded), startedAt)
	defer func() { c.logSlowRequest(call, startedAt, err) }()
	if deadline, ok := ctx.Deadline(); ok {
		call.route.SetDeadline(deadline)
	}
	if request.Urgent {
		call.route.MarkUrgent()
	} else if err := c.window.acquireSlot(ctx, call); err != nil {
		return nil, &UnknownOutcomeError{request.ID, err, errBacklog}
	}
	defer c.finishCall(call)
	values, err := c.runCall(ctx, call)
	if refusal, ok := errors.AsType[*RefusalError](err); ok {
		values, err = c.confirmRefusal(ctx, call, refusal)
	}
	value, err := takeFirst(values, err)
	result, _ = value.(*Result)
	return result, err
}

// SubmitUnchecked is Sign and then SubmitSigned, or SubmitNew if the ID is zero. A new ID takes the council's
// time if the local clock is wrong, or so far behind that the ID is older than the key.
func (c *Client) SubmitUnchecked(ctx context.Context, signer Signer, request certificate.Request) (*Result, error) {
	if request.ID != (certificate.RequestID{}) {
		signed, err := c.Sign(signer, request)
		if err != nil {
			return nil, err
		}
		return c.SubmitSigned(ctx, signed)
	}
	// The first connection is set up while the key signs.
	if !isClosed(c.clock.confirmed) {
		c.mutex.Lock()
		c.router.MaintainPool(time.Now())
		c.mutex.Unlock()
	}
	offset := c.clock.offset.Load()
	signed, err := c.Sign(signer, request)
	if err != nil {
		return nil, err
	}
	startedAt := time.Now()
	if err := c.CheckClock(ctx); err != nil {
		if unknown, ok := errors.AsType[*UnknownOutcomeError](err); ok {
			unknown.ID = signed.ID
		}
		return nil, err
	}
	var submitErr error
	result, err := retryWithCouncilTime(ctx, c, func() (result *Result, err error) {
		// A slow signature is no reason to sign again: the key may need another confirmation.
		if submitErr != nil || time.Duration(c.clock.offset.Load()-offset).Abs() > clockTolerance {
			if signed, err = c.Sign(signer, request); err != nil {
				return nil, err
			}
			startedAt = time.Now()
		}
		result, submitErr = c.runSubmission(ctx, signed, startedAt)
		return result, submitErr
	})
	if id, ok := findReplacementID(err); ok {
		request.ID = id
		return c.SubmitUnchecked(ctx, signer, request)
	}
	return result, err
}

// Review approves or denies the pending request that the reviewer has seen. The
// signature covers the digest of its exact parameters. The review was counted
// if the result's outcome is certificate.OutcomeAccepted. The approval of a proposal must pass CheckProposal.
func (c *Client) Review(ctx context.Context, signer Signer, pending *certificate.Request, approve bool, justification string) (*Result, error) {
	review := certificate.Request{Kind: certificate.RequestReview, Target: pending.AsTarget(), Approve: approve, Justification: justification}
	if mayDisableRestriction(pending) {
		if err := c.CheckProposal(ctx, signer, review); err != nil {
			return nil, err
		}
	}
	return c.SubmitUnchecked(ctx, signer, review)
}

// Cancel withdraws the signer's own pending request.
func (c *Client) Cancel(ctx context.Context, signer Signer, pending *certificate.Request, justification string) (*Result, error) {
	return c.Submit(ctx, signer, certificate.Request{Kind: certificate.RequestCancel, Target: pending.AsTarget(), Justification: justification})
}

// SubmitEvidence submits proof that a member signed conflicting statements.
func (c *Client) SubmitEvidence(ctx context.Context, signer Signer, evidence *certificate.Evidence) (*Result, error) {
	return c.Submit(ctx, signer, certificate.Request{Kind: certificate.RequestEvidence, Payload: evidence.Encode()})
}

// Redeem uses an approval once. Of all redemptions, at most one has the outcome
// certificate.OutcomeAccepted, besides one after each failure that leaves an attempt. A zero id is replaced by a new one; repeating an
// id repeats its answer, so code that acts on an approval must not choose it.
// It sends nothing after ErrApprovalExpired or ErrApprovalNotStarted. Package enforce has the whole check.
func (c *Client) Redeem(ctx context.Context, signer Signer, approval *certificate.Certificate, id certificate.RequestID) (*Result, error) {
	return c.RedeemResource(ctx, signer, approval, "", id)
}

// RedeemResource is Redeem for an approval that must cover resource. A fleet
// approval is redeemed once for each of its resources, and needs one named.
func (c *Client) RedeemResource(ctx context.Context, signer Signer, approval *certificate.Certificate, resource string, id certificate.RequestID) (*Result, error) {
	return c.submitRedemption(ctx, signer, approval, certificate.Request{ID: id, Resource: resource})
}

// Revoke withdraws an approval that has not been redeemed, or the attempts that it has left.
func (c *Client) Revoke(ctx context.Context, signer Signer, approval *certificate.Certificate, justification string) (*Result, error) {
	return c.RevokeResource(ctx, signer, approval, "", justification)
}

// RevokeResource withdraws a fleet approval for resource or, if that is empty, for every unused one.
func (c *Client) RevokeResource(ctx context.Context, signer Signer, approval *certificate.Certificate, resource, justification string) (*Result, error) {
	return c.submitWithApproval(ctx, signer, certificate.Request{Kind: certificate.RequestRevoke, Resource: resource, Justification: justification}, approval)
}
