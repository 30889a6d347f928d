// Package disk is the file system boundary of a member. All mutable state goes
// through FS, so that tests can substitute one that loses unsynced writes.
package disk

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
)

// File is an open file. Its methods are safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the contents and size of the file durable, but not its name.
	Sync() error
	Truncate(size int64) error
	Size() (int64, error)
}

// FS is a file system. A missing path gives an error that matches
// fs.ErrNotExist. A create, rename or remove is durable only after
// SyncDirectory on the parent directory.
type FS interface {
	// OpenFile takes the flags of os.OpenFile, except O_APPEND.
	OpenFile(path string, flag int) (File, error)
	MkdirAll(path string) error
	// List returns the sorted names in a directory.
	List(path string) ([]string, error)
	Rename(oldPath, newPath string) error
	Remove(path string) error
	SyncDirectory(path string) error
}

// DropCache asks the operating system to forget the clean pages of file, where it can.
func DropCache(file File) {
	if cached, ok := file.(interface{ DropCache() }); ok {
		cached.DropCache()
	}
}

// ReadFile returns the contents of the file at path.
func ReadFile(fileSystem FS, path string) (data []byte, err error) {
	file, err := fileSystem.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	data = make([]byte, size)
	if _, err := io.ReadFull(io.NewSectionReader(file, 0, size), data); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return data, nil
}

// WriteFileAtomically durably replaces the file at path. After a crash the
// file has either its old contents or data. One writer at a time may use path.
func WriteFileAtomically(fileSystem FS, path string, data []byte) error {
	return StreamFileInParts(fileSystem, path, WriteBytes(data), math.MaxInt)
}

// WriteFileInParts is WriteFileAtomically with an fsync after every partSize bytes, so that none delays another file's for long.
func WriteFileInParts(fileSystem FS, path string, data []byte, partSize int) error {
	return StreamFileInParts(fileSystem, path, WriteBytes(data), partSize)
}

// StreamFileInParts is WriteFileInParts for the bytes that write produces.
func StreamFileInParts(fileSystem FS, path string, write func(io.Writer) error, partSize int) error {
	return replaceFile(fileSystem, path+".tmp", path, write, partSize)
}

// WriteBytes returns a function that writes data.
func WriteBytes(data []byte) func(io.Writer) error {
	return func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	}
}

// partWriter appends to file, and syncs each full part before it starts the next.
type partWriter struct {
	file         File
	partSize     int
	offset       int64
	unsyncedSize int
}

func (w *partWriter) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		if w.unsyncedSize == w.partSize {
			err = w.file.Sync()
			w.unsyncedSize = 0
			continue
		}
		var count int
		rest := data[writtenCount:]
		count, err = w.file.WriteAt(rest[:min(len(rest), w.partSize-w.unsyncedSize)], w.offset)
		writtenCount += count
		w.unsyncedSize += count
		w.offset += int64(count)
	}
	return writtenCount, err
}

func replaceFile(fileSystem FS, temporaryPath, path string, write func(io.Writer) error, partSize int) error {
	file, err := fileSystem.OpenFile(temporaryPath, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	if err = write(&partWriter{file: file, partSize: partSize}); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", temporaryPath, err)
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

// CreateDirectory creates path if it is missing, and makes its name durable.
// The parent directory must already be durable.
func CreateDirectory(fileSystem FS, path string) error {
	if err := fileSystem.MkdirAll(path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}
