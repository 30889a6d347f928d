package pinfile

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// Cache is a council file in the user's cache directory, with the membership that the user's clients last confirmed.
// The pinned file may be read-only, and its own record belongs to the devices.
type Cache struct {
	pinned *certificate.Council
	// path is empty if pinned is from no file, or the user has no cache directory.
	path string
}

// FindCache returns the cache that belongs to the file of pinned while that holds the same membership.
func FindCache(pinned *certificate.Council) Cache {
	directory, err := os.UserCacheDir()
	if err != nil || pinned.Path() == "" {
		return Cache{pinned: pinned}
	}
	digest := sha256.Sum256(fmt.Appendln(nil, pinned.ID(), pinned.Membership().Hash(), pinned.Path()))
	return Cache{pinned, filepath.Join(directory, "bulwark", fmt.Sprintf("%x.council.json", digest[:16]))}
}

// Load returns the pinned council with the cached membership changes, and their confirmation.
// It removes an unusable cache, and then returns the pinned council and a zero Confirmation.
func (c Cache) Load() (*certificate.Council, Confirmation) {
	if c.path == "" {
		return c.pinned, Confirmation{}
	}
	confirmation := LoadConfirmation(c.path) // first, because another process writes it last
	council, err := certificate.LoadCouncil(c.path)
	if err == nil && council.ID() == c.pinned.ID() {
		council, err = c.pinned.Follow(council.Transitions()...)
	}
	if err != nil || council.ID() != c.pinned.ID() {
		_ = os.Remove(c.path) // it may not exist
		return c.pinned, Confirmation{}
	}
	return council, confirmation
}

// Store records that the members confirmed the membership of latest at confirmedAt. If that is zero, it records only the membership changes.
func (c Cache) Store(latest *certificate.Council, confirmedAt time.Time) error {
	if c.path == "" {
		return errors.New("the user has no cache directory; set XDG_CACHE_HOME")
	}
	// A clock from before the council existed is wrong, and its correction would make the pin stale.
	if !confirmedAt.IsZero() && confirmedAt.Before(latest.Genesis().Time.Time().Add(-maxRenewalAge)) {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(c.path), 0o700); err != nil {
		return err
	}
	_, err := Store(c.path, latest, confirmedAt)
	return err
}

// Renew is Store, unless the pin has a record from within the renewal age of maxAge.
func (c Cache) Renew(latest *certificate.Council, confirmedAt time.Time, maxAge time.Duration) error {
	renewalAge := GetRenewalAge(maxAge)
	if c.pinned.Path() == "" || confirmedAt.Sub(LoadClientPin(c.pinned, renewalAge).ConfirmedAt) <= renewalAge {
		return nil
	}
	return c.Store(latest, confirmedAt)
}
