package logstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

const (
	tailName          = "tail"
	activeName        = "active"
	damagedTailName   = "damaged-tail"
	segmentsDirectory = "segments"
	sealsDirectory    = "seals"

	// retainedFrameCount written frames stay in memory for recent proofs.
	retainedFrameCount = 4
	// cachedFrameCount frames that were read from disk stay in memory.
	cachedFrameCount = 16
)

var errClosed = errors.New("log store is closed")

// Store is the committed log of one member.
type Store struct {
	fileSystem disk.FS
	directory  string
	genesis    certificate.Header
	layout     segment.Layout
	logger     *slog.Logger

	view    atomic.Pointer[view]
	archive atomic.Pointer[archiveSource]
	// holders is nil until SetHolders.
	holders atomic.Pointer[holderSources]
	// assignment is nil until SetAssignment.
	assignment   atomic.Pointer[Assignment]
	verification verificationState
	// deletionLimit is nil until SetDeletionLimit.
	deletionLimit atomic.Pointer[func() certificate.Timestamp]
	// deletionBarrier is nil until SetDeletionBarrier.
	deletionBarrier atomic.Pointer[func(context.Context) error]
	// uncheckedSegments await CheckFiles.
	uncheckedSegments atomic.Pointer[[]segment.SegmentRange]
	// isArchiveUnreachable is set by SetArchiveReachable.
	isArchiveUnreachable atomic.Bool
	// failedCopies has a SegmentRange as key for each failure from SetCopyFailed.
	failedCopies   sync.Map
	verifiedCopies copyVersions
	// partialIndexes maps the name of a partial segment to its *MemoryIndex. partialMutex serializes the scans that build them.
	partialIndexes sync.Map
	partialMutex   sync.Mutex
	// cache is keyed by the hash of a frame's last header.
	cache *lru.Cache[segment.Hash, *segment.Frame]

	// The mutexes are listed in locking order.

	// deletionMutex serializes the changes of view.start, and guards cleanedStart, before which no file is left.
	deletionMutex sync.Mutex
	cleanedStart  segment.Position
	// snapshotMutex serializes the changes of view.snapshots.
	snapshotMutex sync.Mutex
	// restoreMutex serializes Restore and Evict, and guards interrupted.
	restoreMutex sync.Mutex
	// interrupted is the last restoration, if its source failed. Its file is closed.
	interrupted *restoration
	// stalledHeights maps the first height of a damaged segment to the height at which its last repair lacked a frame. It needs restoreMutex.
	stalledHeights map[uint64]uint64
	// writeMutex guards the four fields below, and all changes to files.
	writeMutex sync.Mutex
	writer     *segment.Writer
	// durableBlockCount is the number of blocks up to the tip in the tail file.
	durableBlockCount uint64
	// storedDamage is the value of damaged that the next Open would load.
	storedDamage map[uint64]damage
	// writeError is permanent: after a failed fsync the file's state is unknown.
	writeError error
	// renameMutex makes a change of a file's name and of the view atomic to readers.
	renameMutex sync.RWMutex
	// viewMutex serializes updates of view. It is never held during I/O.
	viewMutex sync.Mutex

	// These are set only by Open. scannedBlockCount is the number of blocks up to the end of the active file.
	tipDamage           error
	unreadableTailNames []string
	scannedBlockCount   uint64

	damageMutex sync.Mutex
	// damaged is keyed by the first height of each segment known to be damaged.
	damaged map[uint64]damage
	// damagedCopies wait for TakeDamagedCopies.
	damagedCopies []DamagedCopy
}

// Tip returns the last block's header and commit QC. The QC is zero at genesis.
func (s *Store) Tip() certificate.CertifiedHeader { return s.view.Load().getTip() }

// Frontier returns the Merkle frontier at the tip.
func (s *Store) Frontier() merkle.Frontier { return s.view.Load().open.Tree.Frontier() }

func (s *Store) updateView(update func(*view)) {
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	next := *s.view.Load()
	update(&next)
	s.view.Store(&next)
}

func (s *Store) getPath(names ...string) string {
	return filepath.Join(s.directory, filepath.Join(names...))
}

// Append adds consecutive blocks that extend the tip. The caller has verified
// qc, which certifies the last block; only that block may be sealed. The blocks
// are visible at once and stay in memory until Sync. The store keeps the
// entries and qc, which the caller must not modify. On error nothing changes.
func (s *Store) Append(blocks []*certificate.Block, qc *certificate.QC) error {
	current := s.view.Load()
	builder := segment.FrameBuilder{Layout: s.layout, Open: *current.open}
	if err := builder.AppendBlocks(blocks, qc); err != nil {
		return err
	}
	s.updateView(func(v *view) { v.addBuilt(&builder) })
	return nil
}

// AppendAfterGap is Append for blocks that lie beyond the tip, and then Sync.
// They must start with the first block of firstFrame, which must start a
// segment. The skipped blocks become a Gap, together with those of the
// incomplete segment that held the tip, which stay on disk until Restore replaces them.
func (s *Store) AppendAfterGap(firstFrame *segment.Frame, blocks []*certificate.Block, qc *certificate.QC) error {
	if tip := s.Tip().Header; firstFrame.Parent.CouncilID != s.genesis.CouncilID || firstFrame.FirstHeight() <= tip.Height {
		return fmt.Errorf("frame at height %d is not beyond the tip %d of council %s", firstFrame.FirstHeight(), tip.Height, s.genesis.CouncilID)
	}
	if len(blocks) == 0 || !s.layout.StartsSegment(firstFrame.Start(), segment.PositionAfter(&blocks[0].Header)) {
		return fmt.Errorf("the block at height %d does not start a segment", firstFrame.FirstHeight())
	}
	builder := segment.NewFrameBuilder(s.layout, &firstFrame.Parent, &firstFrame.Frontier)
	if err := builder.AppendBlocks(blocks, qc); err != nil {
		return err
	}
	return s.runWrite(func() error {
		if err := s.flushFrames(); err != nil {
			return err
		}
		previous := s.view.Load().open
		s.renameMutex.Lock()
		s.updateView(func(v *view) {
			s.clearDamage(v.active.SegmentRange)
			v.active, v.closed, v.unwrittenCount = segment.MemoryIndex{}, nil, 0
			v.addBuilt(builder)
		})
		s.renameMutex.Unlock()
		if err := s.preservePartial(previous); err != nil {
			return err
		}
		if err := s.createActive(); err != nil {
			return err
		}
		return s.flushFrames()
	})
}

// Sync makes the appended blocks and the known damage durable, and returns the durable height. After
// one failure, including a full disk, it always fails: reopen the store. It also
// fails once reopening would recover the blocks of a tail that was unreadable.
func (s *Store) Sync() (durableHeight uint64, err error) {
	err = s.runWrite(func() error {
		err := s.flushFrames()
		if durableHeight = s.durableBlockCount - 1; err != nil {
			return err
		}
		return s.storeDamage()
	})
	if err == nil {
		err = s.checkUnreadableTails()
	}
	return durableHeight, err
}

// Close releases the store's files. It does not call Sync.
func (s *Store) Close() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	hasFailed := s.writeError != nil
	s.writeError = errClosed
	if err := s.writer.File.Close(); !hasFailed {
		return err
	}
	return nil
}

// runWrite runs change under writeMutex, unless an earlier change failed.
func (s *Store) runWrite(change func() error) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.writeError == nil {
		if err := change(); err != nil {
			s.writeError = fmt.Errorf("write log store %s: %w", s.directory, err)
		}
	}
	return s.writeError
}

func (s *Store) flushFrames() error {
	current := s.view.Load()
	if current.open.End().BlockCount == s.durableBlockCount {
		return nil
	}
	for _, frame := range current.listUnwritten() {
		if err := s.writeFrame(frame, frame == current.open); err != nil {
			return err
		}
	}
	if current.unwrittenCount > 0 {
		if err := s.writer.File.Sync(); err != nil {
			return err
		}
	}
	return s.writeTail(current.open)
}

// writeFrame does what frame requires before the tail can move past its start.
func (s *Store) writeFrame(frame *segment.Frame, isOpen bool) error {
	if frame.Last.Sealed && !frame.IsGenesis() && frame.Last.Height >= s.durableBlockCount {
		if err := s.writeSeal(frame.Certified); err != nil {
			return err
		}
	}
	if !s.writer.Index.IsEmpty() && s.layout.IsFirstOfSegment(frame) {
		if err := s.sealActive(); err != nil {
			return err
		}
	}
	if isOpen {
		return nil
	}
	if err := s.writer.Add(frame, frame.Encode()); err != nil {
		return err
	}
	if s.writer.Index.CountFrames() == 1 {
		if err := s.updateActiveStart(); err != nil {
			return err
		}
	}
	s.updateView(func(v *view) {
		v.active = s.writer.Index
		v.unwrittenCount--
		if excess := len(v.closed) - v.unwrittenCount - retainedFrameCount; excess > 0 {
			v.closed = slices.Clone(v.closed[excess:])
		}
	})
	return nil
}

func (s *Store) writeTail(open *segment.Frame) error {
	if err := disk.WriteFileAtomically(s.fileSystem, s.getPath(tailName), open.Encode()); err != nil {
		return err
	}
	s.durableBlockCount = open.End().BlockCount
	return nil
}

func (s *Store) sealActive() error {
	if err := errors.Join(s.writer.Seal(), s.writer.File.Close()); err != nil {
		return err
	}
	sealedSegment := SealedSegment{SegmentRange: s.writer.Index.SegmentRange}
	if err := s.renameFile(s.getPath(activeName), s.getPath(segmentsDirectory, sealedSegment.FileName()), func(v *view) {
		v.putSealed(sealedSegment)
		v.active = segment.MemoryIndex{}
	}); err != nil {
		return err
	}
	return s.createActive()
}

func (s *Store) createActive() error {
	writer, err := segment.CreateWriter(s.fileSystem, s.getPath(activeName))
	if err != nil {
		return err
	}
	s.writer = writer
	return s.fileSystem.SyncDirectory(s.directory)
}

// renameFile durably moves a file and updates the view to match.
func (s *Store) renameFile(oldPath, newPath string, update func(*view)) error {
	s.renameMutex.Lock()
	err := s.fileSystem.Rename(oldPath, newPath)
	if err == nil {
		s.updateView(update)
	}
	s.renameMutex.Unlock()
	if err != nil {
		return err
	}
	return s.fileSystem.SyncDirectory(filepath.Dir(newPath))
}

func (s *Store) removeIfPresent(path string) error {
	if err := s.fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
