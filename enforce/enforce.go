// Package enforce is the check that a device makes before it acts on an
// approval. `bulwark exec`, `bulwark proxy` and the HTTP middleware share it.
//
// A valid certificate is not enough to act on, because it can be shown twice
// and may have been revoked. A Guard redeems it under an ID of its own, so that
// no earlier redemption can be replayed.
package enforce

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// DefaultMaxPinAge is the default of Guard.MaxPinAge.
const DefaultMaxPinAge = client.DefaultMaxPinAge

// DefaultUpstreamTimeout is the default of Guard.UpstreamTimeout.
const DefaultUpstreamTimeout = time.Minute

// maxHeaderAge is the age above which an honest member no longer reports a header as its latest.
const maxHeaderAge = 3 * time.Second

// The reasons not to act, for errors.Is. After client.ErrUnknownOutcome the
// approval may be used up although nothing ran: see AbandonedRedemptionError.
var (
	// ErrInvalid means that the certificate is not an approval of this action on
	// this resource, or fails a Check. Nothing was redeemed.
	ErrInvalid = errors.New("invalid approval")
	// ErrStalePin means that the council file is older than MaxPinAge. Nothing was redeemed.
	ErrStalePin = client.ErrStalePin
	// ErrDenied matches every *DeniedError.
	ErrDenied = errors.New("redemption denied")
)

// DeniedError reports that the approval cannot be used, for example because it
// is expired, revoked or used.
type DeniedError struct {
	Reason certificate.Reason
	// IsLate means that this call used the approval up, but learned so too late to act.
	IsLate bool
	// NotBefore is set if the only obstacle is that the use window starts then.
	NotBefore time.Time
}

// newDeniedError describes decision, which denies a redemption of the certified entry approval.
func newDeniedError(decision *certificate.Decision, approval []byte) *DeniedError {
	denied := &DeniedError{Reason: decision.Reason}
	if entry, err := certificate.ParseEntry(approval); err == nil && decision.IsBeforeUseWindow() {
		denied.NotBefore = entry.Request.NotBefore.Time()
	}
	return denied
}

func (e *DeniedError) Error() string {
	if !e.NotBefore.IsZero() && e.NotBefore.Before(time.Now()) {
		return fmt.Sprintf("%v (%s): the approval's use window starts at %s, which this machine's clock has passed, but the council's time had not reached; "+
			"if that lasts, `bulwark doctor` shows whose clock is wrong", ErrDenied, e.Reason, e.NotBefore.Format(time.RFC3339))
	}
	if !e.NotBefore.IsZero() {
		return fmt.Sprintf("%v (%s): the approval's use window starts at %s", ErrDenied, e.Reason, e.NotBefore.Format(time.RFC3339))
	}
	if e.IsLate {
		return fmt.Sprintf("%v (%s): the approval is used, but it may have expired before the council's answer arrived; request a new one", ErrDenied, e.Reason)
	}
	return fmt.Sprintf("%v (%s): %s", ErrDenied, e.Reason, e.Reason.Description())
}

// Unwrap returns ErrDenied.
func (e *DeniedError) Unwrap() error { return ErrDenied }

// Approval is permission to act once, now.
type Approval struct {
	// Request holds the approved parameters. Act on these, and on no others. For
	// a fleet approval it is narrowed to the one Resource that was redeemed.
	Request *certificate.Request
	// Index is the log index of the approval, and RedemptionIndex that of its use.
	Index, RedemptionIndex uint64
	ExpiresAt              time.Time
	// earliestExpiry is a lower bound on ExpiresAt by this process's monotonic clock.
	earliestExpiry time.Time
	// entry is the approval, whose request is not narrowed to resource.
	entry    *certificate.Entry
	resource string
	// resultDeadline is zero unless the council takes a result.
	resultDeadline time.Time
}

// Guard redeems approvals for one device. It is safe for concurrent use.
type Guard struct {
	// MaxPinAge bounds the time since the council file was last confirmed. Whoever
	// has collected retired keys can hide later memberships, so only a recent
	// update shows that the pinned one is not retired. Set it before first use.
	MaxPinAge time.Duration
	// RequestTimeout bounds the redemption for an HTTP request.
	RequestTimeout time.Duration
	// UpstreamTimeout is how long a proxy's client waits while the upstream server neither reads nor answers.
	UpstreamTimeout time.Duration
	// OmitsResults is for a caller that reports no result. Otherwise the council and its auditors wait for one after each redemption.
	OmitsResults bool
	// Logger gets the failures to store the pin or to report a result, and the calls that a proxy forwards.
	Logger *slog.Logger

	client      *client.Client
	signer      client.Signer
	councilPath string
	unverified  unverifiedQueue
	pinCache    *pinCache
	limiter     *redemptionLimiter
	results     *resultQueue
	// hasFailedConfirmation is true from a failed confirmation of the pin until one succeeds.
	hasFailedConfirmation *atomic.Bool
}

// New returns a guard that redeems as signer. It reads the pin from the council
// file at councilPath for each redemption, and stores membership changes there.
func New(councilClient *client.Client, signer client.Signer, councilPath string) *Guard {
	return &Guard{
		MaxPinAge: DefaultMaxPinAge, RequestTimeout: defaultRequestTimeout, UpstreamTimeout: DefaultUpstreamTimeout, Logger: slog.Default(),
		client: councilClient, signer: signer, councilPath: councilPath,
		unverified: newUnverifiedQueue(), pinCache: new(pinCache), limiter: newRedemptionLimiter(), results: newResultQueue(),
		hasFailedConfirmation: new(atomic.Bool),
	}
}

// Redeem uses the approval in the contents of a certificate file. It succeeds
// only if that approves exactly action on resource, passes checks, is unexpired,
// and has just been redeemed by this call under the latest membership. After the action, call ReportResult or QueueResult.
func (g *Guard) Redeem(ctx context.Context, encoded []byte, action, resource string, checks ...Check) (*Approval, error) {
	pinned, err := g.loadPin()
	if err != nil {
		return nil, err
	}
	membership := g.client.Council().Membership()
	approval, entry, err := g.verifyApproval(ctx, encoded, action, resource)
	if err != nil {
		if g.client.Council().Membership() != membership { // an invalid approval can reveal a membership change too
			_, _ = g.confirmPin(ctx, pinned) // after a failure the next call stores it
		}
		return nil, err
	}
	for _, check := range checks {
		if err := check(entry.Request.Context); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	if err := g.limiter.acquireSlot(ctx); err != nil {
		return nil, err
	}
	defer g.limiter.releaseSlot()
	// One member can pass a redemption on, but acting on it takes a confirmation by f + 1.
	if g.hasFailedConfirmation.Load() || time.Since(g.client.GetConfirmation().Time) >= client.ConfirmationLifetime {
		if pinned, err = g.confirmPin(ctx, pinned); err != nil {
			return nil, fmt.Errorf("no redemption was sent: %w", err)
		}
	}
	startedAt := time.Now()
	redemption, openID, err := g.redeemUnderLatestMembership(ctx, pinned, approval, resource)
	if errors.Is(err, client.ErrApprovalExpired) {
		return nil, &DeniedError{Reason: certificate.ReasonApprovalExpired}
	}
	if errors.Is(err, client.ErrApprovalNotStarted) {
		return nil, &DeniedError{Reason: certificate.ReasonForbidden, NotBefore: entry.Request.NotBefore.Time()}
	}
	if err != nil {
		return nil, g.abandonRedemption(openID, entry, resource, err)
	}
	if decision := redemption.Entry.Decision; decision.Outcome != certificate.OutcomeAccepted {
		return nil, newDeniedError(&decision, approval.Entry)
	}
	// A member could have held the certificate back. The council's time now is at
	// most the redemption's plus the duration of the call. That bound counts a stall
	// before the redemption twice, so a refusal needs a current header too.
	earliestExpiry := startedAt.Add(entry.ExpiresAt().Sub(redemption.Entry.Time))
	narrowed := *entry.Request
	narrowed.Resource, narrowed.Resources = resource, certificate.ResourceSet{}
	redeemed := &Approval{
		Request: &narrowed, Index: approval.Index, RedemptionIndex: redemption.Certificate.Index, ExpiresAt: entry.ExpiresAt().Time(),
		earliestExpiry: earliestExpiry, entry: entry, resource: resource,
	}
	if redemption.Entry.AwaitsResult() {
		redeemed.resultDeadline = startedAt.Add(certificate.ResultPeriod)
	}
	if err := g.CheckUnexpired(ctx, redeemed); err != nil {
		return nil, g.abandonRedemption(openID, entry, resource, err)
	}
	return redeemed, nil
}

// CheckUnexpired compares the expiry of a redeemed approval with an upper bound on the council's time, and with the wall clocks.
// Call it after any slow step between Redeem and the action. It asks the council only near the expiry.
func (g *Guard) CheckUnexpired(ctx context.Context, approval *Approval) error {
	err := g.client.CheckExpiry(ctx, approval.entry)
	if errors.Is(err, client.ErrApprovalExpired) {
		return &DeniedError{Reason: certificate.ReasonApprovalExpired, IsLate: true}
	}
	if err != nil {
		return fmt.Errorf("the approval is used, but its expiry could not be checked: %w", err)
	}
	if time.Now().Before(approval.earliestExpiry) {
		return nil
	}
	startedAt := time.Now()
	latest, err := g.client.GetLatestHeader(ctx)
	if err != nil {
		return fmt.Errorf("the approval is used, but its expiry could not be checked: %w", err)
	}
	if latest.Header.Time.Add(maxHeaderAge+time.Since(startedAt)) >= certificate.TimestampOf(approval.ExpiresAt) {
		return &DeniedError{Reason: certificate.ReasonApprovalExpired, IsLate: true}
	}
	return nil
}

// isProvedExpired reports whether a certified header is later than the use window of the verified approval.
func (g *Guard) isProvedExpired(ctx context.Context, approval *certificate.Certificate) (bool, error) {
	entry, err := certificate.ParseEntry(approval.Entry)
	if err != nil {
		return false, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	latest, err := g.client.GetLatestHeader(ctx)
	if err != nil {
		return false, fmt.Errorf("check the expiry of the approval at index %d: %w", approval.Index, err)
	}
	return latest.Header.Time >= entry.ExpiresAt(), nil
}

// checkRedeemable fails if a redemption of the verified approval would now be denied. It never uses the approval.
// A dry run has the time of the last block, so a denial that a lease or a freeze may cause is confirmed after the next one.
func (g *Guard) checkRedeemable(ctx context.Context, approval *certificate.Certificate, resource string) error {
	err := g.screenRedemption(ctx, approval, resource)
	denied, isDenied := errors.AsType[*DeniedError](err)
	if !isDenied || !denied.NotBefore.IsZero() || denied.Reason != certificate.ReasonLeaseHeld && denied.Reason != certificate.ReasonForbidden {
		return err
	}
	if g.waitForNextBlock(ctx) != nil {
		return err
	}
	return g.screenRedemption(ctx, approval, resource)
}

// waitForNextBlock fails if no block follows the latest within maxHeaderAge.
func (g *Guard) waitForNextBlock(ctx context.Context) error {
	const pollInterval = 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, maxHeaderAge)
	defer cancel()
	first, err := g.client.GetLatestHeader(ctx)
	for latest := first; err == nil && latest.Header.Height <= first.Header.Height; {
		if err = wait.Sleep(ctx, pollInterval); err == nil {
			latest, err = g.client.GetLatestHeader(ctx)
		}
	}
	return err
}

// screenRedemption is checkRedeemable at the time of the last block.
func (g *Guard) screenRedemption(ctx context.Context, approval *certificate.Certificate, resource string) error {
	request, err := certificate.NewUseRequest(certificate.RequestRedeem, approval, resource)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	explanation, err := g.client.ScreenRedemption(ctx, g.signer, *request)
	err = markKeyRefusal(err)
	if err == nil && explanation.Decision.Outcome == certificate.OutcomeAccepted {
		return nil
	}
	// The cause may be a membership change that this guard has not seen.
	if g.UpdatePin(ctx) == nil && g.client.Council().Membership().Hash() != approval.Header.MembershipHash {
		if approval, err = g.refreshApproval(ctx, approval); err != nil {
			return err
		}
		return g.screenRedemption(ctx, approval, resource)
	}
	if err != nil {
		return fmt.Errorf("check the approval at index %d: %w", approval.Index, err)
	}
	// A member that has not yet received a fleet approval also reports it as expired. The redemption then decides.
	if explanation.Decision.Reason == certificate.ReasonApprovalExpired && request.IsFleetUse() {
		if isExpired, err := g.isProvedExpired(ctx, approval); err != nil || !isExpired {
			return err
		}
	}
	// A dry run has the time of the last block, so the redemption decides once the use window is about to start.
	denied := newDeniedError(&explanation.Decision, approval.Entry)
	if !denied.NotBefore.IsZero() && denied.NotBefore.Sub(g.client.Now()) < maxHeaderAge {
		return nil
	}
	// These denials are permanent, so the attempt can be logged for auditors at no risk of using the approval.
	switch explanation.Decision.Reason {
	case certificate.ReasonAlreadyRedeemed:
		if certificate.MayHaveAttempts(approval.Entry) { // a failure would end this denial
			break
		}
		fallthrough
	case certificate.ReasonApprovalExpired, certificate.ReasonApprovalRevoked:
		if _, err := g.client.RedeemResource(ctx, g.signer, approval, resource, certificate.RequestID{}); err != nil {
			g.Logger.Warn("cannot log a refused redemption", "index", approval.Index, "error", err)
		}
	default:
	}
	return denied
}

// verifyApproval returns the approval under the client's latest membership. It
// calls the council only for a certificate of another membership.
func (g *Guard) verifyApproval(ctx context.Context, encoded []byte, action, resource string) (*certificate.Certificate, *certificate.Entry, error) {
	approval, entry, err := parseApproval(encoded, action, resource)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	approval, err = g.authenticateApproval(ctx, approval, len(encoded))
	return approval, entry, err
}

// redeemUnderLatestMembership confirms the pin while the council decides. It
// returns the redemption once the confirmed membership has certified both entries. openID is that of findOpenRedemptionID, also after an error.
func (g *Guard) redeemUnderLatestMembership(ctx context.Context, pinned *certificate.Council, approval *certificate.Certificate, resource string,
) (_ *client.Result, openID certificate.RequestID, _ error) {
	var confirmErr error
	var group sync.WaitGroup
	group.Go(func() { pinned, confirmErr = g.confirmPin(ctx, pinned) })
	redeem := g.client.RedeemWithResult
	if g.OmitsResults {
		redeem = g.client.RedeemResource
	}
	redemption, redeemErr := redeem(ctx, g.signer, approval, resource, certificate.RequestID{})
	openID = findOpenRedemptionID(redemption, redeemErr)
	redeemErr = markKeyRefusal(redeemErr)
	for group.Wait(); confirmErr == nil; pinned, confirmErr = g.confirmPin(ctx, pinned) {
		// The client has verified each certificate under the membership that it names.
		confirmed := pinned.Membership().Hash()
		if redeemErr == nil && approval.Header.MembershipHash == confirmed && redemption.Certificate.Header.MembershipHash == confirmed &&
			g.client.Council().Membership().Hash() == confirmed {
			return redemption, openID, nil
		}
		// ErrInvalid would claim that nothing was redeemed.
		if _, err := g.client.Refresh(ctx, g.signer, approval); err != nil {
			return nil, openID, fmt.Errorf("verify the approval under the new membership: %w", err)
		}
		if redeemErr == nil {
			redemption.Certificate, redeemErr = g.client.Refresh(ctx, g.signer, redemption.Certificate)
		}
		if redeemErr != nil {
			return nil, openID, fmt.Errorf("redeem the approval at index %d: %w", approval.Index, redeemErr)
		}
		// The client's membership only advances, so it has verified both under this one.
		if g.client.Council().Membership().Hash() == pinned.Membership().Hash() {
			return redemption, openID, nil
		}
	}
	return nil, openID, confirmErr
}

// refreshApproval returns approval under the client's latest membership.
func (g *Guard) refreshApproval(ctx context.Context, approval *certificate.Certificate) (*certificate.Certificate, error) {
	fresh, err := g.client.Refresh(ctx, g.signer, approval)
	if err != nil && !errors.Is(err, client.ErrUnknownOutcome) {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return fresh, err
}

func parseApproval(encoded []byte, action, resource string) (*certificate.Certificate, *certificate.Entry, error) {
	approval, _, err := certificate.PeekCertificate(encoded) // retired keys could have signed the transitions
	if err != nil {
		return nil, nil, err
	}
	entry, err := certificate.ParseEntry(approval.Entry)
	switch {
	case err != nil:
		return nil, nil, err
	case !entry.IsApproval():
		return nil, nil, fmt.Errorf("entry %d: %w", approval.Index, entry.CheckApproval())
	case entry.Request.Action != action || !entry.Request.Covers(resource):
		return nil, nil, fmt.Errorf("it is for %q on %q, expected %q on %q", entry.Request.Action, entry.Request.DescribeResources(), action, resource)
	}
	return approval, entry, nil
}
