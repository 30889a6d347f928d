package archive

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
)

const (
	reachabilityTimeout = 30 * time.Second
	// rotatingProbeCount segments take their turn in each check.
	rotatingProbeCount = 4
)

// CheckReachability reads the footers of the objects of listProbes, lists all evicted objects and verifies
// those that have changed. It tells the store whether its evicted entries count as available. It is safe for concurrent use.
func (a *Archiver) CheckReachability(ctx context.Context) (err error) {
	defer func() { a.store.SetArchiveReachable(err == nil) }()
	evicted := slices.DeleteFunc(slices.Clone(a.store.ListSealed()), func(segment logstore.SealedSegment) bool { return !segment.IsEvicted })
	if len(evicted) == 0 {
		return nil
	}
	for _, segment := range a.listProbes(evicted) {
		if err := a.probeObject(ctx, segment); err != nil {
			return err
		}
	}
	changed, err := a.compareListing(ctx, evicted)
	if err != nil {
		return err
	}
	return a.verifyChangedObjects(ctx, changed)
}

// compareListing makes a gap of each of the evicted segments whose object the archive
// does not list, and returns those whose object has a version that is not verified.
func (a *Archiver) compareListing(ctx context.Context, evicted []logstore.SealedSegment) (changed []logstore.SegmentRange, err error) {
	pageCount := len(evicted)/maxListedCount + 1
	ctx, cancel := context.WithTimeout(ctx, time.Duration(pageCount)*reachabilityTimeout)
	defer cancel()
	versions := make(map[logstore.SegmentRange]string)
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
func (a *Archiver) verifyChangedObjects(ctx context.Context, changed []logstore.SegmentRange) error {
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
func (a *Archiver) listProbes(evicted []logstore.SealedSegment) []logstore.SegmentRange {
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

func (a *Archiver) probeObject(ctx context.Context, segment logstore.SegmentRange) error {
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

func findOldestEvicted(store *logstore.Store) (logstore.SegmentRange, bool) {
	for _, segment := range store.ListSealed() {
		if segment.IsEvicted {
			return segment.SegmentRange, true
		}
	}
	return logstore.SegmentRange{}, false
}
