package logstore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/bulwark-council/bulwark/internal/disk"
)

// checkReadable returns an error if stopReason, which ended a scan of a copy's
// active file, is a failed read. That may be transient, so the file must stay as it is.
func checkReadable(stopReason error) error {
	if _, isErrno := errors.AsType[syscall.Errno](stopReason); isErrno {
		return fmt.Errorf("%w; if that persists, move the file away", stopReason)
	}
	return nil
}

// readValidFrames adds the frames of file up to the first invalid one.
func (s *frameScan) readValidFrames(file disk.File, verifyQC VerifyQCFunc) error {
	reader, err := newFileReader(file)
	if err != nil {
		return err
	}
	return checkReadable(s.readFrames(reader, maxLogSize, verifyQC))
}

// preserveSuffix copies the bytes after the valid frames to a new file. They may be the last copy of intact frames.
func (w *CopyWriter) preserveSuffix() error {
	offset := w.scan.index.getDataSize()
	size, err := w.file.Size()
	if err != nil || size == offset {
		return err
	}
	file, err := os.CreateTemp(w.directory, damagedName+"-")
	if err != nil {
		return err
	}
	_, err = io.Copy(file, io.NewSectionReader(w.file, offset, size-offset))
	if err = errors.Join(err, file.Sync(), file.Close(), disk.OS{}.SyncDirectory(w.directory)); err != nil {
		return errors.Join(fmt.Errorf("copy the damaged end of %s: %w", w.path, err), os.Remove(file.Name()))
	}
	return nil
}

// RemoveDamagedSuffixes deletes what NewCopyWriter has preserved of the active
// file of the copy in directory. The caller has stored those frames again.
func RemoveDamagedSuffixes(directory string) error {
	names, err := disk.OS{}.List(directory)
	for _, name := range names {
		if number, found := strings.CutPrefix(name, damagedName+"-"); found && strings.Trim(number, "0123456789") == "" {
			err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
		}
	}
	return err
}
