package archive

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// deletionSchedule belongs to DeleteExpired.
type deletionSchedule struct {
	// pending is the start of the store's log at seenAt, and snapshotIndex its minimum index then.
	pending       segment.Position
	snapshotIndex uint64
	seenAt        time.Time
	// done is the position before which the archive has no object.
	done segment.Position
	// forgotten is the last argument of forgetSegmentsBefore.
	forgotten segment.Position
}

// DeleteExpired deletes the objects of the segments and snapshots that the store has deleted at least delay before now.
// The other members need that time to move their own start, and would otherwise take the deletion for damage.
// It must not run concurrently with Synchronize.
func (a *Archiver) DeleteExpired(ctx context.Context, now time.Time, delay time.Duration) error {
	schedule, start := &a.deletion, a.store.GetStart()
	if schedule.pending == schedule.done && start != schedule.done {
		schedule.pending, schedule.snapshotIndex, schedule.seenAt = start, a.store.GetMinIndex(), now
	}
	if a.config.IsReadOnly || schedule.pending == schedule.done || now.Sub(schedule.seenAt) < delay {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, segmentTimeout)
	defer cancel()
	names, err := a.listExpiredNames(ctx, schedule.pending, schedule.snapshotIndex)
	for i := 0; i < len(names) && err == nil; i++ {
		err = a.archive.deleteObject(ctx, names[i])
	}
	if err != nil {
		return fmt.Errorf("delete the archive's objects before index %d: %w", schedule.pending.LogSize, err)
	}
	if len(names) > 0 {
		a.logger.Info("deleted archive objects after their retention", "object_count", len(names), "first_retained_index", schedule.pending.LogSize)
	}
	schedule.done = schedule.pending
	return nil
}

func (a *Archiver) listExpiredNames(ctx context.Context, start segment.Position, snapshotIndex uint64) (names []string, err error) {
	for object, err := range a.archive.List(ctx, 0) {
		if err != nil {
			return nil, err
		}
		if object.End.BlockCount > start.BlockCount {
			break
		}
		names = append(names, object.FileName())
	}
	for kept, err := range a.archive.listSnapshots(ctx, 0) {
		if err != nil {
			return nil, err
		}
		if kept.DigestIndex >= snapshotIndex {
			break
		}
		names = append(names, getSnapshotObjectName(kept))
	}
	return names, nil
}

// forgetSegmentsBefore drops what the archiver knows about deleted segments.
func (a *Archiver) forgetSegmentsBefore(start segment.Position) {
	if start == a.deletion.forgotten {
		return
	}
	a.deletion.forgotten = start
	maps.DeleteFunc(a.archived, func(height uint64, _ bool) bool { return height < start.BlockCount })
	maps.DeleteFunc(a.damaged, func(height uint64, _ bool) bool { return height < start.BlockCount })
	maps.DeleteFunc(a.failureCounts, func(height uint64, _ int) bool { return height < start.BlockCount })
	a.archivedCount.Store(int64(len(a.archived)))
	a.scrubRetries = slices.DeleteFunc(a.scrubRetries, func(retry scrubRetry) bool { return retry.segment.Start.BlockCount < start.BlockCount })
}

func (a *Archive) deleteObject(ctx context.Context, name string) error {
	if err := a.credentials.refresh(ctx); err != nil {
		return err
	}
	return a.client.RemoveObject(ctx, a.bucket, a.prefix+name, minio.RemoveObjectOptions{})
}
