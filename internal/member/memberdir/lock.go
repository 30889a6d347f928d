package memberdir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/gofrs/flock"

	"github.com/bulwark-council/bulwark/internal/disk"
)

// lockFile is inside the data directory, so that two member directories that
// link to one data directory exclude each other too.
const lockFile = "lock"

// ErrLocked reports a data directory that another process has open.
var ErrLocked = errors.New("already open in another process")

// Lock takes the exclusive lock of the data directory, which it creates if it
// is missing, and writes the pid file. The operating system releases the lock
// if the process dies; release also removes the pid file.
func (d *Directory) Lock() (release func() error, err error) {
	if err := disk.CreateDirectory(disk.OS{}, d.DataPath); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lock := flock.New(filepath.Join(d.DataPath, lockFile))
	isLocked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s: %w", d.DataPath, err)
	}
	pidPath := filepath.Join(d.Path, PIDFile)
	if !isLocked {
		err = fmt.Errorf("data directory %s is %w", d.DataPath, ErrLocked)
		if pid, readErr := os.ReadFile(pidPath); readErr == nil {
			err = fmt.Errorf("%w (pid %s)", err, strings.TrimSpace(string(pid)))
		}
		return nil, err
	}
	if err := disk.WriteFileAtomically(disk.OS{}, pidPath, []byte(strconv.Itoa(os.Getpid())+"\n")); err != nil {
		return nil, errors.Join(err, lock.Unlock())
	}
	return func() error { return errors.Join(os.Remove(pidPath), lock.Unlock()) }, nil
}

// LockForReading excludes Lock, and writes nothing.
func (d *Directory) LockForReading() (release func() error, err error) {
	lock := flock.New(filepath.Join(d.DataPath, lockFile), flock.SetFlag(os.O_RDONLY))
	switch isLocked, err := lock.TryRLock(); {
	case errors.Is(err, os.ErrNotExist): // a running member would have created the file
	case err != nil:
		return nil, fmt.Errorf("lock data directory %s: %w", d.DataPath, err)
	case !isLocked:
		return nil, fmt.Errorf("data directory %s is %w", d.DataPath, ErrLocked)
	}
	return lock.Unlock, nil
}
