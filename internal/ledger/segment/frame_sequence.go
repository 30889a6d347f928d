package segment

import (
	"errors"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// MaxUncertifiedBytes bounds the decoded size of consecutive frames without a QC in a segment from another
	// machine, so that a Byzantine source cannot fill the disk. It must cover what a member appends under one QC
	// after a restart: a backlog of 48 MiB, and the 32 blocks of 2 MiB whose commit took it past that limit.
	MaxUncertifiedBytes = 112 << 20
	// decodedBlockSize approximates a decoded block without its entries.
	decodedBlockSize = 256
)

// VerifyFetchedFrame recomputes the hashes of a parsed frame from another machine, and verifies its QC.
func VerifyFetchedFrame(frame *Frame, verifyQC VerifyQCFunc) error {
	if err := frame.VerifyChain(); err != nil || frame.Certified == nil {
		return err
	}
	err := verifyQC(frame.Certified)
	if err == nil || errors.Is(err, certificate.ErrUnknownMembership) {
		return err
	}
	return fmt.Errorf("%w: QC at height %d: %w", ErrDamaged, frame.Certified.Header.Height, err)
}

// UncertifiedRun measures the frames since the last one with a QC.
type UncertifiedRun struct{ byteCount int }

// AddFrame extends or ends the run, and fails once it exceeds MaxUncertifiedBytes.
func (r *UncertifiedRun) AddFrame(frame *Frame, encodedSize int) error {
	r.extend(frame, encodedSize)
	if r.byteCount > MaxUncertifiedBytes {
		return fmt.Errorf("%w: no QC in the %d bytes up to height %d", ErrDamaged, r.byteCount, frame.Last.Height)
	}
	return nil
}

// extend counts encodedSize only if it is over twice the decoded size, as that of a padded frame is.
func (r *UncertifiedRun) extend(frame *Frame, encodedSize int) {
	r.byteCount += max(frame.entryBytes+decodedBlockSize*len(frame.blocks), encodedSize/2)
	if frame.HasTip() {
		r.byteCount = 0
	}
}

// FrameSequence checks that frames form the start of a segment that every reader accepts.
type FrameSequence struct {
	Layout     Layout
	NextHeight uint64
	// Last has what Layout.CheckBoundaries needs of the previous frame.
	Last        *Frame
	uncertified UncertifiedRun
}

// AddNext also prepares frame for a MemoryIndex.
func (s *FrameSequence) AddNext(frame *Frame, encodedSize int) error {
	if frame.FirstHeight() != s.NextHeight {
		return fmt.Errorf("%w: frame starts at height %d, expected %d", ErrDamaged, frame.FirstHeight(), s.NextHeight)
	}
	if err := errors.Join(s.uncertified.AddFrame(frame, encodedSize), s.Layout.CheckBoundaries(s.Last, frame), frame.BuildIndex()); err != nil {
		return err
	}
	s.Last, s.NextHeight = &Frame{Last: frame.Last, entryBytes: frame.entryBytes}, frame.End().BlockCount
	return nil
}

// VerifyQCFunc checks the signatures of a QC.
type VerifyQCFunc func(*certificate.CertifiedHeader) error
