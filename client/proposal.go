package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// ProposalError means that a restriction would stop applying under a change set, so nothing was signed.
// If that is meant, add a certificate.ChangeOverrideInherited or ChangeIgnoreProblems to the changes, and use SubmitUnchecked.
type ProposalError struct {
	// Problems has one line for each mismatch of the policy and the registry, and for each attribute that resources would no longer inherit.
	Problems []string
}

func (e *ProposalError) Error() string {
	return "the request was not signed, because a restriction would stop applying: " + strings.Join(e.Problems, "; ")
}

// Submit is CheckProposal and then SubmitUnchecked.
func (c *Client) Submit(ctx context.Context, signer Signer, request certificate.Request) (*Result, error) {
	err := c.CheckProposal(ctx, signer, request)
	// A refusal of the check can end before the submission, as when the key is added, so no new request is signed after one.
	// A request with an ID may be a retry, and needs the answer of the submission, which alone is final.
	hasID := request.ID != certificate.RequestID{}
	if hasID && isKeyRefusal(err) {
		if err = c.waitUntilKeyIsFinal(ctx, request.ID); err == nil {
			err = c.CheckProposal(ctx, signer, request)
		}
	}
	if err != nil && (!hasID || !errors.Is(err, ErrRefused)) {
		return nil, err
	}
	return c.SubmitUnchecked(ctx, signer, request)
}

func isKeyRefusal(err error) bool {
	return hasReason(err, bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL) || hasReason(err, bulwarkv1.Reason_REASON_REVOKED) ||
		hasReason(err, bulwarkv1.Reason_REASON_UNAUTHENTICATED)
}

// waitUntilKeyIsFinal returns once the log has passed the time up to which a key can become valid for id.
func (c *Client) waitUntilKeyIsFinal(ctx context.Context, id certificate.RequestID) error {
	const minPollInterval = 100 * time.Millisecond
	for {
		latest, err := c.GetLatestHeader(ctx)
		if err != nil {
			return err
		}
		remaining := id.Time().Add(certificate.ActivationTolerance).Sub(latest.Header.Time)
		if remaining < 0 {
			return nil
		}
		if err := wait.Sleep(ctx, max(remaining, minPollInterval)); err != nil {
			return &UnknownOutcomeError{ID: id, Cause: err}
		}
	}
}

// CheckProposal returns a *ProposalError if request proposes or approves a change set under which a restriction
// would stop applying, as a quorum reports it. The parts of a proposal must have been uploaded. It asks
// nobody about any other kind of request, a denial, or a change of keys, statuses or settings.
func (c *Client) CheckProposal(ctx context.Context, signer Signer, request certificate.Request) error {
	if !mayDisableRestriction(&request) {
		return nil
	}
	unsigned, err := c.completeUnsigned(signer, request)
	if err != nil {
		return err
	}
	message := &bulwarkv1.DryRunRequest{Request: unsigned.Encode(), ChecksProposal: true}
	problems, err := readAgreed(ctx, c, signer, func(ctx context.Context, e *endpoint) (*bulwarkv1.DryRunResponse, error) {
		response, err := e.getService().DryRun(ctx, message)
		return &bulwarkv1.DryRunResponse{ProposalProblems: response.GetProposalProblems()}, err
	})
	if err != nil {
		return fmt.Errorf("check the proposal before signing: %w", err)
	}
	if len(problems.GetProposalProblems()) == 0 {
		return nil
	}
	if logged, err := c.CheckRequestID(ctx, signer, request); logged != nil || err != nil { // a retry gets the logged answer
		return err
	}
	return &ProposalError{problems.GetProposalProblems()}
}

// mayDisableRestriction is true for every approval, because a review does not say what it reviews.
func mayDisableRestriction(request *certificate.Request) bool {
	if request.Kind != certificate.RequestGovernance {
		return request.Kind == certificate.RequestReview && request.Approve
	}
	changes, _ := certificate.ParseProposal(request.Payload) // the council denies a malformed one
	return len(request.Parts) > 0 || changes.MayDisableRestriction()
}
