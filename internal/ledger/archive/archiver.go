package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
)

// segmentTimeout bounds the upload or the verification of one segment.
const segmentTimeout = time.Hour

// Archiver uploads a store's sealed segments, evicts the old ones and scrubs their copies.
type Archiver struct {
	archive  *Archive
	store    *logstore.Store
	config   Config
	throttle logstore.Throttle
	logger   *slog.Logger

	// archived holds the first heights of the segments seen in the archive.
	archived map[uint64]bool
	// archivedCount is len(archived), for other goroutines.
	archivedCount atomic.Int64

	// scrubbedAt is when the scrub of the segment before scrubOrdinal was due.
	scrubbedAt   time.Time
	scrubOrdinal int
}

// NewArchiver returns an archiver, and makes store read evicted frames from
// archive. throttle paces both disk reads and transfers.
func NewArchiver(archive *Archive, store *logstore.Store, config Config, throttle logstore.Throttle, logger *slog.Logger) *Archiver {
	store.SetArchive(archive)
	return &Archiver{archive: archive, store: store, config: config, throttle: throttle, logger: logger, archived: make(map[uint64]bool)}
}

// CountUnarchived returns the number of sealed segments that have not been seen
// in the archive. It is safe for concurrent use, and current during a pass.
func (a *Archiver) CountUnarchived() int {
	return max(len(a.store.ListSealed())-int(a.archivedCount.Load()), 0)
}

func (a *Archiver) setArchived(segment logstore.SegmentRange, isArchived bool) {
	if a.archived[segment.Start.BlockCount] = true; !isArchived {
		delete(a.archived, segment.Start.BlockCount)
	}
	a.archivedCount.Store(int64(len(a.archived)))
}

// Synchronize makes one pass over the sealed segments. It skips a segment that
// is damaged on either side, and stops at any other error.
func (a *Archiver) Synchronize(ctx context.Context) error {
	sealed := a.store.ListSealed()
	if err := a.refreshListing(ctx, sealed); err != nil {
		return err
	}
	var failures []error
	cutoff := a.store.Tip().Header.Time.Add(-a.config.Retention())
	for i, segment := range sealed {
		if segment.IsEvicted {
			continue
		}
		isExpired := a.config.RetentionDays > 0 && segment.End.Time < cutoff && i < len(sealed)-1
		if err := a.synchronizeSegment(ctx, segment.SegmentRange, isExpired); err != nil {
			if failures = append(failures, err); !errors.Is(err, logstore.ErrDamaged) {
				break
			}
		}
	}
	return errors.Join(failures...)
}

func (a *Archiver) listUnarchived(sealed []logstore.SealedSegment) []logstore.SealedSegment {
	return slices.DeleteFunc(slices.Clone(sealed), func(segment logstore.SealedSegment) bool { return a.archived[segment.Start.BlockCount] })
}

// refreshListing finds the segments that earlier runs or other members uploaded.
func (a *Archiver) refreshListing(ctx context.Context, sealed []logstore.SealedSegment) error {
	unarchived := a.listUnarchived(sealed)
	if len(unarchived) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, segmentTimeout)
	defer cancel()
	for object, err := range a.archive.List(ctx, unarchived[0].Start.BlockCount) {
		if err != nil {
			return err
		}
		for len(unarchived) > 0 && unarchived[0].End.BlockCount < object.End.BlockCount {
			unarchived = unarchived[1:]
		}
		if len(unarchived) == 0 {
			break
		}
		if unarchived[0].SegmentRange == object.SegmentRange {
			a.setArchived(object.SegmentRange, true)
		}
	}
	return nil
}

func (a *Archiver) synchronizeSegment(ctx context.Context, segment logstore.SegmentRange, isExpired bool) error {
	height := segment.Start.BlockCount
	if a.archived[height] && !isExpired || !a.archived[height] && a.config.IsReadOnly {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, segmentTimeout)
	defer cancel()
	if !a.archived[height] {
		if err := a.uploadSegment(ctx, segment, false); err != nil || !isExpired {
			return err
		}
	}
	err := a.evictSegment(ctx, segment)
	if errors.Is(err, logstore.ErrDamaged) && !a.config.IsReadOnly {
		// upload refuses a damaged local file, so this replaces only a damaged object.
		err = errors.Join(err, a.uploadSegment(ctx, segment, true))
	} else if err != nil {
		a.setArchived(segment, false) // the object may have been deleted
	}
	return err
}

// uploadSegment keeps an object that another member has uploaded meanwhile, unless canReplace is set.
func (a *Archiver) uploadSegment(ctx context.Context, segment logstore.SegmentRange, canReplace bool) error {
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
	a.logger.Info("archived a log segment", "name", segment.FileName(), "by_another_member", err != nil)
	return nil
}

func (a *Archiver) evictSegment(ctx context.Context, segment logstore.SegmentRange) error {
	if err := a.archive.verifyIndex(ctx, segment.Start.BlockCount); err != nil {
		return fmt.Errorf("verify the archived index of %s: %w", segment.FileName(), err)
	}
	if err := a.store.Evict(ctx, segment, a.throttle); err != nil {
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
