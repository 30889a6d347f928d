package cli

import (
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
	if refusal, ok := errors.AsType[*client.RefusalError](err); ok && isIdentityRefusal(refusal) {
		return fmt.Errorf("%w\nsigned as %s with key %s for council %.16s; check --as, --key and --council",
			err, s.signer.Principal(), s.key.Fingerprint(), s.client.Council().ID())
	}
	return err
}

// explainRequestError is explainError for a call about one request. If the
// outcome is unknown, it prints the ID with which to ask again.
func (s *session) explainRequestError(err error, principal string, id certificate.RequestID) error {
	if !errors.Is(err, client.ErrUnknownOutcome) && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, context.Canceled) {
		return s.explainError(err)
	}
	if isJSON(s.command) {
		// Standard error has the same facts if this fails.
		_ = printJSON(s.command, map[string]any{"principal": principal, "id": id, "index": nil, "outcome": "unknown", "signer_count": 0, "error": err.Error()})
	}
	return &exitError{exitUnknown, fmt.Errorf("%w\nto learn the outcome, run: bulwark get %s", err, formatTargetFlags(principal, id))}
}

func isIdentityRefusal(refusal *client.RefusalError) bool {
	return refusal.Reason == bulwarkv1.Reason_REASON_BAD_SIGNATURE || refusal.Reason == bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL
}
