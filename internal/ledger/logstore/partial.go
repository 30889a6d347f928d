package logstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/bulwark-council/bulwark/internal/disk"
)

// partialNameFormat names the frames of a segment that AppendAfterGap has left incomplete, by their last height.
const partialNameFormat = "partial-%d"

func parsePartialName(name string) (lastHeight uint64, isPartial bool) {
	_, err := fmt.Sscanf(name, partialNameFormat, &lastHeight)
	return lastHeight, err == nil
}

// preservePartial closes the active file, and moves it and the open frame to a partial
// segment. No peer may have those blocks any more.
func (s *Store) preservePartial(open *Frame) error {
	if open.isGenesis() && len(s.unreadableTailNames) == 0 {
		return errors.Join(s.writer.file.Close(), s.fileSystem.Remove(s.getPath(activeName)))
	}
	names, err := s.fileSystem.List(s.directory)
	if err != nil {
		return err
	}
	size, err := s.writer.file.Size()
	if err != nil {
		return err
	}
	if _, err := s.writer.file.WriteAt(open.Encode(), size); err != nil {
		return err
	}
	if err := errors.Join(s.writer.file.Sync(), s.writer.file.Close()); err != nil {
		return err
	}
	path := s.getPath(findUnusedName(fmt.Sprintf(partialNameFormat, open.Last.Height), names))
	s.logger.Info("an incomplete log segment is kept until the backfill restores it", "path", path)
	return s.renameFile(s.getPath(activeName), path, func(*view) {})
}

// removePartials deletes the partial segments that restored replaces.
func (s *Store) removePartials(restored SegmentRange) error {
	names, err := s.fileSystem.List(s.directory)
	for _, name := range names {
		if height, isPartial := parsePartialName(name); isPartial && newHeightTarget(height).isWithin(restored.Start, restored.End) {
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
		err = cmp.Or(s.scanPartial(name, height, func(data []byte, end Position) bool {
			height = end.BlockCount
			isComplete = !yield(data, nil) || height > lastHeight
			return !isComplete && ctx.Err() == nil
		}), err)
		if isComplete {
			return nil
		}
	}
	return cmp.Or(ctx.Err(), errors.Join(s.view.Load().explainAbsence(newHeightTarget(height)), err))
}

// scanPartial calls visit for the frames of one partial segment from height on, until it returns false.
func (s *Store) scanPartial(name string, height uint64, visit func(data []byte, end Position) bool) error {
	file, err := s.fileSystem.OpenFile(s.getPath(name), os.O_RDONLY)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // nothing is written
	index, err := s.loadPartialIndex(name, file)
	if err != nil {
		return err
	}
	segment := Segment{SegmentRange: index.SegmentRange, data: file, index: index}
	var data []byte
	for newHeightTarget(height).isWithin(index.Start, index.End) {
		location, err := segment.locateFrame(newHeightTarget(height))
		if err == nil {
			data, err = segment.readEncoded(location, data)
		}
		if err != nil || !visit(data, location.end) {
			return err
		}
		height = location.end.BlockCount
	}
	return nil
}

// loadPartialIndex returns an index that only locates frames. It ends before the first
// damaged one, since a search beyond that could find a frame within an entry.
func (s *Store) loadPartialIndex(name string, file disk.File) (*memoryIndex, error) {
	s.partialMutex.Lock()
	defer s.partialMutex.Unlock()
	if index, found := s.partialIndexes.Load(name); found {
		return index.(*memoryIndex), nil
	}
	reader, err := newFileReader(file)
	if err != nil {
		return nil, err
	}
	for index, frame := new(memoryIndex), new(Frame); ; {
		data, err := ReadFrame(reader)
		if checkReadable(err) != nil {
			return nil, err
		}
		if err != nil || frame.Parse(data) != nil || !index.isEmpty() && !index.isFollowedBy(frame) {
			s.partialIndexes.Store(name, index)
			return index, nil
		}
		index.addRecord(frame, len(data))
	}
}
