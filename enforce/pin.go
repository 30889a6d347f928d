package enforce

import (
	"context"
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/pinfile"
)

// UpdatePin confirms the council file with the members, and stores any
// membership change in it. Redeem does the same, so only a guard that may be
// idle for MaxPinAge, or while most members are replaced, needs to call it.
func (g *Guard) UpdatePin(ctx context.Context) error {
	pinned, err := g.loadPin()
	if err == nil {
		_, err = g.confirmPin(ctx, pinned)
	}
	return err
}

// loadPin reads the council file, unless it is older than MaxPinAge.
func (g *Guard) loadPin() (*certificate.Council, error) {
	confirmation := g.loadConfirmation() // first, because another process writes it last
	pinned, err := g.pinCache.loadCouncil(g.councilPath)
	if err != nil {
		return nil, fmt.Errorf("read the pin: %w", err)
	}
	pin := pinfile.NewPin(pinned, confirmation, g.getRenewalAge())
	if err := pin.CheckAge(g.MaxPinAge); err != nil {
		return nil, fmt.Errorf("%s: %w", g.councilPath, err)
	}
	if err := g.client.FollowUntil(pinned, pin.ConfirmedAt.Add(g.MaxPinAge)); err != nil {
		return nil, fmt.Errorf("follow %s: %w", g.councilPath, err)
	}
	return pinned, nil
}

func (g *Guard) loadConfirmation() pinfile.Confirmation {
	return g.pinCache.loadConfirmation(g.councilPath, g.getRenewalAge())
}

// getRenewalAge is also the error of the clock that a confirmation's time may have.
func (g *Guard) getRenewalAge() time.Duration { return pinfile.GetRenewalAge(g.MaxPinAge) }

// confirmPin returns pinned with the latest membership, which it stores. A file
// that cannot be written does not weaken this call, and MaxPinAge ends its use.
func (g *Guard) confirmPin(ctx context.Context, pinned *certificate.Council) (*certificate.Council, error) {
	startedAt := time.Now()
	latest, err := g.client.ConfirmCouncil(ctx, pinned)
	g.hasFailedConfirmation.Store(err != nil)
	if err != nil {
		return nil, fmt.Errorf("confirm %s: %w", g.councilPath, err)
	}
	confirmedAt := g.client.DateConfirmation(startedAt)
	recordedAt := pinfile.NewPin(pinned, g.loadConfirmation(), g.getRenewalAge()).ConfirmedAt
	if latest == pinned && confirmedAt.Sub(recordedAt) <= g.getRenewalAge() {
		return latest, nil
	}
	if _, err := pinfile.Store(g.councilPath, latest, confirmedAt); err != nil {
		message := "cannot store the new membership; run `bulwark council update`"
		if latest == pinned {
			message = "cannot renew the pin; run `bulwark council update`"
		}
		g.Logger.Warn(message, "file", g.councilPath, "stale_at", recordedAt.Add(g.MaxPinAge), "error", err)
	}
	return latest, nil
}
