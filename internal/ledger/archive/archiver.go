package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// segmentTimeout bounds the upload or the verification of one segment.
const segmentTimeout = time.Hour

var errNotListed = errors.New("the archive does not list the object")

// Archiver uploads a store's sealed segments, evicts the old ones and scrubs their copies.
type Archiver struct {
	// IsCurrent, if set before the first pass, reports whether the store is known to be near the council's tip.
	IsCurrent func() bool
	// MayBeDeleted, which is set with IsCurrent, reports whether the council can have deleted a block of that time since the store's tip.
	MayBeDeleted func(blockTime time.Time) bool

	archive  *Archive
	store    *logstore.Store
	config   Config
	throttle logstore.Throttle
	verifyQC segment.VerifyQCFunc
	logger   *slog.Logger

	// archived holds the first heights of the segments seen in the archive.
	archived map[uint64]bool
	// archivedCount is len(archived), for other goroutines.
	archivedCount atomic.Int64
	// damaged holds the first heights of the segments whose objects must be replaced.
	damaged map[uint64]bool
	// failureCounts has the consecutive failed passes of a segment, by its first height.
	failureCounts map[uint64]int
	// isEvictionBlocked means that the last pass could not evict an expired segment.
	isEvictionBlocked atomic.Bool
	// archivedSnapshots holds the digest indexes of the kept snapshots seen in the archive.
	archivedSnapshots map[uint64]bool
	// archivedSummaries holds the first heights of the segments whose summaries have been seen in the archive.
	archivedSummaries map[uint64]bool
	deletion          deletionSchedule
	// probeOrdinal counts the turns of CheckReachability.
	probeOrdinal atomic.Uint64
	listing      listingSchedule
	// certified is the last upload of UploadExpiryCertificate.
	certified certifiedSnapshot
	// nextLocalHeight is where the next page of checkLocalObjects starts.
	nextLocalHeight uint64
	// snapshotPassCount counts the calls of UploadSnapshots.
	snapshotPassCount int
	// pageLength is maxListedCount, except in tests.
	pageLength int

	// scrubbedAt is when the scrub of the segment before scrubOrdinal was due.
	scrubbedAt   time.Time
	scrubOrdinal int
	scrubRetries []scrubRetry
}

// NewArchiver returns an archiver, and makes store read evicted frames from archive. verifyQC
// checks the signatures of archived QCs. throttle paces both disk reads and transfers.
func NewArchiver(archive *Archive, store *logstore.Store, config Config, verifyQC segment.VerifyQCFunc, throttle logstore.Throttle, logger *slog.Logger) *Archiver {
	reporting := *archive
	reporting.onDamagedIndex = func(segment segment.SegmentRange, cause error) {
		store.ReportDamagedCopy(segment, segment.Start.BlockCount, cause)
	}
	store.SetArchive(&reporting, verifyQC)
	_, hasEvicted := findOldestEvicted(store)
	store.SetArchiveReachable(!hasEvicted) // until CheckReachability has run
	return &Archiver{
		archive: archive, store: store, config: config, throttle: throttle, verifyQC: verifyQC, logger: logger,
		archived: make(map[uint64]bool), damaged: make(map[uint64]bool), failureCounts: make(map[uint64]int),
		archivedSnapshots: make(map[uint64]bool), archivedSummaries: make(map[uint64]bool), pageLength: maxListedCount,
		deletion: deletionSchedule{refusalCounts: make(map[string]int)},
	}
}

// findListedObject returns the object that holds the block at height. A missing one is zero, and is left for the verification to report.
func (a *Archiver) findListedObject(ctx context.Context, height uint64) (Object, error) {
	ctx, cancel := context.WithTimeout(ctx, reachabilityTimeout)
	defer cancel()
	object, err := a.archive.findObject(ctx, height)
	if isObjectUnusable(err) {
		return Object{}, nil
	}
	return object, err
}

func (a *Archiver) newArchivedCopy(object Object, throttle logstore.Throttle) logstore.ArchivedCopy {
	return logstore.ArchivedCopy{Source: a.store.Archive(), Version: object.Version, ReadIndex: a.archive.readIndex, VerifyQC: a.verifyQC, Throttle: throttle}
}

// isObjectUnusable reports whether err shows a missing or damaged object. A failed request says nothing about the object.
func isObjectUnusable(err error) bool {
	return logstore.IsMissing(err) || errors.Is(err, logstore.ErrOutOfRange)
}

// CountUnarchived returns the number of sealed segments that have not been seen
// in the archive. It is safe for concurrent use, and current during a pass.
func (a *Archiver) CountUnarchived() int {
	return max(len(a.store.ListSealedExceptLost())-int(a.archivedCount.Load()), 0)
}

func (a *Archiver) setArchived(segment segment.SegmentRange, isArchived bool) {
	a.archived[segment.Start.BlockCount] = true
	if !isArchived {
		delete(a.archived, segment.Start.BlockCount)
	}
	a.archivedCount.Store(int64(len(a.archived)))
}

// Synchronize makes one pass over the sealed segments. It skips a segment that is damaged or
// missing on either side, and stops at any other error. The segments that have failed least
// often come first, so none blocks the others. The error includes the damage that reads have found.
func (a *Archiver) Synchronize(ctx context.Context) error {
	a.forgetDeletedSegments()
	sealed, expired, failures := a.store.ListSealedExceptLost(), a.listExpired(), a.takeDamageReports()
	defer func() { a.isEvictionBlocked.Store(len(expired) > 0) }()
	if err := cmp.Or(a.archive.credentials.refresh(ctx), a.checkLocalObjects(ctx, sealed), a.probeEvicted(ctx, sealed), a.refreshListing(ctx, sealed)); err != nil {
		return errors.Join(append(failures, err)...)
	}
	for _, segment := range a.listDue(a.skipPossiblyDeleted(sealed), expired) {
		height := segment.Start.BlockCount
		if segment.IsEvicted {
			if !a.archived[height] {
				a.store.ReportDamagedCopy(segment.SegmentRange, height, errNotListed)
			}
			continue
		}
		err := a.synchronizeSegment(ctx, segment.SegmentRange, expired[height])
		if height < a.store.GetStart().BlockCount { // it has been deleted during this pass
			delete(expired, height)
			continue
		}
		if err == nil {
			if delete(a.failureCounts, height); a.archived[height] {
				delete(expired, height)
			}
			continue
		}
		a.failureCounts[height]++
		if failures = append(failures, err); !logstore.IsMissing(err) {
			break
		}
	}
	return errors.Join(failures...)
}

// listDue returns the segments that need an upload, an eviction or a report, in the order of their attempts.
func (a *Archiver) listDue(sealed []logstore.SealedSegment, expired map[uint64]bool) []logstore.SealedSegment {
	due := selectSegments(sealed, func(segment logstore.SealedSegment) bool {
		height := segment.Start.BlockCount
		return !a.archived[height] || a.damaged[height] || expired[height]
	})
	slices.SortStableFunc(due, func(left, right logstore.SealedSegment) int {
		return cmp.Compare(a.failureCounts[left.Start.BlockCount], a.failureCounts[right.Start.BlockCount])
	})
	return due
}

// probeEvicted looks for the object of the oldest evicted segment, so that each pass notices a
// deleted or emptied bucket. The member's log then stops counting as whole.
func (a *Archiver) probeEvicted(ctx context.Context, sealed []logstore.SealedSegment) (err error) {
	for _, sealedSegment := range sealed {
		if !sealedSegment.IsEvicted {
			continue
		}
		if err == nil {
			_, err = a.store.Archive().FindSegment(ctx, sealedSegment.Start.BlockCount)
		}
		response, _ := errors.AsType[minio.ErrorResponse](err)
		switch {
		case errors.Is(err, segment.ErrUnavailable) || errors.Is(err, logstore.ErrOutOfRange):
			// The next pass takes the report, and lists the bucket for the others.
			a.store.ReportDamagedCopy(sealedSegment.SegmentRange, sealedSegment.Start.BlockCount, err)
			return nil
		case response.Code != minio.NoSuchBucket:
			return err
		}
		a.store.ReportDamagedCopy(sealedSegment.SegmentRange, sealedSegment.Start.BlockCount, err)
	}
	return err
}

// takeDamageReports returns the damage in the archive that the store has recorded. After
// any, the archive is listed again, since other objects may be missing too.
func (a *Archiver) takeDamageReports() (failures []error) {
	reports := a.store.TakeDamagedCopies()
	if len(reports) == 0 {
		return nil
	}
	for _, report := range reports {
		if errors.Is(report.Cause, segment.ErrDamaged) {
			a.damaged[report.Segment.Start.BlockCount] = true
		}
	}
	a.forgetListing()
	return []error{fmt.Errorf("the archive cannot serve %d evicted segments, the first %s: %w", len(reports), reports[0].Segment.FileName(), reports[0].Cause)}
}

// forgetListing makes the next pass and the next check list the whole archive.
func (a *Archiver) forgetListing() {
	a.listing.isComplete.Store(false)
	clear(a.archived)
	clear(a.archivedSnapshots)
	clear(a.archivedSummaries)
	a.certified = certifiedSnapshot{}
	a.archivedCount.Store(0)
}

// selectSegments returns those of sealed for which isSelected is true.
func selectSegments(sealed []logstore.SealedSegment, isSelected func(logstore.SealedSegment) bool) (selected []logstore.SealedSegment) {
	for _, segment := range sealed {
		if isSelected(segment) {
			selected = append(selected, segment)
		}
	}
	return selected
}

// refreshListing finds the segments that earlier runs or other members uploaded.
func (a *Archiver) refreshListing(ctx context.Context, sealed []logstore.SealedSegment) error {
	unarchived := selectSegments(sealed, func(segment logstore.SealedSegment) bool { return !a.archived[segment.Start.BlockCount] })
	if len(unarchived) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, segmentTimeout)
	defer cancel()
	return a.visitListed(ctx, unarchived, func(object Object) { a.setArchived(object.SegmentRange, true) })
}

// visitListed calls visit for each of segments that the archive lists. They must be in order, and at least one.
func (a *Archiver) visitListed(ctx context.Context, segments []logstore.SealedSegment, visit func(Object)) error {
	for object, err := range a.archive.List(ctx, segments[0].Start.BlockCount) {
		if err != nil {
			return err
		}
		for len(segments) > 0 && segments[0].End.BlockCount < object.End.BlockCount {
			segments = segments[1:]
		}
		if len(segments) == 0 {
			break
		}
		if segments[0].SegmentRange == object.SegmentRange {
			visit(object)
			if len(segments) == 1 {
				break // without a request for the next page
			}
		}
	}
	return nil
}

func (a *Archiver) synchronizeSegment(ctx context.Context, segmentRange segment.SegmentRange, isExpired bool) error {
	height := segmentRange.Start.BlockCount
	needsUpload := !a.config.IsReadOnly && (!a.archived[height] || a.damaged[height])
	if !needsUpload && (!isExpired || !a.archived[height]) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, segmentTimeout)
	defer cancel()
	if needsUpload {
		if err := a.uploadSegment(ctx, segmentRange, a.damaged[height]); err != nil || !isExpired {
			return err
		}
	}
	err := a.evictSegment(ctx, segmentRange)
	if errors.Is(err, segment.ErrDamaged) && !a.config.IsReadOnly {
		// upload refuses a damaged local file, so this replaces only a damaged object.
		err = errors.Join(err, a.uploadSegment(ctx, segmentRange, true))
	} else if err != nil {
		a.setArchived(segmentRange, false) // the object may have been deleted
	}
	return err
}

// uploadSegment keeps an object that another member has uploaded meanwhile, unless canReplace is set.
func (a *Archiver) uploadSegment(ctx context.Context, segment segment.SegmentRange, canReplace bool) error {
	err := a.store.Scrub(ctx, segment.Start.BlockCount, a.throttle)
	if err == nil {
		err = a.store.ExportSegment(segment, func(file *io.SectionReader) error {
			return a.archive.putObject(ctx, segment.FileName(), throttledReader{ctx, file, a.throttle}, file.Size(), canReplace)
		})
	}
	if err != nil && !errors.Is(err, errObjectExists) {
		return fmt.Errorf("upload %s: %w", segment.FileName(), err)
	}
	a.setArchived(segment, true)
	delete(a.damaged, segment.Start.BlockCount)
	a.logger.Info("archived a log segment", "name", segment.FileName(), "by_another_member", err != nil)
	return nil
}

func (a *Archiver) evictSegment(ctx context.Context, segment segment.SegmentRange) error {
	object, err := a.findListedObject(ctx, segment.Start.BlockCount)
	if err != nil {
		return err
	}
	err = a.store.Evict(ctx, segment, a.newArchivedCopy(object, a.throttle))
	if errors.Is(err, logstore.ErrAssigned) {
		return nil // the membership has changed during this pass
	}
	if err != nil {
		return err
	}
	a.logger.Info("evicted a log segment", "name", segment.FileName())
	return nil
}

type throttledReader struct {
	ctx      context.Context
	reader   io.Reader
	throttle logstore.Throttle
}

func (r throttledReader) Read(buffer []byte) (int, error) {
	count, err := r.reader.Read(buffer)
	if err == nil {
		err = r.throttle(r.ctx, count)
	}
	return count, err
}
