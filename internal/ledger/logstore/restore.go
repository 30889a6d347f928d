package logstore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// Restore fetches the last segment of a missing gap, the damaged frames of a damaged
// one, or all frames of an evicted one. It trusts nothing from source: the frames must form the chain
// that leads to the stored block after them, and verifyQC must accept their
// QCs. On error the log does not change, and the caller may try another source.
// If a read of source failed, the next call for gap resumes after the frames received.
func (s *Store) Restore(ctx context.Context, gap Gap, source Source, verifyQC func(*certificate.CertifiedHeader) error) error {
	s.restoreMutex.Lock()
	defer s.restoreMutex.Unlock()
	gaps := s.Gaps()
	if gap.IsHeld {
		gaps = s.ListHeldGaps(0)
	}
	if !slices.ContainsFunc(gaps, gap.isSameAs) && (!gap.IsEvicted || !s.isEvictedAt(gap.FirstHeight)) {
		return nil // another call has restored it
	}
	return s.restoreGap(ctx, gap, segment.Hash{}, source, verifyQC)
}

// RestoreBefore is RestoreUpTo for the segment before successor, a frame that the caller has authenticated.
func (s *Store) RestoreBefore(ctx context.Context, successor *segment.Frame, source Source, verifyQC segment.VerifyQCFunc) error {
	if !s.layout.IsFirstOfSegment(successor) {
		return fmt.Errorf("height %d does not start a segment", successor.FirstHeight())
	}
	return s.RestoreUpTo(ctx, &successor.Parent, source, verifyQC)
}

// RestoreUpTo is Restore for the segment that ends with last, a header in a missing gap, which it may
// divide in two. The caller has authenticated last, and that it ends a segment.
func (s *Store) RestoreUpTo(ctx context.Context, last *certificate.Header, source Source, verifyQC segment.VerifyQCFunc) error {
	s.restoreMutex.Lock()
	defer s.restoreMutex.Unlock()
	for _, gap := range slices.Concat(s.Gaps(), s.ListHeldGaps(0)) {
		if gap.IsMissing() && gap.FirstHeight <= last.Height && last.Height <= gap.LastHeight {
			gap.LastHeight = last.Height
			return s.restoreGap(ctx, gap, last.Hash(), source, verifyQC)
		}
	}
	return fmt.Errorf("height %d is not within a gap", last.Height)
}

// GetResumeHeight returns the height at which the next Restore of gap resumes, or 0 if it starts anew.
// The store keeps one interrupted restoration, which that of another gap discards.
func (s *Store) GetResumeHeight(gap Gap) uint64 {
	s.restoreMutex.Lock()
	defer s.restoreMutex.Unlock()
	if s.interrupted == nil || !s.interrupted.gap.isSameAs(gap) {
		return 0
	}
	return s.interrupted.NextHeight
}

// restoreGap takes the hash of the last header of gap, or zero if the store must authenticate that.
func (s *Store) restoreGap(ctx context.Context, gap Gap, lastHash segment.Hash, source Source, verifyQC segment.VerifyQCFunc) error {
	isResumed := s.interrupted != nil && s.interrupted.gap.isSameAs(gap)
	err := s.runRestoration(ctx, gap, lastHash, source, verifyQC)
	if err != nil && isResumed && s.interrupted == nil {
		// The discarded frames of an earlier source may have been the wrong ones.
		return s.runRestoration(ctx, gap, lastHash, source, verifyQC)
	}
	return err
}

func (s *Store) runRestoration(ctx context.Context, gap Gap, lastHash segment.Hash, source Source, verifyQC segment.VerifyQCFunc) error {
	job, err := s.openRestoration(gap)
	if err != nil {
		return err
	}
	job.cursor, job.source, job.verifyQC, job.canResume = s.newCursor(ctx), source, verifyQC, false
	job.successor, job.lastHash = nil, lastHash
	if job.lastHash == (segment.Hash{}) {
		job.lastHash = job.readLastHash()
	}
	if job.lastHash == (segment.Hash{}) {
		err = job.fetchEvictedSuccessor(gap.LastHeight + 1)
	}
	switch {
	case err != nil:
		job.canResume = true
	case gap.IsMissing():
		err = job.backfillSegment(gap)
	default:
		err = job.repairSegment(gap.FirstHeight)
	}
	if job.close(); job.writer == nil {
		return err
	}
	if err = errors.Join(err, job.writer.File.Close()); job.canResume && job.Last != nil {
		s.interrupted = job
		return err
	}
	return errors.Join(err, s.removeIfPresent(s.getPath(RestoreName)))
}

// isSameAs ignores the end of a damaged segment, which may grow.
func (g Gap) isSameAs(other Gap) bool {
	return g == other || !g.IsMissing() && !other.IsMissing() && g.FirstHeight == other.FirstHeight
}

// openRestoration resumes the interrupted restoration of gap, or starts one.
func (s *Store) openRestoration(gap Gap) (job *restoration, err error) {
	job, s.interrupted = s.interrupted, nil
	if job != nil && job.gap.isSameAs(gap) {
		job.writer.File, err = s.fileSystem.OpenFile(s.getPath(RestoreName), os.O_RDWR)
		return job, err
	}
	job = &restoration{gap: gap, FrameSequence: segment.FrameSequence{Layout: s.layout, NextHeight: gap.FirstHeight}}
	job.writer, err = segment.CreateWriter(s.fileSystem, s.getPath(RestoreName))
	return job, err
}

// restoration writes a replacement segment to a temporary file.
type restoration struct {
	*cursor
	segment.FrameSequence
	gap      Gap
	source   Source
	verifyQC func(*certificate.CertifiedHeader) error
	// successor is the authentic frame after gap, or nil if the store holds it.
	successor *segment.Frame
	// LastHash is that of the last header of gap according to the caller or the local index, or zero.
	lastHash segment.Hash
	// writer is nil once the store owns it.
	writer *segment.Writer
	// fetched is reused for every frame from source.
	fetched       segment.Frame
	unsyncedBytes int
	// canResume means that the source failed, and no verification.
	canResume bool
	// seals wait for authenticateFrames: retired keys can sign a seal that is not in the log.
	seals []*certificate.CertifiedHeader
}

// recordSourceFailure keeps the frames so far for the next source, and returns err.
func (r *restoration) recordSourceFailure(err error) error {
	r.canResume = true
	return err
}

// readLastHash returns the hash of the last header of a sealed segment under repair, or zero if its index is unusable.
// With it the repair needs no next segment, which the source may have evicted to an archive that is lost.
func (r *restoration) readLastHash() segment.Hash {
	sealedSegment, isSealed := r.store.view.Load().findSealed(segment.NewHeightTarget(r.gap.FirstHeight))
	if !isSealed {
		return segment.Hash{}
	}
	location, err := r.locateFrame(segment.NewHeightTarget(sealedSegment.End.BlockCount - 1))
	if err != nil {
		return segment.Hash{}
	}
	return location.LastHash
}

// fetchEvictedSuccessor sets r.successor if an evicted segment starts at height. The local
// index authenticates the source's frame, so the archive is needed only if the source lacks it.
func (r *restoration) fetchEvictedSuccessor(height uint64) error {
	block := segment.NewHeightTarget(height)
	if next, _ := r.store.view.Load().findSealed(block); !next.IsEvicted || next.Start.BlockCount != height {
		return nil
	}
	location, err := r.locateFrame(block)
	if err != nil {
		return err
	}
	data, sourceErr := fetchFrame(r.ctx, r.source, height)
	if sourceErr == nil {
		sourceErr = verifyExpectedFrame(data, location.FrameRecord, r.verifyQC)
	}
	if sourceErr == nil {
		r.successor, err = segment.ParseFrame(data)
	} else {
		r.successor, err = r.loadFrame(block)
		if err != nil {
			return fmt.Errorf("fetch the evicted frame at height %d: %w", height, errors.Join(sourceErr, err))
		}
	}
	return err
}

func (r *restoration) backfillSegment(gap Gap) (err error) {
	if r.Last == nil {
		r.NextHeight, err = r.source.FindSegment(r.ctx, gap.LastHeight)
		if err != nil {
			return err
		}
		if r.NextHeight < gap.FirstHeight || r.NextHeight > gap.LastHeight {
			return fmt.Errorf("the source gives a segment at height %d, outside the gap [%d, %d]", r.NextHeight, gap.FirstHeight, gap.LastHeight)
		}
		r.writer.Index.Fingerprints = make([]uint32, 0, 1<<r.store.layout.SegmentBits)
	}
	firstHeight := r.NextHeight
	for frame, err := range verifyFetchedFrames(r.source.ReadFrames(r.ctx, firstHeight, gap.LastHeight), r.verifyQC) {
		if err != nil {
			return r.recordSourceFailure(err)
		}
		if frame.err != nil {
			return frame.err
		}
		if err := r.addFrame(&frame.Frame, frame.data); err != nil {
			return err
		}
		if r.NextHeight > gap.LastHeight {
			break
		}
	}
	if r.NextHeight != gap.LastHeight+1 {
		r.canResume = r.NextHeight == firstHeight
		return fmt.Errorf("the source's frames end before height %d, expected %d", r.NextHeight, gap.LastHeight+1)
	}
	if err := r.authenticateFrames(); err != nil {
		return err
	}
	return r.installSealed()
}

// repairSegment copies the intact frames of a segment and fetches the others. The
// active segment may grow or be sealed meanwhile.
func (r *restoration) repairSegment(firstHeight uint64) error {
	if err := r.probeSource(firstHeight); err != nil {
		return r.recordSourceFailure(err)
	}
	sources := repairSources{skipsArchive: r.gap.IsEvicted} // the caller chooses and paces the source
	defer sources.stream.close()
	for {
		current := r.store.view.Load()
		segment, found := current.findWritten(segment.NewHeightTarget(firstHeight))
		if !found {
			return nil // AppendAfterGap has discarded it
		}
		for r.NextHeight < segment.End.BlockCount {
			if err := r.addLocalOrFetched(&sources, segment); err != nil {
				return err
			}
		}
		if r.writer.Index.SegmentRange != segment {
			return fmt.Errorf("the source's frames give %s, expected %s", r.writer.Index.FileName(), segment.FileName())
		}
		if err := r.authenticateFrames(); err != nil {
			return err
		}
		if segment != current.active.SegmentRange {
			return r.installSealed()
		}
		if err := r.installActive(); err != nil || r.writer == nil {
			return err
		}
	}
}

// probeSource asks for a frame that the repair of an evicted segment lacks. Without
// it, every attempt with a source that lacks the frame too would download the others.
func (r *restoration) probeSource(firstHeight uint64) error {
	known := r.store.getDamage(firstHeight)
	if !known.isInArchive {
		return nil
	}
	height, hasStalled := r.store.stalledHeights[firstHeight]
	if isResumed := r.Last != nil; isResumed || !hasStalled {
		height = known.height
	}
	_, err := fetchFrame(r.ctx, r.source, height)
	if err == nil {
		delete(r.store.stalledHeights, firstHeight)
	}
	return err
}

// repairSources is the state of one attempt to repair a segment.
type repairSources struct {
	stream frameStream
	// skipsArchive is set once the archive has failed. The next attempt asks it again.
	skipsArchive bool
	// holeOffset follows the last frame that was read from within a hole.
	holeOffset int64
}

func (r *restoration) addLocalOrFetched(sources *repairSources, segmentRange segment.SegmentRange) error {
	if err := r.ctx.Err(); err != nil {
		return r.recordSourceFailure(err)
	}
	if location, err := r.locateFrame(segment.NewHeightTarget(r.NextHeight)); err == nil && !sources.skipsArchive {
		frame, data, err := r.readParsed(location)
		if err == nil && frame.VerifyChain() == nil {
			return r.addFrame(frame, data)
		}
		// The read error that made Open record a hole may have been transient.
		sources.skipsArchive = r.isEvicted
		if !r.isEvicted {
			offset := max(location.Offset, sources.holeOffset)
			if frame, data := r.store.readFrameAt(r.segment.Data, offset); frame != nil && frame.FirstHeight() == r.NextHeight && location.CanHold(frame) {
				sources.holeOffset = offset + int64(len(data))
				return r.addFrame(frame, data)
			}
		}
	}
	data, err := sources.stream.readFrame(r.ctx, r.source, r.NextHeight, segmentRange.End.BlockCount-1)
	if err != nil {
		r.store.stalledHeights[segmentRange.Start.BlockCount] = r.NextHeight
		return r.recordSourceFailure(err)
	}
	err = r.addFetched(data)
	sources.stream.nextHeight = r.NextHeight
	return err
}

func (r *restoration) addFetched(data []byte) error {
	frame := &r.fetched
	if err := frame.Parse(data); err != nil {
		return err
	}
	if err := segment.VerifyFetchedFrame(frame, r.verifyQC); err != nil {
		return err
	}
	return r.addFrame(frame, data)
}

func (r *restoration) addFrame(frame *segment.Frame, data []byte) error {
	if err := r.AddNext(frame, len(data)); err != nil {
		return err
	}
	r.collectSeal(frame)
	if err := r.writer.Add(frame, data); err != nil {
		return err
	}
	r.unsyncedBytes += len(data)
	if r.unsyncedBytes < segment.MaxUnsyncedBytes {
		return nil
	}
	r.unsyncedBytes = 0
	return r.writer.File.Sync()
}

func (r *restoration) collectSeal(frame *segment.Frame) {
	if frame.Last.Sealed && !frame.IsGenesis() {
		r.seals = append(r.seals, frame.Certified)
	}
}

// checkLastFrame checks the last written frame against the local index or the frame after it.
func (r *restoration) checkLastFrame() error {
	if r.Last.Last.Hash() == r.lastHash {
		return nil
	}
	successor := r.successor
	if successor == nil {
		var err error
		if successor, err = r.loadFrame(segment.NewHeightTarget(r.NextHeight)); err != nil {
			return fmt.Errorf("restore the segment after height %d first: %w", r.Last.Last.Height, err)
		}
	}
	if successor.Parent != r.Last.Last {
		return fmt.Errorf("%w: the source's block at height %d is not in this log", segment.ErrDamaged, r.Last.Last.Height)
	}
	return nil
}

// authenticateFrames calls checkLastFrame, and then stores the seals among the written frames that are missing.
func (r *restoration) authenticateFrames() error {
	if err := r.checkLastFrame(); err != nil {
		return err
	}
	for _, seal := range r.seals {
		if _, err := r.store.readSealFile(seal.Header.Epoch); err != nil {
			if err := r.store.PutSeal(*seal); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *restoration) installSealed() error {
	if err := r.writer.Seal(); err != nil {
		return err
	}
	store, segment := r.store, SealedSegment{SegmentRange: r.writer.Index.SegmentRange}
	err := store.runWrite(func() error {
		if err := store.renameFile(store.getPath(RestoreName), store.getPath(segmentsDirectory, segment.FileName()), func(v *view) {
			v.putSealed(segment)
			store.clearDamage(segment.SegmentRange)
		}); err != nil {
			return err
		}
		segment.IsEvicted = true
		return store.removeIfPresent(store.getPath(segmentsDirectory, segment.getLocalName()))
	})
	if err != nil {
		return err
	}
	return store.removePartials(segment.SegmentRange)
}

// installActive replaces the active segment, unless that has changed since it was copied.
func (r *restoration) installActive() error {
	if err := r.writer.File.Sync(); err != nil {
		return err
	}
	store := r.store
	return store.runWrite(func() error {
		if store.writer.Index.SegmentRange != r.writer.Index.SegmentRange {
			return nil
		}
		replaced := store.writer
		store.writer, r.writer = r.writer, nil
		return errors.Join(replaced.File.Close(), store.renameFile(store.getPath(RestoreName), store.getPath(activeName), func(v *view) {
			v.active = store.writer.Index
			store.clearDamage(v.active.SegmentRange)
		}))
	})
}
