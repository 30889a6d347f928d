package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// scrubRetry is a scrub whose request failed. Its delay doubles with each attempt.
type scrubRetry struct {
	segment              segment.SegmentRange
	firstFailedAt, dueAt time.Time
}

// Scrub reads back the archived segment that is due at now, if any. Segments
// take turns at even intervals, so that each is read once in Config.ScrubDays.
// The first turn is at once, for a random segment, so restarts leave none unread.
// A segment whose request failed is tried again between the turns.
//
// A missing or damaged object is an error. It is uploaded again if the segment
// is on the local disk. Otherwise the store lists the segment for repair from
// peers, after which Synchronize replaces the object. Scrub and Synchronize must
// not run concurrently.
func (a *Archiver) Scrub(ctx context.Context, now time.Time) error {
	segments := slices.DeleteFunc(slices.Clone(a.store.ListSealedExceptLost()), func(segment logstore.SealedSegment) bool {
		return !segment.IsEvicted && !a.archived[segment.Start.BlockCount]
	})
	if len(segments) == 0 {
		return nil
	}
	interval := a.config.getScrubPeriod() / time.Duration(len(segments))
	if a.scrubbedAt.IsZero() {
		a.scrubbedAt, a.scrubOrdinal = now.Add(-interval), rand.IntN(len(segments))
	}
	due := scrubRetry{firstFailedAt: now}
	if now.Sub(a.scrubbedAt) >= interval {
		a.scrubOrdinal %= len(segments)
		due.segment = segments[a.scrubOrdinal].SegmentRange
		a.scrubbedAt, a.scrubOrdinal = a.scrubbedAt.Add(interval), a.scrubOrdinal+1
	} else if index := slices.IndexFunc(a.scrubRetries, func(retry scrubRetry) bool { return !retry.dueAt.After(now) }); index >= 0 {
		due = a.scrubRetries[index]
	} else {
		return nil
	}
	a.scrubRetries = slices.DeleteFunc(a.scrubRetries, func(retry scrubRetry) bool { return retry.segment == due.segment })
	ctx, cancel := context.WithTimeout(ctx, segmentTimeout)
	defer cancel()
	err := a.verifyObject(ctx, due.segment)
	if err == nil {
		return nil
	}
	if !isObjectUnusable(err) {
		due.dueAt = now.Add(now.Sub(due.firstFailedAt))
		a.scrubRetries = append(a.scrubRetries, due)
		return err
	}
	if isLocal := slices.Contains(segments, logstore.SealedSegment{SegmentRange: due.segment}); isLocal && !a.config.IsReadOnly {
		a.damaged[due.segment.Start.BlockCount] = true // Synchronize repeats a failed upload
		err = errors.Join(err, a.uploadSegment(ctx, due.segment, errors.Is(err, segment.ErrDamaged)))
	}
	return err
}

// verifyObject downloads the object of segment, and reports damage or a failed request to the store.
func (a *Archiver) verifyObject(ctx context.Context, segment segment.SegmentRange) error {
	ctx, cancel := context.WithTimeout(ctx, segmentTimeout)
	defer cancel()
	var height uint64
	object, err := a.findListedObject(ctx, segment.Start.BlockCount)
	if err == nil && !a.hasVerifiedDigest(ctx, segment, object) {
		height, err = a.store.VerifyCopy(ctx, segment, a.newArchivedCopy(object, a.throttle))
	}
	switch {
	case err == nil, segment.End.BlockCount <= a.store.GetStart().BlockCount: // a deleted segment needs no object
		return nil
	case isObjectUnusable(err):
		a.store.ReportDamagedCopy(segment, height, err)
	default:
		a.store.SetCopyFailed(segment, true)
	}
	return fmt.Errorf("scrub the archived copy of %s: %w", segment.FileName(), err)
}

// hasVerifiedDigest reports whether object has the very bytes that an earlier verification accepted, which is much cheaper
// to check. Otherwise the verification finds the cause.
func (a *Archiver) hasVerifiedDigest(ctx context.Context, segment segment.SegmentRange, object Object) bool {
	expected, found := a.store.FindCopyDigest(segment, object.Version)
	if !found || object.SegmentRange != segment {
		return false
	}
	actual, err := a.archive.hashObject(ctx, object, a.throttle)
	return err == nil && actual == expected
}
