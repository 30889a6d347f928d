package logstore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// activeScan describes the longest valid prefix of the active file.
type activeScan struct {
	last *segment.Frame
	// certified is the last frame in which the log can end, and beforeCertified
	// is the index of the frames before it.
	certified       *segment.Frame
	beforeCertified segment.MemoryIndex
	stopReason      error
	// prefixSize stays as it is when scanAfterDamage extends the other fields.
	prefixSize int64
}

// scanActive opens the active file as s.writer and rebuilds its index. tail may be nil.
func (s *Store) scanActive(sealedEnd segment.Position, tail *segment.Frame) (scan activeScan, err error) {
	file, err := s.fileSystem.OpenFile(s.getPath(activeName), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return scan, err
	}
	s.writer = &segment.Writer{File: file}
	disk.DropCache(file) // Linux marks the pages of a failed write clean
	size, err := file.Size()
	if err != nil {
		return scan, err
	}
	for reader := io.NewSectionReader(file, 0, size); ; {
		for _, next := range s.scanBatch(reader) {
			if next.err != nil && !errors.Is(next.err, segment.ErrDamaged) {
				return scan, next.err
			}
			scan.stopReason = next.err
			if next.err != nil || !s.isNextFrame(sealedEnd, scan.last, next.frame) {
				return scan, nil
			}
			if next.frame.HasTip() {
				scan.certified, scan.beforeCertified = next.frame, s.writer.Index
			}
			if tail != nil && tail.CertifiesMoreOf(next.frame) {
				scan.certified, scan.beforeCertified = tail, s.writer.Index
			}
			scan.last = next.frame
			s.writer.Index.Add(next.frame, next.encodedSize)
		}
	}
}

type scannedFrame struct {
	frame       *segment.Frame
	encodedSize int
	err         error
}

// scanBatch reads the next frames, and parses them in parallel. The end of the
// file gives ErrDamaged, like any other position that holds no frame.
func (s *Store) scanBatch(reader io.Reader) []scannedFrame {
	batch := make([]scannedFrame, segment.ScanBatchSize)
	var group sync.WaitGroup
	defer group.Wait()
	for i := range batch {
		next := &batch[i]
		data, err := segment.ReadFrame(reader)
		next.err = err
		if err != nil {
			if !errors.Is(err, segment.ErrUnsupportedVersion) && !errors.Is(err, segment.ErrDamaged) {
				next.err = fmt.Errorf("%w: %w", segment.ErrDamaged, err)
			}
			return batch[:i+1]
		}
		next.encodedSize = len(data)
		group.Go(func() { next.frame, next.err = s.parseOwnFrame(data) })
	}
	return batch
}

// reopenFrame returns a builder that holds the certified blocks of frame.
func (s *Store) reopenFrame(frame *segment.Frame) (*segment.FrameBuilder, error) {
	if frame.IsGenesis() {
		return segment.NewGenesisBuilder(s.layout, s.genesis, frame.Entries)
	}
	blocks, err := frame.Blocks()
	if err != nil {
		return nil, err
	}
	builder := segment.NewFrameBuilder(s.layout, &frame.Parent, &frame.Frontier)
	return builder, builder.AppendBlocks(blocks[:frame.Certified.Header.Height-frame.Parent.Height], &frame.Certified.QC)
}
