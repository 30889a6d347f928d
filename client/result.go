package client

import (
	"context"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/describe"
)

// ActionResult has the Result of an approval's last attempt and, unless the approval is
// a fleet's or the result is ResultUnreported, its ExitCode and the AttemptsLeft now.
type ActionResult = describe.ActionResult

// The values of ActionResult.Result. A fleet's is ResultFailed if the last attempt on
// any resource has failed, and ResultSucceeded if it has succeeded on every redeemed one.
const (
	ResultSucceeded  = describe.ResultSucceeded
	ResultFailed     = describe.ResultFailed
	ResultUnreported = describe.ResultUnreported
)

// RedeemWithResult is RedeemResource for a signer that will call ReportResult. It may do so
// if the returned entry AwaitsResult, which needs a council on rules version 5.
func (c *Client) RedeemWithResult(ctx context.Context, signer Signer, approval *certificate.Certificate, resource string, id certificate.RequestID) (*Result, error) {
	return c.submitRedemption(ctx, signer, approval, certificate.Request{ID: id, Resource: resource, Justification: certificate.ResultAnnouncement})
}

// ReportResult logs how the action ended for which signer has redeemed the approval of approved. resource may be empty unless
// that is a fleet. After an accepted failure, Decision.Attempts is the number of further redemptions that the resource allows.
func (c *Client) ReportResult(ctx context.Context, signer Signer, approved *certificate.Request, resource string, report certificate.ResultReport) (*Result, error) {
	request, err := certificate.NewResultRequest(approved, resource, report)
	if err != nil {
		return nil, err
	}
	return c.SubmitUnchecked(ctx, signer, *request)
}
