package enforce

import (
	"context"
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/pinfile"
)

// pinRenewalAge is the age above which a confirmation replaces the recorded one.
const pinRenewalAge = time.Hour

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
	confirmation := pinfile.LoadConfirmation(g.councilPath) // first, because another process writes it last
	pinned, err := g.pinCache.loadCouncil(g.councilPath)
	if err != nil {
		return nil, fmt.Errorf("read the pin: %w", err)
	}
	switch confirmedAt := g.findConfirmationTime(pinned, confirmation); {
	case confirmedAt.IsZero():
		return nil, fmt.Errorf("%w: %s was last confirmed at a time in the future; check the clock", ErrStalePin, g.councilPath)
	case time.Since(confirmedAt) > g.MaxPinAge && confirmation.Time.IsZero():
		return nil, fmt.Errorf("%w: %s has no recorded confirmation, as after an upgrade or a copy; its membership is %s old, and the limit is %s",
			ErrStalePin, g.councilPath, time.Since(confirmedAt).Round(time.Second), g.MaxPinAge)
	case time.Since(confirmedAt) > g.MaxPinAge:
		return nil, fmt.Errorf("%w: %s was last confirmed %s ago, and the limit is %s", ErrStalePin, g.councilPath, time.Since(confirmedAt).Round(time.Second), g.MaxPinAge)
	}
	if err := g.client.Follow(pinned); err != nil {
		return nil, fmt.Errorf("follow %s: %w", g.councilPath, err)
	}
	return pinned, nil
}

// findConfirmationTime returns the last time at which the pinned membership is known not to have been
// retired: that of confirmation, or of its own start. A time in the future does not count, so the result may be zero.
func (g *Guard) findConfirmationTime(pinned *certificate.Council, confirmation pinfile.Confirmation) (latest time.Time) {
	candidates := []time.Time{pinned.Genesis().Time.Time()}
	if transitions := pinned.Transitions(); len(transitions) > 0 {
		candidates[0] = transitions[len(transitions)-1].Header.Time.Time()
	}
	if _, found := pinned.FindMembership(confirmation.MembershipHash); found {
		candidates = append(candidates, confirmation.Time)
	}
	for _, candidate := range candidates {
		if candidate.After(latest) && time.Until(candidate) <= g.getRenewalAge() {
			latest = candidate
		}
	}
	return latest
}

// getRenewalAge is also the error of the clock that a confirmation's time may have.
func (g *Guard) getRenewalAge() time.Duration { return min(pinRenewalAge, g.MaxPinAge/2) }

// confirmPin returns pinned with the latest membership, which it stores. A file
// that cannot be written does not weaken this call, and MaxPinAge ends its use.
func (g *Guard) confirmPin(ctx context.Context, pinned *certificate.Council) (*certificate.Council, error) {
	startedAt := time.Now()
	latest, err := g.client.ConfirmCouncil(ctx, pinned)
	if err != nil {
		return nil, fmt.Errorf("confirm %s: %w", g.councilPath, err)
	}
	recordedAt := g.findConfirmationTime(pinned, pinfile.LoadConfirmation(g.councilPath))
	if latest == pinned && startedAt.Sub(recordedAt) <= g.getRenewalAge() {
		return latest, nil
	}
	if _, err := pinfile.Store(g.councilPath, latest, startedAt); err != nil {
		message := "cannot store the new membership; run `bulwark council update`"
		if latest == pinned {
			message = "cannot renew the pin; run `bulwark council update`"
		}
		g.Logger.Warn(message, "file", g.councilPath, "stale_at", recordedAt.Add(g.MaxPinAge), "error", err)
	}
	return latest, nil
}
