package disk

import (
	"errors"
	"os"
)

// OS is the operating system's file system. By default it creates files and
// directories that only their owner can access.
type OS struct {
	// FileMode, if not 0, is given to each file that is opened with os.O_CREATE, whatever the umask.
	FileMode os.FileMode
}

type osFile struct{ *os.File }

// OpenFile implements FS.
func (o OS) OpenFile(path string, flag int) (File, error) {
	file, err := os.OpenFile(path, flag, 0o600)
	if err != nil {
		return nil, err
	}
	if o.FileMode != 0 && flag&os.O_CREATE != 0 {
		if err := file.Chmod(o.FileMode); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return osFile{file}, nil
}

// MkdirAll implements FS.
func (OS) MkdirAll(path string) error { return os.MkdirAll(path, 0o700) }

// List implements FS.
func (OS) List(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// Rename implements FS.
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Remove implements FS.
func (OS) Remove(path string) error { return os.Remove(path) }

// SyncDirectory implements FS.
func (OS) SyncDirectory(path string) error {
	if !canSyncDirectory {
		return nil
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
