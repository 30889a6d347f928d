package logstore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

const (
	// SnapshotsDirectory holds the kept snapshots, in a store and in an archive.
	SnapshotsDirectory = "snapshots"
	snapshotNameFormat = "%012d-%d-%s.snapshot"
	// CertificateExtension ends a KeptSnapshot.CertificateName.
	CertificateExtension = ".certificate"

	// A store keeps one snapshot for every 1 << snapshotIntervalBits segments, and for every snapshotIntervalDuration.
	snapshotIntervalBits     = 1
	snapshotIntervalDuration = 7 * 24 * time.Hour
)

// KeptSnapshot describes an encoded state that stays beside the log. A replay can start at each.
type KeptSnapshot struct {
	// DigestIndex is that of the entry that certifies Digest, the SHA-256 of the file.
	DigestIndex uint64
	// Time is that of the state's block.
	Time   certificate.Timestamp
	Digest segment.Hash
}

// FileName returns the name of the snapshot's file. Names sort by DigestIndex.
func (k KeptSnapshot) FileName() string {
	return fmt.Sprintf(snapshotNameFormat, k.DigestIndex, k.Time, k.Digest)
}

// CertificateName returns the name under which an archive has the certificate of the digest entry, until it has that entry's segment.
func (k KeptSnapshot) CertificateName() string { return k.FileName() + CertificateExtension }

// ParseSnapshotName is the inverse of KeptSnapshot.FileName.
func ParseSnapshotName(name string) (kept KeptSnapshot, ok bool) {
	var digest string
	if _, err := fmt.Sscanf(strings.TrimSuffix(name, ".snapshot"), "%d-%d-%s", &kept.DigestIndex, &kept.Time, &digest); err != nil {
		return kept, false
	}
	err := kept.Digest.UnmarshalText([]byte(digest))
	return kept, err == nil && kept.FileName() == name
}

// GetSnapshotIntervalBits returns the logarithm of the number of entries from one kept snapshot to the next.
func GetSnapshotIntervalBits(layout segment.Layout) uint8 {
	return layout.SegmentBits + snapshotIntervalBits
}

// CountSnapshotIntervals returns how many intervals start after earlier and up to later, by index and by time.
func CountSnapshotIntervals(layout segment.Layout, earlier, later KeptSnapshot) (byIndex, byTime int64) {
	duration := certificate.Timestamp(snapshotIntervalDuration.Microseconds())
	return int64(later.DigestIndex>>GetSnapshotIntervalBits(layout) - earlier.DigestIndex>>GetSnapshotIntervalBits(layout)), int64(later.Time/duration - earlier.Time/duration)
}

// KeptSnapshots is sorted by DigestIndex, and so by Time.
type KeptSnapshots []KeptSnapshot

// Split returns the snapshots whose DigestIndex is below index, and the others.
func (k KeptSnapshots) Split(index uint64) (before, rest KeptSnapshots) {
	count := sort.Search(len(k), func(i int) bool { return k[i].DigestIndex >= index })
	return k[:count:count], k[count:]
}

// FindLastAt returns the last snapshot whose Time is at most timestamp.
func (k KeptSnapshots) FindLastAt(timestamp certificate.Timestamp) (KeptSnapshot, bool) {
	count := sort.Search(len(k), func(i int) bool { return k[i].Time > timestamp })
	if count == 0 {
		return KeptSnapshot{}, false
	}
	return k[count-1], true
}

// ParseSnapshotNames omits the other names.
func ParseSnapshotNames(names []string) (snapshots KeptSnapshots) {
	for _, name := range names {
		if kept, ok := ParseSnapshotName(name); ok {
			snapshots = append(snapshots, kept)
		}
	}
	slices.SortFunc(snapshots, func(a, b KeptSnapshot) int { return cmp.Compare(a.DigestIndex, b.DigestIndex) })
	return snapshots
}

// loadSnapshots also removes the temporary file of an interrupted write. A snapshot that it cannot list is fetched again.
func (s *Store) loadSnapshots() KeptSnapshots {
	names, err := s.fileSystem.List(s.getPath(SnapshotsDirectory))
	for _, name := range names {
		if strings.HasSuffix(name, ".snapshot.tmp") {
			err = errors.Join(err, s.fileSystem.Remove(s.getPath(SnapshotsDirectory, name)))
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("cannot list the kept snapshots", "error", err)
	}
	return ParseSnapshotNames(names)
}

// ListSnapshots returns the kept snapshots. The caller must not modify the result.
func (s *Store) ListSnapshots() KeptSnapshots { return s.view.Load().snapshots }

// NeedsSnapshot reports whether candidate is in the retained log, and in an interval that has no kept snapshot. It ignores Digest.
func (s *Store) NeedsSnapshot(candidate KeptSnapshot) bool {
	current := s.view.Load()
	before, rest := current.snapshots.Split(candidate.DigestIndex)
	sharesInterval := func(other KeptSnapshot) bool {
		byIndex, byTime := CountSnapshotIntervals(s.layout, other, candidate)
		return byIndex == 0 && byTime == 0
	}
	return candidate.DigestIndex >= s.FindFirstKeptIndex() && !slices.ContainsFunc(slices.Concat(before[max(len(before), 1)-1:], rest[:min(len(rest), 1)]), sharesInterval)
}

// PutSnapshot durably stores the encoded state that write produces, which the caller has verified against the entry at kept.DigestIndex.
func (s *Store) PutSnapshot(kept KeptSnapshot, write func(io.Writer) error) error {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	before, rest := s.ListSnapshots().Split(kept.DigestIndex)
	if len(rest) > 0 && rest[0] == kept {
		return nil
	}
	err := disk.CreateDirectory(s.fileSystem, s.getPath(SnapshotsDirectory))
	if err == nil {
		err = disk.StreamFileInParts(s.fileSystem, s.getPath(SnapshotsDirectory, kept.FileName()), write, segment.MaxUnsyncedBytes)
	}
	if err != nil {
		return fmt.Errorf("keep the snapshot of index %d: %w", kept.DigestIndex, err)
	}
	s.updateView(func(v *view) { v.snapshots = slices.Concat(before, KeptSnapshots{kept}, rest) })
	return nil
}

// ReadSnapshotFile returns the file of kept in directory. One that is missing or has another digest gives ErrDamaged.
func ReadSnapshotFile(fileSystem disk.FS, directory string, kept KeptSnapshot) ([]byte, error) {
	data, err := disk.ReadFile(fileSystem, filepath.Join(directory, SnapshotsDirectory, kept.FileName()))
	if err = kept.checkRead(sha256.Sum256(data), err); err != nil {
		return nil, err
	}
	return data, nil
}

// checkRead returns the error of a read of k's file that has found digest, or has failed with err.
func (k KeptSnapshot) checkRead(digest segment.Hash, err error) error {
	if errors.Is(err, fs.ErrNotExist) || disk.IsUnreadable(err) {
		return fmt.Errorf("%w: %w", segment.ErrDamaged, err)
	}
	if err == nil && digest != k.Digest {
		return fmt.Errorf("%w: snapshot %s does not have its digest", segment.ErrDamaged, k.FileName())
	}
	return err
}

// ReadSnapshot returns the encoded state of kept. A damaged one leaves ListSnapshots, so that it is fetched or
// computed again. Its file stays until then, since a read error may be transient.
func (s *Store) ReadSnapshot(kept KeptSnapshot) ([]byte, error) {
	data, err := ReadSnapshotFile(s.fileSystem, s.directory, kept)
	s.unlistIfDamaged(kept, err)
	return data, err
}

// OpenVerifiedSnapshot is ReadSnapshot without the state in memory. throttle may be nil.
func (s *Store) OpenVerifiedSnapshot(ctx context.Context, kept KeptSnapshot, throttle Throttle) (*SnapshotReader, error) {
	snapshot, err := OpenSnapshotReader(ctx, s.fileSystem, s.getPath(SnapshotsDirectory, kept.FileName()), 0, throttle)
	if err != nil {
		err = kept.checkRead(segment.Hash{}, err)
	} else if err = kept.checkRead(snapshot.Digest, nil); err != nil {
		_ = snapshot.Close() // nothing is written
	}
	if err != nil {
		s.unlistIfDamaged(kept, err)
		return nil, err
	}
	return snapshot, nil
}

func (s *Store) unlistIfDamaged(kept KeptSnapshot, err error) {
	if !errors.Is(err, segment.ErrDamaged) {
		return
	}
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	if before, rest := s.ListSnapshots().Split(kept.DigestIndex); len(rest) > 0 && rest[0] == kept {
		s.logger.Error("a kept snapshot is damaged, and will be replaced", "digest_index", kept.DigestIndex, "error", err)
		s.updateView(func(v *view) { v.snapshots = slices.Concat(before, rest[1:]) })
	}
}

// OpenSnapshot opens the file of kept for a reader that checks its digest.
func (s *Store) OpenSnapshot(kept KeptSnapshot) (disk.File, error) {
	return s.fileSystem.OpenFile(s.getPath(SnapshotsDirectory, kept.FileName()), os.O_RDONLY)
}

// RemoveSnapshotsBefore removes the snapshots whose DigestIndex is below index, also the damaged ones, while CanDelete allows it.
func (s *Store) RemoveSnapshotsBefore(index uint64) error {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	expired, _ := s.ListSnapshots().Split(index)
	if len(expired) == 0 {
		return nil
	}
	names, err := s.fileSystem.List(s.getPath(SnapshotsDirectory))
	for _, kept := range expired { // one whose file is missing must leave the list too
		names = append(names, kept.FileName())
	}
	expired, _ = ParseSnapshotNames(names).Split(index)
	for _, kept := range expired {
		if !s.CanDelete(kept.Time) {
			break
		}
		s.updateView(func(v *view) { _, v.snapshots = v.snapshots.Split(kept.DigestIndex + 1) })
		err = errors.Join(err, s.removeIfPresent(s.getPath(SnapshotsDirectory, kept.FileName())))
	}
	return errors.Join(err, s.fileSystem.SyncDirectory(s.getPath(SnapshotsDirectory)))
}

// ScrubSnapshots reads every kept snapshot, from a random one on. It returns only errors other than damage.
func (s *Store) ScrubSnapshots(ctx context.Context, throttle Throttle) error {
	snapshots := s.ListSnapshots()
	split := rand.IntN(len(snapshots) + 1)
	for _, kept := range slices.Concat(snapshots[split:], snapshots[:split]) {
		snapshot, err := s.OpenVerifiedSnapshot(ctx, kept, throttle)
		if err == nil {
			err = snapshot.Close()
		}
		if err != nil && !errors.Is(err, segment.ErrDamaged) {
			return err
		}
	}
	return ctx.Err()
}
