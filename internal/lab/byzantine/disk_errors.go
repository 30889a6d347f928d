package byzantine

import (
	"fmt"
	"math/rand/v2"
	"syscall"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
)

// InjectedErrorText is in every error of io_error and disk_full, so that the harness recognizes an exit that they caused.
const InjectedErrorText = "injected by the lab"

// AddDiskErrors returns fileSystem with the errors of the active faults.
func (b *Behavior) AddDiskErrors(fileSystem disk.FS) disk.FS { return failingFS{fileSystem, b} }

// drawDiskError returns the error, if any, with which a fault of one of kinds fails the next call.
func (b *Behavior) drawDiskError(kinds ...faults.Kind) error {
	switch fault := b.findFault(kinds...); {
	case fault == nil || rand.Float64() >= fault.Probability:
		return nil
	case fault.Kind == faults.DiskFull:
		return fmt.Errorf("%w (%s)", syscall.ENOSPC, InjectedErrorText)
	default:
		return fmt.Errorf("%w (%s)", syscall.EIO, InjectedErrorText)
	}
}

type failingFS struct {
	disk.FS
	behavior *Behavior
}

func (f failingFS) OpenFile(path string, flag int) (disk.File, error) {
	file, err := f.FS.OpenFile(path, flag)
	if err != nil {
		return nil, err
	}
	return failingFile{file, f.behavior}, nil
}

func (f failingFS) Rename(oldPath, newPath string) error {
	if err := f.behavior.drawDiskError(faults.IOError); err != nil {
		return err
	}
	return f.FS.Rename(oldPath, newPath)
}

func (f failingFS) SyncDirectory(path string) error {
	if err := f.behavior.drawDiskError(faults.IOError); err != nil {
		return err
	}
	return f.FS.SyncDirectory(path)
}

type failingFile struct {
	disk.File
	behavior *Behavior
}

// WriteAt stores the first half of data before it fails, as a real disk may.
func (f failingFile) WriteAt(data []byte, offset int64) (int, error) {
	injectedError := f.behavior.drawDiskError(faults.IOError, faults.DiskFull)
	if injectedError == nil {
		return f.File.WriteAt(data, offset)
	}
	writtenSize, _ := f.File.WriteAt(data[:len(data)/2], offset) // the call fails anyway
	return writtenSize, injectedError
}

func (f failingFile) Sync() error {
	if err := f.behavior.drawDiskError(faults.IOError); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f failingFile) DropCache() { disk.DropCache(f.File) }
