// Package pinfile updates a council.json that several processes share. The stored membership
// only moves forward, and a second file records when the members last confirmed it.
package pinfile

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
)

const (
	// ConfirmationSuffix is added to the path of a council file.
	ConfirmationSuffix = certificate.ConfirmationSuffix
	lockSuffix         = ".lock"
	lockTimeout        = time.Second
)

// Confirmation records that a membership was the latest at a time.
type Confirmation = certificate.Confirmation

// LoadConfirmation returns the record beside the council file at path. It is zero if that is missing or damaged.
func LoadConfirmation(path string) Confirmation { return certificate.LoadConfirmation(path) }

// Store durably adds the transitions of latest to the council file at path, or creates it. Unless
// confirmedAt is zero, it records that as the time at which the members confirmed latest.
// It returns the stored council, to which another process may have added later transitions.
func Store(path string, latest *certificate.Council, confirmedAt time.Time) (_ *certificate.Council, err error) {
	path = resolvePath(path)
	ctx, cancel := context.WithTimeout(context.Background(), lockTimeout)
	defer cancel()
	prepareLockFile(path + lockSuffix)
	lock := flock.New(path + lockSuffix)
	if _, err := lock.TryLockContext(ctx, time.Millisecond); err != nil {
		return nil, fmt.Errorf("lock %s: %w", lock.Path(), err)
	}
	defer func() { err = errors.Join(err, lock.Close()) }()

	updated := latest
	stored, err := certificate.LoadCouncil(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case stored.ID() != latest.ID():
		return nil, fmt.Errorf("%s has the council ID %s, expected %s", path, stored.ID(), latest.ID())
	default:
		if updated, err = stored.Follow(latest.Transitions()...); err != nil {
			return nil, fmt.Errorf("add the membership changes to %s: %w", path, err)
		}
	}
	if updated != stored {
		if err := writeJSON(path, updated); err != nil {
			return nil, err
		}
	}
	if hash := latest.Membership().Hash(); !confirmedAt.IsZero() && hash == updated.Membership().Hash() {
		return updated, writeJSON(path+ConfirmationSuffix, Confirmation{MembershipHash: hash, Time: confirmedAt.UTC()})
	}
	return updated, nil
}

// prepareLockFile creates the file, and replaces one from before the directory became writable
// for this user. It ignores errors, since locking reports a file that is unusable.
func prepareLockFile(path string) {
	file, err := os.Open(path)
	if err == nil {
		_ = file.Close()
		return
	}
	if errors.Is(err, fs.ErrPermission) {
		_ = os.Remove(path)
	}
	_ = disk.CreateLockFile(path)
}

// resolvePath follows symbolic links, so that a write replaces their target.
func resolvePath(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	return path
}

func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return disk.WritePublicFile(path, append(data, '\n'))
}
