package logstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// ArchivedCopy is an untrusted copy of a sealed segment's file, and what its verification needs.
type ArchivedCopy struct {
	Source Source
	// Version changes whenever the copy is replaced. It must be read before the copy's contents.
	Version string
	// ReadIndex returns the bytes of the file from offset on, at most maxSize of them.
	ReadIndex func(ctx context.Context, segment segment.SegmentRange, offset, maxSize int64) ([]byte, error)
	VerifyQC  segment.VerifyQCFunc
	Throttle  Throttle
}

// checkedCopy is the result of reading an ArchivedCopy.
type checkedCopy struct {
	verifiedCopy
	// index has the valid frames, and encodedIndex is its sealed form.
	index        segment.MemoryIndex
	encodedIndex []byte
}

// VerifyCopy downloads the copy of a sealed segment, evicted or not. It checks each frame as
// Restore does and against the local index, and the copy's index against its frames. With an
// error, it returns a height at which the copy is unusable. Otherwise it records archived.Version,
// and gives the index of an evicted segment the offsets of the copy, whose QCs may have other sizes.
func (s *Store) VerifyCopy(ctx context.Context, segment segment.SegmentRange, archived ArchivedCopy) (height uint64, err error) {
	checked, hasOtherOffsets, err := s.checkSealedCopy(ctx, segment, archived)
	if err != nil && checked.index.End != segment.End {
		return max(checked.index.End.BlockCount, segment.Start.BlockCount), err
	}
	if err == nil && hasOtherOffsets {
		s.replaceEvictedIndex(segment, checked.encodedIndex)
	}
	if err == nil {
		s.storeVerifiedCopy(segment, checked.verifiedCopy)
	}
	return segment.Start.BlockCount, err
}

// replaceEvictedIndex only logs a failed write, since wrong offsets merely cost requests.
func (s *Store) replaceEvictedIndex(segmentRange segment.SegmentRange, encodedIndex []byte) {
	s.restoreMutex.Lock()
	defer s.restoreMutex.Unlock()
	if !s.isEvictedAt(segmentRange.Start.BlockCount) {
		return
	}
	if err := disk.WriteFileInParts(s.fileSystem, s.getIndexPath(segmentRange), encodedIndex, segment.MaxUnsyncedBytes); err != nil {
		s.logger.Warn("cannot store the offsets of an archive object", "name", segmentRange.FileName(), "error", err)
	}
}

// checkSealedCopy is checkCopy against the local index.
func (s *Store) checkSealedCopy(ctx context.Context, segmentRange segment.SegmentRange, archived ArchivedCopy) (checked *checkedCopy, hasOtherOffsets bool, err error) {
	reader := s.newCursor(ctx)
	defer reader.close()
	checked, err = s.checkCopy(ctx, segmentRange, archived, func(frame *fetchedFrame, height uint64) error {
		location, err := reader.locateFrame(segment.NewHeightTarget(height))
		if err != nil {
			return err
		}
		hasOtherOffsets = hasOtherOffsets || location.EndOffset-location.Offset != int64(len(frame.data))
		return segment.CheckFrameRecord(&frame.Frame, location.FrameRecord)
	})
	return checked, hasOtherOffsets, err
}

// checkCopy verifies that the copy is a whole segment with its index. checkFrame gets each frame and the height at which
// it must start, and must authenticate the last. The result is never nil.
func (s *Store) checkCopy(ctx context.Context, segmentRange segment.SegmentRange, archived ArchivedCopy, checkFrame func(*fetchedFrame, uint64) error) (*checkedCopy, error) {
	checked, digest := new(checkedCopy), sha256.New()
	sequence := segment.FrameSequence{Layout: s.layout, NextHeight: segmentRange.Start.BlockCount}
	for frame, err := range verifyFetchedFrames(archived.Source.ReadFrames(ctx, sequence.NextHeight, segmentRange.End.BlockCount-1), archived.VerifyQC) {
		if err == nil {
			err = frame.err
		}
		if err == nil {
			err = checkFrame(frame, sequence.NextHeight)
		}
		if err == nil {
			err = sequence.AddNext(&frame.Frame, len(frame.data))
		}
		if err != nil {
			return checked, err
		}
		checked.index.Add(&frame.Frame, len(frame.data))
		digest.Write(frame.data)
		if sequence.NextHeight >= segmentRange.End.BlockCount {
			break
		}
		if err := archived.Throttle(ctx, len(frame.data)); err != nil {
			return checked, err
		}
	}
	if checked.index.SegmentRange != segmentRange {
		return checked, cmp.Or(ctx.Err(), fmt.Errorf("%w: the frames of the copy end before height %d, and give another name", segment.ErrDamaged, sequence.NextHeight))
	}
	checked.encodedIndex = checked.index.Encode()
	actual, err := archived.ReadIndex(ctx, segmentRange, checked.index.GetDataSize(), int64(len(checked.encodedIndex))+1)
	// An index of the first release has no records of citations.
	if err == nil && !bytes.Equal(actual, checked.encodedIndex) && !bytes.Equal(actual, checked.index.EncodeWithRecords(nil)) {
		err = fmt.Errorf("%w: the index of the copy does not match its frames", segment.ErrDamaged)
	}
	digest.Write(actual)
	checked.verifiedCopy = verifiedCopy{archived.Version, segment.Hash(digest.Sum(nil))}
	return checked, cmp.Or(err, archived.Throttle(ctx, len(actual)))
}
