package enforce

import (
	"context"
	"errors"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
)

// ErrResultDenied means that the council has logged a result, but did not accept it.
var ErrResultDenied = errors.New("result denied")

// resultDenial is ErrResultDenied with its reason.
type resultDenial struct {
	decision        *certificate.Decision
	redemptionIndex uint64
}

func (e *resultDenial) Error() string {
	return fmt.Sprintf("%v (%s) for the redemption at index %d: %s", ErrResultDenied, e.decision.Reason, e.redemptionIndex, e.decision.Describe())
}

func (e *resultDenial) Unwrap() error { return ErrResultDenied }

// isFinalDenial reports whether err says that the council will never accept the result. Any other denial can end, as a suspension does.
func isFinalDenial(err error) bool {
	denial, isDenial := errors.AsType[*resultDenial](err)
	return isDenial && (denial.decision.Reason == certificate.ReasonNoOpenAttempt || denial.decision.Reason == certificate.ReasonNotRedeemer)
}

// Result says how an action ended. Report a failure only if the action is known to have failed,
// because the policy may then allow another attempt. Report nothing if the outcome is unknown.
type Result struct {
	HasSucceeded bool
	// ExitCode is that of a command, or the status of an HTTP response.
	ExitCode int
}

// AwaitsResult reports whether the council takes a result for a. It does not before rules version 5, or with Guard.OmitsResults.
func (a *Approval) AwaitsResult() bool { return !a.resultDeadline.IsZero() }

// ReportResult logs the result of the action for which approval was redeemed, and returns the number of further attempts
// that the resource allows. It does nothing unless approval.AwaitsResult. Any guard of the redeemer can report it, once.
func (g *Guard) ReportResult(ctx context.Context, approval *Approval, result Result) (attemptsLeft int, _ error) {
	if !approval.AwaitsResult() {
		return 0, nil
	}
	return g.submitResult(ctx, approval.newResultRequest(result))
}

func (a *Approval) newResultRequest(result Result) certificate.Request {
	report := certificate.ResultReport{RedemptionIndex: a.RedemptionIndex, HasSucceeded: result.HasSucceeded, ExitCode: int32(result.ExitCode)}
	request, err := certificate.NewResultRequest(a.entry.Request, a.resource, report)
	if err != nil {
		panic(fmt.Sprintf("a redeemed approval does not cover its resource: %v", err))
	}
	return *request
}

func (g *Guard) submitResult(ctx context.Context, request certificate.Request) (attemptsLeft int, _ error) {
	logged, err := g.client.Submit(ctx, g.signer, request)
	if err != nil {
		return 0, fmt.Errorf("report the result of the redemption at index %d: %w", request.Report.RedemptionIndex, err)
	}
	if decision := &logged.Entry.Decision; decision.Outcome != certificate.OutcomeAccepted {
		return 0, &resultDenial{decision, request.Report.RedemptionIndex}
	}
	return int(logged.Entry.Decision.Attempts), nil
}
