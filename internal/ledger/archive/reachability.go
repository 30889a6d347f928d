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

// CheckReachability reads one byte of the objects of listProbes, and tells the store whether
// its evicted entries count as available. It is safe for concurrent use.
func (a *Archiver) CheckReachability(ctx context.Context) (err error) {
	for _, segment := range a.listProbes() {
		if err = a.probeObject(ctx, segment); err != nil {
			break
		}
	}
	a.store.SetArchiveReachable(err == nil)
	return err
}

// listProbes returns the evicted segments whose last request has failed, the oldest, the newest, and those whose turn it is.
func (a *Archiver) listProbes() []logstore.SegmentRange {
	evicted := slices.DeleteFunc(slices.Clone(a.store.ListSealed()), func(segment logstore.SealedSegment) bool { return !segment.IsEvicted })
	if len(evicted) == 0 {
		return nil
	}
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
	_, err := a.archive.readIndex(ctx, segment, 0, 1)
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
