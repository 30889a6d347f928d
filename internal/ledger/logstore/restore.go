package logstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// maxUncertifiedBytes bounds the frames that Restore writes after the last
// one with a valid QC, so that a Byzantine source cannot fill the disk.
const maxUncertifiedBytes = 4 * MaxFrameSize

// Restore fetches the last segment of a missing gap, or the damaged frames of
// a damaged one. It trusts nothing from source: the frames must form the chain
// that leads to the stored block after them, and verifyQC must accept their
// QCs. On error nothing changes, and the caller may try another source.
func (s *Store) Restore(ctx context.Context, gap Gap, source Source, verifyQC func(*certificate.CertifiedHeader) error) (err error) {
	s.restoreMutex.Lock()
	defer s.restoreMutex.Unlock()
	if !slices.ContainsFunc(s.Gaps(), func(current Gap) bool {
		return current == gap || current.IsDamaged && gap.IsDamaged && current.FirstHeight == gap.FirstHeight
	}) {
		return nil // another call has restored it
	}
	writer, err := createSegment(s.fileSystem, s.getPath(restoreName))
	if err != nil {
		return err
	}
	job := &restoration{cursor: s.newCursor(ctx), source: source, verifyQC: verifyQC, writer: writer}
	defer func() {
		job.close()
		if job.writer != nil {
			err = errors.Join(err, job.writer.file.Close(), s.removeIfPresent(s.getPath(restoreName)))
		}
	}()
	if gap.IsDamaged {
		return job.repairSegment(gap.FirstHeight)
	}
	return job.backfillSegment(gap)
}

// restoration writes a replacement segment to a temporary file.
type restoration struct {
	*cursor
	source   Source
	verifyQC func(*certificate.CertifiedHeader) error
	// writer is nil once the store owns it.
	writer     *segmentWriter
	nextHeight uint64
	// fetched is reused for every frame from source.
	fetched Frame
	// last has what Layout.checkBoundaries needs of the previous frame.
	last             *Frame
	uncertifiedBytes int
	unsyncedBytes    int
	// seals wait for authenticateFrames: retired keys can sign a seal that is not in the log.
	seals []*certificate.CertifiedHeader
}

func (r *restoration) backfillSegment(gap Gap) (err error) {
	if r.nextHeight, err = r.source.FindSegment(r.ctx, gap.LastHeight); err != nil {
		return err
	}
	if r.nextHeight < gap.FirstHeight || r.nextHeight > gap.LastHeight {
		return fmt.Errorf("the source gives a segment at height %d, outside the gap [%d, %d]", r.nextHeight, gap.FirstHeight, gap.LastHeight)
	}
	r.writer.index.fingerprints = make([]uint32, 0, 1<<r.store.layout.SegmentBits)
	for data, err := range r.source.ReadFrames(r.ctx, r.nextHeight, gap.LastHeight) {
		if err == nil {
			err = r.addFetched(data)
		}
		if err != nil {
			return err
		}
		if r.nextHeight > gap.LastHeight {
			break
		}
	}
	if r.nextHeight != gap.LastHeight+1 {
		return fmt.Errorf("the source's frames end before height %d, expected %d", r.nextHeight, gap.LastHeight+1)
	}
	if err := r.authenticateFrames(); err != nil {
		return err
	}
	return r.installSealed()
}

// repairSegment copies the intact frames of a segment and fetches the others. The
// active segment may grow or be sealed meanwhile.
func (r *restoration) repairSegment(firstHeight uint64) error {
	// Without this probe, every attempt with a source that lacks the frame too would download the others.
	if known := r.store.getDamage(firstHeight); known.isInArchive {
		if _, err := fetchFrame(r.ctx, r.source, known.height); err != nil {
			return err
		}
	}
	r.nextHeight = firstHeight
	for {
		current := r.store.view.Load()
		segment, found := current.findWritten(newHeightTarget(firstHeight))
		if !found {
			return nil // AppendAfterGap has discarded it
		}
		for r.nextHeight < segment.End.BlockCount {
			if err := r.addLocalOrFetched(); err != nil {
				return err
			}
		}
		if r.writer.index.SegmentRange != segment {
			return fmt.Errorf("the source's frames give %s, expected %s", r.writer.index.FileName(), segment.FileName())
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

func (r *restoration) addLocalOrFetched() error {
	if err := r.ctx.Err(); err != nil {
		return err
	}
	if location, err := r.locateFrame(newHeightTarget(r.nextHeight)); err == nil {
		if frame, data, err := r.readParsed(location); err == nil && frame.VerifyChain() == nil {
			if r.isEvicted {
				return r.addFetched(data)
			}
			return r.addFrame(frame, data)
		}
	}
	data, err := fetchFrame(r.ctx, r.source, r.nextHeight)
	if err != nil {
		return err
	}
	return r.addFetched(data)
}

func (r *restoration) addFetched(data []byte) error {
	frame := &r.fetched
	if err := frame.Parse(data); err != nil {
		return err
	}
	if err := frame.VerifyChain(); err != nil {
		return err
	}
	if frame.Certified != nil {
		if err := r.verifyQC(frame.Certified); err != nil {
			return fmt.Errorf("QC at height %d: %w", frame.Certified.Header.Height, err)
		}
	}
	return r.addFrame(frame, data)
}

func (r *restoration) addFrame(frame *Frame, data []byte) error {
	if frame.FirstHeight() != r.nextHeight {
		return fmt.Errorf("%w: frame starts at height %d, expected %d", ErrDamaged, frame.FirstHeight(), r.nextHeight)
	}
	if frame.Certified != nil {
		r.uncertifiedBytes = 0
	}
	if r.uncertifiedBytes += len(data); r.uncertifiedBytes > maxUncertifiedBytes {
		return fmt.Errorf("%w: no QC in the %d bytes up to height %d", ErrDamaged, r.uncertifiedBytes, frame.Last.Height)
	}
	if err := errors.Join(r.store.layout.checkBoundaries(r.last, frame), frame.buildIndex()); err != nil {
		return err
	}
	r.last, r.nextHeight = &Frame{Last: frame.Last, entryBytes: frame.entryBytes}, frame.End().BlockCount
	if frame.Last.Sealed && !frame.isGenesis() {
		r.seals = append(r.seals, frame.Certified)
	}
	if err := r.writer.add(frame, data); err != nil {
		return err
	}
	if r.unsyncedBytes += len(data); r.unsyncedBytes < maxUnsyncedBytes {
		return nil
	}
	r.unsyncedBytes = 0
	return r.writer.file.Sync()
}

// authenticateFrames checks the written frames against the stored frame after them,
// and then stores the seals among them that are missing.
func (r *restoration) authenticateFrames() error {
	successor, err := r.loadFrame(newHeightTarget(r.nextHeight))
	if err != nil {
		return fmt.Errorf("restore the segment after height %d first: %w", r.last.Last.Height, err)
	}
	if successor.Parent != r.last.Last {
		return fmt.Errorf("%w: the source's block at height %d is not in this log", ErrDamaged, r.last.Last.Height)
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
	if err := r.writer.seal(); err != nil {
		return err
	}
	store, segment := r.store, SealedSegment{SegmentRange: r.writer.index.SegmentRange}
	return store.runWrite(func() error {
		if err := store.renameFile(store.getPath(restoreName), store.getPath(segmentsDirectory, segment.FileName()), func(v *view) {
			v.putSealed(segment)
			store.clearDamage(segment.SegmentRange)
		}); err != nil {
			return err
		}
		segment.IsEvicted = true
		return store.removeIfPresent(store.getPath(segmentsDirectory, segment.getLocalName()))
	})
}

// installActive replaces the active segment, unless that has changed since it was copied.
func (r *restoration) installActive() error {
	if err := r.writer.file.Sync(); err != nil {
		return err
	}
	store := r.store
	return store.runWrite(func() error {
		if store.writer.index.SegmentRange != r.writer.index.SegmentRange {
			return nil
		}
		replaced := store.writer
		store.writer, r.writer = r.writer, nil
		return errors.Join(replaced.file.Close(), store.renameFile(store.getPath(restoreName), store.getPath(activeName), func(v *view) {
			v.active = store.writer.index
			store.clearDamage(v.active.SegmentRange)
		}))
	})
}
