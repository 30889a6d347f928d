package submit

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/api/listener"
	"github.com/bulwark-council/bulwark/internal/api/prover"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

var verdictRefusals = [...]*bulwarkv1.Refusal{admission.Admitted: nil, admission.Overloaded: prover.OverloadedRefusal, admission.OverBudget: prover.OverBudgetRefusal}

// candidate is a submission that has passed the checks that need no signature.
type candidate struct {
	ticket
	admission.Candidate
}

// admitSubmissions passes the valid submissions to the backend, and posts refusals for the
// others. It waits while the connection is in debt, and fails only if the call ends first.
func (s *Service) admitSubmissions(ctx context.Context, box *outbox, submissions []*bulwarkv1.Submission) error {
	s.metrics.submissions.Add(float64(len(submissions)))
	current, receivedAt := listener.GetCall(ctx), time.Now()
	if len(submissions) == 0 {
		return current.Connection.Spend(ctx, admission.MessageCost)
	}
	for len(submissions) > 0 {
		count := len(submissions)
		if !current.Connection.IsSigned.Load() {
			count = 1 // one valid signature gets the others out of the budget of unsigned connections
		}
		candidates, cost := s.selectCandidates(current.AsPayer(), ticket{outbox: box, receivedAt: receivedAt}, submissions[:count])
		if err := current.Connection.Spend(ctx, cost); err != nil {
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
func (s *Service) selectCandidates(conn admission.Connection, t ticket, submissions []*bulwarkv1.Submission) (candidates []candidate, cost int) {
	now, councilTime, notReady := time.Now(), s.Replica.GetTimes().Council, s.CheckVoting()
	earlierCosts := map[string]int{}
	for _, submission := range submissions {
		t.tag = submission.GetTag()
		input, err := state.NewRequestInput(submission.GetRequest())
		if err != nil {
			cost += admission.Unit
			t.post(outcome{refusal: prover.ExplainError(err)})
			continue
		}
		request := input.Request()
		t.key, t.principal, t.id, t.signature = input.Key(), request.Principal, request.ID, request.Signature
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
func (s *Service) submitAuthentic(current *listener.Call, candidates []candidate) {
	inputs, admittedAfter := make([]*state.Input, len(candidates)), time.Since(candidates[0].receivedAt)
	for i := range candidates {
		inputs[i] = candidates[i].Input
		candidates[i].stages.finishStage(stageAdmit, admittedAfter)
	}
	errs := s.authenticator.authenticateInputs(inputs)
	s.metrics.authenticateSeconds.Observe(time.Since(candidates[0].receivedAt).Seconds())
	directory, councilTime := s.Machine.Directory(), s.Replica.GetTimes().Council
	accepted := make([]*state.Input, 0, len(inputs))
	for i := range candidates {
		next, status := &candidates[i], admission.GetSignerStatus(directory, inputs[i].Request())
		if status != state.StatusActive {
			s.recordInactiveRequest(current, directory, inputs[i].Request(), errs[i])
		}
		if needsProof(directory, errs[i]) {
			next.Input, errs[i] = s.resolveApproval(current, next, errs[i])
		}
		if !state.IsForged(errs[i]) {
			next.inactiveSubmission = newInactiveSubmission(directory, inputs[i].Request(), status, councilTime)
		}
		switch {
		case isKeyError(errs[i]):
			next.post(newKeyOutcome(next.Input, errs[i]))
		case errs[i] != nil:
			// A retry of a redemption may carry a certificate that has since been superseded.
			next.post(outcome{refusal: prover.ExplainError(errs[i]), needsLookup: errors.Is(errs[i], state.ErrStaleCertificate)})
		case status == state.StatusRevoked:
			next.post(outcome{needsLookup: true, refusal: newStatusRefusal(next.Input, status)})
		case status != state.StatusActive && directory.CheckSigningKey(inputs[i].Request()) != nil:
			next.post(outcome{needsLookup: true, refusal: newStatusRefusal(next.Input, status), keyRefusal: &keyRefusal{next.Input, state.ErrInactiveKey}})
		// A suspension or an expiry can end while some member still holds the request, so a
		// refusal would not be final. The request is ordered, and so permanently denied.
		case status != state.StatusActive && !s.suspendedLimiter.admitInput(next.Input):
			next.post(outcome{refusal: prover.OverloadedRefusal})
		case !s.gate.CheckFullCost(current.AsPayer(), &next.Candidate, time.Now()):
			next.post(outcome{refusal: prover.OverBudgetRefusal})
		case !s.addWaiter(current.AsPayer(), next, status == state.StatusActive):
		case directory.MayProposeChanges(inputs[i].Request()):
			go s.submitAfterCheck(next.Input)
		default:
			accepted = append(accepted, next.Input)
		}
		if errs[i] != nil || status != state.StatusActive {
			current.Connection.AddCredit(-admission.TurnCost)
		}
	}
	if slices.ContainsFunc(candidates, func(next candidate) bool { return next.IsCharged }) {
		current.Connection.AddCredit(admission.FrameOverhead)
	}
	if len(accepted) > 0 {
		s.backend.Submit(accepted)
	}
}

func newStatusRefusal(input *state.Input, status state.Status) *bulwarkv1.Refusal {
	return bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_REVOKED, "principal %s or its key is %s", input.Principal(), status)
}

// addWaiter charges for an authentic request and registers its ticket, or else refuses it.
// An inactive key may be stolen, so its principal does not pay.
func (s *Service) addWaiter(conn admission.Connection, next *candidate, isActive bool) bool {
	added, isAffordable, now := waiter{Ticket: next.ticket}, true, time.Now()
	added.Ticket.stages.finishStage(stageVerify, now.Sub(next.receivedAt))
	if isActive {
		added.Payment, isAffordable = s.gate.Charge(conn, &next.Candidate, now)
	}
	if !isAffordable {
		next.post(outcome{refusal: prover.OverBudgetRefusal})
		return false
	}
	if !s.waiters.add(added) {
		next.post(outcome{refusal: prover.OverloadedRefusal})
		return false
	}
	added.Payment.Collect(time.Now())
	return true
}

// Resolve reports a commit with the entries that it ordered, and its blocks in
// ascending order. The store must already hold them. It does not block.
func (s *Service) Resolve(ordered []state.Ordered, blocks []BlockArrival) {
	s.waiters.resolve(ordered, blocks)
	if s.Machine.Directory().HasProposalChecks() {
		s.proposals.committed.Notify()
	}
}

// Refuse reports that a submitted input will not be ordered. It does not block.
func (s *Service) Refuse(input *state.Input, err error) {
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
	s.waiters.refuse(input, err, outcome{refusal: prover.ExplainError(err), needsLookup: errors.Is(err, state.ErrExpired)})
}
