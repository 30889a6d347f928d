package logstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bulwark-council/bulwark/internal/disk"
)

// CopyError reports a changed, missing or truncated file of a copy.
type CopyError struct {
	// Index is that of the first entry of the first frame that is affected.
	Index uint64
	// Name is the file, or the directory that lacks one.
	Name string
	Err  error
}

func (e *CopyError) Error() string { return fmt.Sprintf("%s: %v", e.Name, e.Err) }

func (e *CopyError) Unwrap() error { return e.Err }

// Copy reads the files of a log that is not a member's, and writes nothing. It
// checks their checksums; the caller authenticates what it reads.
type Copy struct {
	store  *Store
	active disk.File
	// end is where the frames in files end and the last frame starts.
	end Position
}

// copyFS opens the files of a Copy for reading. It keeps the active file open,
// since a CopyWriter may seal and rename it.
type copyFS struct {
	disk.OS
	segmentsPath string
	active       disk.File
}

type sharedFile struct{ disk.File }

func (sharedFile) Close() error { return nil }

func (f *copyFS) OpenFile(path string, _ int) (disk.File, error) {
	if path == activeName {
		return sharedFile{f.active}, nil
	}
	return f.OS.OpenFile(filepath.Join(f.segmentsPath, filepath.Base(path)), os.O_RDONLY)
}

// ListSegmentFiles returns the segments in a directory, in order.
func ListSegmentFiles(directory string) (segments []SegmentRange, err error) {
	names, err := disk.OS{}.List(directory)
	for _, name := range names {
		if segment, isSegment := ParseSegmentName(name); isSegment {
			segments = append(segments, segment)
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return segments, err
}

// openSegments returns a copy of the segments that follow each other from genesis,
// and the error that describes the first gap after them, if more follow.
func openSegments(fileSystem *copyFS, councilID Hash, layout Layout) (result *Copy, gap, err error) {
	segments, err := ListSegmentFiles(fileSystem.segmentsPath)
	if err != nil {
		return nil, nil, err
	}
	store := &Store{fileSystem: fileSystem, layout: cmp.Or(layout, DefaultLayout), logger: slog.New(slog.DiscardHandler), damaged: make(map[uint64]damage)}
	store.genesis.CouncilID = councilID
	store.cache, _ = lru.New[Hash, *Frame](cachedFrameCount) // the size is positive
	result, current := &Copy{store: store, active: fileSystem.active}, new(view)
	for _, segment := range segments {
		if segment.Start != result.end {
			gap = &CopyError{result.end.LogSize, fileSystem.segmentsPath, fmt.Errorf("%w: no segment starts at height %d", ErrDamaged, result.end.BlockCount)}
			break
		}
		current.sealed, result.end = append(current.sealed, SealedSegment{SegmentRange: segment}), segment.End
	}
	store.view.Store(current)
	return result, gap, nil
}

// OpenArchiveCopy opens a directory of sealed segments. It ends at their last frame with a QC.
func OpenArchiveCopy(directory string, councilID Hash) (*Copy, error) {
	result, gap, err := openSegments(&copyFS{segmentsPath: directory}, councilID, Layout{})
	if err := cmp.Or(err, gap); err != nil {
		return nil, err
	}
	reader := result.store.newCursor(context.Background())
	defer reader.close()
	for result.end.BlockCount > 1 {
		height := result.end.BlockCount - 1
		location, err := reader.locateFrame(newHeightTarget(height))
		var last *Frame
		if err == nil {
			last, _, err = reader.readParsed(location)
		}
		if err != nil {
			return nil, result.describeDamage(height, err)
		}
		if result.end = last.Start(); last.Certified != nil {
			return result, result.setLast(last, result.getFileName(height))
		}
	}
	return nil, fmt.Errorf("%s holds no certified block of council %s", directory, councilID)
}

// OpenCopy opens the directory of a CopyWriter, whose log ends with the frame tail.
// If tail is nil, the error is a *CopyError that says where the files end.
func OpenCopy(directory string, councilID Hash, layout Layout, tail *Frame) (*Copy, error) {
	// The active file is opened first, so a segment that is sealed meanwhile is listed.
	activePath := filepath.Join(directory, activeName)
	active, err := disk.OS{}.OpenFile(activePath, os.O_RDONLY)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	fileSystem := &copyFS{segmentsPath: filepath.Join(directory, segmentsDirectory)}
	if err == nil {
		fileSystem.active = active
	}
	result, gap, err := openSegments(fileSystem, councilID, layout)
	if err == nil {
		err = result.scanUpTo(tail, gap, activePath)
	}
	if err != nil {
		(&Copy{active: fileSystem.active}).Close()
		return nil, err
	}
	return result, nil
}

func (c *Copy) scanUpTo(tail *Frame, gap error, activePath string) error {
	store, cause := c.store, fmt.Errorf("%w: it is missing", ErrDamaged)
	if c.active != nil && gap == nil && (tail == nil || c.end.BlockCount < tail.FirstHeight()) {
		scan, err := store.scanActive(c.end, nil)
		if index := store.writer.index; index.Start == c.end && !index.isEmpty() {
			store.updateView(func(v *view) { v.active = index })
			c.end = index.End
		} else if !index.isEmpty() {
			scan.stopReason = fmt.Errorf("%w: the segment before it, from height %d, is missing", ErrDamaged, c.end.BlockCount)
		}
		cause = cmp.Or(err, scan.stopReason, fmt.Errorf("%w: its frames do not follow each other", ErrDamaged))
	}
	if tail == nil || c.end.BlockCount < tail.FirstHeight() {
		return cmp.Or(gap, error(&CopyError{c.end.LogSize, activePath, cause}))
	}
	c.end = tail.Start()
	return c.setLast(tail, activePath)
}

func (c *Copy) setLast(last *Frame, name string) error {
	if err := last.buildIndex(); err != nil {
		return &CopyError{last.FirstIndex(), name, err}
	}
	c.store.updateView(func(v *view) { v.open = last })
	return nil
}

// Close releases the copy's file.
func (c *Copy) Close() {
	if c.active != nil {
		_ = c.active.Close() // read-only, so closing cannot lose data
	}
}

// LastFrame returns the frame with which the copy ends. It has a QC.
func (c *Copy) LastFrame() *Frame { return c.store.view.Load().open }

// ReadFrames is Store.ReadFrames. It reports damage as a *CopyError.
func (c *Copy) ReadFrames(ctx context.Context, firstHeight, lastHeight uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		reader := c.store.newCursor(ctx)
		defer reader.close()
		height := firstHeight
		for height <= lastHeight && height < c.end.BlockCount {
			reader.buffer = nil
			data, end, err := reader.readForTransfer(c.store.view.Load(), height)
			if !yield(data, c.describeDamage(height, err)) || err != nil {
				return
			}
			height = end.BlockCount
		}
		if last := c.LastFrame(); height <= min(lastHeight, last.Last.Height) {
			yield(last.Encode(), nil)
		}
	}
}

// ReadHashes is Store.ReadHashes. It reports damage as a *CopyError.
func (c *Copy) ReadHashes(level int, start, end uint64) ([]Hash, error) {
	hashes, cause := c.store.ReadHashes(level, start, end)
	if !errors.Is(cause, ErrDamaged) {
		return hashes, cause
	}
	for _, gap := range slices.Backward(c.store.Gaps()) {
		if !gap.IsDamaged {
			continue
		}
		for data, err := range c.ReadFrames(context.Background(), gap.FirstHeight, gap.LastHeight) {
			if err != nil {
				return nil, err
			}
			if frame, err := ParseFrame(data); err == nil && frame.VerifyEntries() != nil {
				return nil, c.describeDamage(frame.FirstHeight(), cause)
			}
		}
		return nil, c.describeDamage(gap.FirstHeight, cause)
	}
	return nil, cause
}

// VerifyIndexes checks the index of every sealed segment with a block in [firstHeight, endHeight).
// It returns the height at which the last of them ends, or 0.
func (c *Copy) VerifyIndexes(ctx context.Context, firstHeight, endHeight uint64) (verifiedHeight uint64, _ error) {
	reader := c.store.newCursor(ctx)
	defer reader.close()
	for _, segment := range c.store.ListSealed() {
		if segment.End.BlockCount <= firstHeight || segment.Start.BlockCount >= endHeight {
			continue
		}
		err := reader.seek(newHeightTarget(segment.Start.BlockCount))
		if err == nil {
			err = reader.segment.VerifyIndex()
		}
		if err != nil {
			return 0, &CopyError{segment.Start.LogSize, segment.FileName(), err}
		}
		verifiedHeight = segment.End.BlockCount
	}
	return verifiedHeight, ctx.Err()
}

func (c *Copy) getFileName(height uint64) string {
	if segment, isSealed := c.store.view.Load().findSealed(newHeightTarget(height)); isSealed {
		return segment.FileName()
	}
	return activeName
}

// describeDamage finds where the frame that holds height starts, or else its file.
func (c *Copy) describeDamage(height uint64, cause error) error {
	if !errors.Is(cause, ErrDamaged) {
		return cause
	}
	segment, _ := c.store.view.Load().findWritten(newHeightTarget(height))
	damage := &CopyError{segment.Start.LogSize, c.getFileName(height), cause}
	reader := c.store.newCursor(context.Background())
	defer reader.close()
	if err := reader.seek(newHeightTarget(height)); err != nil {
		return damage
	}
	for i := range reader.segment.index.countFrames() {
		record, err := reader.segment.index.readFrameRecord(i)
		if err != nil || record.end.BlockCount > height {
			break
		}
		damage.Index = record.end.LogSize
	}
	return damage
}

// newFileReader returns a reader of all of file.
func newFileReader(file disk.File) (*io.SectionReader, error) {
	size, err := file.Size()
	return io.NewSectionReader(file, 0, size), err
}
