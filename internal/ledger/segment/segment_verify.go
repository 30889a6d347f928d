package segment

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync"
	"syscall"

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

// FrameScan is the state after the valid frames at the start of a file.
type FrameScan struct {
	Layout Layout
	Index  MemoryIndex
	digest hash.Hash
	Parent certificate.Header
	// Last is the last frame, or nil.
	Last *Frame
	// Uncertified ends with Last.
	Uncertified UncertifiedRun
}

// NewFrameScan returns a scan that has no frame yet. The zero layout means DefaultLayout.
func NewFrameScan(layout Layout) FrameScan {
	return FrameScan{Layout: cmp.Or(layout, DefaultLayout), digest: sha256.New()}
}

// Add extends the index and the digest with frame.
func (s *FrameScan) Add(frame CopiedFrame) {
	if s.Last == nil {
		s.Parent = frame.Parent
	}
	s.Last = frame.Frame
	s.Uncertified.extend(frame.Frame, len(frame.Encoded))
	s.Index.Add(frame.Frame, len(frame.Encoded))
	s.digest.Write(frame.Encoded)
}

// ReadFrames adds the frames of reader up to endHeight, and stops with the first error. It may read further.
func (s *FrameScan) ReadFrames(reader io.Reader, endHeight uint64, verifyQC VerifyQCFunc) error {
	var batch []verifiedFrame
	for batchSize := 1; s.Index.End.BlockCount < endHeight; batch = batch[1:] {
		if len(batch) == 0 {
			batch = readVerifiedFrames(reader, batchSize, verifyQC)
			batchSize = min(2*batchSize, ScanBatchSize)
		}
		next := &batch[0]
		if next.err != nil {
			return next.err
		}
		uncertified := s.Uncertified
		if err := errors.Join(s.Layout.CheckBoundaries(s.Last, next.Frame), uncertified.AddFrame(next.Frame, len(next.Encoded))); err != nil {
			return err
		}
		s.Add(next.CopiedFrame)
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

// Finish returns the encoded index, and the description of the file that it completes.
func (s *FrameScan) Finish() (encodedIndex []byte, segment SegmentFile) {
	encodedIndex = s.Index.Encode()
	s.digest.Write(encodedIndex)
	return encodedIndex, SegmentFile{s.Index.SegmentRange, s.Parent, s.Last.Last, Hash(s.digest.Sum(nil))}
}

// CheckReadable returns an error if stopReason, which ended a scan of a copy's
// active file, is a failed read. That may be transient, so the file must stay as it is.
func CheckReadable(stopReason error) error {
	if _, isErrno := errors.AsType[syscall.Errno](stopReason); isErrno {
		return fmt.Errorf("%w; if that persists, move the file away", stopReason)
	}
	return nil
}

// ReadValidFrames adds the frames of file up to endHeight or the first invalid one.
func (s *FrameScan) ReadValidFrames(file disk.File, endHeight uint64, verifyQC VerifyQCFunc) error {
	reader, err := NewFileReader(file)
	if err != nil {
		return err
	}
	return CheckReadable(s.ReadFrames(reader, endHeight, verifyQC))
}

// ScanBatchSize frames of the active segment are parsed at a time.
const ScanBatchSize = 32
