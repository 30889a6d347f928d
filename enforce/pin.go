package enforce

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
)

const (
	// pinRenewalAge is the age above which a confirmation renews the file's modification time.
	pinRenewalAge  = time.Hour
	pinLockTimeout = time.Second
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
	info, err := os.Stat(g.councilPath)
	if err != nil {
		return nil, fmt.Errorf("read the pin: %w", err)
	}
	if age := time.Since(info.ModTime()); age > g.MaxPinAge {
		return nil, fmt.Errorf("%w: %s was last confirmed %s ago, and the limit is %s", ErrStalePin, g.councilPath, age.Round(time.Second), g.MaxPinAge)
	}
	pinned, err := certificate.LoadCouncil(g.councilPath)
	if err != nil {
		return nil, fmt.Errorf("read the pin: %w", err)
	}
	if err := g.client.Follow(pinned); err != nil {
		return nil, fmt.Errorf("follow %s: %w", g.councilPath, err)
	}
	return pinned, nil
}

// confirmPin returns pinned with the latest membership, which it stores. A file
// that cannot be written does not weaken this call, and MaxPinAge ends its use.
func (g *Guard) confirmPin(ctx context.Context, pinned *certificate.Council) (*certificate.Council, error) {
	latest, err := g.client.ConfirmCouncil(ctx, pinned)
	if latest != nil && latest != pinned {
		if err := storePin(g.councilPath, latest); err != nil {
			g.Logger.Warn("cannot store the new membership; run `bulwark council update`", "file", g.councilPath, "error", err)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("confirm %s: %w", g.councilPath, err)
	}
	if info, err := os.Stat(g.councilPath); err == nil && latest == pinned && time.Since(info.ModTime()) > min(pinRenewalAge, g.MaxPinAge/2) {
		_ = os.Chtimes(g.councilPath, time.Time{}, time.Now()) // the file's owner renews it with `council update`
	}
	return latest, nil
}

// storePin adds the transitions of latest to the file at path, durably. Its
// lock keeps a slow process from replacing a later membership with an earlier one.
func storePin(path string, latest *certificate.Council) (err error) {
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), pinLockTimeout)
	defer cancel()
	lock := flock.New(path + ".lock")
	if _, err := lock.TryLockContext(ctx, time.Millisecond); err != nil {
		return fmt.Errorf("lock %s: %w", lock.Path(), err)
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	stored, err := certificate.LoadCouncil(path)
	if err != nil {
		return err
	}
	updated, err := stored.Follow(latest.Transitions()...)
	if err != nil || updated == stored {
		return err
	}
	data, err := updated.MarshalJSON()
	if err != nil {
		return err
	}
	return disk.WritePublicFile(path, append(data, '\n'))
}
