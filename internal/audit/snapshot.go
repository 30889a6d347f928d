package audit

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
)

const (
	// maxSnapshotAttemptCount bounds the snapshots that one member may offer for one query.
	maxSnapshotAttemptCount = 4
	// maxSnapshotAge is the number of intervals within which every member has a kept snapshot.
	maxSnapshotAge = 2
	// streamTimeout is over twice the time in which a member under load sends codec.MaxStateSize bytes.
	streamTimeout = 10 * time.Minute
)

var (
	errNoSnapshot    = fmt.Errorf("no usable snapshot: %w", segment.ErrUnavailable)
	errStreamTimeout = fmt.Errorf("the response has not ended within %s", streamTimeout)
)

// snapshotQuery selects the last snapshot whose digest entry is before index or, with isForward, the first from index on.
type snapshotQuery struct {
	index     uint64
	isForward bool
	// minHeight and minIndex are where the retained log starts. A snapshot that needs earlier entries is passed over.
	minHeight, minIndex uint64
	// isOptional means that the snapshot only saves time.
	isOptional bool
}

func (q snapshotQuery) admits(digestIndex uint64) bool {
	return (digestIndex >= q.index) == q.isForward
}

// skip returns the query for the snapshots after the one at digestIndex, in the order of q.
func (q snapshotQuery) skip(digestIndex uint64) snapshotQuery {
	q.index = digestIndex
	if q.isForward {
		q.index++
	}
	return q
}

type snapshotSource interface {
	fmt.Stringer
	// fetchSnapshot returns an unverified snapshot, and the index of its digest entry.
	fetchSnapshot(ctx context.Context, query snapshotQuery) (digestIndex uint64, data []byte, err error)
}

// verifiedSnapshot is an encoded state whose digest is in the log.
type verifiedSnapshot struct {
	state.SnapshotHeader
	digestIndex uint64
	data        []byte
	// proof is the encoded certificate of the digest entry, or nil if the source's log has that entry.
	proof []byte
}

// findSnapshotIn returns errNoSnapshot if source has none for query. It passes over the damaged files of a Source, with a warning.
func (r *Reader) findSnapshotIn(ctx context.Context, tip *certificate.Header, source snapshotSource, query snapshotQuery) (*verifiedSnapshot, error) {
	for attemptCount := 0; attemptCount < maxSnapshotAttemptCount || r.config.Source != nil; attemptCount++ {
		digestIndex, data, err := source.fetchSnapshot(ctx, query)
		_, isFault := errors.AsType[*Fault](err)
		if errors.Is(err, segment.ErrUnavailable) || err == nil && (!query.admits(digestIndex) || digestIndex < query.minIndex || digestIndex >= tip.LogSize) {
			break
		}
		var snapshot *verifiedSnapshot
		if err == nil {
			snapshot, err = r.verifySnapshot(ctx, tip, query.minHeight, digestIndex, data)
			isFault = errors.Is(err, errWrongSnapshot)
		}
		switch {
		case err == nil && snapshot.FirstNeededIndex >= query.minIndex:
			return snapshot, nil
		case isFault:
			r.config.OnWarning(labelError(source.String(), err))
		case err != nil:
			return nil, err
		}
		if r.config.Source == nil && isFault {
			return nil, err
		}
		query = query.skip(digestIndex)
	}
	return nil, errNoSnapshot
}

var errWrongSnapshot = errors.New("it is not the snapshot that the log certifies")

func (r *Reader) verifySnapshot(ctx context.Context, tip *certificate.Header, minHeight, digestIndex uint64, data []byte) (*verifiedSnapshot, error) {
	encoded, err := r.readEntryFrom(ctx, tip, minHeight, digestIndex)
	if err != nil {
		return nil, err
	}
	return newVerifiedSnapshot(encoded, digestIndex, data)
}

// newVerifiedSnapshot checks data against digestEntry, the authentic entry at digestIndex.
func newVerifiedSnapshot(digestEntry []byte, digestIndex uint64, data []byte) (*verifiedSnapshot, error) {
	entry, err := certificate.ParseEntry(digestEntry)
	if err != nil || entry.Kind != certificate.EntrySnapshot || entry.Snapshot.Digest != state.HashSnapshot(data) {
		return nil, fmt.Errorf("the snapshot of index %d: %w", digestIndex, errWrongSnapshot)
	}
	header, err := state.ParseSnapshotHeader(data)
	return &verifiedSnapshot{SnapshotHeader: header, digestIndex: digestIndex, data: data}, err
}

// findSnapshot returns the snapshot of query from the first source that has one for which isGood is true,
// or else the last one that was offered. Without any, the error is errNoSnapshot.
func (r *Reader) findSnapshot(ctx context.Context, tip *certificate.Header, query snapshotQuery, isGood func(*verifiedSnapshot) bool) (*verifiedSnapshot, error) {
	if snapshot := r.findArchivedSnapshot(ctx, tip, query); snapshot != nil && isGood(snapshot) {
		return snapshot, nil
	}
	var mutex sync.Mutex
	var fallback *verifiedSnapshot
	// fallbackDuration is the shortest time in which a member has sent a snapshot that is not good.
	var fallbackDuration time.Duration
	// With a fallback, the last f members get the time that a snapshot has taken, and not streamTimeout.
	checkOptional := func() (time.Duration, bool) {
		mutex.Lock()
		defer mutex.Unlock()
		return 2 * fallbackDuration, query.isOptional || fallback != nil
	}
	hasAnswer := false
	size := bulkRead
	if query.isOptional {
		size = optionalRead
	}
	found, err := retryUntilTimeout(ctx, r, r.config.Timeout, func() (*verifiedSnapshot, []error) {
		found, failures := readHedgedOrAbandon(ctx, r, size, r.listBlockSources(), func(ctx context.Context, source logSource) (*verifiedSnapshot, error) {
			startedAt := time.Now()
			snapshot, err := r.findSnapshotIn(ctx, tip, source, query)
			if err != nil || isGood(snapshot) {
				return snapshot, err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if duration := time.Since(startedAt); fallback == nil || duration < fallbackDuration {
				fallbackDuration = duration
			}
			if fallback == nil || (snapshot.digestIndex < fallback.digestIndex) == query.isForward {
				fallback = snapshot
			}
			return nil, errNoSnapshot
		}, checkOptional)
		// A member that is busy or down may have the snapshot, so a few answers count only at the timeout.
		answers := slices.DeleteFunc(slices.Clone(failures), func(err error) bool { return !errors.Is(err, errNoSnapshot) })
		hasAnswer = hasAnswer || len(answers) > 0
		if 2*len(answers) > len(failures) && ctx.Err() == nil {
			return nil, nil
		}
		return found, failures
	})
	found = cmp.Or(found, fallback)
	if hasAnswer && errors.Is(err, ErrNoSource) {
		err = nil
	}
	if err == nil && found == nil {
		err = errNoSnapshot
	}
	return found, err
}

// findBase returns the first snapshot of a log that starts after the genesis. No entry before it can be decided again, so it must have expired.
func (r *Reader) findBase(ctx context.Context, tip *certificate.Header, start logStart) (*verifiedSnapshot, error) {
	hasExpired := func(snapshot *verifiedSnapshot) bool { return snapshot.Time <= start.expiryTime }
	// With a later snapshot, one member could shorten a full replay.
	isGood := func(snapshot *verifiedSnapshot) bool {
		return hasExpired(snapshot) && r.isInFirstSegment(snapshot, start)
	}
	base, err := r.findSnapshot(ctx, tip, snapshotQuery{index: start.LogSize, isForward: true, minHeight: start.Height, minIndex: start.LogSize}, isGood)
	if errors.Is(err, errNoSnapshot) || err == nil && !hasExpired(base) {
		return nil, fmt.Errorf("%w: no source has the state at the start of the retained log, at index %d", ErrNoSource, start.LogSize)
	}
	return base, err
}

// isInFirstSegment holds for a member's base, since it keeps no segment before the one that its base needs unless that is held.
func (r *Reader) isInFirstSegment(snapshot *verifiedSnapshot, start logStart) bool {
	return snapshot.FirstNeededIndex < start.LogSize+1<<r.layout.SegmentBits
}

// findSnapshotBefore returns a recent snapshot that one of the first logSize entries certifies, or nil for the genesis.
// If the genesis is deleted, it may also return the base, whose LogSize is then at most logSize.
func (r *Reader) findSnapshotBefore(ctx context.Context, tip *certificate.Header, logSize uint64) (*verifiedSnapshot, error) {
	start, err := r.findStart(ctx, tip)
	interval := uint64(1) << logstore.GetSnapshotIntervalBits(r.layout)
	if err != nil || r.config.Source == nil && start.Height == 0 && logSize < interval/4 { // a replay from the genesis is as fast
		return nil, err
	}
	snapshot, err := r.findSnapshot(ctx, tip, snapshotQuery{index: logSize, minHeight: start.Height, minIndex: start.LogSize, isOptional: true},
		func(snapshot *verifiedSnapshot) bool { return logSize-snapshot.digestIndex <= maxSnapshotAge*interval })
	if !errors.Is(err, errNoSnapshot) {
		return snapshot, err
	}
	if start.Height == 0 {
		return nil, nil
	}
	base, err := r.findBase(ctx, tip, start)
	if err == nil && base.LogSize > logSize {
		return nil, fmt.Errorf("the state before index %d: %w", base.LogSize, ErrDeleted)
	}
	return base, err
}

// fetchSnapshot implements logSource.
func (m memberSource) fetchSnapshot(ctx context.Context, query snapshotQuery) (digestIndex uint64, data []byte, err error) {
	parameter := "before"
	if query.isForward {
		parameter = "from"
	}
	// A longer snapshot fails its digest.
	data, err = m.fetchStream(ctx, fmt.Sprintf("snapshot?%s=%d", parameter, query.index), codec.MaxStateSize)
	if err != nil || len(data) < 8 {
		return 0, nil, cmp.Or(err, io.ErrUnexpectedEOF)
	}
	return binary.BigEndian.Uint64(data), data[8:], nil
}

// fetchSnapshot implements logSource. With a *Fault it also returns the index of the damaged snapshot.
func (s *Source) fetchSnapshot(_ context.Context, query snapshotQuery) (digestIndex uint64, data []byte, err error) {
	version := s.current.Load()
	before, rest := version.getSnapshots().Split(query.index)
	switch {
	case query.isForward && len(rest) > 0:
		data, err = version.readSnapshot(s.path, rest[0])
		return rest[0].DigestIndex, data, s.convertError(err)
	case !query.isForward && len(before) > 0:
		data, err = version.readSnapshot(s.path, before[len(before)-1])
		return before[len(before)-1].DigestIndex, data, s.convertError(err)
	}
	return 0, nil, errNoSnapshot
}

// listSnapshots returns those of a mirror's manifest, without their times, or else the files that a member has kept.
func (v *sourceVersion) listSnapshots(directory string) (snapshots logstore.KeptSnapshots) {
	for _, index := range slices.Sorted(maps.Keys(v.manifest.Snapshots)) {
		snapshots = append(snapshots, logstore.KeptSnapshot{DigestIndex: index, Digest: v.manifest.Snapshots[index]})
	}
	if len(snapshots) > 0 {
		return snapshots
	}
	names, _ := disk.OS{}.List(filepath.Join(directory, logstore.SnapshotsDirectory)) // without them, a replay starts earlier
	return logstore.ParseSnapshotNames(names)
}

// ReadSnapshot returns one of listSnapshots, or a *logstore.CopyError.
func (v *sourceVersion) readSnapshot(directory string, kept logstore.KeptSnapshot) ([]byte, error) {
	if len(v.manifest.Snapshots) > 0 {
		return mirror.ReadSnapshot(directory, kept.DigestIndex, kept.Digest)
	}
	data, err := logstore.ReadSnapshotFile(disk.OS{}, directory, kept)
	if err != nil {
		return nil, &logstore.CopyError{Index: kept.DigestIndex, Name: kept.FileName(), Err: err}
	}
	return data, nil
}

// fetchStream returns up to maxSize bytes of a response, for as long as the member keeps sending, up to streamTimeout.
func (m memberSource) fetchStream(ctx context.Context, path string, maxSize int64) ([]byte, error) {
	ctx, cancelTimeout := context.WithTimeoutCause(ctx, streamTimeout, errStreamTimeout)
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go m.cancelOnStall(ctx, cancel)
	body, err := m.open(ctx, path)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.TeeReader(io.LimitReader(body, maxSize), m))
}
