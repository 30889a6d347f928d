package logstore

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// unreadableTailPrefix starts the name of a tail file whose read failed. The error may be
// transient and affect every member, so the file is kept, and each Open reads it again.
const unreadableTailPrefix = tailName + "-unreadable"

// tailFiles is the result of reading every tail file.
type tailFiles struct {
	// latest is the valid frame with the highest tip, or nil.
	latest *segment.Frame
	// readableNames omits tailName.
	readableNames, unreadableNames []string
}

// readTails changes no file.
func (s *Store) readTails() (tails tailFiles, err error) {
	names, err := s.fileSystem.List(s.directory)
	if err != nil {
		return tails, err
	}
	for _, name := range names {
		if name != tailName && !strings.HasPrefix(name, unreadableTailPrefix) {
			continue
		}
		tail, err := s.readTail(name)
		switch {
		case disk.IsUnreadable(err):
			s.logger.Warn("log store tail is unreadable; it is kept, and its blocks will be fetched again", "error", err)
			tails.unreadableNames = append(tails.unreadableNames, name)
			continue
		case errors.Is(err, segment.ErrDamaged):
			s.logger.Warn("log store tail is damaged; its blocks will be fetched again", "error", err)
			s.tipDamage = fmt.Errorf("%s holds no valid frame", s.getPath(name))
		case err != nil:
			return tails, err
		case tails.latest == nil || tail.Last.Height > tails.latest.Last.Height:
			tails.latest = tail
		}
		if name != tailName {
			tails.readableNames = append(tails.readableNames, name)
		}
	}
	return tails, nil
}

func (s *Store) readTail(name string) (*segment.Frame, error) {
	data, err := disk.ReadFile(s.fileSystem, s.getPath(name))
	if err != nil {
		return nil, err
	}
	tail, err := s.parseOwnFrame(data)
	if err == nil && !tail.HasTip() {
		err = fmt.Errorf("%w: the frame in %s has no QC", segment.ErrDamaged, name)
	}
	return tail, err
}

// replaceTails makes open the only readable tail, and overwrites no unreadable one.
func (s *Store) replaceTails(tails tailFiles, open *segment.Frame) error {
	s.unreadableTailNames = tails.unreadableNames
	if index := slices.Index(s.unreadableTailNames, tailName); index >= 0 {
		name := findUnusedName(unreadableTailPrefix, slices.Concat(tails.unreadableNames, tails.readableNames))
		s.unreadableTailNames[index] = name
		if err := errors.Join(s.fileSystem.Rename(s.getPath(tailName), s.getPath(name)), s.fileSystem.SyncDirectory(s.directory)); err != nil {
			return err
		}
	}
	if err := s.writeTail(open); err != nil {
		return err
	}
	for _, name := range tails.readableNames {
		if err := s.fileSystem.Remove(s.getPath(name)); err != nil {
			return err
		}
	}
	return nil
}

// needsUnreadableTail reports that a tail is unreadable, and that no peer has supplied a block of its frame.
func (s *Store) needsUnreadableTail() bool {
	return len(s.unreadableTailNames) > 0 && s.Tip().Header.Height < s.scannedBlockCount
}

// checkUnreadableTails returns an error if the next Open would recover blocks that no peer has supplied.
func (s *Store) checkUnreadableTails() error {
	if !s.needsUnreadableTail() {
		return nil
	}
	for _, name := range s.unreadableTailNames {
		if tail, err := s.readTail(name); err == nil && tail.Last.Height > s.Tip().Header.Height {
			return fmt.Errorf("%s: %w", s.getPath(name), disk.ErrReadableAgain)
		}
	}
	return nil
}
