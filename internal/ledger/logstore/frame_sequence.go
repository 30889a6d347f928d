package logstore

import (
	"errors"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// maxUncertifiedBytes bounds the memory, encoded and decoded, of consecutive frames without a
	// QC in a segment from another machine. A Byzantine source therefore cannot fill the disk. Auditors
	// and catch-up buffer 128 MiB, which holds two such runs that meet at the end of a segment.
	maxUncertifiedBytes = 48 << 20
	// decodedBlockSize approximates a decoded block without its entries.
	decodedBlockSize = 256
)

// verifyFetchedFrame recomputes the hashes of a parsed frame from another machine, and verifies its QC.
func verifyFetchedFrame(frame *Frame, verifyQC VerifyQCFunc) error {
	if err := frame.VerifyChain(); err != nil || frame.Certified == nil {
		return err
	}
	err := verifyQC(frame.Certified)
	if err == nil || errors.Is(err, certificate.ErrUnknownMembership) {
		return err
	}
	return fmt.Errorf("%w: QC at height %d: %w", ErrDamaged, frame.Certified.Header.Height, err)
}

// uncertifiedRun measures the frames since the last one with a QC.
type uncertifiedRun struct{ byteCount int }

func (r *uncertifiedRun) addFrame(frame *Frame, encodedSize int) error {
	r.byteCount += encodedSize + frame.entryBytes + decodedBlockSize*len(frame.blocks)
	if frame.hasTip() {
		r.byteCount = 0
	}
	if r.byteCount > maxUncertifiedBytes {
		return fmt.Errorf("%w: no QC in the %d bytes up to height %d", ErrDamaged, r.byteCount, frame.Last.Height)
	}
	return nil
}

// frameSequence checks that frames form the start of a segment that every reader accepts.
type frameSequence struct {
	layout     Layout
	nextHeight uint64
	// last has what Layout.checkBoundaries needs of the previous frame.
	last        *Frame
	uncertified uncertifiedRun
}

// addNext also prepares frame for a memoryIndex.
func (s *frameSequence) addNext(frame *Frame, encodedSize int) error {
	if frame.FirstHeight() != s.nextHeight {
		return fmt.Errorf("%w: frame starts at height %d, expected %d", ErrDamaged, frame.FirstHeight(), s.nextHeight)
	}
	if err := errors.Join(s.uncertified.addFrame(frame, encodedSize), s.layout.checkBoundaries(s.last, frame), frame.buildIndex()); err != nil {
		return err
	}
	s.last, s.nextHeight = &Frame{Last: frame.Last, entryBytes: frame.entryBytes}, frame.End().BlockCount
	return nil
}
