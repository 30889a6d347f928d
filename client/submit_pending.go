package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// confirmPending returns the decision of the logged request, or its pending entry if a quorum knows of none.
// It repeats the submission, which unlike Get needs no signer, as a read, which passes over silent members sooner.
func (c *Client) confirmPending(ctx context.Context, request *certificate.Request) (*Result, error) {
	message := &bulwarkv1.SubmitRequest{Request: request.Encode(), OmitTransitions: true}
	plan := queryPlan{needsAgreement: true, expectsAbsence: true}
	result, err := takeFirst(runConfirmedQuery(ctx, c, plan, func(ctx context.Context, e *endpoint) (*Result, claim, error) {
		response, err := e.getService().Submit(ctx, message)
		// The log holds the request, so only a faulty or a lagging member refuses it for good.
		if refusal, isLasting := findLastingRefusal(convertError(err)); isLasting {
			return nil, claimNothing, fmt.Errorf("the logged request was %s", refusal.Error())
		}
		if err != nil {
			return nil, claimNothing, err
		}
		result, err := c.verifyEncoded(ctx, e, response.GetCertificate())
		if err != nil {
			return nil, claimNothing, err
		}
		if result.IsPending() {
			return result, claimAbsence, result.checkRequestID(request.Principal, request.ID)
		}
		return result, claimNothing, result.checkRequestID(request.Principal, request.ID)
	}))
	if unknown, ok := errors.AsType[*UnknownOutcomeError](err); ok {
		unknown.ID = request.ID
	}
	return result, err
}
