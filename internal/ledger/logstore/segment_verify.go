package logstore

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
)

// SegmentFile describes a verified segment of a copy.
type SegmentFile struct {
	SegmentRange
	// Parent is the header before its first block, and Last that of its last.
	Parent, Last certificate.Header
	// Digest is the SHA-256 of the file.
	Digest Hash
}

// frameScan is the state after the valid frames at the start of a file.
type frameScan struct {
	layout Layout
	index  memoryIndex
	digest hash.Hash
	parent certificate.Header
	// last is the last frame, or nil.
	last *Frame
}

func newFrameScan(layout Layout) frameScan {
	return frameScan{layout: cmp.Or(layout, DefaultLayout), digest: sha256.New()}
}

func (s *frameScan) add(frame CopiedFrame) {
	if s.last == nil {
		s.parent = frame.Parent
	}
	s.last = frame.Frame
	s.index.add(frame.Frame, len(frame.encoded))
	s.digest.Write(frame.encoded)
}

// readFrames adds the frames of reader up to endHeight, and stops with the first error. It may read further.
func (s *frameScan) readFrames(reader io.Reader, endHeight uint64, verifyQC VerifyQCFunc) error {
	var uncertified uncertifiedRun
	var batch []verifiedFrame
	for batchSize := 1; s.index.End.BlockCount < endHeight; batch = batch[1:] {
		if len(batch) == 0 {
			batch = readVerifiedFrames(reader, batchSize, verifyQC)
			batchSize = min(2*batchSize, scanBatchSize)
		}
		next := &batch[0]
		if next.err != nil {
			return next.err
		}
		if err := errors.Join(s.layout.checkBoundaries(s.last, next.Frame), uncertified.addFrame(next.Frame, len(next.encoded))); err != nil {
			return err
		}
		s.add(next.CopiedFrame)
	}
	return nil
}

type verifiedFrame struct {
	CopiedFrame
	err error
}

// readVerifiedFrames reads at most maxCount frames, or about 8 MiB, and verifies them in parallel. A failed read ends the result.
func readVerifiedFrames(reader io.Reader, maxCount int, verifyQC VerifyQCFunc) []verifiedFrame {
	batch := make([]verifiedFrame, 0, maxCount)
	var group sync.WaitGroup
	defer group.Wait()
	for byteCount := 0; len(batch) < maxCount && byteCount < MaxFrameSize/4; {
		data, err := ReadFrame(reader)
		batch, byteCount = append(batch, verifiedFrame{err: err}), byteCount+len(data)
		if err != nil {
			break
		}
		next := &batch[len(batch)-1]
		group.Go(func() { next.CopiedFrame, next.err = verifyCopiedFrame(data, verifyQC) })
	}
	return batch
}

func verifyCopiedFrame(data []byte, verifyQC VerifyQCFunc) (CopiedFrame, error) {
	frame, err := ParseFrame(data)
	if err == nil {
		err = frame.VerifyChain()
	}
	if err != nil {
		return CopiedFrame{}, err
	}
	return NewCopiedFrame(frame, data, verifyQC)
}

// finish returns the encoded index, and the description of the file that it completes.
func (s *frameScan) finish() (encodedIndex []byte, segment SegmentFile) {
	encodedIndex = s.index.encode()
	s.digest.Write(encodedIndex)
	return encodedIndex, SegmentFile{s.index.SegmentRange, s.parent, s.last.Last, Hash(s.digest.Sum(nil))}
}

// VerifySegmentFile checks a segment of the copy in directory. It recomputes
// every hash and the index. Damage is a *CopyError.
func VerifySegmentFile(directory string, segment SegmentRange, layout Layout, verifyQC VerifyQCFunc) (SegmentFile, error) {
	path := filepath.Join(GetSegmentsPath(directory), segment.FileName())
	file, err := disk.OS{}.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return SegmentFile{}, err
	}
	defer file.Close() //nolint:errcheck // read-only
	reader, err := newFileReader(file)
	if err != nil {
		return SegmentFile{}, err
	}
	scan := newFrameScan(layout)
	if err := scan.readFrames(reader, segment.End.BlockCount, verifyQC); err != nil {
		return SegmentFile{}, &CopyError{max(scan.index.End.LogSize, segment.Start.LogSize), path, err}
	}
	expectedIndex, result := scan.finish()
	storedIndex, err := io.ReadAll(io.NewSectionReader(reader, scan.index.getDataSize(), int64(len(expectedIndex))+1))
	if err != nil || result.SegmentRange != segment || !bytes.Equal(storedIndex, expectedIndex) {
		return SegmentFile{}, &CopyError{segment.Start.LogSize, path, fmt.Errorf("%w: its index or its name does not match its frames", ErrDamaged)}
	}
	return result, nil
}
