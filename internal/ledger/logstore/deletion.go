package logstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// A deletion has two steps, and each commits by replacing one file. SetMinIndex ends the store's
// duty to hold earlier segments. DeleteExpired stores their Edge, and only then removes their files.
// A legal hold can arrive at any moment, so each removal first asks CanDelete. The store may hear of it late,
// so ConfirmDeletion separates the steps: no entry is removed that the store still served when the hold was committed.

const (
	logStartName  = "log-start"
	logStartMagic = "BWLR"
	// deletionStepCount bounds the segments by which the start moves at once. Readers
	// begin at the start, so they skip at most so many that an interrupted deletion has kept.
	deletionStepCount = 16
)

// ErrDeleted is ErrUnavailable for data that has been deleted after the council's retention.
var ErrDeleted = fmt.Errorf("the retention has ended: %w", segment.ErrUnavailable)

// logStart says which part of the log a store must hold. Only LowerStart moves its edge back.
type logStart struct {
	// minIndex is the first entry that must be kept. The segment that holds it is kept whole.
	minIndex uint64
	edge     Edge
}

// isExpired reports whether everything before end precedes minIndex.
func (l *logStart) isExpired(end segment.Position) bool {
	return l.minIndex > 0 && end.LogSize <= l.minIndex
}

func (l *logStart) isRetained(end segment.Position) bool { return !l.isExpired(end) }

func (l *logStart) encode(councilID segment.Hash) []byte {
	return segment.EncodeRecord(logStartMagic, 0, func(builder *cryptobyte.Builder) {
		builder.AddBytes(councilID[:])
		builder.AddUint64(l.minIndex)
		l.edge.Start.Write(builder)
		builder.AddBytes(segment.EncodeHashTile(l.edge.Hashes))
	})
}

// readLogStart returns the zero value if directory has no such file.
func readLogStart(fileSystem disk.FS, directory string, councilID segment.Hash) (start logStart, err error) {
	data, err := disk.ReadFile(fileSystem, filepath.Join(directory, logStartName))
	if errors.Is(err, fs.ErrNotExist) {
		return logStart{}, nil
	}
	if err != nil {
		return logStart{}, err
	}
	err = segment.ParseRecord(logStartMagic, data, func(input *cryptobyte.String) bool {
		var storedID segment.Hash
		ok := input.CopyBytes(storedID[:]) && storedID == councilID && input.ReadUint64(&start.minIndex) && start.edge.Start.Read(input)
		start.edge.Hashes = make([]segment.Hash, countEdgeHashes(start.edge.Start.LogSize))
		for i := range start.edge.Hashes {
			ok = ok && input.CopyBytes(start.edge.Hashes[i][:])
		}
		return ok
	})
	if err != nil {
		return logStart{}, fmt.Errorf("%s: %w", logStartName, err)
	}
	return start, nil
}

// loadLogStart needs no repair of its own: without the file the deleted segments are a gap, until SetMinIndex is called again.
func (s *Store) loadLogStart() logStart {
	start, err := readLogStart(s.fileSystem, s.directory, s.genesis.CouncilID)
	if err != nil {
		s.logger.Warn("cannot read where the retained log starts; it will be derived again", "error", err)
	}
	return start
}

// storeLogStart needs deletionMutex.
func (s *Store) storeLogStart(start logStart) error {
	if err := disk.WriteFileAtomically(s.fileSystem, s.getPath(logStartName), start.encode(s.genesis.CouncilID)); err != nil {
		return err
	}
	s.updateView(func(v *view) { v.start = start })
	return nil
}

// SetDeletionLimit sets the function that returns the block time up to which data may be deleted
// at the moment of the call, or 0. It is called on any goroutine. Without one, there is no limit.
func (s *Store) SetDeletionLimit(getLimit func() certificate.Timestamp) {
	s.deletionLimit.Store(&getLimit)
}

// CanDelete reports whether data whose last block has blockTime may be deleted now, here or in an archive.
func (s *Store) CanDelete(blockTime certificate.Timestamp) bool {
	getLimit := s.deletionLimit.Load()
	return getLimit == nil || max(blockTime, 1) <= (*getLimit)()
}

// SetDeletionBarrier sets the function that returns nil once the deletion limit reflects every block that was committed before its call.
func (s *Store) SetDeletionBarrier(waitForLimit func(context.Context) error) {
	s.deletionBarrier.Store(&waitForLimit)
}

// ConfirmDeletion is CanDelete under a limit that is no older than the call. It waits for the barrier, and is false if that fails.
func (s *Store) ConfirmDeletion(ctx context.Context, blockTime certificate.Timestamp) bool {
	waitForLimit := s.deletionBarrier.Load()
	return s.CanDelete(blockTime) && (waitForLimit == nil || (*waitForLimit)(ctx) == nil && s.CanDelete(blockTime))
}

// GetMinIndex returns the first entry that the store must keep.
func (s *Store) GetMinIndex() uint64 { return s.view.Load().start.minIndex }

// GetStart returns the position before which the store has deleted the log. It is zero before the first deletion.
func (s *Store) GetStart() segment.Position { return s.view.Load().start.edge.Start }

// SetMinIndex durably raises the first entry that the store must keep. The segments before
// the one that holds it are no longer among Gaps, and wait for DeleteExpired.
func (s *Store) SetMinIndex(minIndex uint64) error {
	s.deletionMutex.Lock()
	defer s.deletionMutex.Unlock()
	current := s.view.Load()
	if minIndex <= current.start.minIndex {
		return nil
	}
	if logSize := current.open.Last.LogSize; minIndex >= logSize {
		return fmt.Errorf("minimum index %d in a log of %d entries: %w", minIndex, logSize, ErrOutOfRange)
	}
	return s.storeLogStart(logStart{minIndex, current.start.edge})
}

// HasSegmentBefore reports whether SetMinIndex(minIndex) would let DeleteExpired remove a segment.
func (s *Store) HasSegmentBefore(minIndex uint64) bool {
	sealed := s.ListSealed()
	return len(sealed) > 0 && sealed[0].End.LogSize <= minIndex
}

// FindFirstMissingIndex returns the first entry from the minimum index on that no segment holds.
func (s *Store) FindFirstMissingIndex() (index uint64, found bool) {
	current := s.view.Load()
	missing := current.listMissing()
	if len(missing) == 0 {
		return 0, false
	}
	return max(missing[0].Start.LogSize, current.start.minIndex), true
}

// FindFirstGapIndex is FindFirstMissingIndex for the damaged segments too.
func (s *Store) FindFirstGapIndex() (index uint64, found bool) {
	gaps := s.Gaps()
	if len(gaps) == 0 || !gaps[len(gaps)-1].IsDamaged {
		return s.FindFirstMissingIndex()
	}
	current := s.view.Load()
	damaged, found := current.findWritten(segment.NewHeightTarget(gaps[len(gaps)-1].FirstHeight))
	return max(damaged.Start.LogSize, current.start.minIndex), found
}

// EdgeSource returns the untrusted Hashes of an Edge at logSize.
type EdgeSource func(logSize uint64) ([]segment.Hash, error)

// DeleteExpired removes the segments before the one that holds the minimum index. It does nothing while that one
// is missing. Each move of the start needs the Edge there from source, and an error leaves the later files in place.
// Once CanDelete refuses, it stops, and lowers the minimum index so that the remaining segments are repaired as before.
func (s *Store) DeleteExpired(ctx context.Context, source EdgeSource) error {
	s.deletionMutex.Lock()
	defer s.deletionMutex.Unlock()
	for isMoved := true; isMoved; {
		if err := s.removeSegmentsBefore(ctx, s.GetStart()); err != nil {
			return fmt.Errorf("delete the log before index %d: %w", s.GetStart().LogSize, err)
		}
		var err error
		isMoved, err = s.advanceStart(ctx, source)
		if err != nil {
			return err
		}
	}
	return s.removeLeftoversBefore(ctx, s.GetStart())
}

// advanceStart moves the start one step towards the segment that holds the minimum index.
func (s *Store) advanceStart(ctx context.Context, source EdgeSource) (isMoved bool, err error) {
	current := s.view.Load()
	start := current.start.edge.Start
	first, isStored := current.findWritten(segment.NewIndexTarget(current.start.minIndex))
	if !isStored || first.Start.BlockCount <= start.BlockCount {
		return false, nil
	}
	adjacent := current.listAdjacentSegments(start, first.Start)
	hasGap := len(adjacent) == 0 || adjacent[len(adjacent)-1].End != first.Start || slices.ContainsFunc(adjacent, s.isLost)
	targets := []segment.Position{first.Start}
	if len(adjacent) > deletionStepCount && s.CanDelete(first.Start.Time) {
		// The last target is the fallback, since a peer has only the edge of its own start.
		targets = slices.Insert(targets, 0, adjacent[deletionStepCount].Start)
	}
	// The start passes a gap in any case, because proofs need the edge in place of the missing segments.
	canAdvance := func() bool { return hasGap || s.CanDelete(first.Start.Time) }
	if !canAdvance() {
		return false, s.restoreMinIndex(current.start, adjacent)
	}
	var edge Edge
	for _, target := range targets {
		if edge, err = s.fetchEdge(ctx, target, source); err == nil {
			break
		}
	}
	if !canAdvance() {
		return false, s.restoreMinIndex(current.start, adjacent)
	}
	if err == nil {
		err = s.storeLogStart(logStart{current.start.minIndex, edge})
	}
	if err != nil {
		return false, fmt.Errorf("keep the Merkle nodes before index %d: %w", first.Start.LogSize, err)
	}
	return true, nil
}

// restoreMinIndex lowers the minimum index to the start of the log, unless one of
// kept is damaged. The index may then have been raised because no peer can repair that.
func (s *Store) restoreMinIndex(start logStart, kept []SealedSegment) error {
	hasDamage := slices.ContainsFunc(kept, func(sealed SealedSegment) bool { return s.isDamaged(sealed.SegmentRange) })
	if hasDamage || start.minIndex == start.edge.Start.LogSize {
		return nil
	}
	return s.storeLogStart(logStart{start.edge.Start.LogSize, start.edge})
}

// listAdjacentSegments returns the sealed segments from start up to end or to the first gap.
func (v *view) listAdjacentSegments(start, end segment.Position) []SealedSegment {
	offset := slices.IndexFunc(v.sealed, func(sealed SealedSegment) bool { return sealed.Start == start })
	if offset < 0 {
		return nil
	}
	count := 0
	for _, sealed := range v.sealed[offset:] {
		if sealed.Start != start || start == end {
			break
		}
		start = sealed.End
		count++
	}
	return v.sealed[offset : offset+count]
}

func (s *Store) fetchEdge(ctx context.Context, start segment.Position, source EdgeSource) (edge Edge, err error) {
	reader := s.newCursor(ctx)
	defer reader.close()
	frame, err := reader.loadFrame(segment.NewHeightTarget(start.BlockCount))
	if err != nil {
		return edge, err
	}
	edge.Start = start
	edge.Hashes, err = source(start.LogSize)
	if err != nil {
		return edge, err
	}
	return edge, edge.verify(&frame.Parent)
}

// removeSegmentsBefore removes the sealed segments before start, oldest first, while CanDelete allows it.
func (s *Store) removeSegmentsBefore(ctx context.Context, start segment.Position) error {
	if !s.HasSegmentBefore(start.LogSize) || !s.ConfirmDeletion(ctx, s.ListSealed()[0].End.Time) {
		return ctx.Err()
	}
	for removedCount := 0; ; removedCount++ {
		isRemoved, err := s.removeOldestSegment(start)
		if err != nil || !isRemoved {
			if removedCount > 0 {
				s.logger.Info("deleted log segments after their retention", "file_count", removedCount, "first_retained_index", start.LogSize)
			}
			return err
		}
	}
}

// removeOldestSegment asks CanDelete once it has restoreMutex, which a download can hold for minutes.
func (s *Store) removeOldestSegment(start segment.Position) (isRemoved bool, err error) {
	if !s.HasSegmentBefore(start.LogSize) || !s.CanDelete(s.ListSealed()[0].End.Time) {
		return false, nil
	}
	s.restoreMutex.Lock()
	defer s.restoreMutex.Unlock()
	oldest := s.ListSealed()[0]
	if oldest.End.BlockCount > start.BlockCount || !s.CanDelete(oldest.End.Time) {
		return false, nil
	}
	s.forgetOldestSegment(oldest.SegmentRange)
	s.cleanedStart = segment.Position{}
	return true, s.removeIfPresent(s.getPath(segmentsDirectory, oldest.getLocalName()))
}

// removeLeftoversBefore goes by the directory's listing, so it removes what an interrupted deletion or eviction has left.
func (s *Store) removeLeftoversBefore(ctx context.Context, start segment.Position) error {
	if s.cleanedStart == start || !s.ConfirmDeletion(ctx, start.Time) {
		return nil
	}
	s.restoreMutex.Lock()
	defer s.restoreMutex.Unlock()
	names, err := s.fileSystem.List(s.getPath(segmentsDirectory))
	if err != nil {
		return err
	}
	for _, name := range names {
		segmentRange, isSegment := segment.ParseRangeName(name, filepath.Ext(name))
		if !isSegment || segmentRange.End.BlockCount > start.BlockCount {
			continue
		}
		if _, isListed := s.view.Load().findSealed(segment.NewHeightTarget(segmentRange.Start.BlockCount)); isListed || !s.CanDelete(start.Time) {
			return nil // the next call continues
		}
		if err := s.removeIfPresent(s.getPath(segmentsDirectory, name)); err != nil {
			return err
		}
	}
	if err := s.fileSystem.SyncDirectory(s.getPath(segmentsDirectory)); err != nil || !s.CanDelete(start.Time) {
		return err
	}
	if err := s.removePartials(segment.SegmentRange{End: start}); err != nil {
		return err
	}
	s.cleanedStart = start
	return nil
}

// forgetOldestSegment takes renameMutex, so that no reader takes a removed file for damage.
func (s *Store) forgetOldestSegment(oldest segment.SegmentRange) {
	s.renameMutex.Lock()
	defer s.renameMutex.Unlock()
	s.updateView(func(v *view) { v.sealed = v.sealed[1:] })
	s.verifiedCopies.mutex.Lock()
	defer s.verifiedCopies.mutex.Unlock()
	s.clearDamage(oldest)
	s.SetCopyFailed(oldest, false)
	delete(s.verifiedCopies.byFirstHeight, oldest.Start.BlockCount)
	delete(s.stalledHeights, oldest.Start.BlockCount)
}

// explainAbsence returns the error for a block that is below the tip and in no segment.
func (v *view) explainAbsence(block segment.Target) error {
	if start := v.start.edge.Start; block.IsBefore(start) {
		return fmt.Errorf("%s is before index %d, at which the retained log starts: %w", block, start.LogSize, ErrDeleted)
	}
	return fmt.Errorf("%s: %w", block, segment.ErrUnavailable)
}

// WriteCopyStart records in the directory of a CopyWriter that the copy starts after parent.
func WriteCopyStart(directory string, parent *certificate.Header, edgeHashes []segment.Hash) error {
	start := logStart{minIndex: parent.LogSize, edge: Edge{segment.PositionAfter(parent), edgeHashes}}
	if err := start.edge.verify(parent); err != nil {
		return err
	}
	return disk.WriteFileAtomically(disk.OS{}, filepath.Join(directory, logStartName), start.encode(parent.CouncilID))
}

// ReadCopyStart returns the position that WriteCopyStart or a Store has recorded in directory, or the zero value.
func ReadCopyStart(directory string, councilID segment.Hash) (segment.Position, error) {
	start, err := readLogStart(disk.OS{}, directory, councilID)
	return start.edge.Start, err
}
