package mirror

import (
	"errors"
	"os"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// detachedFile holds the frames of a segment after a gap in it.
type detachedFile struct {
	path string
	// isNeeded is false until Sync has covered a frame of the file.
	isNeeded bool
}

// SkipTo continues after parent, and leaves a gap before it. The rest of that segment goes to
// a new file of ListDamagedSuffixes, since the active file must have no gap.
func (w *CopyWriter) SkipTo(parent certificate.Header) error {
	if err := errors.Join(w.syncFile(), w.Close()); err != nil {
		return err
	}
	created, err := os.CreateTemp(w.directory, logstore.DamagedName+"-")
	if err != nil {
		return err
	}
	_ = created.Close() // nothing is written
	file, err := disk.OS{}.OpenFile(created.Name(), os.O_RDWR)
	if err != nil {
		return err
	}
	w.file, w.detached, w.parent = file, &detachedFile{path: created.Name()}, parent
	w.scan, w.held = segment.NewFrameScan(w.scan.Layout), segment.CopiedFrame{}
	return nil
}

// CheckBoundaries is Layout.CheckBoundaries, except that the first frame after SkipTo may start anywhere.
func (w *CopyWriter) checkBoundaries(previous, frame *segment.Frame) error {
	if previous == nil && w.detached != nil {
		return w.scan.Layout.CheckInterior(frame)
	}
	return w.scan.Layout.CheckBoundaries(previous, frame)
}

// restartActive ends the detached file, preserves the whole active file, and starts the segment after parent in it.
func (w *CopyWriter) restartActive(parent certificate.Header) error {
	_, err := w.Sync()
	if err := errors.Join(err, w.Close()); err != nil {
		return err
	}
	file, err := disk.OS{}.OpenFile(w.path, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	w.file, w.parent, w.scan = file, parent, segment.NewFrameScan(w.scan.Layout)
	if err := w.preserveSuffix(); err != nil {
		return err
	}
	return file.Truncate(0)
}

// releaseDetached deletes a detached file on which no manifest relies. Its frames may be of retired keys, and not yet authentic.
func (w *CopyWriter) releaseDetached() error {
	detached := w.detached
	w.detached = nil
	if detached == nil || detached.isNeeded {
		return nil
	}
	return os.Remove(detached.path)
}
