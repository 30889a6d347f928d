package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
)

const (
	reachabilityTimeout = 30 * time.Second
	// rotatingProbeCount segments take their turn in each check.
	rotatingProbeCount = 4
)

// CheckReachability reads the footers of the objects of listProbes and one page of the listing, and tells
// the store whether its evicted entries count as available. It is safe for concurrent use.
func (a *Archiver) CheckReachability(ctx context.Context) (err error) {
	defer func() { a.store.SetArchiveReachable(err == nil) }()
	evicted := slices.DeleteFunc(slices.Clone(a.store.ListSealed()), func(segment logstore.SealedSegment) bool { return !segment.IsEvicted })
	if len(evicted) == 0 {
		return nil
	}
	probes := a.listProbes(evicted)
	for _, segment := range probes {
		if err := a.probeObject(ctx, segment); err != nil {
			return err
		}
	}
	if len(probes) >= len(evicted) {
		return nil
	}
	pages := slices.Collect(slices.Chunk(evicted, maxListedCount))
	return a.reportUnlisted(ctx, pages[a.pageOrdinal.Add(1)%uint64(len(pages))])
}

// reportUnlisted makes a gap of each of the evicted segments whose object the archive does not list.
func (a *Archiver) reportUnlisted(ctx context.Context, evicted []logstore.SealedSegment) error {
	ctx, cancel := context.WithTimeout(ctx, reachabilityTimeout)
	defer cancel()
	isListed := make(map[logstore.SegmentRange]bool)
	if err := a.visitListed(ctx, evicted, func(segment logstore.SegmentRange) { isListed[segment] = true }); err != nil {
		return err
	}
	for _, segment := range evicted {
		if !isListed[segment.SegmentRange] {
			a.store.ReportDamagedCopy(segment.SegmentRange, segment.Start.BlockCount, errNotListed)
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
	if logstore.IsMissing(err) || errors.Is(err, logstore.ErrOutOfRange) {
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
