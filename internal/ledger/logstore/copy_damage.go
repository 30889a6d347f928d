package logstore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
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

// readValidFrames adds the frames of file up to endHeight or the first invalid one.
func (s *frameScan) readValidFrames(file disk.File, endHeight uint64, verifyQC VerifyQCFunc) error {
	reader, err := newFileReader(file)
	if err != nil {
		return err
	}
	return checkReadable(s.readFrames(reader, endHeight, verifyQC))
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

// ListDamagedSuffixes returns the paths of what NewCopyWriter has preserved of the active file of the copy in directory.
func ListDamagedSuffixes(directory string) (paths []string, err error) {
	names, err := disk.OS{}.List(directory)
	for _, name := range names {
		if number, found := strings.CutPrefix(name, damagedName+"-"); found && strings.Trim(number, "0123456789") == "" {
			paths = append(paths, filepath.Join(directory, name))
		}
	}
	return paths, err
}

// RemoveDamagedSuffixes deletes the files of ListDamagedSuffixes that have no intact
// frame beyond lastHeight, up to which the caller has stored the log again. It returns the others.
func RemoveDamagedSuffixes(directory string, lastHeight uint64) (keptPaths []string, err error) {
	paths, err := ListDamagedSuffixes(directory)
	for _, path := range paths {
		switch frames, readErr := FindIntactFrames(path); {
		case readErr != nil:
			err = errors.Join(err, readErr)
		case slices.ContainsFunc(frames, func(frame IntactFrame) bool { return frame.LastHeight > lastHeight }):
			keptPaths = append(keptPaths, path)
		default:
			err = errors.Join(err, os.Remove(path))
		}
	}
	return keptPaths, err
}

// IntactFrame locates a frame that is consistent with itself. It need not be authentic.
type IntactFrame struct {
	Path                    string
	Offset                  int64
	FirstHeight, LastHeight uint64
}

// FindIntactFrames searches the damaged file at path.
func FindIntactFrames(path string) (frames []IntactFrame, err error) {
	file, err := disk.OS{}.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // nothing is written
	search := frameSearch{file: file, readFrameAt: func(file io.ReaderAt, offset int64) (*Frame, []byte) {
		return readConsistentFrame(file, offset, ParseFrame)
	}}
	search.size, err = file.Size()
	if err != nil {
		return nil, err
	}
	for frame, offset := search.findFrame(); frame != nil; frame, offset = search.findFrame() {
		frames = append(frames, IntactFrame{path, offset, frame.FirstHeight(), frame.Last.Height})
	}
	return frames, checkReadable(search.readError)
}
