package audit

import (
	"errors"
	"fmt"
	"os"

	"github.com/gofrs/flock"
)

const lockExtension = ".lock"

// fileLock excludes other processes from an output. Its file exists only while
// it is held, or after a crash.
type fileLock struct{ lock *flock.Flock }

func lockFile(path string) (*fileLock, error) {
	for {
		lock := flock.New(path)
		isLocked, err := lock.TryLock()
		if err != nil {
			return nil, err
		}
		if !isLocked {
			return nil, fmt.Errorf("another process is writing this output, and holds %s", path)
		}
		held, err := lock.Stat()
		if err != nil {
			return nil, errors.Join(err, lock.Unlock())
		}
		// The previous holder may have removed the file after this process opened it.
		if named, err := os.Stat(path); err == nil && os.SameFile(held, named) {
			return &fileLock{lock}, nil
		}
		if err := lock.Unlock(); err != nil {
			return nil, err
		}
	}
}

// Close releases the lock. The operating system does so if that fails.
func (l *fileLock) Close() {
	_ = os.Remove(l.lock.Path())
	_ = l.lock.Unlock()
}
