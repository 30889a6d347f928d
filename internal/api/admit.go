package api

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// These refusals are shared, so that shedding allocates no message.
var (
	overloadedRefusal = bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_OVERLOADED, "%v", mempool.ErrOverloaded)
	overBudgetRefusal = bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_OVERLOADED, "the principal is over its rate limit; retry with backoff")
)

// candidate is a submission that has passed the checks that need no signature.
type candidate struct {
	ticket
	input *state.Input
	// isNew reports that the request names an active key, and is not ordered, waiting, expired or, once
	// verified, too costly. Only then does its principal pay, since anyone who has seen a request can send it again.
	isNew bool
	// isCharged reports that the principal has paid.
	isCharged bool
	// intakeCost is for bytes and signatures, and totalCost adds execution once the signature is verified.
	intakeCost, totalCost int
}

// getSignatureCost counts the signature of request, and those of a certificate that it cites.
func getSignatureCost(request *certificate.Request) int {
	const signaturesPerUnit = 3
	return unit * (1 + len(request.Certificate)/len(certificate.Signature{})/signaturesPerUnit)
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
		candidates, cost := s.selectCandidates(current.connection, ticket{outbox: box, receivedAt: receivedAt}, submissions[:count])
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
func (s *Server) selectCandidates(conn *connection, t ticket, submissions []*bulwarkv1.Submission) (candidates []candidate, cost int) {
	now, notReady := time.Now(), s.checkVoting()
	// earlierCosts holds what the earlier candidates will cost each principal.
	earlierCosts := map[string]int{}
	for _, submission := range submissions {
		t.tag = submission.GetTag()
		input, err := state.NewRequestInput(submission.GetRequest())
		if err != nil {
			cost += unit
			t.post(outcome{refusal: explainError(err)})
			continue
		}
		request, size := input.Request(), len(submission.GetRequest())
		t.key, t.principal, t.idTime = input.Key(), request.Principal, request.ID.Time()
		next := candidate{ticket: t, input: input, intakeCost: size + getSignatureCost(request)}
		refusal := notReady
		if refusal == nil {
			refusal = s.checkBudgets(conn, &next, earlierCosts[request.Principal], now)
		}
		switch {
		case refusal != nil:
			cost += messageCost - size*7/8 // parsing costs far less than the price of the bytes
			t.post(outcome{refusal: refusal})
			continue
		case next.isNew:
			cost += getSignatureCost(request)
			earlierCosts[request.Principal] += next.totalCost
		case !conn.isSigned.Load():
			cost += getRetryCost(request)
		}
		candidates = append(candidates, next)
	}
	return candidates, cost
}

func getRetryCost(request *certificate.Request) int { return getSignatureCost(request) + turnCost/2 }

// checkBudgets sets the cost of next, and refuses it if that cannot be paid. It charges
// the principal nothing, since the signature may be forged.
func (s *Server) checkBudgets(conn *connection, next *candidate, earlierCost int, now time.Time) *bulwarkv1.Refusal {
	request := next.input.Request()
	next.isNew = getSignerStatus(s.config.Machine.Directory(), request) == state.StatusActive &&
		!s.waiters.hasSubmission(next.key) && s.config.Machine.IsNewRequest(next.input, s.config.Backend.GetTimes().Council)
	if !next.isNew {
		if conn.isSigned.Load() && !conn.trySpend(getRetryCost(request)) {
			return overloadedRefusal
		}
		return nil
	}
	if isSheddable(request) && s.waiters.isShed(request.Principal, now) {
		return overloadedRefusal
	}
	next.totalCost = next.input.GetMinCost() * unit
	if !s.canAfford(request, earlierCost+next.totalCost, now) {
		return overBudgetRefusal
	}
	return nil
}

func (s *Server) canAfford(request *certificate.Request, cost int, now time.Time) bool {
	if isSheddable(request) {
		cost += principalReserve
	}
	return s.accounts.getBalance(request.Principal, now) >= cost
}

// isSheddable reports whether request certainly has no claim on reserved capacity.
func isSheddable(request *certificate.Request) bool {
	return request.Kind == certificate.RequestAction && !request.Urgent
}

// submitAuthentic verifies the candidates, and submits those that pass.
func (s *Server) submitAuthentic(current *call, candidates []candidate) {
	inputs := make([]*state.Input, len(candidates))
	for i := range candidates {
		inputs[i] = candidates[i].input
	}
	errs := s.authenticator.authenticateInputs(inputs)
	s.metrics.authenticateSeconds.Observe(time.Since(candidates[0].receivedAt).Seconds())
	directory := s.config.Machine.Directory()
	accepted := make([]*state.Input, 0, len(inputs))
	for i := range candidates {
		next, status := &candidates[i], getSignerStatus(directory, inputs[i].Request())
		if needsProof(directory, errs[i]) {
			current.connection.addCredit(-next.intakeCost - turnCost) // for a proof from the disk, and its verification
			next.input, errs[i] = s.proveApproval(current.ctx, next.input, errs[i])
		}
		if errs[i] == nil && next.isNew {
			errs[i] = s.proveApprovers(current, directory, next)
		}
		if status != state.StatusActive && !state.IsForged(errs[i]) {
			next.inactiveSubmission = newInactiveSubmission(inputs[i].Request())
		}
		switch {
		case isKeyError(errs[i]):
			next.post(newKeyOutcome(next.input, errs[i]))
		case errs[i] != nil:
			// A retry of a redemption may carry a certificate that has since been superseded.
			next.post(outcome{refusal: explainError(errs[i]), needsLookup: errors.Is(errs[i], state.ErrStaleCertificate)})
		case status == state.StatusRevoked:
			next.post(outcome{needsLookup: true, refusal: newStatusRefusal(next.input, status)})
		case status == state.StatusSuspended && directory.CheckSigningKey(inputs[i].Request()) != nil:
			next.post(outcome{needsLookup: true, refusal: newStatusRefusal(next.input, status), keyRefusal: &keyRefusal{next.input, state.ErrInactiveKey}})
		// A suspension can end while some member still holds the request, so a
		// refusal would not be final. The request is ordered, and so permanently denied.
		case status == state.StatusSuspended && !s.suspendedLimiter.admitInput(next.input):
			next.post(outcome{refusal: overloadedRefusal})
		case next.isNew && !s.checkFullCost(current.connection, next):
			next.post(outcome{refusal: overBudgetRefusal})
		case s.addWaiter(current, next, status == state.StatusActive):
			accepted = append(accepted, next.input)
		}
		if errs[i] != nil || status != state.StatusActive {
			current.connection.addCredit(-turnCost)
		}
	}
	if slices.ContainsFunc(candidates, func(next candidate) bool { return next.isCharged }) {
		current.connection.addCredit(frameOverhead)
	}
	if len(accepted) > 0 {
		s.config.Backend.Submit(accepted)
	}
}

func newStatusRefusal(input *state.Input, status state.Status) *bulwarkv1.Refusal {
	return bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_REVOKED, "principal %s or its key is %s", input.Principal(), status)
}

// checkFullCost estimates an authentic request, and reports false if its principal cannot afford it.
// Anyone can send a refused request again, so the connection pays for that estimate.
func (s *Server) checkFullCost(conn *connection, next *candidate) bool {
	const estimateShare = 8 // of the cost, for the estimate's own time
	cost, err := s.config.Machine.CheckCost(next.input)
	next.isNew, next.totalCost = err == nil, cost*unit // the backend refuses a request that is too costly
	if next.isNew && s.canAfford(next.input.Request(), next.totalCost, time.Now()) {
		return true
	}
	conn.addCredit(-next.totalCost / estimateShare)
	return !next.isNew
}

// addWaiter charges for an authentic request and registers its ticket, or else refuses it.
// An inactive key may be stolen, so its principal does not pay.
func (s *Server) addWaiter(current *call, next *candidate, isActive bool) bool {
	added, request := waiter{ticket: next.ticket}, next.input.Request()
	switch {
	case !isActive:
	case !next.isNew:
		current.connection.isSigned.Store(true)
	case s.waiters.hasSubmission(next.key): // a copy was verified at the same time
		current.connection.addCredit(-turnCost / 2)
	default:
		payer, isAffordable := s.accounts.get(request.Principal), s.canAfford(request, next.totalCost, time.Now())
		spentCost := min(next.totalCost, next.intakeCost)
		payer.charge(spentCost)
		next.isCharged = true
		current.transferOverhead(payer)
		current.connection.transfer(payer, next.intakeCost+messageCost/4) // with the tag
		if !isAffordable {                                                // other connections have spent the balance
			next.post(outcome{refusal: overBudgetRefusal})
			return false
		}
		added.payer, added.executionCost = payer, next.totalCost-spentCost
	}
	if !s.waiters.add(added) {
		next.post(outcome{refusal: overloadedRefusal})
		return false
	}
	if added.executionCost > 0 {
		added.payer.charge(added.executionCost)
	}
	return true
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
	if input.Request() != nil && isKeyError(err) {
		s.waiters.finishSubmissions(input.Key(), newKeyOutcome(input, err))
		return
	}
	if errors.Is(err, state.ErrStaleCertificate) { // the membership has changed since its admission
		err = errApprovalNotProven
	}
	if errors.Is(err, mempool.ErrOverloaded) {
		s.waiters.markPrincipalShed(input.Principal())
	}
	if errors.Is(err, mempool.ErrBacklog) {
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
	case errors.Is(err, state.ErrInactiveKey):
		reason = bulwarkv1.Reason_REASON_REVOKED
	case errors.Is(err, state.ErrExpired), errors.Is(err, state.ErrIDBeforeActivation):
		reason = bulwarkv1.Reason_REASON_EXPIRED
	case errors.Is(err, state.ErrUnprovenApproval), errors.Is(err, replica.ErrNotReady):
		reason = bulwarkv1.Reason_REASON_NOT_READY
	}
	return bulwarkv1.NewRefusal(reason, "%v", err)
}
