package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// Options configures a Store. The zero value is the default.
type Options struct {
	Layout segment.Layout
	// Logger receives reports of damage. Nil discards them.
	Logger *slog.Logger
}

// Open opens the store in directory, and creates it if it is missing. If the
// end of the log is torn or damaged, the tip moves back to the last certified
// block before that. Earlier damage in the active segment makes that a damaged Gap.
// Every block up to the tip is durable when Open returns.
// Open reads the active segment, and checks the size and the footer of the newest sealed ones: see CheckFiles.
func Open(fileSystem disk.FS, directory string, council *certificate.Council, genesisEntries [][]byte, options Options) (*Store, error) {
	store := &Store{
		fileSystem: fileSystem,
		directory:  directory,
		genesis:    council.Genesis().Header(),
		layout:     cmp.Or(options.Layout, segment.DefaultLayout),
		logger:     cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		damaged:    make(map[uint64]damage),

		stalledHeights: make(map[uint64]uint64),
	}
	if err := store.open(genesisEntries, council.VerifyQC); err != nil {
		if store.writer != nil {
			err = errors.Join(err, store.writer.File.Close())
		}
		return nil, fmt.Errorf("open log store %s: %w", directory, err)
	}
	return store, nil
}

func (s *Store) open(genesisEntries [][]byte, verifyQC segment.VerifyQCFunc) (err error) {
	if err := s.layout.Validate(); err != nil {
		return err
	}
	s.cache, err = lru.New[segment.Hash, *segment.Frame](cachedFrameCount)
	if err != nil {
		return err
	}
	for _, path := range []string{s.directory, s.getPath(sealsDirectory), s.getPath(segmentsDirectory)} {
		if err := disk.CreateDirectory(s.fileSystem, path); err != nil {
			return err
		}
	}
	// A killed process may have left renames that are visible but not durable.
	if err := errors.Join(s.fileSystem.SyncDirectory(s.getPath(segmentsDirectory)), s.removeIfPresent(s.getPath(RestoreName))); err != nil {
		return err
	}
	initial := &view{start: s.loadLogStart(), snapshots: s.loadSnapshots()}
	initial.sealed, err = s.listSealed()
	if err != nil {
		return err
	}
	tails, err := s.readTails()
	if err != nil {
		return err
	}
	builder, err := s.recoverTip(initial, tails.latest, genesisEntries, verifyQC)
	if err != nil {
		return err
	}
	// The tail goes first: the frame that it replaces may be the active segment's last.
	if err := s.writer.File.Sync(); err != nil {
		return err
	}
	if err := s.replaceTails(tails, &builder.Open); err != nil {
		return err
	}
	if err := s.updateActiveStart(); err != nil {
		return err
	}
	initial.active = s.writer.Index
	initial.addBuilt(builder)
	s.view.Store(initial)
	s.loadDamage()
	s.loadCopyVersions()
	s.checkNewestFiles()
	if initial.active.HasHole {
		s.recordDamage(initial.active.SegmentRange, damage{}, segment.ErrIndexHole)
	}
	if s.needsUnreadableTail() {
		// That tail follows the frames after the tip, so they stay until they are written again.
		s.tipDamage = fmt.Errorf("%s is unreadable", s.getPath(tailName))
		return nil
	}
	return errors.Join(s.writer.File.Truncate(s.writer.Index.GetDataSize()), s.writer.File.Sync())
}

func (s *Store) listSealed() ([]SealedSegment, error) {
	names, err := s.fileSystem.List(s.getPath(segmentsDirectory))
	if err != nil {
		return nil, err
	}
	segments := make([]SealedSegment, 0, len(names))
	for _, name := range names {
		if segmentRange, ok := segment.ParseRangeName(name, segment.Extension); ok {
			segments = append(segments, SealedSegment{SegmentRange: segmentRange})
		} else if segmentRange, ok := segment.ParseRangeName(name, segment.IndexExtension); ok {
			segments = append(segments, SealedSegment{SegmentRange: segmentRange, IsEvicted: true})
		}
	}
	// An interrupted eviction leaves both files. The complete one is used.
	slices.Reverse(segments)
	slices.SortStableFunc(segments, func(a, b SealedSegment) int { return cmp.Compare(a.Start.BlockCount, b.Start.BlockCount) })
	return slices.CompactFunc(segments, func(a, b SealedSegment) bool { return a.Start == b.Start }), nil
}

// recoverTip sets s.writer and returns the open frame. If the files after the
// sealed segments hold no certified block, it unseals segments until one does.
func (s *Store) recoverTip(initial *view, tail *segment.Frame, genesisEntries [][]byte, verifyQC segment.VerifyQCFunc) (*segment.FrameBuilder, error) {
	for {
		sealedEnd := initial.getSealedEnd()
		countBlocks := func() uint64 { return max(s.writer.Index.End.BlockCount, sealedEnd.BlockCount) }
		scan, err := s.scanActive(sealedEnd, tail)
		if err != nil {
			return nil, err
		}
		scan.prefixSize = s.writer.Index.GetDataSize()
		// Invalid bytes after the start of the tail's frame are a torn write.
		if tail == nil || tail.FirstHeight() > countBlocks() && (!s.isNextFrame(sealedEnd, scan.last, tail) || disk.IsUnreadable(scan.stopReason)) {
			if err := s.scanAfterDamage(&scan, sealedEnd, tail, verifyQC); err != nil {
				return nil, err
			}
		}
		s.scannedBlockCount = countBlocks()
		isTailNext := tail != nil && (s.isNextFrame(sealedEnd, scan.last, tail) || s.writer.Index.IsFollowedBy(tail))
		if tail != nil && !isTailNext && tail.FirstHeight() > countBlocks() {
			err, tail = s.preserveDamaged(tail, scan.stopReason), nil
		} else {
			err = s.preserveRejected(&scan, initial.sealed, tail)
		}
		if err != nil {
			return nil, err
		}
		if isTailNext {
			return s.reopenFrame(tail)
		}
		if scan.certified != nil {
			s.writer.Index = scan.beforeCertified
			return s.reopenFrame(scan.certified)
		}
		if len(initial.sealed) == 0 {
			s.writer.Index = segment.MemoryIndex{}
			return segment.NewGenesisBuilder(s.layout, s.genesis, genesisEntries)
		}
		err, s.writer = s.writer.File.Close(), nil
		if err = errors.Join(err, s.unsealSegment(initial.sealed[len(initial.sealed)-1])); err != nil {
			return nil, err
		}
		initial.sealed = initial.sealed[:len(initial.sealed)-1]
	}
}

// parseOwnFrame parses and indexes a stored frame.
func (s *Store) parseOwnFrame(data []byte) (*segment.Frame, error) {
	frame, err := segment.ParseFrame(data)
	if err != nil {
		return nil, err
	}
	if frame.Last.CouncilID != s.genesis.CouncilID {
		return nil, fmt.Errorf("it holds the log of council %s, expected %s", frame.Last.CouncilID, s.genesis.CouncilID)
	}
	return frame, frame.BuildIndex()
}

// isNextFrame reports whether frame follows previous in the active segment,
// or can be its first frame if previous is nil.
func (s *Store) isNextFrame(sealedEnd segment.Position, previous, frame *segment.Frame) bool {
	return frame.FirstHeight() >= sealedEnd.BlockCount && s.layout.CheckBoundaries(previous, frame) == nil
}

// GetTipDamage returns the damage for which Open moved the tip back, or nil.
func (s *Store) GetTipDamage() error { return s.tipDamage }

// findUnusedName returns base, or base and a number if names has that.
func findUnusedName(base string, names []string) string {
	name := base
	for number := 1; slices.Contains(names, name); number++ {
		name = fmt.Sprintf("%s-%d", base, number)
	}
	return name
}

// unsealSegment makes the last sealed segment the active one. It copies the file,
// which may be a hard link.
func (s *Store) unsealSegment(segment SealedSegment) error {
	path := s.getPath(segmentsDirectory, segment.getLocalName())
	if err := s.copyFile(path, s.getPath(activeName)); err != nil {
		return err
	}
	return errors.Join(s.fileSystem.Remove(path), s.fileSystem.SyncDirectory(s.getPath(segmentsDirectory)))
}

// copyFile durably copies a file to a path in the store's top directory.
func (s *Store) copyFile(sourcePath, destinationPath string) (err error) {
	source, err := s.fileSystem.OpenFile(sourcePath, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	size, err := source.Size()
	if err != nil {
		return err
	}
	destination, err := s.fileSystem.OpenFile(destinationPath, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.NewOffsetWriter(destination, 0), io.NewSectionReader(source, 0, size))
	return errors.Join(err, destination.Sync(), destination.Close(), s.fileSystem.SyncDirectory(s.directory))
}
