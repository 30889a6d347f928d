package logstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

// A store and a copy use these file names.
const (
	// RestoreName holds a segment that fills a gap, until it is complete.
	RestoreName = "restore.tmp"
	// DamagedName starts the name of a file that is kept for its intact frames.
	DamagedName = "damaged"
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

// Copy reads the files of a log, and writes nothing. It checks their checksums; the caller
// authenticates what it reads. A missing or damaged frame fails only the reads that need it.
type Copy struct {
	store  *Store
	active disk.File
	// end is where the frames in files end and the last frame starts.
	end segment.Position
	// gaps are the ranges before end that no file supplies, in order.
	gaps []copyGap
	// getUnsealedFrames searches the files at its first call. It is nil for a copy of the archive.
	getUnsealedFrames func() IntactFrames
}

type copyGap struct {
	segment.SegmentRange
	err *CopyError
}

// addGap moves c.end to end. name and cause describe why the blocks before it are missing.
func (c *Copy) addGap(end segment.Position, name string, cause error) {
	c.gaps, c.end = append(c.gaps, copyGap{segment.SegmentRange{Start: c.end, End: end}, &CopyError{c.end.LogSize, name, cause}}), end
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
func ListSegmentFiles(directory string) (segments []segment.SegmentRange, err error) {
	sealed, err := listSealedFiles(directory)
	for _, listed := range sealed {
		if !listed.IsEvicted {
			segments = append(segments, listed.SegmentRange)
		}
	}
	return segments, err
}

// listSealedFiles is ListSegmentFiles, and includes the evicted segments of a member, of which the directory has only the index.
func listSealedFiles(directory string) (sealed []SealedSegment, err error) {
	names, err := disk.OS{}.List(directory)
	for _, name := range names { // an index precedes the segment with its name
		if segmentRange, isIndex := segment.ParseRangeName(name, segment.IndexExtension); isIndex {
			sealed = append(sealed, SealedSegment{SegmentRange: segmentRange, IsEvicted: true})
		} else if segmentRange, isSegment := segment.ParseSegmentName(name); isSegment {
			if last := len(sealed) - 1; last >= 0 && sealed[last].SegmentRange == segmentRange {
				sealed = sealed[:last]
			}
			sealed = append(sealed, SealedSegment{SegmentRange: segmentRange})
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return sealed, err
}

// openSegments returns a copy of the sealed segments up to the first that overlaps
// another, and the error that describes that overlap, if there is one.
func openSegments(fileSystem *copyFS, councilID segment.Hash, layout segment.Layout) (result *Copy, overlap, err error) {
	segments, err := listSealedFiles(fileSystem.segmentsPath)
	if err != nil {
		return nil, nil, err
	}
	store := &Store{fileSystem: fileSystem, layout: cmp.Or(layout, segment.DefaultLayout), logger: slog.New(slog.DiscardHandler), damaged: make(map[uint64]damage)}
	store.genesis.CouncilID = councilID
	store.cache, _ = lru.New[segment.Hash, *segment.Frame](cachedFrameCount) // the size is positive
	result, current := &Copy{store: store, active: fileSystem.active}, new(view)
	for _, sealed := range segments {
		segmentRange := sealed.SegmentRange
		if segmentRange.Start != result.end {
			cause := fmt.Errorf("%w: no segment starts at height %d", segment.ErrDamaged, result.end.BlockCount)
			if segmentRange.Start.BlockCount <= result.end.BlockCount || segmentRange.Start.LogSize < result.end.LogSize {
				overlap = &CopyError{result.end.LogSize, fileSystem.segmentsPath, cause}
				break
			}
			result.addGap(segmentRange.Start, fileSystem.segmentsPath, cause)
		}
		current.sealed, result.end = append(current.sealed, sealed), segmentRange.End
	}
	store.view.Store(current)
	return result, overlap, nil
}

// OpenArchiveCopy opens a directory of sealed segments. It ends at their last frame with a QC.
func OpenArchiveCopy(directory string, councilID segment.Hash) (*Copy, error) {
	result, overlap, err := openSegments(&copyFS{segmentsPath: directory}, councilID, segment.Layout{})
	if err := cmp.Or(err, overlap); err != nil {
		return nil, err
	}
	reader := result.store.newCursor(context.Background())
	defer reader.close()
	for result.end.BlockCount > 1 {
		height := result.end.BlockCount - 1
		location, err := reader.locateFrame(segment.NewHeightTarget(height))
		var last *segment.Frame
		if err == nil {
			last, _, err = reader.readParsed(location)
		}
		if err != nil {
			return nil, result.describeDamage(height, err)
		}
		result.end = last.Start()
		if last.Certified != nil {
			return result, result.setLast(last, result.getFileName(height))
		}
	}
	return nil, fmt.Errorf("%s holds no certified block of council %s", directory, councilID)
}

// GetTailPath returns the tail file in the directory of a Store. A CopyWriter has none.
func GetTailPath(directory string) string { return filepath.Join(directory, tailName) }

// GetSealsPath returns the directory of the seals in the directory of a Store. A CopyWriter has none.
func GetSealsPath(directory string) string { return filepath.Join(directory, sealsDirectory) }

// OpenCopy opens the directory of a CopyWriter or a Store, whose log ends with the frame tail.
// If tail is nil, the error is a *CopyError that says where the files end.
func OpenCopy(directory string, councilID segment.Hash, layout segment.Layout, tail *segment.Frame, verifyQC segment.VerifyQCFunc) (*Copy, error) {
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
	result, overlap, err := openSegments(fileSystem, councilID, layout)
	if err == nil {
		start, _ := readLogStart(disk.OS{}, directory, councilID) // without it, the tiles at the start are unavailable
		result.store.updateView(func(v *view) { v.start = start })
		err = result.scanUpTo(tail, overlap, activePath, verifyQC)
	}
	if err != nil {
		(&Copy{active: fileSystem.active}).Close()
		return nil, err
	}
	result.getUnsealedFrames = sync.OnceValue(func() IntactFrames { return findUnsealedFrames(directory) })
	return result, nil
}

func (c *Copy) scanUpTo(tail *segment.Frame, overlap error, activePath string, verifyQC segment.VerifyQCFunc) error {
	cause := fmt.Errorf("%w: it is missing", segment.ErrDamaged)
	isBeforeTail := func() bool { return tail == nil || c.end.BlockCount < tail.FirstHeight() }
	if overlap != nil && isBeforeTail() {
		return overlap
	}
	if c.active != nil && isBeforeTail() {
		cause = c.indexActive(tail, activePath, verifyQC)
	}
	if tail == nil {
		return &CopyError{c.end.LogSize, activePath, cause}
	}
	if isBeforeTail() {
		c.addGap(tail.Start(), activePath, cause)
	}
	c.end = tail.Start()
	return c.setLast(tail, activePath)
}

// indexActive adds the intact frames of the active file, and returns the reason for which its valid prefix ends.
func (c *Copy) indexActive(tail *segment.Frame, activePath string, verifyQC segment.VerifyQCFunc) (stopReason error) {
	store := c.store
	scan, err := store.scanActive(c.end, nil)
	if err == nil && tail != nil && store.writer.Index.End.BlockCount < tail.FirstHeight() {
		err = store.scanAfterDamage(&scan, c.end, tail, verifyQC)
	}
	if index := store.writer.Index; !index.IsEmpty() {
		if index.Start != c.end {
			c.addGap(index.Start, activePath, fmt.Errorf("%w: the segment before it, from height %d, is missing", segment.ErrDamaged, c.end.BlockCount))
		}
		store.updateView(func(v *view) { v.active = index })
		c.end = index.End
	}
	return cmp.Or(err, scan.stopReason, fmt.Errorf("%w: its frames do not follow each other", segment.ErrDamaged))
}

func (c *Copy) setLast(last *segment.Frame, name string) error {
	if err := last.BuildIndex(); err != nil {
		return &CopyError{last.FirstIndex(), name, err}
	}
	c.store.updateView(func(v *view) { v.open = last })
	return nil
}

// SetArchive is Store.SetArchive, for the segments that a member has evicted.
func (c *Copy) SetArchive(archive Source, verifyQC segment.VerifyQCFunc) {
	c.store.SetArchive(archive, verifyQC)
}

// Close releases the copy's file.
func (c *Copy) Close() {
	if c.active != nil {
		_ = c.active.Close() // read-only, so closing cannot lose data
	}
}

// GetFirstPosition returns the position before the first segment that the copy holds.
func (c *Copy) GetFirstPosition() segment.Position {
	if len(c.gaps) > 0 && c.gaps[0].Start.BlockCount == 0 {
		return c.gaps[0].End
	}
	return segment.Position{}
}

// LastFrame returns the frame with which the copy ends. It has a QC.
func (c *Copy) LastFrame() *segment.Frame { return c.store.view.Load().open }

// ReadFrames is Store.ReadFrames. It reports damage as a *CopyError.
func (c *Copy) ReadFrames(ctx context.Context, firstHeight, lastHeight uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		reader := c.store.newCursor(ctx)
		defer reader.close()
		height := firstHeight
		for height <= lastHeight && height < c.end.BlockCount {
			reader.buffer = nil
			data, end, err := c.readOrSalvage(reader, height)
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
func (c *Copy) ReadHashes(level int, start, end uint64) ([]segment.Hash, error) {
	hashes, cause := c.store.ReadHashes(level, start, end)
	for _, gap := range c.gaps {
		if errors.Is(cause, segment.ErrUnavailable) && merkle.LastLeaf(level, start) < gap.End.LogSize {
			return nil, gap.err
		}
	}
	if !errors.Is(cause, segment.ErrDamaged) {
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
			if frame, err := segment.ParseFrame(data); err == nil && frame.VerifyEntries() != nil {
				return nil, c.describeDamage(frame.FirstHeight(), cause)
			}
		}
		return nil, c.describeDamage(gap.FirstHeight, cause)
	}
	return nil, cause
}

// VerifyIndexes checks the index of every sealed segment with a block in [FirstHeight, endHeight).
// It returns the height at which the last of them ends, or 0.
func (c *Copy) VerifyIndexes(ctx context.Context, firstHeight, endHeight uint64) (verifiedHeight uint64, _ error) {
	reader := c.store.newCursor(ctx)
	defer reader.close()
	for _, sealedSegment := range c.store.ListSealed() {
		if sealedSegment.End.BlockCount <= firstHeight || sealedSegment.Start.BlockCount >= endHeight {
			continue
		}
		err := reader.seek(segment.NewHeightTarget(sealedSegment.Start.BlockCount))
		if err == nil {
			err = reader.segment.VerifyIndex()
		}
		if err != nil {
			return 0, &CopyError{sealedSegment.Start.LogSize, sealedSegment.FileName(), err}
		}
		verifiedHeight = sealedSegment.End.BlockCount
	}
	return verifiedHeight, ctx.Err()
}

func (c *Copy) getFileName(height uint64) string {
	if segment, isSealed := c.store.view.Load().findSealed(segment.NewHeightTarget(height)); isSealed {
		return segment.FileName()
	}
	return activeName
}

// describeDamage finds where the frame that holds height starts, or else its file.
func (c *Copy) describeDamage(height uint64, cause error) error {
	for _, gap := range c.gaps {
		if errors.Is(cause, segment.ErrUnavailable) && height < gap.End.BlockCount {
			return gap.err
		}
	}
	if !errors.Is(cause, segment.ErrDamaged) {
		return cause
	}
	segmentRange, _ := c.store.view.Load().findWritten(segment.NewHeightTarget(height))
	damage := &CopyError{segmentRange.Start.LogSize, c.getFileName(height), cause}
	reader := c.store.newCursor(context.Background())
	defer reader.close()
	if err := reader.seek(segment.NewHeightTarget(height)); err != nil {
		return damage
	}
	for i := range reader.segment.Index.CountFrames() {
		record, err := reader.segment.Index.ReadFrameRecord(i)
		if err != nil || record.End.BlockCount > height {
			break
		}
		damage.Index = record.End.LogSize
	}
	return damage
}

// GetSegmentsPath returns the directory of the sealed segments of the copy in directory.
func GetSegmentsPath(directory string) string { return filepath.Join(directory, segmentsDirectory) }

// GetActivePath returns the active file of the copy in directory.
func GetActivePath(directory string) string { return filepath.Join(directory, activeName) }
