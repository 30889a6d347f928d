// Package enforce is the check that a device makes before it acts on an
// approval. `bulwark exec` and the HTTP middleware share it.
//
// A valid certificate is not enough to act on, because it can be shown twice
// and may have been revoked. A Guard redeems it under an ID of its own, so that
// no earlier redemption can be replayed.
package enforce

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// DefaultMaxPinAge is the default of Guard.MaxPinAge.
const DefaultMaxPinAge = 30 * 24 * time.Hour

// The reasons not to act, for errors.Is. After client.ErrUnknownOutcome the
// approval may be used up although nothing ran.
var (
	// ErrInvalid means that the certificate is not an approval of this action on
	// this resource. Nothing was redeemed.
	ErrInvalid = errors.New("invalid approval")
	// ErrStalePin means that the council file is out of date. Nothing was redeemed.
	ErrStalePin = errors.New("stale pin; run `bulwark council update`")
	// ErrDenied matches every *DeniedError.
	ErrDenied = errors.New("redemption denied")
)

// DeniedError reports that the approval cannot be used, for example because it
// is expired, revoked or used.
type DeniedError struct{ Reason certificate.Reason }

func (e *DeniedError) Error() string {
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
}

// Guard redeems approvals for one device. It is safe for concurrent use.
type Guard struct {
	// MaxPinAge bounds the time since the council file was last written. Whoever
	// has collected retired keys can hide later memberships, so only a recent
	// update shows that the pinned one is not retired. Set it before first use.
	MaxPinAge time.Duration

	client      *client.Client
	signer      client.Signer
	councilPath string
}

// New returns a guard that redeems as signer. It reads the pin from the council
// file at councilPath for each redemption, so an update needs no restart.
func New(councilClient *client.Client, signer client.Signer, councilPath string) *Guard {
	return &Guard{DefaultMaxPinAge, councilClient, signer, councilPath}
}

// Redeem uses the approval in the contents of a certificate file. It succeeds
// only if that approves exactly action on resource, is unexpired, and has just
// been redeemed by this call under a current pin.
func (g *Guard) Redeem(ctx context.Context, encoded []byte, action, resource string) (*Approval, error) {
	approval, entry, err := parseApproval(encoded, action, resource)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	// A forged certificate is refused here, without a call to the council.
	if err := certificate.NewVerifier(g.client.Council()).Verify(approval); err != nil &&
		!errors.Is(err, certificate.ErrSupersededMembership) && !errors.Is(err, certificate.ErrUnknownMembership) {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := g.checkPin(ctx); err != nil {
		return nil, err
	}
	if approval, err = g.client.Refresh(ctx, g.signer, approval); errors.Is(err, client.ErrUnknownOutcome) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	startedAt := time.Now()
	redemption, err := g.client.RedeemResource(ctx, g.signer, approval, resource, certificate.RequestID{})
	if err != nil {
		return nil, fmt.Errorf("redeem the approval at index %d: %w", approval.Index, err)
	}
	if decision := redemption.Entry.Decision; decision.Outcome != certificate.OutcomeAccepted {
		return nil, &DeniedError{decision.Reason}
	}
	// A member could have held the certificate back. The council's time now is at
	// most the redemption's plus the duration of the call.
	if redemption.Entry.Time.Add(time.Since(startedAt)) >= entry.ExpiresAt() {
		return nil, &DeniedError{certificate.ReasonApprovalExpired}
	}
	entry.Request.Resource, entry.Request.Resources = resource, certificate.ResourceSet{}
	return &Approval{entry.Request, approval.Index, redemption.Certificate.Index, entry.ExpiresAt().Time()}, nil
}

func parseApproval(encoded []byte, action, resource string) (*certificate.Certificate, *certificate.Entry, error) {
	approval, err := certificate.ParseCertificate(encoded)
	if err != nil {
		return nil, nil, err
	}
	entry, err := certificate.ParseEntry(approval.Entry)
	switch {
	case err != nil:
		return nil, nil, err
	case !entry.IsApproval():
		return nil, nil, fmt.Errorf("entry %d does not approve an action", approval.Index)
	case entry.Request.Action != action || !entry.Request.Covers(resource):
		return nil, nil, fmt.Errorf("it is for %q on %q, expected %q on %q", entry.Request.Action, entry.Request.DescribeResources(), action, resource)
	}
	return approval, entry, nil
}

// checkPin requires a recent council file with the latest membership.
func (g *Guard) checkPin(ctx context.Context) error {
	info, err := os.Stat(g.councilPath)
	if err != nil {
		return fmt.Errorf("read the pin: %w", err)
	}
	if age := time.Since(info.ModTime()); age > g.MaxPinAge {
		return fmt.Errorf("%w: %s was last written %s ago, and the limit is %s", ErrStalePin, g.councilPath, age.Round(time.Second), g.MaxPinAge)
	}
	pinned, err := certificate.LoadCouncil(g.councilPath)
	if err != nil {
		return fmt.Errorf("read the pin: %w", err)
	}
	if err := g.client.Follow(pinned); err != nil {
		return fmt.Errorf("follow %s: %w", g.councilPath, err)
	}
	latest, err := g.client.UpdateCouncil(ctx)
	if err != nil {
		return fmt.Errorf("check the pin: %w", err)
	}
	if latest.Membership().Hash() != pinned.Membership().Hash() {
		return fmt.Errorf("%w: %s has membership %d, and the council has %d", ErrStalePin, g.councilPath, pinned.Membership().Sequence(), latest.Membership().Sequence())
	}
	return nil
}
