package mirror

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
)

// preserveSuffix copies the bytes after the valid frames to a new file. They may be the last copy of intact frames.
func (w *CopyWriter) preserveSuffix() error {
	offset := w.scan.Index.GetDataSize()
	size, err := w.file.Size()
	if err != nil || size == offset {
		return err
	}
	file, err := os.CreateTemp(w.directory, logstore.DamagedName+"-")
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
		if number, found := strings.CutPrefix(name, logstore.DamagedName+"-"); found && strings.Trim(number, "0123456789") == "" {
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
		switch frames, readErr := logstore.FindIntactFrames(path); {
		case readErr != nil:
			err = errors.Join(err, readErr)
		case slices.ContainsFunc(frames, func(frame logstore.IntactFrame) bool { return frame.LastHeight > lastHeight }):
			keptPaths = append(keptPaths, path)
		default:
			err = errors.Join(err, os.Remove(path))
		}
	}
	return keptPaths, err
}
