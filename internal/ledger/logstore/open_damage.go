package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// scanAfterDamage extends scan and the index with the intact frames after the valid prefix of
// the active file, up to tail, which may be nil. The blocks between them become holes.
func (s *Store) scanAfterDamage(scan *activeScan, sealedEnd segment.Position, tail *segment.Frame, verifyQC segment.VerifyQCFunc) error {
	size, err := s.writer.File.Size()
	if err != nil {
		return err
	}
	for _, start := range s.listHoleStarts(sealedEnd) {
		search := frameSearch{file: s.writer.File, readFrameAt: s.readFrameAt, size: size, offset: scan.prefixSize}
		s.indexRuns(scan, &search, start, tail, verifyQC)
		if tail == nil && search.readError != nil {
			return fmt.Errorf("%s is unusable and %s is unreadable after offset %d; if that persists, move the second file away: %w",
				tailName, activeName, s.writer.Index.GetDataSize(), search.readError)
		}
		if scan.last != nil {
			break
		}
	}
	for _, start := range s.listHoleStarts(sealedEnd) {
		if tail != nil && s.isHole(start, tail.Start()) {
			s.writer.Index.AddHole(start.Position, tail, size)
			break
		}
	}
	return nil
}

// indexRuns adds the frames of search that belong to the segment of start, which follows the indexed frames.
//
// An entry may contain the encoding of a frame. So a run of frames after a hole
// counts only once one of them has a valid QC, or the run leads to tail.
func (s *Store) indexRuns(scan *activeScan, search *frameSearch, start segmentStart, tail *segment.Frame, verifyQC segment.VerifyQCFunc) {
	// These include the current run, and s.writer.index and scan only what is authentic.
	index, last, isAuthentic := s.writer.Index, scan.last, true
	for frame, offset := search.findFrame(); frame != nil; frame, offset = search.findFrame() {
		if tail != nil && frame.Last.Height >= tail.FirstHeight() {
			continue
		}
		if isNext := offset == index.GetDataSize() && s.isNextFrame(start.Position, last, frame); !isNext {
			if !s.isHole(start, frame.Start()) {
				continue
			}
			index, isAuthentic = s.writer.Index, false
			index.AddHole(start.Position, frame, offset)
		}
		if frame.Last == s.genesis || frame.Certified != nil && verifyQC(frame.Certified) == nil {
			scan.certified, scan.beforeCertified, isAuthentic = frame, index, true
		}
		index.Add(frame, int(search.offset-offset))
		last = frame
		if isAuthentic || tail != nil && tail.Parent == frame.Last {
			s.writer.Index, scan.last = index, frame
			start = segmentStart{index.End, s.layout.GetSegmentNumber(index.End)}
			search.readError = nil
		}
	}
}

// isHole reports whether there are blocks from start to end, and all of them belong to the segment of start.
func (s *Store) isHole(start segmentStart, end segment.Position) bool {
	return end.BlockCount > start.BlockCount && end.LogSize >= start.LogSize && s.layout.GetSegmentNumber(end) == start.number
}

// frameSearch finds the frames at any offset of a file.
type frameSearch struct {
	file         io.ReaderAt
	readFrameAt  func(file io.ReaderAt, offset int64) (*segment.Frame, []byte)
	size, offset int64
	// readError is that of the last failed read.
	readError error
}

func (f *frameSearch) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.file.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		f.readError = err
	}
	return count, err
}

// findFrame returns the next frame that is consistent with itself and its offset, or nil. It moves f.offset to the frame's end.
func (f *frameSearch) findFrame() (*segment.Frame, int64) {
	window := make([]byte, segment.PageSize+len(segment.FrameMagic)-1)
	for f.offset < f.size {
		// The window ends just after a page boundary, so an unreadable page hides no frame in the next one.
		distance := segment.PageSize - f.offset%segment.PageSize
		count, _ := f.ReadAt(window[:int(distance)+len(segment.FrameMagic)-1], f.offset)
		magicIndex := bytes.Index(window[:count], []byte(segment.FrameMagic))
		if magicIndex < 0 {
			f.offset += distance
			continue
		}
		offset := f.offset + int64(magicIndex)
		if frame, data := f.readFrameAt(f, offset); frame != nil {
			f.offset = offset + int64(len(data))
			return frame, offset
		}
		f.offset = offset + 1
	}
	return nil, 0
}

// readFrameAt returns the frame at offset and its encoding, or nil unless it is consistent with itself.
func (s *Store) readFrameAt(file io.ReaderAt, offset int64) (*segment.Frame, []byte) {
	return readConsistentFrame(file, offset, s.parseOwnFrame)
}

func readConsistentFrame(file io.ReaderAt, offset int64, parseFrame func([]byte) (*segment.Frame, error)) (*segment.Frame, []byte) {
	data, err := segment.ReadFrame(io.NewSectionReader(file, offset, segment.MaxFrameSize))
	if err != nil {
		return nil, nil
	}
	frame, err := parseFrame(data)
	if err != nil || frame.VerifyChain() != nil {
		return nil, nil
	}
	return frame, data
}
