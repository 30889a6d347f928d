package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
)

// Scrub reads back the archived segment that is due at now, if any. Segments
// take turns at even intervals, so that each is read once in Config.ScrubDays.
// The first turn is at once, for a random segment, so restarts leave none unread.
//
// A missing or damaged object is an error. It is uploaded again if the segment
// is on the local disk. Otherwise the store lists the segment for repair from
// peers, after which Synchronize replaces the object. Scrub and Synchronize must
// not run concurrently.
func (a *Archiver) Scrub(ctx context.Context, now time.Time) error {
	segments := slices.DeleteFunc(slices.Clone(a.store.ListSealed()), func(segment logstore.SealedSegment) bool {
		return !segment.IsEvicted && !a.archived[segment.Start.BlockCount]
	})
	if len(segments) == 0 {
		return nil
	}
	interval := a.config.getScrubPeriod() / time.Duration(len(segments))
	if a.scrubbedAt.IsZero() {
		a.scrubbedAt, a.scrubOrdinal = now.Add(-interval), rand.IntN(len(segments))
	}
	if now.Sub(a.scrubbedAt) < interval {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, segmentTimeout)
	defer cancel()
	a.scrubOrdinal %= len(segments)
	segment := segments[a.scrubOrdinal]
	height, err := a.verifyObject(ctx, segment.SegmentRange)
	if err != nil {
		err = fmt.Errorf("scrub the archived copy of %s: %w", segment.FileName(), err)
		if !logstore.IsMissing(err) && !errors.Is(err, logstore.ErrOutOfRange) {
			return err // A failed request says nothing about the object, which stays due.
		}
		a.store.ReportDamagedCopy(segment.SegmentRange, height, err)
		if !segment.IsEvicted && !a.config.IsReadOnly {
			err = errors.Join(err, a.uploadSegment(ctx, segment.SegmentRange, errors.Is(err, logstore.ErrDamaged)))
		}
	}
	a.scrubbedAt, a.scrubOrdinal = a.scrubbedAt.Add(interval), a.scrubOrdinal+1
	return err
}

// verifyObject checks the frames and the index of an archived segment. With an
// error, it returns a height at which the object is unusable.
func (a *Archiver) verifyObject(ctx context.Context, segment logstore.SegmentRange) (height uint64, err error) {
	if height, err := a.store.VerifyCopy(ctx, segment, a.archive, a.throttle); err != nil {
		return height, err
	}
	return segment.Start.BlockCount, a.archive.verifyIndex(ctx, segment.Start.BlockCount)
}
