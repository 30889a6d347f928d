package archive

import (
	"context"
	"math/rand/v2"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

const (
	reachabilityTimeout = 30 * time.Second
	// rotatingProbeCount segments take their turn in each check.
	rotatingProbeCount = 4
)

// listingSchedule says which evicted objects CheckReachability lists next.
type listingSchedule struct {
	// isComplete means that all have been listed since the start, and since the last sign of damage or of an outage.
	isComplete atomic.Bool
	// nextHeight is where the next page starts.
	nextHeight atomic.Uint64
}

// CheckReachability reads the footers of the objects of listProbes, lists one page of the evicted objects, and verifies those that have
// changed. It lists them all in its first call, after any failure, and if a probe or that page shows a missing or changed object.
// It tells the store whether its evicted entries count as available. It is safe for concurrent use.
func (a *Archiver) CheckReachability(ctx context.Context) (err error) {
	defer func() {
		a.store.SetArchiveReachable(err == nil)
		if err != nil {
			a.listing.isComplete.Store(false)
		}
	}()
	sealed := a.store.ListSealedExceptLost()
	evicted := selectSegments(sealed, isEvicted)
	if len(evicted) == 0 {
		return nil
	}
	damagedCount := a.store.CountDamagedSegments()
	for _, segment := range a.listProbes(evicted) {
		if err := a.probeObject(ctx, segment); err != nil {
			return err
		}
	}
	listed := evicted
	if a.listing.isComplete.Swap(true) {
		listed = a.selectNextPage(sealed, evicted)
	}
	changed, err := a.compareListing(ctx, listed)
	if err == nil && len(listed) < len(evicted) && (len(changed) > 0 || a.store.CountDamagedSegments() > damagedCount) {
		changed, err = a.compareListing(ctx, evicted)
	}
	if err != nil {
		return err
	}
	return a.verifyChangedObjects(ctx, changed)
}

func isEvicted(segment logstore.SealedSegment) bool { return segment.IsEvicted }

// selectNextPage returns those of evicted, at least one, that the next page of the listing has. The first is a random page, so members take different turns.
func (a *Archiver) selectNextPage(sealed, evicted []logstore.SealedSegment) []logstore.SealedSegment {
	findFrom := func(segments []logstore.SealedSegment, height uint64) int {
		return sort.Search(len(segments), func(i int) bool { return segments[i].Start.BlockCount >= height })
	}
	height := a.listing.nextHeight.Load()
	if height == 0 {
		height = sealed[rand.IntN(len(sealed))/a.pageLength*a.pageLength].Start.BlockCount
	}
	first := findFrom(sealed, evicted[findFrom(evicted, height)%len(evicted)].Start.BlockCount)
	page := sealed[first:min(first+a.pageLength, len(sealed))]
	a.listing.nextHeight.Store(page[len(page)-1].End.BlockCount)
	return selectSegments(page, isEvicted)
}

// compareListing makes a gap of each of the evicted segments whose object the archive
// does not list, and returns those whose object has a version that is not verified.
func (a *Archiver) compareListing(ctx context.Context, evicted []logstore.SealedSegment) (changed []segment.SegmentRange, err error) {
	pageCount := len(evicted)/maxListedCount + 1
	ctx, cancel := context.WithTimeout(ctx, time.Duration(pageCount)*reachabilityTimeout)
	defer cancel()
	versions := make(map[segment.SegmentRange]string)
	if err := a.visitListed(ctx, evicted, func(object Object) { versions[object.SegmentRange] = object.Version }); err != nil {
		return nil, err
	}
	for _, segment := range evicted {
		if version, isListed := versions[segment.SegmentRange]; !isListed {
			a.store.ReportDamagedCopy(segment.SegmentRange, segment.Start.BlockCount, errNotListed)
		} else if a.store.NeedsCopyVerification(segment.SegmentRange, version) {
			changed = append(changed, segment.SegmentRange)
		}
	}
	return changed, nil
}

// verifyChangedObjects stops at a failed request. The order is random, so that no object blocks the others.
func (a *Archiver) verifyChangedObjects(ctx context.Context, changed []segment.SegmentRange) error {
	if len(changed) == 0 {
		return nil
	}
	a.store.SetArchiveReachable(false)
	a.logger.Warn("archive objects have unverified versions; evicted entries count as missing until these are verified", "object_count", len(changed), "first_name", changed[0].FileName())
	for _, index := range rand.Perm(len(changed)) {
		if err := a.verifyObject(ctx, changed[index]); err != nil && !isObjectUnusable(err) {
			return err
		}
	}
	return nil
}

// listProbes returns those of evicted whose last request has failed, the oldest, the newest, and those whose turn it is.
func (a *Archiver) listProbes(evicted []logstore.SealedSegment) []segment.SegmentRange {
	probes := a.store.ListFailedCopies()
	addProbe := func(index int) {
		if segment := evicted[index].SegmentRange; !slices.Contains(probes, segment) {
			probes = append(probes, segment)
		}
	}
	addProbe(0)
	addProbe(len(evicted) - 1)
	for range rotatingProbeCount {
		addProbe(int(a.probeOrdinal.Add(1) % uint64(len(evicted))))
	}
	return probes
}

func (a *Archiver) probeObject(ctx context.Context, segment segment.SegmentRange) error {
	ctx, cancel := context.WithTimeout(ctx, reachabilityTimeout)
	defer cancel()
	err := a.archive.checkFooter(ctx, segment)
	if isObjectUnusable(err) {
		a.store.ReportDamagedCopy(segment, segment.Start.BlockCount, err)
		err = nil // the archive has answered, and the segment is a gap now
	}
	a.store.SetCopyFailed(segment, err != nil)
	return err
}

func findOldestEvicted(store *logstore.Store) (segment.SegmentRange, bool) {
	for _, segment := range store.ListSealed() {
		if segment.IsEvicted {
			return segment.SegmentRange, true
		}
	}
	return segment.SegmentRange{}, false
}
