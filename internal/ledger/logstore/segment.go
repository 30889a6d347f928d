package logstore

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	segmentExtension = ".segment"
	indexExtension   = ".index"
)

// SegmentRange is the part of the log that a segment holds.
type SegmentRange struct{ Start, End Position }

// FileName returns the name of the sealed segment, on disk and in an archive.
// It starts with End.BlockCount: see FormatNameBound.
func (r SegmentRange) FileName() string { return r.formatStem() + segmentExtension }

func (r SegmentRange) formatStem() string {
	return fmt.Sprintf("%012d-%012d-%d-%012d-%012d-%d",
		r.End.BlockCount, r.End.LogSize, r.End.Time, r.Start.BlockCount, r.Start.LogSize, r.Start.Time)
}

// FormatNameBound returns a string that sorts after the name of every segment
// below height, and before all others. So one listing request finds a segment
// in an object store.
func FormatNameBound(height uint64) string { return fmt.Sprintf("%012d.", height) }

// ParseSegmentName is the inverse of SegmentRange.FileName.
func ParseSegmentName(name string) (SegmentRange, bool) {
	return parseName(name, segmentExtension)
}

func parseName(name, extension string) (SegmentRange, bool) {
	rest, found := strings.CutSuffix(name, extension)
	if !found || strings.Count(rest, "-") != 5 {
		return SegmentRange{}, false
	}
	var values [6]uint64
	for i := range values {
		var field string
		var err error
		field, rest, _ = strings.Cut(rest, "-")
		values[i], err = strconv.ParseUint(field, 10, 63)
		if err != nil {
			return SegmentRange{}, false
		}
	}
	end := Position{values[0], values[1], certificate.Timestamp(values[2])}
	start := Position{values[3], values[4], certificate.Timestamp(values[5])}
	segment := SegmentRange{start, end}
	return segment, start.BlockCount < end.BlockCount && start.LogSize <= end.LogSize && start.Time <= end.Time &&
		segment.formatStem()+extension == name
}

// Segment reads the frames of one segment. It is not safe for concurrent use.
type Segment struct {
	SegmentRange
	data  io.ReaderAt
	index segmentIndex
}

// OpenSegment reads the index footer of a sealed segment file of the given
// size, and checks that the file holds the expected range.
func OpenSegment(file io.ReaderAt, size int64, expected SegmentRange) (*Segment, error) {
	index, err := openSealedIndex(file, size, expected)
	if err != nil {
		return nil, err
	}
	return &Segment{SegmentRange: expected, data: file, index: index}, nil
}

// FindBytes returns the part of the file that holds the frames with the blocks
// from firstHeight to lastHeight inclusive. ReadFrame can stream them from it.
func (s *Segment) FindBytes(firstHeight, lastHeight uint64) (offset, endOffset int64, err error) {
	first, err := s.locateFrame(newHeightTarget(firstHeight))
	if err != nil {
		return 0, 0, err
	}
	last, err := s.locateFrame(newHeightTarget(lastHeight))
	return first.offset, last.endOffset, err
}

// PrefetchFrameRecords reads the index records of all frames at once, for a file on which each read is a request.
func (s *Segment) PrefetchFrameRecords() error {
	const maxSize = 1 << 20 // a faulty footer must not size a buffer
	index, isSealed := s.index.(*sealedIndex)
	if !isSealed || index.nodesOffset > maxSize {
		return nil
	}
	_, err := index.read(0, index.nodesOffset)
	return err
}

// frameLocation is the index record of a frame with its start.
type frameLocation struct {
	frameRecord
	offset      int64
	firstHeight uint64
}

func (s *Segment) locateFrame(block target) (frameLocation, error) {
	if !block.isWithin(s.Start, s.End) {
		return frameLocation{}, fmt.Errorf("%w: %s is not in segment %s", ErrUnavailable, block, s.FileName())
	}
	location := frameLocation{firstHeight: s.Start.BlockCount}
	for low, high := 0, s.index.countFrames(); low < high; {
		middle := (low + high) / 2
		record, err := s.index.readFrameRecord(middle)
		if err != nil {
			return frameLocation{}, err
		}
		if block.isBefore(record.end) {
			high, location.frameRecord = middle, record
		} else {
			low, location.offset, location.firstHeight = middle+1, record.endOffset, record.end.BlockCount
		}
	}
	if size := location.endOffset - location.offset; location.offset < 0 || size <= 0 || size > MaxFrameSize {
		return frameLocation{}, fmt.Errorf("%w: the index gives a frame of %d bytes for %s", ErrDamaged, size, block)
	}
	return location, nil
}

// readEncoded returns the frame at location, once it has passed its checksum.
// The result uses the memory of buffer if that is large enough.
func (s *Segment) readEncoded(location frameLocation, buffer []byte) ([]byte, error) {
	data := resizeSlice(buffer, int(location.endOffset-location.offset))
	if err := readFully(s.data, data, location.offset); err != nil {
		return nil, err
	}
	if _, err := openRecord(frameMagic, data); err != nil {
		return nil, fmt.Errorf("frame at offset %d: %w", location.offset, err)
	}
	return data, nil
}

// parseExpectedFrame parses data and checks that it is the frame of record.
func parseExpectedFrame(data []byte, record frameRecord) (*Frame, error) {
	frame, err := ParseFrame(data)
	if err == nil {
		err = checkFrameRecord(frame, record)
	}
	if err != nil {
		return nil, err
	}
	return frame, nil
}

func checkFrameRecord(frame *Frame, record frameRecord) error {
	if frame.Last.Hash() != record.lastHash || frame.End() != record.end {
		return fmt.Errorf("%w: the frame that ends at height %d is not the one in the index", ErrDamaged, frame.Last.Height)
	}
	return nil
}

// readFully reports a failed read as damage, as an unreadable sector is.
func readFully(file io.ReaderAt, buffer []byte, offset int64) error {
	if count, err := file.ReadAt(buffer, offset); count < len(buffer) {
		return fmt.Errorf("%w: read %d bytes at offset %d: %w", ErrDamaged, len(buffer), offset, err)
	}
	return nil
}
