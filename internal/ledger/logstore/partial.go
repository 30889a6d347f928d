package logstore

import (
	"errors"
	"fmt"
)

// partialNameFormat names the frames of a segment that AppendAfterGap has left incomplete, by their last height.
const partialNameFormat = "partial-%d"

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
		var height uint64
		if _, parseErr := fmt.Sscanf(name, partialNameFormat, &height); parseErr == nil && newHeightTarget(height).isWithin(restored.Start, restored.End) {
			err = errors.Join(err, s.removeIfPresent(s.getPath(name)), s.fileSystem.SyncDirectory(s.directory))
		}
	}
	return err
}
