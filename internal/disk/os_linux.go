package disk

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const canSyncDirectory = true

// Sync uses fdatasync, which needs no journal commit for an overwrite in place.
func (f osFile) Sync() error {
	err := syscall.Fdatasync(int(f.Fd()))
	for errors.Is(err, syscall.EINTR) {
		err = syscall.Fdatasync(int(f.Fd()))
	}
	if err != nil {
		// Linux marks the pages of a failed write clean. A restarted member would
		// read them from the cache, and its fsync would succeed without writing them.
		f.DropCache()
		return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	return nil
}

// DropCache is advice, so its failure does no harm.
func (f osFile) DropCache() { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }

// isCorruptionError reports whether err is that of ext4 or XFS for damaged metadata.
func isCorruptionError(err error) bool { return errors.Is(err, syscall.EUCLEAN) }
