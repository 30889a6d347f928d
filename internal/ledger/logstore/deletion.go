package logstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sort"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// A deletion has two steps, and each commits by replacing one file. SetMinIndex ends the store's
// duty to hold earlier segments. DeleteExpired stores their Edge, and only then removes their files.

const (
	logStartName  = "log-start"
	logStartMagic = "BWLR"
)

// ErrDeleted is ErrUnavailable for data that has been deleted after the council's retention.
var ErrDeleted = fmt.Errorf("the retention has ended: %w", segment.ErrUnavailable)

// logStart says which part of the log a store must hold. It only moves forward.
type logStart struct {
	// minIndex is the first entry that must be kept. The segment that holds it is kept whole.
	minIndex uint64
	edge     Edge
}

// isExpired reports whether everything before end precedes minIndex.
func (l *logStart) isExpired(end segment.Position) bool {
	return l.minIndex > 0 && end.LogSize <= l.minIndex
}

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

// EdgeSource returns the untrusted Hashes of an Edge at logSize.
type EdgeSource func(logSize uint64) ([]segment.Hash, error)

// DeleteExpired removes the segments before the one that holds the minimum index. It does nothing while that one
// is missing. If the start moves, it needs the Edge there from source, and an error leaves every file in place.
func (s *Store) DeleteExpired(ctx context.Context, source EdgeSource) error {
	s.deletionMutex.Lock()
	defer s.deletionMutex.Unlock()
	current := s.view.Load()
	first, isStored := current.findWritten(segment.NewIndexTarget(current.start.minIndex))
	if !isStored || first.Start.BlockCount == 0 {
		return nil
	}
	if first.Start != current.start.edge.Start {
		edge, err := s.fetchEdge(ctx, first.Start, source)
		if err == nil {
			err = s.storeLogStart(logStart{current.start.minIndex, edge})
		}
		if err != nil {
			return fmt.Errorf("keep the Merkle nodes before index %d: %w", first.Start.LogSize, err)
		}
	}
	if s.cleanedStart == first.Start && !s.HasSegmentBefore(first.Start.LogSize) {
		return nil
	}
	if err := s.removeFilesBefore(first.Start); err != nil {
		return fmt.Errorf("delete the log before index %d: %w", first.Start.LogSize, err)
	}
	s.cleanedStart = first.Start
	return nil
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

// removeFilesBefore goes by the directory's listing, so it also removes what an interrupted deletion or eviction has left.
func (s *Store) removeFilesBefore(start segment.Position) error {
	s.restoreMutex.Lock()
	defer s.restoreMutex.Unlock()
	s.forgetSegmentsBefore(start)
	names, err := s.fileSystem.List(s.getPath(segmentsDirectory))
	if err != nil {
		return err
	}
	removedCount := 0
	for _, name := range names {
		segment, isSegment := segment.ParseRangeName(name, filepath.Ext(name))
		if !isSegment || segment.End.BlockCount > start.BlockCount {
			continue
		}
		if err := s.removeIfPresent(s.getPath(segmentsDirectory, name)); err != nil {
			return err
		}
		removedCount++
	}
	if removedCount > 0 {
		s.logger.Info("deleted log segments after their retention", "file_count", removedCount, "first_retained_index", start.LogSize)
	}
	return errors.Join(s.fileSystem.SyncDirectory(s.getPath(segmentsDirectory)), s.removePartials(segment.SegmentRange{End: start}))
}

// forgetSegmentsBefore takes renameMutex, so that no reader takes a removed file for damage.
func (s *Store) forgetSegmentsBefore(start segment.Position) {
	s.renameMutex.Lock()
	defer s.renameMutex.Unlock()
	var expired []SealedSegment
	s.updateView(func(v *view) {
		count := sort.Search(len(v.sealed), func(i int) bool { return v.sealed[i].End.BlockCount > start.BlockCount })
		expired, v.sealed = v.sealed[:count], v.sealed[count:]
	})
	s.verifiedCopies.mutex.Lock()
	defer s.verifiedCopies.mutex.Unlock()
	for _, segment := range expired {
		s.clearDamage(segment.SegmentRange)
		s.SetCopyFailed(segment.SegmentRange, false)
		delete(s.verifiedCopies.byFirstHeight, segment.Start.BlockCount)
		delete(s.stalledHeights, segment.Start.BlockCount)
	}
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
