package disk

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

const publicFileMode = 0o644

// WritePublicFile is WriteFileAtomically for a file of the operating system that several processes may
// write. All users may read a new file, and an existing one keeps its permissions. A reader
// never finds it incomplete or with other permissions, unless it is a mount point, which is written in place.
func WritePublicFile(path string, data []byte) error {
	return replaceUserFile(path, data, true)
}

// WriteOutputFile is WritePublicFile for a path that a user has chosen. The umask applies to a new
// file, and a symbolic link is followed. A device, a pipe and an open descriptor are written in place.
func WriteOutputFile(path string, data []byte) error {
	if info, err := os.Lstat(path); err != nil || info.Mode().IsRegular() {
		return replaceUserFile(path, data, false)
	}
	if target, ok := resolveRegularFile(path); ok {
		// The target may be writable although its directory is not.
		if err := replaceUserFile(target, data, false); !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	_, statErr := os.Stat(path)
	err := os.WriteFile(path, data, publicFileMode)
	if err != nil && errors.Is(statErr, fs.ErrNotExist) {
		if target, ok := resolveRegularFile(path); ok {
			err = errors.Join(err, os.Remove(target))
		}
	}
	return err
}

// resolveRegularFile returns the name of the regular file to which the symbolic link at path leads.
func resolveRegularFile(path string) (target string, ok bool) {
	for _, descriptorPrefix := range []string{"/dev/std", "/dev/fd/", "/proc/"} {
		if strings.HasPrefix(filepath.Clean(path), descriptorPrefix) {
			return "", false
		}
	}
	// Unlike EvalSymlinks, Stat is subject to the kernel's protection against other users' links.
	info, statErr := os.Stat(path)
	target, linkErr := filepath.EvalSymlinks(path)
	targetInfo, targetErr := os.Lstat(target)
	return target, errors.Join(statErr, linkErr, targetErr) == nil && info.Mode().IsRegular() && os.SameFile(info, targetInfo)
}

func replaceUserFile(path string, data []byte, ignoresUmask bool) error {
	fileSystem := replacementFS{ignoresUmask: ignoresUmask}
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		fileSystem.previous = info
	}
	temporaryPath := filepath.Join(filepath.Dir(path), "."+rand.Text()+".tmp")
	err := replaceFile(fileSystem, temporaryPath, path, WriteBytes(data), len(data))
	if err == nil {
		return nil
	}
	// A file that is a mount point cannot be replaced, and may be writable in a read-only directory.
	// The complete temporary file, if there is one, stays until the write in place is durable.
	if fileSystem.previous != nil && (errors.Is(err, syscall.EBUSY) || errors.Is(err, syscall.EROFS)) {
		err = overwriteFile(path, data)
	}
	_ = os.Remove(temporaryPath) // it may not exist
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

// overwriteFile writes an existing file in place. It appends the bytes beyond the
// present size first, so that a full disk leaves the previous contents.
func overwriteFile(path string, data []byte) (err error) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	overlap := min(info.Size(), int64(len(data)))
	if _, err := file.WriteAt(data[overlap:], overlap); err != nil {
		return errors.Join(err, file.Truncate(info.Size()))
	}
	if _, err := file.WriteAt(data[:overlap], 0); err != nil {
		return err
	}
	if err := file.Truncate(int64(len(data))); err != nil {
		return err
	}
	return file.Sync()
}

// replacementFS creates files with the permissions of previous, or with publicFileMode if that is nil.
type replacementFS struct {
	OS
	previous     fs.FileInfo
	ignoresUmask bool
}

// OpenFile implements FS, for a path that does not exist.
func (r replacementFS) OpenFile(path string, flag int) (File, error) {
	initialMode := fs.FileMode(publicFileMode)
	if r.previous != nil {
		initialMode = 0o600
	}
	file, err := os.OpenFile(path, flag|os.O_EXCL, initialMode)
	switch {
	case err != nil:
		return nil, err
	case r.previous != nil:
		mode := r.previous.Mode().Perm()
		if !copyOwner(file, r.previous) {
			mode = mode&^0o070 | mode&0o007<<3 // another group gets only the rights of all users
		}
		err = file.Chmod(mode)
	case r.ignoresUmask:
		err = file.Chmod(publicFileMode)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return osFile{file}, nil
}

// CreateLockFile creates an empty file that only the users who can replace the files of its directory can open,
// whoever creates it. Any reader could hold its lock. It fails if path exists.
func CreateLockFile(path string) error {
	directory, err := os.Stat(filepath.Dir(path))
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	writeBits := directory.Mode() & 0o022
	if !copyOwner(file, directory) {
		writeBits = directory.Mode() & 0o002 * 0o011 // another group gets only the rights of all users
	}
	if directory.Mode()&fs.ModeSticky != 0 {
		writeBits = 0
	}
	return errors.Join(file.Chmod(0o600|writeBits|writeBits<<1), file.Close())
}
