package client

import (
	"context"
	"errors"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// maxCitedAge is the age from which a use carries its certificate. Members would probably
	// need a proof from their logs, and the use would then depend on the segments that they hold.
	maxCitedAge = time.Hour
	// citationRetryInterval is how long a client sends certificates to a council that is not on rules version 5.
	citationRetryInterval = time.Minute
)

func (c *Client) submitRedemption(ctx context.Context, signer Signer, approval *certificate.Certificate, template certificate.Request) (*Result, error) {
	if err := c.checkRedemptionTime(ctx, signer, approval, template.ID); err != nil {
		return nil, err
	}
	template.Kind = certificate.RequestRedeem
	return c.submitWithApproval(ctx, signer, template, approval)
}

// submitWithApproval submits the request of template's kind, ID, resource and justification that cites approval.
func (c *Client) submitWithApproval(ctx context.Context, signer Signer, template certificate.Request, approval *certificate.Certificate) (*Result, error) {
	current, err := c.Refresh(ctx, signer, approval)
	if err != nil {
		return nil, err
	}
	if !c.shouldCite(current) {
		return c.submitWithCertificate(ctx, signer, template, current)
	}
	result, err := c.submitUse(ctx, signer, template, current, certificate.NewCitingUseRequest)
	refusal, isRefused := errors.AsType[*RefusalError](err)
	if !isRefused || refusal.Reason != bulwarkv1.Reason_REASON_MALFORMED {
		return result, err
	}
	// A member could keep the citation until the council takes it. With the same ID, only one form is ever decided.
	template.ID = refusal.ID
	result, err = c.submitWithCertificate(ctx, signer, template, current)
	if err == nil {
		c.clock.citationRefusedAt.Store(int64(certificate.TimestampOf(time.Now())))
	}
	return result, err
}

// shouldCite reports whether the council probably has the leaf hash of the verified approval. A wrong guess only costs time.
func (c *Client) shouldCite(approval *certificate.Certificate) bool {
	expiresAt, isSingle := certificate.PeekApproval(approval.Entry)
	summary, _ := certificate.PeekEntry(approval.Entry) // PeekApproval makes the same checks
	now, refusedAt := certificate.TimestampOf(c.Now()), certificate.Timestamp(c.clock.citationRefusedAt.Load())
	return isSingle && now < expiresAt && now.Sub(summary.Time) < maxCitedAge && time.Since(refusedAt.Time()).Abs() >= citationRetryInterval
}

func (c *Client) submitWithCertificate(ctx context.Context, signer Signer, template certificate.Request, current *certificate.Certificate) (*Result, error) {
	for {
		result, err := c.submitUse(ctx, signer, template, current, certificate.NewUseRequest)
		// The council refuses a certificate of a membership that the client has only now learned is superseded.
		if !errors.Is(err, ErrRefused) || current.Header.MembershipHash == c.Council().Membership().Hash() {
			return result, err
		}
		current, err = c.Refresh(ctx, signer, current)
		if err != nil {
			return nil, err
		}
	}
}

func (c *Client) submitUse(ctx context.Context, signer Signer, template certificate.Request, approval *certificate.Certificate,
	newRequest func(certificate.RequestKind, *certificate.Certificate, string) (*certificate.Request, error),
) (*Result, error) {
	request, err := newRequest(template.Kind, approval, template.Resource)
	if err != nil {
		return nil, err
	}
	request.ID, request.Justification = template.ID, template.Justification
	defer c.recordUse(time.Now())
	result, err := c.Submit(ctx, signer, *request)
	if err == nil && template.Kind == certificate.RequestRedeem {
		c.recordRedemption()
	}
	return result, err
}
