package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// explainError adds the next step to an error of the client, and gives a
// timeout its exit code.
func (s *session) explainError(err error) error {
	if errors.Is(err, client.ErrUnknownOutcome) || errors.Is(err, context.DeadlineExceeded) {
		return &exitError{exitUnknown, err}
	}
	if errors.Is(err, client.ErrApprovalExpired) || errors.Is(err, client.ErrApprovalNotStarted) {
		return &exitError{exitDenied, err}
	}
	refusal, ok := errors.AsType[*client.RefusalError](err)
	if !ok {
		return err
	}
	var remedy string
	if isIdentityRefusal(refusal) {
		remedy = cmp.Or(s.describeOwnerMismatch(), "check --as, --key and --council, or have an administrator register the key")
	} else if s.isPrincipalUnverified && (refusal.Reason == bulwarkv1.Reason_REASON_NOT_FOUND || refusal.Reason == bulwarkv1.Reason_REASON_PERMISSION_DENIED) {
		remedy = s.describeOwnerMismatch() // a read is authorized by the key alone, but names the principal's requests
	}
	if remedy == "" {
		return err
	}
	return fmt.Errorf("%w\nsigned as %s with key %s for council %.16s; %s", err, s.signer.Principal(), s.key.Fingerprint(), s.client.Council().ID(), remedy)
}

// describeOwnerMismatch returns the remedy if the council reports that the key belongs to
// another principal than the one in the signatures, and otherwise "".
func (s *session) describeOwnerMismatch() string {
	owner, err := s.fetchKeyOwner(s.flags.timeout)
	if err != nil || owner == s.signer.Principal() {
		return ""
	}
	return fmt.Sprintf("the key is registered to %s, so pass --as %[1]s or set BULWARK_PRINCIPAL=%[1]s", owner)
}

// explainRequestError is explainError for a call about one request. If the
// outcome is unknown, it prints the ID with which to ask again.
func (s *session) explainRequestError(err error, principal string, id certificate.RequestID) error {
	if !errors.Is(err, client.ErrUnknownOutcome) && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, context.Canceled) {
		return s.explainError(err)
	}
	return s.reportUnknownOutcome(err, principal, id)
}

// explainSubmissionError is explainError, and names the request if one was submitted.
func (s *session) explainSubmissionError(err error) error {
	if unknown, ok := errors.AsType[*client.UnknownOutcomeError](err); ok && unknown.ID != (certificate.RequestID{}) {
		return s.reportUnknownOutcome(err, s.signer.Principal(), unknown.ID)
	}
	if refusal, ok := errors.AsType[*client.RefusalError](err); ok && refusal.ID != (certificate.RequestID{}) {
		return fmt.Errorf("%w\nthe ID of the refused request is %s", s.explainError(err), refusal.ID)
	}
	return s.explainError(err)
}

// reportUnknownOutcome returns err with exitUnknown, and prints the ID with which to ask again.
func (s *session) reportUnknownOutcome(err error, principal string, id certificate.RequestID) error {
	if isJSON(s.command) {
		// Standard error has the same facts if this fails.
		_ = printJSON(s.command, map[string]any{"principal": principal, "id": id, "index": nil, "outcome": "unknown", "signer_count": 0, "error": err.Error()})
	}
	return &exitError{exitUnknown, fmt.Errorf("%w\nto learn the outcome, run: bulwark get %s", err, formatTargetFlags(principal, id))}
}

func isIdentityRefusal(refusal *client.RefusalError) bool {
	return refusal.Reason == bulwarkv1.Reason_REASON_BAD_SIGNATURE || refusal.Reason == bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL
}
