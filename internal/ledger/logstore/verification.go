package logstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

const (
	verificationName  = "verification"
	verificationMagic = "BWLV"
)

// verificationProgress says that the pass with passID has read every local segment below NextHeight.
type verificationProgress struct{ passID, nextHeight uint64 }

type verificationState struct {
	mutex sync.Mutex
	// progress is nil until it has been loaded.
	progress *verificationProgress
	// stored is the last progress that has been loaded or written.
	stored verificationProgress
}

// VerifyLocal reads every local segment with a block up to endHeight from the disk, and not from the page cache. It returns nil only if
// those are intact, no block up to endHeight is missing, and no assigned segment among them is evicted. hasEvicted reports another that is.
//
// A later call with the same passID, also after a restart, resumes the pass. It does not read a segment again: damage has
// become a gap, and Restore verifies what it writes. So the caller repeats the call until the gaps are repaired.
func (s *Store) VerifyLocal(ctx context.Context, passID, endHeight uint64, throttle Throttle) (hasEvicted bool, err error) {
	s.verification.mutex.Lock()
	defer s.verification.mutex.Unlock()
	durableHeight, err := s.Sync()
	if err != nil {
		return false, err
	}
	if durableHeight < endHeight {
		return false, fmt.Errorf("height %d: %w", endHeight, ErrOutOfRange)
	}
	if s.verification.progress == nil || s.verification.progress.passID != passID {
		s.verification.progress = s.loadVerificationProgress(passID)
		s.verification.stored = *s.verification.progress
	}
	progress := s.verification.progress
	s.storeVerificationProgress(*progress) // for a gap that has appeared in the part that was read
	for _, segment := range s.ListSegments() {
		if segment.End.BlockCount <= progress.nextHeight || max(segment.Start.BlockCount, progress.nextHeight) > endHeight {
			continue
		}
		if !s.isEvictedAt(segment.Start.BlockCount) {
			if err := s.scrubSegment(ctx, segment.Start.BlockCount, throttle, true); err != nil && !IsMissing(err) {
				return false, err
			}
			s.storeVerificationProgress(verificationProgress{passID, segment.End.BlockCount})
		}
		progress.nextHeight = segment.End.BlockCount
	}
	return s.checkLocal(endHeight)
}

// checkLocal applies the conditions of VerifyLocal to what is known about the segments.
func (s *Store) checkLocal(endHeight uint64) (hasEvicted bool, err error) {
	// An eviction that has consulted an earlier assignment ends before this lock is granted.
	s.renameMutex.RLock()
	sealed := s.ListSealed()
	s.renameMutex.RUnlock()
	for _, sealedSegment := range sealed {
		if !sealedSegment.IsEvicted || sealedSegment.Start.BlockCount > endHeight {
			continue
		}
		if s.IsAssigned(sealedSegment.SegmentRange) {
			return false, fmt.Errorf("the assigned segment at height %d is not fetched yet: %w", sealedSegment.Start.BlockCount, segment.ErrUnavailable)
		}
		hasEvicted = true
	}
	for _, gap := range s.Gaps() {
		if gap.FirstHeight <= endHeight && !s.isEvictedAt(gap.FirstHeight) {
			return false, fmt.Errorf("heights [%d, %d] await repair: %w", gap.FirstHeight, gap.LastHeight, segment.ErrUnavailable)
		}
	}
	return hasEvicted, nil
}

// storeVerificationProgress stores no height beyond a local gap: the list of damage is only a hint, and an operator
// may copy any file into a gap before the next start. It only logs a failed write, which costs a repeated read.
func (s *Store) storeVerificationProgress(progress verificationProgress) {
	for _, gap := range s.Gaps() {
		if !s.isEvictedAt(gap.FirstHeight) {
			progress.nextHeight = min(progress.nextHeight, gap.FirstHeight)
		}
	}
	if progress == s.verification.stored {
		return
	}
	data := segment.EncodeRecord(verificationMagic, segment.RecordOverhead+2*8, func(builder *cryptobyte.Builder) {
		builder.AddUint64(progress.passID)
		builder.AddUint64(progress.nextHeight)
	})
	if err := disk.WriteFileAtomically(s.fileSystem, s.getPath(verificationName), data); err != nil {
		s.logger.Warn("cannot store the progress of the log's verification; a restart will repeat a part of it", "error", err)
		return
	}
	s.verification.stored = progress
}

// loadVerificationProgress returns the stored progress of passID, or the start of that pass.
func (s *Store) loadVerificationProgress(passID uint64) *verificationProgress {
	var stored verificationProgress
	data, err := disk.ReadFile(s.fileSystem, s.getPath(verificationName))
	if err == nil {
		err = segment.ParseRecord(verificationMagic, data, func(input *cryptobyte.String) bool {
			return input.ReadUint64(&stored.passID) && input.ReadUint64(&stored.nextHeight)
		})
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("cannot read the progress of the log's verification, which starts again", "error", err)
	}
	if err != nil || stored.passID != passID {
		return &verificationProgress{passID: passID}
	}
	return &stored
}
