package api

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// These refusals are shared, so that shedding allocates no message.
var (
	overloadedRefusal = bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_OVERLOADED, "%v", mempool.ErrOverloaded)
	overBudgetRefusal = bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_OVERLOADED, "the principal is over its rate limit; retry with backoff")
	verdictRefusals   = [...]*bulwarkv1.Refusal{admission.Admitted: nil, admission.Overloaded: overloadedRefusal, admission.OverBudget: overBudgetRefusal}
)

// candidate is a submission that has passed the checks that need no signature.
type candidate struct {
	ticket
	admission.Candidate
}

// admitSubmissions passes the valid submissions to the backend, and posts refusals for the
// others. It waits while the connection is in debt, and fails only if the call ends first.
func (s *Server) admitSubmissions(ctx context.Context, box *outbox, submissions []*bulwarkv1.Submission) error {
	s.metrics.submissions.Add(float64(len(submissions)))
	current, receivedAt := getCall(ctx), time.Now()
	if len(submissions) == 0 {
		return current.connection.spend(ctx, messageCost)
	}
	for len(submissions) > 0 {
		count := len(submissions)
		if !current.connection.isSigned.Load() {
			count = 1 // one valid signature gets the others out of the budget of unsigned connections
		}
		candidates, cost := s.selectCandidates(payingCall{current}, ticket{outbox: box, receivedAt: receivedAt}, submissions[:count])
		if err := current.connection.spend(ctx, cost); err != nil {
			return err
		}
		if len(candidates) > 0 {
			s.submitAuthentic(current, candidates)
		}
		submissions = submissions[count:]
	}
	return nil
}

// selectCandidates refuses what it can without verifying a signature, and returns
// the rest with the cost that the connection has yet to pay.
func (s *Server) selectCandidates(conn admission.Connection, t ticket, submissions []*bulwarkv1.Submission) (candidates []candidate, cost int) {
	now, councilTime, notReady := time.Now(), s.config.Backend.GetTimes().Council, s.checkVoting()
	earlierCosts := map[string]int{}
	for _, submission := range submissions {
		t.tag = submission.GetTag()
		input, err := state.NewRequestInput(submission.GetRequest())
		if err != nil {
			cost += unit
			t.post(outcome{refusal: explainError(err)})
			continue
		}
		request := input.Request()
		t.key, t.principal, t.id = input.Key(), request.Principal, request.ID
		next := candidate{t, admission.NewCandidate(input, len(submission.GetRequest()))}
		refusal := notReady
		if refusal == nil {
			refusal = verdictRefusals[s.gate.Screen(conn, &next.Candidate, earlierCosts, councilTime, now)]
		}
		cost += next.GetConnectionCost(conn, refusal != nil)
		if refusal != nil {
			t.post(outcome{refusal: refusal})
			continue
		}
		candidates = append(candidates, next)
	}
	return candidates, cost
}

// submitAuthentic verifies the candidates, and submits those that pass.
func (s *Server) submitAuthentic(current *call, candidates []candidate) {
	inputs, admittedAfter := make([]*state.Input, len(candidates)), time.Since(candidates[0].receivedAt)
	for i := range candidates {
		inputs[i] = candidates[i].Input
		candidates[i].stages.finishStage(stageAdmit, admittedAfter)
	}
	errs := s.authenticator.authenticateInputs(inputs)
	s.metrics.authenticateSeconds.Observe(time.Since(candidates[0].receivedAt).Seconds())
	directory := s.config.Machine.Directory()
	accepted := make([]*state.Input, 0, len(inputs))
	for i := range candidates {
		next, status := &candidates[i], admission.GetSignerStatus(directory, inputs[i].Request())
		if status != state.StatusActive {
			s.recordInactiveRequest(current, directory, inputs[i].Request(), errs[i])
		}
		if needsProof(directory, errs[i]) {
			next.Input, errs[i] = s.resolveApproval(current, next, errs[i])
		}
		if status != state.StatusActive && !state.IsForged(errs[i]) {
			next.inactiveSubmission = newInactiveSubmission(inputs[i].Request())
		}
		switch {
		case isKeyError(errs[i]):
			next.post(newKeyOutcome(next.Input, errs[i]))
		case errs[i] != nil:
			// A retry of a redemption may carry a certificate that has since been superseded.
			next.post(outcome{refusal: explainError(errs[i]), needsLookup: errors.Is(errs[i], state.ErrStaleCertificate)})
		case status == state.StatusRevoked:
			next.post(outcome{needsLookup: true, refusal: newStatusRefusal(next.Input, status)})
		case status != state.StatusActive && directory.CheckSigningKey(inputs[i].Request()) != nil:
			next.post(outcome{needsLookup: true, refusal: newStatusRefusal(next.Input, status), keyRefusal: &keyRefusal{next.Input, state.ErrInactiveKey}})
		// A suspension or an expiry can end while some member still holds the request, so a
		// refusal would not be final. The request is ordered, and so permanently denied.
		case status != state.StatusActive && !s.suspendedLimiter.admitInput(next.Input):
			next.post(outcome{refusal: overloadedRefusal})
		case !s.gate.CheckFullCost(payingCall{current}, &next.Candidate, time.Now()):
			next.post(outcome{refusal: overBudgetRefusal})
		case s.addWaiter(payingCall{current}, next, status == state.StatusActive):
			accepted = append(accepted, next.Input)
		}
		if errs[i] != nil || status != state.StatusActive {
			current.connection.addCredit(-turnCost)
		}
	}
	if slices.ContainsFunc(candidates, func(next candidate) bool { return next.IsCharged }) {
		current.connection.addCredit(frameOverhead)
	}
	if len(accepted) > 0 {
		s.config.Backend.Submit(accepted)
	}
}

func newStatusRefusal(input *state.Input, status state.Status) *bulwarkv1.Refusal {
	return bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_REVOKED, "principal %s or its key is %s", input.Principal(), status)
}

// addWaiter charges for an authentic request and registers its ticket, or else refuses it.
// An inactive key may be stolen, so its principal does not pay.
func (s *Server) addWaiter(conn admission.Connection, next *candidate, isActive bool) bool {
	added, isAffordable, now := waiter{Ticket: next.ticket}, true, time.Now()
	added.Ticket.stages.finishStage(stageVerify, now.Sub(next.receivedAt))
	if isActive {
		added.Payment, isAffordable = s.gate.Charge(conn, &next.Candidate, now)
	}
	if !isAffordable {
		next.post(outcome{refusal: overBudgetRefusal})
		return false
	}
	if !s.waiters.add(added) {
		next.post(outcome{refusal: overloadedRefusal})
		return false
	}
	added.Payment.Collect(time.Now())
	return true
}

// Resolve reports a commit with the entries that it ordered, and its blocks in
// ascending order. The store must already hold them. It does not block.
func (s *Server) Resolve(ordered []state.Ordered, blocks []BlockArrival) {
	s.waiters.resolve(ordered, blocks)
}

// Refuse reports that a submitted input will not be ordered. It does not block.
func (s *Server) Refuse(input *state.Input, err error) {
	if ordered, ok := errors.AsType[*state.OrderedError](err); ok {
		s.waiters.refuse(input, err, outcome{index: ordered.Index, isRetry: true})
		return
	}
	if input.Request() != nil && isKeyError(err) {
		s.waiters.refuse(input, err, newKeyOutcome(input, err))
		return
	}
	if errors.Is(err, state.ErrStaleCertificate) { // since its admission, the membership has changed or the approval has ceased to be recent
		err = errApprovalNotProven
	}
	// The state forgets a request after its window, but the log does not.
	s.waiters.refuse(input, err, outcome{refusal: explainError(err), needsLookup: errors.Is(err, state.ErrExpired)})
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
	case errors.Is(err, state.ErrInactiveKey):
		reason = bulwarkv1.Reason_REASON_REVOKED
	case errors.Is(err, state.ErrExpired), errors.Is(err, state.ErrIDBeforeActivation):
		reason = bulwarkv1.Reason_REASON_EXPIRED
	case errors.Is(err, state.ErrUnprovenApproval), errors.Is(err, replica.ErrNotReady):
		reason = bulwarkv1.Reason_REASON_NOT_READY
	}
	return bulwarkv1.NewRefusal(reason, "%v", err)
}
