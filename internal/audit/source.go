package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// errNoCheckpoint means that a Source has only QCs, or a checkpoint of retired keys.
var errNoCheckpoint = errors.New("it has no checkpoint of the latest membership")

// Source is a mirror, a copy of the archive or a member's log, in a local directory.
// A Reader trusts it no more than a member.
type Source struct {
	path   string
	pinned *certificate.Council
	layout segment.Layout
	// archive, if not nil, has the segments that a member has evicted.
	archive logstore.Source
	// current is replaced only between the scans of a Reader.
	current atomic.Pointer[sourceVersion]
}

// sourceVersion is a source as it was when it was opened.
type sourceVersion struct {
	*logstore.Copy
	council *certificate.Council
	// manifest is empty unless the source is a mirror.
	manifest *mirror.Manifest
	tip      certificate.CertifiedHeader
	// checkpoint is nil unless the source is a member's log.
	checkpoint *memberCheckpoint
	// caveat, if not nil, says why tip is before the end of the files.
	caveat error
	// endErr, if not nil, says why a mirror's last frame is unknown. It fails every read that reaches beyond tip.
	endErr error
	// startHeight is where the files say that the log starts, which a Reader verifies.
	startHeight uint64
	// held has the segments before startHeight.
	held         []segment.HeightRange
	getSnapshots func() logstore.KeptSnapshots
	// modifiedAt is the time of the last change in the directory that lists the files.
	modifiedAt time.Time
}

// OpenSource opens the directory at path. council is the trust root. A changed,
// missing or truncated file gives a *Fault, here or when it is read.
func OpenSource(path string, council *certificate.Council) (*Source, error) {
	return openSource(path, council, segment.DefaultLayout)
}

// OpenSourceWithLayout is OpenSource for a log that the lab has written with small segments.
func OpenSourceWithLayout(path string, council *certificate.Council, layout segment.Layout) (*Source, error) {
	return openSource(path, council, layout)
}

func openSource(path string, council *certificate.Council, layout segment.Layout) (*Source, error) {
	// The objects of an archive are under the council's ID.
	if info, err := os.Stat(filepath.Join(path, council.ID().String())); err == nil && info.IsDir() {
		path = filepath.Join(path, council.ID().String())
	}
	source := &Source{path: path, pinned: council, layout: layout}
	if err := source.refresh(); err != nil {
		return nil, err
	}
	return source, nil
}

// refresh opens the source again if it has grown.
func (s *Source) refresh() error {
	info, err := os.Stat(s.path)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		return fmt.Errorf("%s is not a directory", s.path)
	}
	previous := s.current.Load()
	if previous != nil && info.ModTime().Equal(previous.modifiedAt) {
		return nil
	}
	next := &sourceVersion{council: s.pinned, manifest: new(mirror.Manifest), modifiedAt: info.ModTime()}
	switch {
	case isMemberLog(s.path):
		err = s.openMemberLog(next)
	case mirror.IsMirror(s.path):
		err = s.openMirror(next)
	default:
		next.Copy, err = logstore.OpenArchiveCopy(s.path, s.pinned.ID())
	}
	if err != nil {
		return s.convertError(err)
	}
	next.SetArchive(s.archive, next.council.VerifyQC)
	next.startHeight = s.findStartHeight(next)
	next.held = next.ListRangesBefore(next.startHeight, s.path)
	next.getSnapshots = sync.OnceValue(func() logstore.KeptSnapshots { return next.listSnapshots(s.path) })
	if err := next.selectTip(); err != nil {
		next.Close()
		return errors.Join(next.endErr, fmt.Errorf("%s: %w", s.path, err))
	}
	if s.current.Store(next); previous != nil {
		previous.Close()
	}
	return nil
}

// findStartHeight never takes the first file of a mirror for its start, since a mirror may keep what the council has deleted.
func (s *Source) findStartHeight(version *sourceVersion) uint64 {
	stored, _ := logstore.ReadCopyStart(s.path, s.pinned.ID())
	if isMemberLog(s.path) || !mirror.IsMirror(s.path) {
		return cmp.Or(stored.BlockCount, version.GetFirstPosition().BlockCount)
	}
	return max(stored.BlockCount, version.manifest.StartHeight)
}

func (s *Source) openMirror(version *sourceVersion) error {
	loaded, err := mirror.LoadManifest(s.path, s.pinned)
	switch {
	case errors.Is(err, mirror.ErrForeignMirror):
		return err
	case err != nil:
		return s.openMirrorPrefix(version, s.convertError(s.openCopy(version, nil, mirror.ManifestName, err)))
	case loaded.Tail == nil:
		return s.openMirrorPrefix(version, fmt.Errorf("the first `bulwark audit mirror` of %s has not finished; run it again", s.path))
	}
	version.manifest = loaded
	// An update records a transition before it has copied the blocks up to it.
	isBeyondTail := func(transition certificate.Transition) bool {
		return transition.Header.Height > loaded.LastFrame.Last.Height
	}
	version.council, err = s.pinned.Follow(slices.DeleteFunc(slices.Clone(loaded.TrustRoot.Transitions()), isBeyondTail)...)
	if err != nil {
		return err
	}
	return s.openCopy(version, loaded.LastFrame, mirror.ManifestName, nil)
}

// openMirrorPrefix opens a mirror up to its last certified frame. endErr says why its manifest gives no tail.
func (s *Source) openMirrorPrefix(version *sourceVersion, endErr error) error {
	last := logstore.FindLastCertifiedFrame(s.path, s.pinned.ID(), version.council.VerifyQC)
	if last == nil {
		return endErr
	}
	version.endErr, version.caveat = endErr, endErr
	return s.openCopy(version, last, mirror.ManifestName, nil)
}

// isMemberLog reports whether directory is a member's log. That has segments too.
func isMemberLog(directory string) bool {
	isPresent := func(path string) bool {
		_, err := os.Lstat(path)
		return err == nil
	}
	return isPresent(logstore.GetTailPath(directory)) || isPresent(logstore.GetSealsPath(directory)) && !isPresent(filepath.Join(directory, mirror.ManifestName))
}

// openMemberLog needs no state, so it also reads a member that can authorize no auditor.
func (s *Source) openMemberLog(version *sourceVersion) error {
	// A running member stores its tail before its checkpoint, so they are read in the reverse order.
	version.checkpoint = readMemberCheckpoint(s.path)
	var tail *segment.Frame
	path := logstore.GetTailPath(s.path)
	data, err := codec.ReadFile(path, segment.MaxFrameSize)
	if err == nil {
		tail, err = mirror.ParseTail(data)
	}
	if err != nil {
		if tail = logstore.FindLastCertifiedFrame(s.path, s.pinned.ID(), version.council.VerifyQC); tail == nil {
			if errors.Is(err, mirror.ErrOnlyGenesis) {
				return fmt.Errorf("%s: %w", s.path, err)
			}
			return s.openCopy(version, nil, path, err)
		}
		version.caveat = fmt.Errorf("any entries from index %d on are missing, because %s is unusable: %w", tail.Certified.Header.LogSize, path, err)
	}
	return s.openCopy(version, tail, path, nil)
}

// openCopy opens the files before tail. If tail is nil, it reports tailErr for the file tailName.
func (s *Source) openCopy(version *sourceVersion, tail *segment.Frame, tailName string, tailErr error) (err error) {
	version.Copy, err = logstore.OpenCopy(s.path, s.pinned.ID(), s.layout, tail, version.council.VerifyQC)
	if damage, isDamage := errors.AsType[*logstore.CopyError](err); isDamage && tailErr != nil {
		damage.Name, damage.Err = tailName, tailErr
	}
	return err
}

// selectTip chooses the last header that the trust root authenticates.
func (v *sourceVersion) selectTip() error {
	v.tip = *v.LastFrame().Certified
	last := v.tip.Header
	if last.CouncilID != v.council.ID() {
		return fmt.Errorf("it holds the log of council %s, expected %s", last.CouncilID, v.council.ID())
	}
	if !v.council.NeedsLinkToSeal(&last) {
		return verifyQC(v.council, &v.tip)
	}
	v.caveat = errors.Join(v.caveat, fmt.Errorf("only retired keys, which may have leaked, certify its last entries, up to index %d; "+
		"extend it past their retirement, or use the council.json of its time if you trust it", last.LogSize-1))
	if transition := v.council.FindLastTransition(max(last.Height, 1) - 1); transition != nil {
		v.tip = transition.CertifiedHeader
		return nil
	}
	return v.caveat
}

// SetArchive makes a member's log read its evicted segments from archive. Call it before the first read.
func (s *Source) SetArchive(archive logstore.Source) {
	version := s.current.Load()
	s.archive = archive
	version.SetArchive(archive, version.council.VerifyQC)
}

// Council returns the trust root, with the transitions in the source.
func (s *Source) Council() *certificate.Council { return s.current.Load().council }

// CheckManifest returns an error for a mirror without a complete manifest, whose transitions Council then lacks.
func (s *Source) CheckManifest() error { return s.current.Load().endErr }

// Close releases the source's file.
func (s *Source) Close() { s.current.Load().Close() }

func (s *Source) String() string { return s.path }

// convertError returns a *Fault for damage, unless a running member has deleted the file since its log was opened.
func (s *Source) convertError(err error) error {
	if errors.Is(err, logstore.ErrNoArchive) || errors.Is(err, logstore.ErrArchiveFailed) {
		return fmt.Errorf("%w: %w; --archive must name the member's archive", ErrNoSource, err)
	}
	damage, isDamage := errors.AsType[*logstore.CopyError](err)
	if !isDamage {
		return err
	}
	stored, _ := logstore.ReadCopyStart(s.path, s.pinned.ID())
	version := s.current.Load()
	if version != nil && damage.Index < stored.LogSize && (stored.BlockCount > version.startHeight || errors.Is(damage, fs.ErrNotExist)) {
		return fmt.Errorf("%w (%s now starts at index %d)", errDeletionRace, s.path, stored.LogSize)
	}
	return &Fault{Source: s.path, Index: damage.Index, Cause: damage.Error()}
}

// ReadFrames implements FrameSource.
func (s *Source) ReadFrames(ctx context.Context, firstHeight, lastHeight uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for data, err := range s.current.Load().ReadFrames(ctx, firstHeight, lastHeight) {
			if !yield(data, s.convertError(err)) {
				return
			}
		}
	}
}

func (s *Source) fetchNote(context.Context) ([]byte, error) {
	version := s.current.Load()
	if version.checkpoint != nil {
		return version.checkpoint.verifyNote(version.council, version.tip.Header.LogSize)
	}
	if version.endErr != nil {
		return nil, fmt.Errorf("%w: %w", errNoCheckpoint, version.endErr)
	}
	note := []byte(version.manifest.Checkpoint)
	if _, err := verifyFinalCheckpoint(version.council, note); len(note) == 0 || errors.Is(err, certificate.ErrSupersededMembership) {
		return nil, errNoCheckpoint
	}
	return note, nil
}

func (s *Source) fetchTile(_ context.Context, tile tlog.Tile) ([]byte, error) {
	start := uint64(tile.N) * segment.TileWidth
	hashes, err := s.current.Load().ReadHashes(tile.L*segment.TileHeight, start, start+uint64(tile.W))
	return segment.EncodeHashTile(hashes), s.convertError(err)
}

// newFileVerifier returns a function that checks the bytes that a scan of a chunk does not read: the indexes
// of its segments, and its snapshots. It must get consecutive chunks. For a nil source it checks nothing.
func (s *Source) newFileVerifier() func(context.Context, *chunk) error {
	if s == nil {
		return func(context.Context, *chunk) error { return nil }
	}
	version := s.current.Load()
	snapshotIndexes := slices.Sorted(maps.Keys(version.manifest.Snapshots))
	var verifiedHeight uint64
	return func(ctx context.Context, next *chunk) (err error) {
		if next.last.Height >= verifiedHeight {
			if verifiedHeight, err = version.VerifyIndexes(ctx, max(next.start.Height, verifiedHeight), next.last.Height+1); err != nil {
				return s.convertError(err)
			}
		}
		for ; len(snapshotIndexes) > 0 && snapshotIndexes[0] < next.last.LogSize; snapshotIndexes = snapshotIndexes[1:] {
			if index := snapshotIndexes[0]; index >= next.start.LogSize {
				if _, err := mirror.ReadSnapshot(s.path, index, version.manifest.Snapshots[index]); err != nil {
					return s.convertError(err)
				}
			}
		}
		return nil
	}
}
