package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/state"
)

// minSnapshotsPerInterval is the number of snapshot periods from which a range without a kept snapshot is worth a replay.
const minSnapshotsPerInterval = 3

// ComputeSnapshots replays the first range of the log that lacks kept snapshots and ends after fromIndex, as in a log of an
// earlier release. It returns the end of that range, or fromIndex if there is none. It is safe for concurrent use.
func (l *Ledger) ComputeSnapshots(ctx context.Context, fromIndex uint64, throttle logstore.Throttle) (endIndex uint64, err error) {
	previous, next, found := l.findSnapshotGap(fromIndex)
	if !found {
		return fromIndex, nil
	}
	var start *SnapshotFile
	if previous.DigestIndex > 0 {
		start, err = l.readKeptSnapshot(previous)
		if err != nil {
			return fromIndex, err
		}
	}
	machine, firstHeight, err := l.newMachine(start, state.Options{SkipsDeduplication: true})
	if err != nil {
		return fromIndex, err
	}
	err = l.Store.ScanBlocks(firstHeight, func(block *certificate.Block) error {
		if block.LogSize > next.DigestIndex {
			return errRangeReplayed
		}
		if err := machine.ApplyBlock(block); err != nil {
			return err
		}
		return cmp.Or(l.keepLatestSnapshot(machine), throttle(ctx, block.EncodedSize()))
	})
	if !errors.Is(err, errRangeReplayed) {
		return fromIndex, fmt.Errorf("compute the snapshots between the indexes %d and %d: %w", previous.DigestIndex, next.DigestIndex, cmp.Or(err, logstore.ErrOutOfRange))
	}
	return next.DigestIndex, nil
}

var errRangeReplayed = errors.New("the range is replayed")

// findSnapshotGap returns two kept snapshots with an empty interval between them. previous is at index 0 for the genesis.
func (l *Ledger) findSnapshotGap(fromIndex uint64) (previous, next logstore.KeptSnapshot, found bool) {
	snapshots, _ := l.Store.ListSnapshots().Split(l.Store.Tip().Header.LogSize)
	if l.Store.GetMinIndex() == 0 {
		snapshots = slices.Concat(logstore.KeptSnapshots{{Time: l.Council().Genesis().Time}}, snapshots)
	}
	minDuration := minSnapshotsPerInterval * l.Machine.Directory().SnapshotPeriod()
	for i := 1; i < len(snapshots); i++ {
		previous, next = snapshots[i-1], snapshots[i]
		byIndex, byTime := logstore.CountSnapshotIntervals(l.options.Store.Layout, previous, next)
		// An idle week has no snapshot at all, so only the start of the log counts by time.
		hasEmptyInterval := byIndex > 1 || byTime > 1 && previous.DigestIndex == 0
		if next.DigestIndex > fromIndex && hasEmptyInterval && next.Time.Sub(previous.Time) >= minDuration {
			return previous, next, true
		}
	}
	return previous, next, false
}
