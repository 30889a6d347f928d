package segment

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
)

const (
	// Extension ends the name of a sealed segment.
	Extension = ".segment"
	// IndexExtension ends the name of a file that has only the index of a segment.
	IndexExtension = ".index"
)

// SegmentRange is the part of the log that a segment holds.
type SegmentRange struct{ Start, End Position }

// FileName returns the name of the sealed segment, on disk and in an archive.
// It starts with End.BlockCount: see FormatNameBound.
func (r SegmentRange) FileName() string { return r.FormatStem() + Extension }

// FormatStem returns FileName without its extension.
func (r SegmentRange) FormatStem() string {
	return fmt.Sprintf("%012d-%012d-%d-%012d-%012d-%d",
		r.End.BlockCount, r.End.LogSize, r.End.Time, r.Start.BlockCount, r.Start.LogSize, r.Start.Time)
}

// FormatNameBound returns a string that sorts after the name of every segment
// below height, and before all others. So one listing request finds a segment
// in an object store.
func FormatNameBound(height uint64) string { return fmt.Sprintf("%012d.", height) }

// ParseSegmentName is the inverse of SegmentRange.FileName.
func ParseSegmentName(name string) (SegmentRange, bool) {
	return ParseRangeName(name, Extension)
}

// ParseRangeName is ParseSegmentName for any extension.
func ParseRangeName(name, extension string) (SegmentRange, bool) {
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
		segment.FormatStem()+extension == name
}

// Segment reads the frames of one segment. It is not safe for concurrent use.
type Segment struct {
	SegmentRange
	Data  io.ReaderAt
	Index Index
}

// OpenSegment reads the index footer of a sealed segment file of the given
// size, and checks that the file holds the expected range.
func OpenSegment(file io.ReaderAt, size int64, expected SegmentRange) (*Segment, error) {
	index, err := openSealedIndex(file, size, expected)
	if err != nil {
		return nil, err
	}
	return &Segment{SegmentRange: expected, Data: file, Index: index}, nil
}

// FindBytes returns the part of the file that holds the frames with the blocks
// from FirstHeight to lastHeight inclusive. ReadFrame can stream them from it.
func (s *Segment) FindBytes(firstHeight, lastHeight uint64) (offset, endOffset int64, err error) {
	first, err := s.LocateFrame(NewHeightTarget(firstHeight))
	if err != nil {
		return 0, 0, err
	}
	last, err := s.LocateFrame(NewHeightTarget(lastHeight))
	return first.Offset, last.EndOffset, err
}

// PrefetchFrameRecords reads the index records of all frames at once, for a file on which each read is a request.
func (s *Segment) PrefetchFrameRecords() error {
	const maxSize = 1 << 20 // a faulty footer must not size a buffer
	index, isSealed := s.Index.(*SealedIndex)
	if !isSealed || index.nodesOffset > maxSize {
		return nil
	}
	_, err := index.read(0, index.nodesOffset)
	return err
}

// FrameLocation is the index record of a frame with its start.
type FrameLocation struct {
	FrameRecord
	Offset      int64
	FirstHeight uint64
}

// LocateFrame finds the frame that holds block.
func (s *Segment) LocateFrame(block Target) (FrameLocation, error) {
	if !block.IsWithin(s.Start, s.End) {
		return FrameLocation{}, fmt.Errorf("%w: %s is not in segment %s", ErrUnavailable, block, s.FileName())
	}
	location := FrameLocation{FirstHeight: s.Start.BlockCount}
	for low, high := 0, s.Index.CountFrames(); low < high; {
		middle := (low + high) / 2
		record, err := s.Index.ReadFrameRecord(middle)
		if err != nil {
			return FrameLocation{}, err
		}
		if block.IsBefore(record.End) {
			high, location.FrameRecord = middle, record
		} else {
			low, location.Offset, location.FirstHeight = middle+1, record.EndOffset, record.End.BlockCount
		}
	}
	if size := location.EndOffset - location.Offset; location.Offset < 0 || size <= 0 || size > MaxFrameSize {
		return FrameLocation{}, fmt.Errorf("%w: the index gives a frame of %d bytes for %s", ErrDamaged, size, block)
	}
	return location, nil
}

// ReadEncoded returns the frame at location, once it has passed its checksum.
// The result uses the memory of buffer if that is large enough.
func (s *Segment) ReadEncoded(location FrameLocation, buffer []byte) ([]byte, error) {
	data := resizeSlice(buffer, int(location.EndOffset-location.Offset))
	if err := readFully(s.Data, data, location.Offset); err != nil {
		return nil, err
	}
	if _, err := openRecord(FrameMagic, data); err != nil {
		return nil, fmt.Errorf("frame at offset %d: %w", location.Offset, err)
	}
	return data, nil
}

// ParseExpectedFrame parses data and checks that it is the frame of record.
func ParseExpectedFrame(data []byte, record FrameRecord) (*Frame, error) {
	frame, err := ParseFrame(data)
	if err == nil {
		err = CheckFrameRecord(frame, record)
	}
	if err != nil {
		return nil, err
	}
	return frame, nil
}

// CheckFrameRecord returns ErrDamaged unless frame is the one that record describes.
func CheckFrameRecord(frame *Frame, record FrameRecord) error {
	if frame.Last.Hash() != record.LastHash || frame.End() != record.End {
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

// VerifyIndex verifies the checksum of every index page, and that the segment was sealed without a hole.
func (s *Segment) VerifyIndex() error {
	const chunkSize = 256 * pagePayloadSize
	index, isSealed := s.Index.(*SealedIndex)
	for offset := int64(0); isSealed && offset < index.endOffset; offset += chunkSize {
		if _, err := index.read(offset, min(chunkSize, index.endOffset-offset)); err != nil {
			return err
		}
	}
	if !isSealed {
		return nil
	}
	_, err := index.FindFingerprint(citationMarker.fingerprint)
	return err
}

// GetIndexSize returns the number of bytes after the frames of a sealed segment.
func (s *Segment) GetIndexSize() int64 {
	if index, isSealed := s.Index.(*SealedIndex); isSealed {
		return computePagedSize(index.endOffset) + footerSize
	}
	return 0
}

// NewFileReader returns a reader of all of file.
func NewFileReader(file disk.File) (*io.SectionReader, error) {
	size, err := file.Size()
	return io.NewSectionReader(file, 0, size), err
}
