package logstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// partialNameFormat names the frames of a segment that AppendAfterGap has left incomplete, by their last height.
const partialNameFormat = "partial-%d"

func parsePartialName(name string) (lastHeight uint64, isPartial bool) {
	_, err := fmt.Sscanf(name, partialNameFormat, &lastHeight)
	return lastHeight, err == nil
}

// preservePartial closes the active file, and moves it and the open frame to a partial
// segment. No peer may have those blocks any more.
func (s *Store) preservePartial(open *segment.Frame) error {
	if open.IsGenesis() && len(s.unreadableTailNames) == 0 {
		return errors.Join(s.writer.File.Close(), s.fileSystem.Remove(s.getPath(activeName)))
	}
	names, err := s.fileSystem.List(s.directory)
	if err != nil {
		return err
	}
	size, err := s.writer.File.Size()
	if err != nil {
		return err
	}
	if _, err := s.writer.File.WriteAt(open.Encode(), size); err != nil {
		return err
	}
	if err := errors.Join(s.writer.File.Sync(), s.writer.File.Close()); err != nil {
		return err
	}
	path := s.getPath(findUnusedName(fmt.Sprintf(partialNameFormat, open.Last.Height), names))
	s.logger.Info("an incomplete log segment is kept until the backfill restores it", "path", path)
	return s.renameFile(s.getPath(activeName), path, func(*view) {})
}

// removePartials deletes the partial segments that restored replaces.
func (s *Store) removePartials(restored segment.SegmentRange) error {
	names, err := s.fileSystem.List(s.directory)
	for _, name := range names {
		if height, isPartial := parsePartialName(name); isPartial && segment.NewHeightTarget(height).IsWithin(restored.Start, restored.End) {
			s.partialIndexes.Delete(name)
			err = errors.Join(err, s.removeIfPresent(s.getPath(name)), s.fileSystem.SyncDirectory(s.directory))
		}
	}
	return err
}

// scanPartials is ScanFrames from a height in a gap. It returns ErrUnavailable
// unless the partial segments reach lastHeight or yield returns false.
func (s *Store) scanPartials(ctx context.Context, height, lastHeight uint64, yield func([]byte, error) bool) error {
	names, err := s.fileSystem.List(s.directory)
	for _, name := range names {
		if partialHeight, isPartial := parsePartialName(name); !isPartial || partialHeight < height {
			continue
		}
		isComplete := false
		err = cmp.Or(s.scanPartial(name, height, func(data []byte, end segment.Position) bool {
			height = end.BlockCount
			isComplete = !yield(data, nil) || height > lastHeight
			return !isComplete && ctx.Err() == nil
		}), err)
		if isComplete {
			return nil
		}
	}
	return cmp.Or(ctx.Err(), errors.Join(s.view.Load().explainAbsence(segment.NewHeightTarget(height)), err))
}

// scanPartial calls visit for the frames of one partial segment from height on, until it returns false.
func (s *Store) scanPartial(name string, height uint64, visit func(data []byte, end segment.Position) bool) error {
	file, err := s.fileSystem.OpenFile(s.getPath(name), os.O_RDONLY)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // nothing is written
	index, err := s.loadPartialIndex(name, file)
	if err != nil {
		return err
	}
	openedSegment := segment.Segment{SegmentRange: index.SegmentRange, Data: file, Index: index}
	var data []byte
	for segment.NewHeightTarget(height).IsWithin(index.Start, index.End) {
		location, err := openedSegment.LocateFrame(segment.NewHeightTarget(height))
		if err == nil {
			data, err = openedSegment.ReadEncoded(location, data)
		}
		if err != nil || !visit(data, location.End) {
			return err
		}
		height = location.End.BlockCount
	}
	return nil
}

// loadPartialIndex returns an index that only locates frames. It ends before the first
// damaged one, since a search beyond that could find a frame within an entry.
func (s *Store) loadPartialIndex(name string, file disk.File) (*segment.MemoryIndex, error) {
	s.partialMutex.Lock()
	defer s.partialMutex.Unlock()
	if index, found := s.partialIndexes.Load(name); found {
		return index.(*segment.MemoryIndex), nil
	}
	reader, err := segment.NewFileReader(file)
	if err != nil {
		return nil, err
	}
	for index, frame := new(segment.MemoryIndex), new(segment.Frame); ; {
		data, err := segment.ReadFrame(reader)
		if segment.CheckReadable(err) != nil {
			return nil, err
		}
		if err != nil || frame.Parse(data) != nil || !index.IsEmpty() && !index.IsFollowedBy(frame) {
			s.partialIndexes.Store(name, index)
			return index, nil
		}
		index.AddRecord(frame, len(data))
	}
}
