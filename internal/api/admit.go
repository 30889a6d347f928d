package api

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// overloadedRefusal is shared, so that shedding allocates no message.
var overloadedRefusal = bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_OVERLOADED, "%v", mempool.ErrOverloaded)

// admitSubmissions passes the valid submissions to the backend, and posts refusals for the
// others. The cheap checks come before the signatures.
func (s *Server) admitSubmissions(ctx context.Context, box *outbox, submissions []*bulwarkv1.Submission) {
	s.metrics.submissions.Add(float64(len(submissions)))
	now, notReady, failureCount := time.Now(), s.checkVoting(), 0
	inputs, tickets := make([]*state.Input, 0, len(submissions)), make([]ticket, 0, len(submissions))
	for _, submission := range submissions {
		t := ticket{outbox: box, tag: submission.GetTag(), receivedAt: now}
		input, err := state.NewRequestInput(submission.GetRequest())
		switch {
		case err != nil:
			failureCount++
			t.post(outcome{refusal: explainError(err)})
		case notReady != nil:
			t.post(outcome{refusal: notReady})
		case isSheddable(input.Request()) && s.waiters.isShed(input.Principal(), now):
			t.post(outcome{refusal: overloadedRefusal})
		default:
			t.key, t.idTime = input.Key(), input.Request().ID.Time()
			inputs, tickets = append(inputs, input), append(tickets, t)
		}
	}
	if len(inputs) > 0 {
		failureCount += s.submitAuthentic(inputs, tickets)
	}
	chargeFailures(ctx, failureCount)
}

// isSheddable reports whether request certainly has no claim on reserved capacity.
func isSheddable(request *certificate.Request) bool {
	return request.Kind == certificate.RequestAction && !request.Urgent
}

// submitAuthentic submits the inputs that authenticate, and counts the others.
func (s *Server) submitAuthentic(inputs []*state.Input, tickets []ticket) (failureCount int) {
	errs := s.authenticator.authenticateInputs(inputs)
	s.metrics.authenticateSeconds.Observe(time.Since(tickets[0].receivedAt).Seconds())
	directory := s.config.Machine.Directory()
	accepted := make([]*state.Input, 0, len(inputs))
	for i, input := range inputs {
		if errors.Is(errs[i], state.ErrStaleCertificate) {
			input, errs[i] = s.proveApproval(input, errs[i])
		}
		t, status := tickets[i], getSignerStatus(directory, input.Request())
		switch {
		case errs[i] != nil:
			failureCount++
			// A retry of a redemption may carry a certificate that has since been superseded.
			t.post(outcome{refusal: explainError(errs[i]), needsLookup: errors.Is(errs[i], state.ErrStaleCertificate)})
		case status == state.StatusRevoked:
			failureCount++
			t.post(outcome{needsLookup: true, refusal: bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_REVOKED,
				"principal %s or its key is revoked", input.Principal())})
		// A suspension can end while some member still holds the request, so a
		// refusal would not be final. The request is ordered, and so permanently denied.
		case status == state.StatusSuspended && !s.suspendedLimiter.Allow():
			failureCount++
			t.post(outcome{refusal: overloadedRefusal})
		case !s.waiters.add(waiter{ticket: t}):
			t.post(outcome{refusal: overloadedRefusal})
		default:
			accepted = append(accepted, input)
		}
	}
	if len(accepted) > 0 {
		s.config.Backend.Submit(accepted)
	}
	return failureCount
}

// getSignerStatus returns the status of the request's principal or key, whichever is less active.
func getSignerStatus(directory *state.Directory, request *certificate.Request) state.Status {
	if principal, found := directory.FindPrincipal(request.Principal); found {
		if i := slices.IndexFunc(principal.Keys, func(key state.Key) bool { return key.ID == request.KeyID }); i >= 0 {
			return max(principal.Status, principal.Keys[i].Status)
		}
	}
	return state.StatusRevoked
}

// Resolve reports a commit with the entries that it ordered. The store must
// already hold them. It does not block.
func (s *Server) Resolve(ordered []state.Ordered) { s.waiters.resolve(ordered) }

// Refuse reports that a submitted input will not be ordered. It does not block.
func (s *Server) Refuse(input *state.Input, err error) {
	if ordered, ok := errors.AsType[*state.OrderedError](err); ok {
		s.waiters.finishSubmissions(input.Key(), outcome{index: ordered.Index, isRetry: true})
		return
	}
	if errors.Is(err, state.ErrStaleCertificate) { // the membership has changed since its admission
		err = errApprovalNotProven
	}
	if errors.Is(err, mempool.ErrOverloaded) {
		s.waiters.markShed(input.Principal())
	}
	// The state forgets a request after its window, but the log does not.
	s.waiters.finishSubmissions(input.Key(), outcome{refusal: explainError(err), needsLookup: errors.Is(err, state.ErrExpired)})
}

// explainError returns the refusal for an input that cannot be ordered.
func explainError(err error) *bulwarkv1.Refusal {
	reason := bulwarkv1.Reason_REASON_MALFORMED
	switch {
	case errors.Is(err, mempool.ErrOverloaded):
		return overloadedRefusal
	case errors.Is(err, state.ErrBadSignature):
		reason = bulwarkv1.Reason_REASON_BAD_SIGNATURE
	case errors.Is(err, certificate.ErrRequestTooLarge), errors.Is(err, state.ErrTooCostly):
		reason = bulwarkv1.Reason_REASON_TOO_LARGE
	case errors.Is(err, state.ErrUnknownPrincipal):
		reason = bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL
	case errors.Is(err, state.ErrExpired):
		reason = bulwarkv1.Reason_REASON_EXPIRED
	case errors.Is(err, consensus.ErrNotReady):
		reason = bulwarkv1.Reason_REASON_NOT_READY
	}
	return bulwarkv1.NewRefusal(reason, "%v", err)
}
