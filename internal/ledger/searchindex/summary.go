package searchindex

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
)

// ReadSummary returns the summary in the index file of the segment at height, if VerifySummary accepts it.
func (d *Directory) ReadSummary(certified []state.SearchRoot, height uint64) ([]byte, error) {
	file, err := d.fileSystem.OpenFile(d.getPath(height), os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // nothing is written
	encoded := make([]byte, summarySize)
	if _, err := file.ReadAt(encoded, int64(len(filePrefix))); err != nil {
		return nil, err
	}
	_, err = VerifySummary(certified, encoded)
	return encoded, err
}

// VerifySummary returns the last header of the segment that encoded summarizes, if certified has its root.
// That header is authentic without a QC or a descendant.
func VerifySummary(certified []state.SearchRoot, encoded []byte) (*certificate.Header, error) {
	var parsed summary
	if input := cryptobyte.String(encoded); len(encoded) != summarySize || !parsed.read(&input) {
		return nil, fmt.Errorf("%w: the summary of %d bytes is malformed", segment.ErrDamaged, len(encoded))
	}
	index, found := slices.BinarySearchFunc(certified, parsed.last.Height+1, func(root state.SearchRoot, endHeight uint64) int {
		return cmp.Compare(root.EndHeight, endHeight)
	})
	if !found || certified[index].Root != hashSummary(encoded) {
		return nil, fmt.Errorf("the state certifies no such summary up to height %d: %w", parsed.last.Height, segment.ErrUnavailable)
	}
	return &parsed.last, nil
}

// BuildSummary computes the summary of a segment from an untrusted source, which must also have the earlier entries that the segment cites.
// The result needs VerifySummary.
func BuildSummary(ctx context.Context, segmentRange segment.SegmentRange, source logstore.Source) ([]byte, error) {
	finder := &entryFinder{source: source, endHeight: segmentRange.End.BlockCount}
	file, err := Build(ctx, segmentRange, source, func(index uint64) ([]byte, error) { return finder.readEntry(ctx, index) }, Unthrottled)
	if err != nil {
		return nil, err
	}
	return file[len(filePrefix):][:summarySize], nil
}

// entryFinder reads entries by their index from a source of frames.
type entryFinder struct {
	source    FrameSource
	endHeight uint64
	// frame is the last that was read, or nil.
	frame *segment.Frame
}

// readEntry makes a binary search among the blocks before f.endHeight. It assumes that a block which the source lacks precedes index.
func (f *entryFinder) readEntry(ctx context.Context, index uint64) ([]byte, error) {
	low, high := uint64(0), f.endHeight
	for frame := f.frame; ; {
		switch {
		case frame == nil:
		case index < frame.FirstIndex():
			high = min(high, frame.FirstHeight())
		case index-frame.FirstIndex() >= uint64(len(frame.Entries)):
			low = max(low, frame.Last.Height+1)
		default:
			f.frame = frame
			return frame.Entries[index-frame.FirstIndex()], nil
		}
		if low >= high {
			return nil, fmt.Errorf("the source lacks entry %d: %w", index, segment.ErrUnavailable)
		}
		middle := low + (high-low)/2
		var err error
		if frame, err = f.readFrame(ctx, middle); logstore.IsMissing(err) {
			low = middle + 1
		} else if err != nil {
			return nil, err
		}
	}
}

// readFrame returns the frame that holds height.
func (f *entryFinder) readFrame(ctx context.Context, height uint64) (*segment.Frame, error) {
	for data, err := range f.source.ReadFrames(ctx, height, height) {
		if err != nil {
			return nil, err
		}
		frame, err := segment.ParseFrame(data)
		if err == nil && (height < frame.FirstHeight() || height > frame.Last.Height) {
			return nil, fmt.Errorf("%w: the frame for height %d starts at height %d", segment.ErrDamaged, height, frame.FirstHeight())
		}
		return frame, err
	}
	return nil, fmt.Errorf("the source lacks height %d: %w", height, segment.ErrUnavailable)
}
