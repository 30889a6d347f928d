package logstore

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// Open overwrites no intact frame that the repair would not replace, since it may be the only copy.

// preserveRejected keeps the intact frames of the active file that the index does not cover. tail may be nil.
func (s *Store) preserveRejected(scan *activeScan, sealed []SealedSegment, tail *segment.Frame) error {
	size, err := s.writer.File.Size()
	if err != nil || size == scan.prefixSize {
		return err
	}
	index, rejected := &s.writer.Index, s.findRejectedFrames(scan.prefixSize, size, tail)
	// If a segment is missing, a file in which no frame is readable may be that one and not the tail's.
	hasRejected := scan.last == nil && tail != nil && (index.HasHole || disk.IsUnreadable(scan.stopReason)) && hasGap(sealed, index, tail)
	if !hasRejected {
		for range rejected {
			hasRejected = true
			break
		}
	}
	switch {
	case !hasRejected:
		return nil
	case scan.last != nil:
		return s.copyRejectedFrames(rejected)
	}
	path, err := s.findUnusedPath(DamagedName)
	if err != nil {
		return err
	}
	s.logger.Error("no frame of the active log segment is usable; the file is kept", "path", path)
	emptied := *index
	if emptied.HasHole {
		emptied.Frames[0].EndOffset = 0
	}
	if err := s.moveActive(path); err != nil {
		return err
	}
	s.writer.Index = emptied
	return nil
}

// hasGap reports whether any block before the indexed ones and tail is in none of sealed.
func hasGap(sealed []SealedSegment, index *segment.MemoryIndex, tail *segment.Frame) bool {
	var end segment.Position
	for _, segment := range sealed {
		if segment.Start.BlockCount != end.BlockCount {
			return true
		}
		end = segment.End
	}
	if index.IsEmpty() {
		return tail.FirstHeight() != end.BlockCount
	}
	return index.Start.BlockCount != end.BlockCount
}

// findRejectedFrames yields the frames between two offsets of the active file whose blocks are outside the index.
func (s *Store) findRejectedFrames(offset, size int64, tail *segment.Frame) iter.Seq[*segment.Frame] {
	return func(yield func(*segment.Frame) bool) {
		index, search := &s.writer.Index, frameSearch{file: s.writer.File, readFrameAt: s.readFrameAt, size: size, offset: offset}
		for frame, _ := search.findFrame(); frame != nil; frame, _ = search.findFrame() {
			isCovered := frame.FirstHeight() >= index.Start.BlockCount && frame.Last.Height < index.End.BlockCount
			isAfterTornWrite := tail != nil && !index.HasHole && frame.Last.Height >= tail.FirstHeight()
			if !isCovered && !isAfterTornWrite && !yield(frame) {
				return
			}
		}
	}
}

// copyRejectedFrames names the copy by its contents, so that restarts before the repair take no more space.
func (s *Store) copyRejectedFrames(frames iter.Seq[*segment.Frame]) (err error) {
	writer, err := segment.CreateWriter(s.fileSystem, s.getPath(RestoreName))
	if err != nil {
		return err
	}
	digest, size := sha256.New(), int64(0)
	for frame := range frames {
		data := frame.Encode()
		if _, err = writer.File.WriteAt(data, size); err != nil {
			break
		}
		digest.Write(data)
		size += int64(len(data))
	}
	if err := errors.Join(err, writer.File.Sync(), writer.File.Close()); err != nil {
		return errors.Join(fmt.Errorf("copy the rejected frames of %s: %w", s.getPath(activeName), err), s.removeIfPresent(s.getPath(RestoreName)))
	}
	path := s.getPath(fmt.Sprintf("%s-frames-%x", DamagedName, digest.Sum(nil)[:8]))
	s.logger.Error("the active log segment holds frames that do not belong to it; they are kept", "path", path)
	return errors.Join(s.fileSystem.Rename(s.getPath(RestoreName), path), s.fileSystem.SyncDirectory(s.directory))
}

// preserveDamaged keeps an active file that cannot be indexed up to tail, and the tail, under unused names.
func (s *Store) preserveDamaged(tail *segment.Frame, cause error) error {
	path, pathErr := s.findUnusedPath(DamagedName)
	tailPath, tailPathErr := s.findUnusedPath(damagedTailName)
	if err := errors.Join(pathErr, tailPathErr); err != nil {
		return err
	}
	s.logger.Error("active log segment is damaged; the blocks after the damage will be fetched again",
		"offset", s.writer.Index.GetDataSize(), "previous_height", tail.Last.Height, "error", cause, "copy", path)
	s.tipDamage = fmt.Errorf("%s holds no valid frame at offset %d, although the log reached height %d", s.getPath(activeName), s.writer.Index.GetDataSize(), tail.Last.Height)
	if err := disk.WriteFileAtomically(s.fileSystem, tailPath, tail.Encode()); err != nil {
		return err
	}
	if s.writer.Index.IsEmpty() {
		return s.moveActive(path)
	}
	if err := s.copyFile(s.getPath(activeName), path); err != nil {
		// Both originals remain. A partial copy would take the space that the next start needs.
		return errors.Join(fmt.Errorf("copy the damaged %s: %w", s.getPath(activeName), err), s.removeIfPresent(path), s.removeIfPresent(tailPath))
	}
	return nil
}

// moveActive renames the active file without reading it, and creates an empty one.
func (s *Store) moveActive(path string) error {
	if err := errors.Join(s.writer.File.Close(), s.fileSystem.Rename(s.getPath(activeName), path)); err != nil {
		return err
	}
	return s.createActive()
}

func (s *Store) findUnusedPath(base string) (string, error) {
	names, err := s.fileSystem.List(s.directory)
	return s.getPath(findUnusedName(base, names)), err
}
