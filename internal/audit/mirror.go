package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// Mirror keeps a verified copy of the log in a directory: sealed segments and an
// active one, as a member stores them, snapshots, and a manifest. The manifest is
// replaced last, so a reader always finds a whole log.
type Mirror struct {
	reader    *Reader
	directory string
	lock      *fileLock
	manifest  *mirror.Manifest
	// attemptedInterval is the last snapshot interval for which updateSnapshots has run.
	attemptedInterval uint64
	// schedule is that of repairFiles, and baseSchedule that of recoverBase.
	schedule, baseSchedule recheckSchedule
	baseWarning            sync.Once
	// scrub is the plan of the last check of the files, until a pass has left no damage.
	scrub            *scrubPlan
	checksAllFiles   bool
	suspectIndex     *uint64
	keepsSearchIndex bool
	// unindexable has the first heights of the segments that refer to a deleted entry.
	unindexable map[uint64]bool
	// writer continues the active segment. It is nil until the files have been checked.
	writer *mirror.CopyWriter
	// damagedPaths has the segments that failed the last check.
	damagedPaths []string
	// salvaged is nil unless a pass is being repeated.
	salvaged salvagedFrames
}

// MirrorResult describes a mirror after an update.
type MirrorResult struct {
	EntryCount uint64           `json:"entry_count"`
	Root       certificate.Hash `json:"root"`
	// CopiedCount counts the entries that this update downloaded, and EntriesPerSecond their rate.
	CopiedCount      uint64 `json:"copied_count"`
	EntriesPerSecond uint64 `json:"entries_per_second"`
	Coverage
}

// OpenMirror creates and locks the directory at path. The caller must close the result.
func (r *Reader) OpenMirror(path string) (*Mirror, error) {
	if err := export.CreateDirectories(disk.OS{}, filepath.Clean(path)); err != nil {
		return nil, err
	}
	names, err := disk.OS{}.List(path)
	if err != nil {
		return nil, err
	}
	isOwn := func(name string) bool {
		return strings.HasPrefix(name, ".") || strings.HasPrefix(name, mirror.ManifestName) || name == "lost+found"
	}
	if isMemberLog(path) || !mirror.IsMirror(path) && len(slices.DeleteFunc(names, isOwn)) > 0 {
		return nil, fmt.Errorf("%s is neither empty nor a mirror", path)
	}
	lock, err := lockFile(filepath.Join(path, lockExtension))
	if err != nil {
		return nil, err
	}
	return &Mirror{reader: r, directory: path, lock: lock, unindexable: make(map[uint64]bool)}, nil
}

// Close releases the mirror.
func (m *Mirror) Close() {
	m.closeWriter()
	m.lock.Close()
}

func (m *Mirror) closeWriter() {
	if m.writer != nil {
		_ = m.writer.Close() // the manifest covers only synced frames
	}
	m.writer = nil
}

// Update extends the mirror to a current tip. The first call, and later ones from
// time to time, check the files of a scrubPlan, and fetch the missing or changed ones again.
func (m *Mirror) Update(ctx context.Context, onProgress ProgressFunc) (*MirrorResult, error) {
	for attemptCount := 1; ; attemptCount++ {
		result, err := m.runPassWithSalvage(ctx, onProgress)
		if err == nil {
			// Snapshots only save time, and a log that does not apply is worth keeping.
			if err := errors.Join(m.baseSchedule.runIfDue(func() error { return m.recoverBase(ctx) }), m.updateSnapshots(ctx, result.EntryCount)); err != nil && ctx.Err() == nil {
				m.reader.config.OnWarning(fmt.Errorf("the log is copied, but not all of its snapshots are computed: %w", err))
			}
			if err := m.updateSearchIndex(ctx); err != nil && ctx.Err() == nil {
				m.reader.config.OnWarning(fmt.Errorf("the log is copied, but its search index is incomplete: %w", err))
			}
			return result, errors.Join(m.finishScrub(result.EntryCount), context.Cause(ctx))
		}
		m.closeWriter()
		if errors.Is(err, errRetiredForgery) {
			err = errors.Join(err, m.discardForgedFiles(ctx))
		}
		// The faulty source is now among the last to be tried.
		if !errors.Is(err, errWrongBoundary) && !errors.Is(err, errRetiredForgery) || attemptCount > m.reader.config.Council().Membership().FaultLimit() {
			return nil, err
		}
		m.reader.config.OnWarning(err)
	}
}

func (m *Mirror) runPass(ctx context.Context, onProgress ProgressFunc) (*MirrorResult, error) {
	r := m.reader
	if err := m.loadManifest(); err != nil {
		return nil, err
	}
	checkpoint, tip, err := m.fetchEnd(ctx)
	if err != nil {
		return nil, err
	}
	if err := m.checkExtension(ctx, &tip.Header); err != nil {
		return nil, err
	}
	if err := m.selectStart(ctx, &tip.Header); err != nil {
		return nil, err
	}
	if m.writer == nil {
		m.schedule = recheckSchedule{}
	}
	// A gap that no source can fill fails the pass only after it has copied the new entries.
	var gapErr error
	deferUnreadable := func(err error) error {
		if !isUnreadable(err) {
			return err
		}
		gapErr = cmp.Or(gapErr, err)
		return nil
	}
	if err := m.schedule.runIfDue(func() error { return m.repairFiles(ctx, &tip.Header, deferUnreadable) }); err != nil {
		return nil, err
	}
	startedAt, written := time.Now(), m.writer.LastWritten()
	if written.Height >= tip.Header.Height {
		return nil, fmt.Errorf("%w: the source ends at height %d, and an interrupted update has reached %d", ErrNoSource, tip.Header.Height, written.Height)
	}
	if err := m.copyBlocks(ctx, tip, m.writer, getPositionAfterCopy(&written), getPositionAfter(&tip.Header), onProgress); err != nil {
		if err := m.copyAfterGap(ctx, tip, err, onProgress); err != nil {
			return nil, err
		}
		gapErr = cmp.Or(gapErr, err)
	}
	coverage := r.checkCoverage(ctx, &tip.Header, logrecord.Range{})
	if err := r.limitCoverage(ctx, &tip.Header, &coverage, m.manifest.StartHeight, logrecord.Range{}); deferUnreadable(err) != nil {
		return nil, err
	}
	m.manifest.DateTail(&tip.Header, coverage.committedAt)
	m.manifest.Tail, err = m.writer.Sync()
	if err != nil {
		return nil, err
	}
	if checkpoint != nil && !m.hasLaterCheckpoint(checkpoint) {
		m.manifest.Checkpoint = string(checkpoint.Note)
	}
	if err := m.saveManifest(); err != nil {
		return nil, err
	}
	if gapErr != nil { // a damaged suffix may have frames of the gap
		return nil, fmt.Errorf("the mirror now ends before index %d, but a damaged segment is not repaired: %w", tip.Header.LogSize, gapErr)
	}
	keptPaths, err := mirror.RemoveDamagedSuffixes(m.directory, tip.Header.Height)
	if err != nil {
		return nil, err
	}
	for _, path := range keptPaths {
		r.config.OnWarning(fmt.Errorf("%s stays, because it has blocks beyond the source's end at height %d", path, tip.Header.Height))
	}
	copiedCount := tip.Header.LogSize - written.LogSize
	rate := uint64(float64(copiedCount) / max(time.Since(startedAt), time.Microsecond).Seconds())
	return &MirrorResult{tip.Header.LogSize, tip.Header.Root, copiedCount, rate, coverage}, nil
}

// hasLaterCheckpoint reports whether the manifest has a valid checkpoint that is later than other.
// A member that crashed may have stored only an earlier one, and a halted council cannot sign it again.
func (m *Mirror) hasLaterCheckpoint(other *certificate.Checkpoint) bool {
	stored, err := verifyFinalCheckpoint(m.reader.config.Council(), []byte(m.manifest.Checkpoint))
	return err == nil && cmp.Or(cmp.Compare(stored.LogSize, other.LogSize), stored.Time.Compare(other.Time)) > 0
}

// copyAfterGap continues from the manifest's tail if copyErr means that an earlier frame is unreadable. Otherwise it returns copyErr.
func (m *Mirror) copyAfterGap(ctx context.Context, tip *certificate.CertifiedHeader, copyErr error, onProgress ProgressFunc) error {
	tail, written := m.manifest.LastFrame, m.writer.LastWritten()
	if !isUnreadable(copyErr) || errors.Is(copyErr, errRetiredForgery) || tail == nil ||
		getPositionAfterCopy(&written).Height >= tail.FirstHeight() || tip.Header == tail.Last {
		return copyErr
	}
	if err := m.writer.SkipTo(tail.Parent); err != nil {
		return err
	}
	return m.copyBlocks(ctx, tip, m.writer, getPositionAfter(&tail.Parent), getPositionAfter(&tip.Header), onProgress)
}

// getPositionAfterCopy is getPositionAfter, where a zero header precedes genesis.
func getPositionAfterCopy(header *certificate.Header) position {
	if *header == (certificate.Header{}) {
		return position{}
	}
	return getPositionAfter(header)
}

// LoadManifest starts with an empty manifest if the stored one is missing or damaged. A failed read may be transient, so it is an error.
func (m *Mirror) loadManifest() (err error) {
	m.manifest, err = mirror.LoadManifest(m.directory, m.reader.config.Council())
	if _, isErrno := errors.AsType[syscall.Errno](err); errors.Is(err, mirror.ErrForeignMirror) || isErrno && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err != nil {
		m.manifest = new(mirror.Manifest)
		if mirror.IsMirror(m.directory) {
			m.reader.config.OnWarning(fmt.Errorf("%s: %w; writing it again", filepath.Join(m.directory, mirror.ManifestName), err))
		}
		m.closeWriter()
	}
	if m.manifest.Segments == nil {
		m.manifest.Segments = make(map[string]certificate.Hash)
	}
	if m.manifest.Snapshots == nil {
		m.manifest.Snapshots = make(map[uint64]certificate.Hash)
	}
	return nil
}

func (m *Mirror) saveManifest() error {
	if err := m.spillDigests(); err != nil {
		return err
	}
	return m.manifest.Save(m.directory, m.reader.config.Council())
}

// fetchEnd returns a nil checkpoint if no source has one.
func (m *Mirror) fetchEnd(ctx context.Context) (*certificate.Checkpoint, *certificate.CertifiedHeader, error) {
	r := m.reader
	tip, err := r.fetchCertifiedTip(ctx, logrecord.Range{})
	if err != nil {
		return nil, nil, err
	}
	checkpoint, laterTip, err := r.fetchCheckpointAndTip(ctx, 0, &tip.Header)
	if errors.Is(err, ErrNoSource) || errors.Is(err, errNoCheckpoint) {
		r.config.OnWarning(fmt.Errorf("the mirror gets no new checkpoint: %w", err))
		return nil, tip, nil
	}
	return checkpoint, laterTip, err
}

// checkExtension checks that tip's log holds the mirror's, before any file changes.
func (m *Mirror) checkExtension(ctx context.Context, tip *certificate.Header) error {
	if m.manifest.LastFrame == nil {
		return m.checkOrigin()
	}
	last := &m.manifest.LastFrame.Last
	if tip.Height < last.Height {
		return fmt.Errorf("%w: the source ends at %s, before the mirror does", ErrNoSource, tip.Time.Time().Format(time.RFC3339))
	}
	if err := m.reader.checkNotDeleted(ctx, tip, m.manifest.LastFrame.FirstIndex()); err != nil {
		return err
	}
	found, err := m.reader.readChunk(ctx, tip, last.Height, last.Height+1, discardBlocks)
	if err == nil && found.last != *last {
		err = fmt.Errorf("%w: %s has header %s at height %d, and the source %s; keep the mirror as evidence", ErrFork, m.directory, last.Hash(), last.Height, found.last.Hash())
	}
	return err
}

// errWrongBoundary means that a source divided authentic blocks into other frames than the layout's.
var errWrongBoundary = errors.New("wrong frame boundaries")

// copyBlocks gives writer the frames between two positions. The last of the log ends at tip.
func (m *Mirror) copyBlocks(ctx context.Context, tip *certificate.CertifiedHeader, writer *mirror.CopyWriter, start, end position, onProgress ProgressFunc) (err error) {
	mode, addBlocks := readMode{keepsFrames: true, salvaged: m.salvaged}, func([]*certificate.Block) {}
	if start.Height == 0 && m.manifest.SnapshotLogSize == 0 {
		var finish func() error
		addBlocks, finish = m.startSnapshots()
		mode.keepsBlocks = true
		defer func() { err = errors.Join(err, finish()) }()
	}
	return m.reader.scanBlocks(ctx, &tip.Header, start, end, mode, func(_ context.Context, next *chunk) func() error {
		return func() (err error) {
			addBlocks(next.blocks)
			for _, frame := range next.frames {
				if next.last == tip.Header && frame.FirstHeight() <= tip.Header.Height && frame.Last.Height >= tip.Header.Height {
					frame, err = frame.CutAfter(tip)
				} else if frame.Last.Height > next.last.Height {
					break // the next chunk has it too
				}
				if err == nil {
					err = writer.Add(frame)
				}
				if errors.Is(err, segment.ErrDamaged) {
					m.reader.countFailure(next.source)
					return fmt.Errorf("%s served %w: %w", next.source, errWrongBoundary, err)
				}
				if err != nil {
					return err
				}
			}
			onProgress.report(start, end, &next.last)
			return nil
		}
	})
}

func (m *Mirror) recordSegment(segment segment.SegmentFile) error {
	m.manifest.Segments[segment.FileName()] = segment.Digest
	return nil
}

func (m *Mirror) verifyQC(certified *certificate.CertifiedHeader) error {
	return verifyQC(m.reader.config.Council(), certified)
}
