package logstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
)

// VerifyQCFunc checks the signatures of a QC.
type VerifyQCFunc func(*certificate.CertifiedHeader) error

// CopiedFrame is a frame that is ready for a CopyWriter.
type CopiedFrame struct {
	*Frame
	encoded []byte
}

// NewCopiedFrame indexes a frame whose chain the caller has verified, and checks
// its QC. The frame must be the parsed form of encoded.
func NewCopiedFrame(frame *Frame, encoded []byte, verifyQC VerifyQCFunc) (CopiedFrame, error) {
	frame.updateIndex()
	if frame.Certified != nil {
		if err := verifyQC(frame.Certified); err != nil {
			return CopiedFrame{}, err
		}
	}
	return CopiedFrame{frame, encoded}, nil
}

// CutAfter returns the blocks of f up to tip, with the QC of tip.
func (f CopiedFrame) CutAfter(tip *certificate.CertifiedHeader) (CopiedFrame, error) {
	blocks, err := f.Blocks()
	if err != nil {
		return CopiedFrame{}, err
	}
	// No boundary of this layout lies within a frame of any other.
	builder := newFrameBuilder(DefaultLayout, &f.Parent, &f.Frontier)
	if err := builder.appendBlocks(blocks[:tip.Header.Height-f.Parent.Height], &tip.QC); err != nil || len(builder.closed) > 0 {
		return CopiedFrame{}, errors.Join(fmt.Errorf("%w: the frame at height %d does not end at the tip", ErrDamaged, f.FirstHeight()), err)
	}
	return CopiedFrame{&builder.open, builder.open.Encode()}, nil
}

// GetSegmentsPath returns the directory of the sealed segments of the copy in directory.
func GetSegmentsPath(directory string) string { return filepath.Join(directory, segmentsDirectory) }

// GetActivePath returns the active file of the copy in directory.
func GetActivePath(directory string) string { return filepath.Join(directory, activeName) }

// ReadActiveBounds returns the header before the valid frames of the active file of the
// copy in directory, and their last header. Both are zero if it has no valid frame.
func ReadActiveBounds(directory string, layout Layout, verifyQC VerifyQCFunc) (parent, last certificate.Header, err error) {
	return readActiveBounds(directory, layout, maxLogSize, verifyQC)
}

// ReadActiveParent returns the first result of ReadActiveBounds, and reads only one frame.
func ReadActiveParent(directory string, layout Layout, verifyQC VerifyQCFunc) (certificate.Header, error) {
	parent, _, err := readActiveBounds(directory, layout, 1, verifyQC)
	return parent, err
}

func readActiveBounds(directory string, layout Layout, endHeight uint64, verifyQC VerifyQCFunc) (parent, last certificate.Header, err error) {
	file, err := disk.OS{}.OpenFile(GetActivePath(directory), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return parent, last, err
	}
	defer func() { _ = file.Close() }() // nothing is written
	scan := newFrameScan(layout)
	if err := scan.readValidFrames(file, endHeight, verifyQC); err != nil || scan.last == nil {
		return parent, last, err
	}
	return scan.parent, scan.last.Last, nil
}

// CopyWriter writes verified frames to segment files that are the same as a
// member's. It holds back the last frame, of which a longer version may follow.
type CopyWriter struct {
	directory, path string
	onSealed        func(SegmentFile) error
	file            disk.File
	scan            frameScan
	// parent is the header before the first frame of file, and zero before genesis.
	parent certificate.Header
	held   CopiedFrame
	// detached is nil unless file is that of SkipTo.
	detached *detachedFile
	// uncertified covers the frames that this writer has taken.
	uncertified uncertifiedRun
	// syncs holds at most one fsync, which runs while the next frames are written.
	syncs errgroup.Group
}

// NewCopyWriter returns a writer of the frames after parent, which ends a segment
// or is zero. With verifyQC it continues the valid frames of the active file, and moves the rest to another.
// Without, it fills a gap, and leaves that file alone.
func NewCopyWriter(directory string, layout Layout, parent certificate.Header, verifyQC VerifyQCFunc, onSealed func(SegmentFile) error) (*CopyWriter, error) {
	w := &CopyWriter{directory: directory, path: filepath.Join(directory, restoreName), onSealed: onSealed, scan: newFrameScan(layout), parent: parent}
	w.syncs.SetLimit(1)
	if verifyQC != nil {
		w.path = GetActivePath(directory)
	}
	err := disk.CreateDirectory(disk.OS{}, GetSegmentsPath(directory))
	if err == nil {
		w.file, err = disk.OS{}.OpenFile(w.path, os.O_RDWR|os.O_CREATE)
	}
	if err != nil {
		return nil, err
	}
	if verifyQC != nil {
		if err = w.scan.readValidFrames(w.file, maxLogSize, verifyQC); w.scan.parent != parent {
			w.scan = newFrameScan(layout)
		}
		if err == nil {
			err = w.preserveSuffix()
		}
	}
	if err == nil {
		err = w.file.Truncate(w.scan.index.getDataSize())
	}
	if err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

// LastWritten returns the header with which the files end. It is zero before genesis.
func (w *CopyWriter) LastWritten() certificate.Header {
	if w.scan.last != nil {
		return w.scan.last.Last
	}
	return w.parent
}

// Add takes the next frame, or another version of the last one. If its boundaries
// are not those of the layout, or too many frames lack a QC, the error matches ErrDamaged and nothing changes.
func (w *CopyWriter) Add(frame CopiedFrame) error {
	previous, previousLast := w.scan.last, w.LastWritten()
	isNext := w.held.Frame != nil && frame.Parent == w.held.Last
	if isNext {
		previous, previousLast = w.held.Frame, w.held.Last
	}
	if frame.Parent != previousLast {
		return fmt.Errorf("%w: the frame at height %d does not follow the one before", ErrDamaged, frame.FirstHeight())
	}
	isFirstOfSegment := w.scan.layout.IsFirstOfSegment(frame.Frame)
	if isFirstOfSegment {
		previous = nil
	}
	if err := errors.Join(w.checkBoundaries(previous, frame.Frame), w.uncertified.addFrame(frame.Frame, len(frame.encoded))); err != nil {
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
	if isFirstOfSegment && w.scan.last != nil {
		return w.sealFile()
	}
	return nil
}

func (w *CopyWriter) writeHeld() error {
	if _, err := w.file.WriteAt(w.held.encoded, w.scan.index.getDataSize()); err != nil {
		return err
	}
	w.scan.add(w.held)
	w.held = CopiedFrame{}
	w.syncs.TryGo(w.file.Sync)
	return nil
}

func (w *CopyWriter) syncFile() error { return errors.Join(w.syncs.Wait(), w.file.Sync()) }

func (w *CopyWriter) sealFile() error {
	offset := w.scan.index.getDataSize()
	encodedIndex, segment := w.scan.finish()
	if _, err := w.file.WriteAt(encodedIndex, offset); err != nil {
		return err
	}
	if err := errors.Join(w.syncFile(), w.Close()); err != nil {
		return err
	}
	fileSystem, segmentsPath := disk.OS{}, GetSegmentsPath(w.directory)
	if err := fileSystem.Rename(w.path, filepath.Join(segmentsPath, segment.FileName())); err != nil {
		return err
	}
	file, err := fileSystem.OpenFile(w.path, os.O_RDWR|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	w.file, w.parent, w.scan = file, segment.Last, newFrameScan(w.scan.layout)
	return errors.Join(fileSystem.SyncDirectory(segmentsPath), w.onSealed(segment))
}

// Sync makes the written frames durable, and returns the frame that is held back.
func (w *CopyWriter) Sync() (tail []byte, err error) {
	if w.detached != nil {
		w.detached.isNeeded = w.scan.last != nil
	}
	return w.held.encoded, errors.Join(w.syncFile(), disk.OS{}.SyncDirectory(w.directory))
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
	segmentsPath, activePath := GetSegmentsPath(directory), GetActivePath(directory)
	segments, err := ListSegmentFiles(segmentsPath)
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
	var frame Frame
	for size := int64(0); ; {
		data, err := ReadFrame(file)
		if err != nil || frame.Parse(data) != nil {
			return errors.Join(checkReadable(err), file.Close())
		}
		if frame.FirstHeight() >= endHeight {
			return errors.Join(file.Truncate(size), file.Sync(), file.Close())
		}
		size += int64(len(data))
	}
}
