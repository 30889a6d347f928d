package enforce

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// NotStartedExitCode is the exit code in the failure that a guard reports for an abandoned redemption.
const NotStartedExitCode = 1

var errRedemptionUndecided = errors.New("the redemption is not in the log, but can still be ordered")

// AbandonedRedemptionError wraps an error of Redeem after which the redemption is accepted, or may still be, although
// nothing has run. The guard looks it up in the background, and reports it as a failure, so that a further attempt is possible.
type AbandonedRedemptionError struct {
	// ID is that of the guard's redemption.
	ID    certificate.RequestID
	Cause error
}

func (e *AbandonedRedemptionError) Error() string { return e.Cause.Error() }

// Unwrap returns Cause.
func (e *AbandonedRedemptionError) Unwrap() error { return e.Cause }

// findOpenRedemptionID returns the ID of a redemption that awaits a result or may come to, or else zero.
func findOpenRedemptionID(redemption *client.Result, err error) certificate.RequestID {
	if unknown, isUnknown := errors.AsType[*client.UnknownOutcomeError](err); isUnknown {
		return unknown.ID
	}
	if err == nil && redemption.Entry.AwaitsResult() {
		return redemption.ID
	}
	return certificate.RequestID{}
}

// abandonRedemption queues the failure of the redemption with id, unless that is zero, and returns cause.
func (g *Guard) abandonRedemption(id certificate.RequestID, approval *certificate.Entry, resource string, cause error) error {
	if id == (certificate.RequestID{}) || g.OmitsResults {
		return cause
	}
	unstarted := &Approval{entry: approval, resource: resource}
	g.storeAndEnqueueResult(&queuedResult{
		request: unstarted.newResultRequest(Result{ExitCode: NotStartedExitCode}), abandonedID: id,
		deadline: time.Now().Add(certificate.ResultPeriod), done: make(chan struct{}),
	})
	return &AbandonedRedemptionError{ID: id, Cause: cause}
}

// findAbandonedRedemption returns the index of the redemption with id if that awaits a result, and 0 without an error if it never will.
// It trusts no certificate from before the confirmation: retired keys could give it the index of an attempt that has run.
func (g *Guard) findAbandonedRedemption(ctx context.Context, id certificate.RequestID) (index uint64, _ error) {
	if _, err := g.client.UpdateCouncil(ctx); err != nil {
		return 0, fmt.Errorf("confirm the membership: %w", err)
	}
	// The header comes first, so that the lookup covers every block that could order the ID.
	latest, err := g.client.GetLatestHeader(ctx)
	if err != nil {
		return 0, fmt.Errorf("read the council's time: %w", err)
	}
	redemption, err := g.client.Get(ctx, g.signer, g.signer.Principal(), id)
	switch {
	case errors.Is(err, client.ErrNotFound) && latest.Header.Time > id.Time().Add(certificate.RequestWindow):
		return 0, nil
	case errors.Is(err, client.ErrNotFound):
		return 0, errRedemptionUndecided
	case err != nil:
		return 0, fmt.Errorf("look up the redemption %s: %w", id, err)
	case !redemption.Entry.AwaitsResult():
		return 0, nil
	}
	return redemption.Certificate.Index, nil
}
