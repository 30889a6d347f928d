package mirror

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// ReadActiveBounds returns the header before the valid frames of the active file of the
// copy in directory, and their last header. Both are zero if it has no valid frame.
func ReadActiveBounds(directory string, layout segment.Layout, verifyQC segment.VerifyQCFunc) (parent, last certificate.Header, err error) {
	return readActiveBounds(directory, layout, segment.MaxLogSize, verifyQC)
}

// ReadActiveParent returns the first result of ReadActiveBounds, and reads only one frame.
func ReadActiveParent(directory string, layout segment.Layout, verifyQC segment.VerifyQCFunc) (certificate.Header, error) {
	parent, _, err := readActiveBounds(directory, layout, 1, verifyQC)
	return parent, err
}

func readActiveBounds(directory string, layout segment.Layout, endHeight uint64, verifyQC segment.VerifyQCFunc) (parent, last certificate.Header, err error) {
	file, err := disk.OS{}.OpenFile(logstore.GetActivePath(directory), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return parent, last, err
	}
	defer func() { _ = file.Close() }() // nothing is written
	scan := segment.NewFrameScan(layout)
	if err := scan.ReadValidFrames(file, endHeight, verifyQC); err != nil || scan.Last == nil {
		return parent, last, err
	}
	return scan.Parent, scan.Last.Last, nil
}

// CopyWriter writes verified frames to segment files that are the same as a
// member's. It holds back the last frame, of which a longer version may follow.
type CopyWriter struct {
	directory, path string
	onSealed        func(segment.SegmentFile) error
	file            disk.File
	scan            segment.FrameScan
	// parent is the header before the first frame of file, and zero before genesis.
	parent certificate.Header
	held   segment.CopiedFrame
	// detached is nil unless file is that of SkipTo.
	detached *detachedFile
	// syncs holds at most one fsync, which runs while the next frames are written.
	syncs errgroup.Group
}

// NewCopyWriter returns a writer of the frames after parent, which ends a segment
// or is zero. With verifyQC it continues the valid frames of the active file, and moves the rest to another.
// Without, it fills a gap, and leaves that file alone.
func NewCopyWriter(directory string, layout segment.Layout, parent certificate.Header, verifyQC segment.VerifyQCFunc, onSealed func(segment.SegmentFile) error) (*CopyWriter, error) {
	w := &CopyWriter{directory: directory, path: filepath.Join(directory, logstore.RestoreName), onSealed: onSealed, scan: segment.NewFrameScan(layout), parent: parent}
	w.syncs.SetLimit(1)
	if verifyQC != nil {
		w.path = logstore.GetActivePath(directory)
	}
	err := disk.CreateDirectory(disk.OS{}, logstore.GetSegmentsPath(directory))
	if err == nil {
		w.file, err = disk.OS{}.OpenFile(w.path, os.O_RDWR|os.O_CREATE)
	}
	if err != nil {
		return nil, err
	}
	if verifyQC != nil {
		if err = w.scan.ReadValidFrames(w.file, segment.MaxLogSize, verifyQC); w.scan.Parent != parent {
			w.scan = segment.NewFrameScan(layout)
		}
		if err == nil {
			err = w.preserveSuffix()
		}
	}
	if err == nil {
		err = w.file.Truncate(w.scan.Index.GetDataSize())
	}
	if err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

// LastWritten returns the header with which the files end. It is zero before genesis.
func (w *CopyWriter) LastWritten() certificate.Header {
	if w.scan.Last != nil {
		return w.scan.Last.Last
	}
	return w.parent
}

// Add takes the next frame, or another version of the last one. If its boundaries
// are not those of the layout, or too many frames lack a QC, the error matches ErrDamaged and nothing changes.
func (w *CopyWriter) Add(frame segment.CopiedFrame) error {
	previous, previousLast, uncertified := w.scan.Last, w.LastWritten(), w.scan.Uncertified
	isNext := w.held.Frame != nil && frame.Parent == w.held.Last
	if isNext {
		previous, previousLast = w.held.Frame, w.held.Last
		if err := uncertified.AddFrame(w.held.Frame, len(w.held.Encoded)); err != nil {
			return err
		}
	}
	if frame.Parent != previousLast {
		return fmt.Errorf("%w: the frame at height %d does not follow the one before", segment.ErrDamaged, frame.FirstHeight())
	}
	isFirstOfSegment := w.scan.Layout.IsFirstOfSegment(frame.Frame)
	if isFirstOfSegment {
		previous, uncertified = nil, segment.UncertifiedRun{}
	}
	if err := errors.Join(w.checkBoundaries(previous, frame.Frame), uncertified.AddFrame(frame.Frame, len(frame.Encoded))); err != nil {
		return err
	}
	if isNext {
		if err := w.writeHeld(); err != nil {
			return err
		}
	}
	w.held = frame
	if isFirstOfSegment && w.detached != nil {
		return w.restartActive(frame.Parent)
	}
	if isFirstOfSegment && w.scan.Last != nil {
		return w.sealFile()
	}
	return nil
}

func (w *CopyWriter) writeHeld() error {
	if _, err := w.file.WriteAt(w.held.Encoded, w.scan.Index.GetDataSize()); err != nil {
		return err
	}
	w.scan.Add(w.held)
	w.held = segment.CopiedFrame{}
	w.syncs.TryGo(w.file.Sync)
	return nil
}

func (w *CopyWriter) syncFile() error { return errors.Join(w.syncs.Wait(), w.file.Sync()) }

func (w *CopyWriter) sealFile() error {
	offset := w.scan.Index.GetDataSize()
	encodedIndex, segmentFile := w.scan.Finish()
	if _, err := w.file.WriteAt(encodedIndex, offset); err != nil {
		return err
	}
	if err := errors.Join(w.syncFile(), w.Close()); err != nil {
		return err
	}
	fileSystem, segmentsPath := disk.OS{}, logstore.GetSegmentsPath(w.directory)
	if err := fileSystem.Rename(w.path, filepath.Join(segmentsPath, segmentFile.FileName())); err != nil {
		return err
	}
	file, err := fileSystem.OpenFile(w.path, os.O_RDWR|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	w.file, w.parent, w.scan = file, segmentFile.Last, segment.NewFrameScan(w.scan.Layout)
	return errors.Join(fileSystem.SyncDirectory(segmentsPath), w.onSealed(segmentFile))
}

// Sync makes the written frames durable, and returns the frame that is held back.
func (w *CopyWriter) Sync() (tail []byte, err error) {
	if w.detached != nil {
		w.detached.isNeeded = w.scan.Last != nil
	}
	return w.held.Encoded, errors.Join(w.syncFile(), disk.OS{}.SyncDirectory(w.directory))
}

// FinishGap seals the last segment of a gap, which ends with the last frame added.
func (w *CopyWriter) FinishGap() error {
	if err := w.writeHeld(); err != nil {
		return err
	}
	if err := w.sealFile(); err != nil {
		return err
	}
	return errors.Join(w.Close(), disk.OS{}.Remove(w.path))
}

// Close releases the writer's file. It may be called again.
func (w *CopyWriter) Close() error {
	file := w.file
	w.file = nil
	if file == nil {
		return nil
	}
	return errors.Join(w.syncs.Wait(), file.Close(), w.releaseDetached())
}

// TruncateCopy removes the frames from endHeight on from the copy in directory.
// It leaves an active file with earlier damage to NewCopyWriter.
func TruncateCopy(directory string, endHeight uint64) error {
	segmentsPath, activePath := logstore.GetSegmentsPath(directory), logstore.GetActivePath(directory)
	segments, err := logstore.ListSegmentFiles(segmentsPath)
	for _, segment := range slices.Backward(segments) {
		switch path := filepath.Join(segmentsPath, segment.FileName()); {
		case err != nil || segment.End.BlockCount <= endHeight:
		case segment.Start.BlockCount < endHeight:
			err = os.Rename(path, activePath)
		default:
			err = os.Remove(path)
		}
	}
	if err != nil {
		return err
	}
	file, err := os.OpenFile(activePath, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	var frame segment.Frame
	for size := int64(0); ; {
		data, err := segment.ReadFrame(file)
		if err != nil || frame.Parse(data) != nil {
			return errors.Join(segment.CheckReadable(err), file.Close())
		}
		if frame.FirstHeight() >= endHeight {
			return errors.Join(file.Truncate(size), file.Sync(), file.Close())
		}
		size += int64(len(data))
	}
}

// VerifySegmentFile checks a segment of the copy in directory. It recomputes
// every hash and the index. Damage is a *CopyError.
func VerifySegmentFile(directory string, segmentRange segment.SegmentRange, layout segment.Layout, verifyQC segment.VerifyQCFunc) (segment.SegmentFile, error) {
	path := filepath.Join(logstore.GetSegmentsPath(directory), segmentRange.FileName())
	file, err := disk.OS{}.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return segment.SegmentFile{}, err
	}
	defer file.Close() //nolint:errcheck // read-only
	reader, err := segment.NewFileReader(file)
	if err != nil {
		return segment.SegmentFile{}, err
	}
	scan := segment.NewFrameScan(layout)
	if err := scan.ReadFrames(reader, segmentRange.End.BlockCount, verifyQC); err != nil {
		return segment.SegmentFile{}, &logstore.CopyError{Index: max(scan.Index.End.LogSize, segmentRange.Start.LogSize), Name: path, Err: err}
	}
	expectedIndex, result := scan.Finish()
	storedIndex, err := io.ReadAll(io.NewSectionReader(reader, scan.Index.GetDataSize(), int64(len(expectedIndex))+1))
	if err != nil || result.SegmentRange != segmentRange || !bytes.Equal(storedIndex, expectedIndex) {
		return segment.SegmentFile{}, &logstore.CopyError{Index: segmentRange.Start.LogSize, Name: path, Err: fmt.Errorf("%w: its index or its name does not match its frames", segment.ErrDamaged)}
	}
	return result, nil
}
