package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

const (
	// maxRefusalCount refused deletions end a pass, so that a missing permission does not delay the uploads.
	maxRefusalCount = 64
	// limitPollInterval separates the checks of the deletion limit while a request is pending.
	limitPollInterval = 10 * time.Millisecond
)

var errOverDeletionLimit = errors.New("a legal hold or the retention covers the object")

// deletionBound is the start of the store's log and its minimum index at one time.
type deletionBound struct {
	start    segment.Position
	minIndex uint64
}

// deletionSchedule belongs to DeleteExpired.
type deletionSchedule struct {
	// pending was the store's bound at seenAt, and becomes due after the delay. The archive has no object before done.
	pending, due, done deletionBound
	seenAt             time.Time
	// refusedTime is that of the earliest object that Store.CanDelete has refused, or 0.
	refusedTime certificate.Timestamp
	// refusalCounts has the failed deletions of an object, by its name.
	refusalCounts map[string]int
	// forgotten is the position before which forgetDeletedSegments has dropped everything.
	forgotten segment.Position
}

// expiredObject is an object, and the time of the last block that needs it.
type expiredObject struct {
	name string
	time certificate.Timestamp
}

// DeleteExpired deletes the objects of the segments and snapshots that the store has deleted at least delay before now.
// The other members need that time to move their own start, and would otherwise take the deletion for damage.
// Each object is the last copy, so each needs its own Store.ConfirmDeletion. One whose deletion the
// server refuses delays no other. DeleteExpired must not run concurrently with Synchronize.
func (a *Archiver) DeleteExpired(ctx context.Context, now time.Time, delay time.Duration) error {
	schedule, current := &a.deletion, deletionBound{a.store.GetStart(), a.store.GetMinIndex()}
	if schedule.pending == schedule.due && current.start != schedule.due.start {
		schedule.pending, schedule.seenAt = current, now
	}
	if now.Sub(schedule.seenAt) >= delay {
		schedule.due = schedule.pending
	}
	if a.config.IsReadOnly || schedule.due == schedule.done || !a.store.CanDelete(schedule.refusedTime) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, segmentTimeout)
	defer cancel()
	bound := deletionBound{schedule.due.start, min(schedule.due.minIndex, current.minIndex)}
	if current.start.BlockCount < bound.start.BlockCount { // the store has fetched held segments again
		bound.start = current.start
	}
	objects, err := a.listExpiredObjects(ctx, bound)
	if err == nil {
		schedule.refusedTime, err = a.deleteObjects(ctx, objects)
	}
	if err == nil || IsRefusal(err) {
		err = errors.Join(err, a.deleteUnusedSummaries(ctx, bound.start.BlockCount))
	}
	if err != nil {
		schedule.refusedTime = 0 // the next call repeats the failed objects
		return fmt.Errorf("delete the archive's objects before index %d: %w", schedule.due.start.LogSize, err)
	}
	if schedule.refusedTime == 0 {
		schedule.done = schedule.due
		clear(schedule.refusalCounts)
	}
	return nil
}

// deleteUnusedSummaries keeps the summary of each object that remains, which a legal hold may yet cover.
func (a *Archiver) deleteUnusedSummaries(ctx context.Context, endHeight uint64) error {
	summaries, err := a.listUnusedSummaries(ctx, endHeight)
	if err == nil {
		_, err = a.deleteObjects(ctx, summaries) // the next deletion removes those that a hold covers now
	}
	return err
}

// deleteObjects returns the earliest time that Store.CanDelete has refused, or 0. It stops if the server fails, or has
// refused maxRefusalCount objects. Those that it has refused least often come first, so none blocks the others.
func (a *Archiver) deleteObjects(ctx context.Context, objects []expiredObject) (refusedTime certificate.Timestamp, err error) {
	refusalCounts := a.deletion.refusalCounts
	slices.SortStableFunc(objects, func(left, right expiredObject) int {
		return cmp.Or(cmp.Compare(refusalCounts[left.name], refusalCounts[right.name]), cmp.Compare(left.time, right.time))
	})
	var refusals []error
	deletedCount := 0
	for _, object := range objects {
		if err = a.archive.credentials.refresh(ctx); err != nil || len(refusals) == maxRefusalCount {
			break
		}
		err = a.deleteObject(ctx, object)
		if errors.Is(err, errOverDeletionLimit) {
			refusedTime, err = min(cmp.Or(refusedTime, object.time), object.time), nil
			continue
		}
		if err == nil {
			delete(refusalCounts, object.name)
			deletedCount++
			continue
		}
		refusalCounts[object.name]++
		err = fmt.Errorf("%s: %w", object.name, err)
		if !IsRefusal(err) {
			break
		}
		refusals, err = append(refusals, err), nil
	}
	if deletedCount > 0 {
		a.logger.Info("deleted archive objects after their retention", "object_count", deletedCount, "first_retained_index", a.deletion.due.start.LogSize)
	}
	if len(refusals) > 0 {
		err = errors.Join(fmt.Errorf("the server has refused %d objects, the first %w", len(refusals), refusals[0]), err)
	}
	return refusedTime, err
}

// deleteObject cancels its request once Store.CanDelete refuses, since a dial can stall and the client repeats a failed request.
func (a *Archiver) deleteObject(ctx context.Context, object expiredObject) error {
	if !a.store.ConfirmDeletion(ctx, object.time) {
		return cmp.Or(ctx.Err(), errOverDeletionLimit)
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	group.Go(func() {
		ticker := time.NewTicker(limitPollInterval)
		defer ticker.Stop()
		for a.store.CanDelete(object.time) {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			}
		}
		cancel(errOverDeletionLimit)
	})
	err := a.archive.client.RemoveObject(ctx, a.archive.bucket, a.archive.prefix+object.name, minio.RemoveObjectOptions{})
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// listExpiredObjects returns the objects before bound. A snapshot serves the segments up to the next one.
func (a *Archiver) listExpiredObjects(ctx context.Context, bound deletionBound) (objects []expiredObject, err error) {
	for object, err := range a.archive.List(ctx, 0) {
		if err != nil {
			return nil, err
		}
		if object.End.BlockCount > bound.start.BlockCount {
			break
		}
		objects = append(objects, expiredObject{object.FileName(), object.End.Time})
	}
	segmentCount := len(objects)
	for kept, err := range a.archive.listSnapshots(ctx, 0) {
		if err != nil {
			return nil, err
		}
		if len(objects) > segmentCount {
			objects[len(objects)-1].time = kept.Time
		}
		if kept.DigestIndex >= bound.minIndex {
			break
		}
		objects = append(objects, expiredObject{getSnapshotObjectName(kept), kept.Time})
	}
	certified, err := a.archive.listCertificates(ctx, bound.minIndex)
	for _, kept := range certified {
		objects = append(objects, expiredObject{path.Join(logstore.SnapshotsDirectory, kept.CertificateName()), kept.Time})
	}
	return objects, err
}

// forgetDeletedSegments drops what the archiver knows about the segments that the store has deleted.
func (a *Archiver) forgetDeletedSegments() {
	start := a.store.GetStart()
	if sealed := a.store.ListSealed(); len(sealed) > 0 && sealed[0].Start.BlockCount < start.BlockCount {
		start = sealed[0].Start // a legal hold has kept it
	}
	if start == a.deletion.forgotten {
		return
	}
	a.deletion.forgotten = start
	maps.DeleteFunc(a.archived, func(height uint64, _ bool) bool { return height < start.BlockCount })
	maps.DeleteFunc(a.archivedSummaries, func(height uint64, _ bool) bool { return height < start.BlockCount })
	maps.DeleteFunc(a.damaged, func(height uint64, _ bool) bool { return height < start.BlockCount })
	maps.DeleteFunc(a.failureCounts, func(height uint64, _ int) bool { return height < start.BlockCount })
	a.archivedCount.Store(int64(len(a.archived)))
	a.scrubRetries = slices.DeleteFunc(a.scrubRetries, func(retry scrubRetry) bool { return retry.segment.Start.BlockCount < start.BlockCount })
}
