package statesync

import (
	"cmp"
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// The time between the starts of two attempts at a gap doubles from initialGapDelay. Its limit is maxGapDelay plus
	// gapDelayIncrement for each gap that has failed, so the attempts at lost segments have a bounded rate.
	initialGapDelay   = time.Second
	maxGapDelay       = 15 * time.Second
	gapDelayIncrement = time.Second
)

// A repairQueue chooses the gap to repair next, so that no number of unrepairable gaps delays
// another by more than a few attempts. Gaps that have failed take turns with those that have not.
type repairQueue struct {
	// tasks is keyed by a gap's first height, which a missing gap keeps while it shrinks.
	tasks map[uint64]*repairTask
	// listingCount and roundCount count the calls of updateGaps and of startRound.
	listingCount, roundCount int
	wasRetry                 bool
}

type repairTask struct {
	gap logstore.Gap
	// firstListing and lastListing are the values of listingCount at which the gap was first and last seen.
	firstListing, lastListing int

	// failureCount counts the consecutive failed attempts. The fields after it describe the last attempt.
	failureCount int
	failureRound int
	startTime    time.Time
	err          error
}

// startRound lets selectTask return each gap that has failed once more.
func (q *repairQueue) startRound() { q.roundCount++ }

// updateGaps replaces the set of gaps.
func (q *repairQueue) updateGaps(gaps []logstore.Gap) {
	if q.tasks == nil {
		q.tasks = make(map[uint64]*repairTask)
	}
	q.listingCount++
	for _, gap := range gaps {
		task := q.tasks[gap.FirstHeight]
		if task == nil || task.gap.IsDamaged != gap.IsDamaged {
			task = &repairTask{firstListing: q.listingCount}
			q.tasks[gap.FirstHeight] = task
		}
		task.gap, task.lastListing = gap, q.listingCount
	}
	for firstHeight, task := range q.tasks {
		if task.lastListing != q.listingCount {
			delete(q.tasks, firstHeight)
		}
	}
}

// selectTask returns the task for one of gaps, which must be among those of updateGaps, or nil at the end of the round.
func (q *repairQueue) selectTask(gaps []logstore.Gap) *repairTask {
	failed := q.listFailed(gaps)
	var first, retry *repairTask
	for _, gap := range gaps {
		if task := q.tasks[gap.FirstHeight]; task.failureCount == 0 {
			first = selectMoreUrgent(first, task)
		}
	}
	backoff := wait.Backoff{Initial: initialGapDelay, Max: maxGapDelay + time.Duration(len(failed))*gapDelayIncrement}
	for _, task := range failed {
		// A round lasts as long as a backfill, so meanwhile a gap may fail any number of times.
		isInRound := first != nil || task.failureRound < q.roundCount
		if isInRound && time.Since(task.startTime) >= task.computeDelay(backoff) {
			retry = selectMoreUrgent(retry, task)
		}
	}
	q.wasRetry = retry != nil && (first == nil || !q.wasRetry)
	if q.wasRetry {
		return retry
	}
	return first
}

// computeDelay is 0 after one failure, which may have been that of the network.
func (t *repairTask) computeDelay(backoff wait.Backoff) time.Duration {
	if t.failureCount == 1 {
		return 0
	}
	return backoff.ComputeDelay(t.failureCount - 2)
}

// selectMoreUrgent prefers fewer failures, then a gap that the archive cannot serve, then
// the one that appeared later, and then the newer blocks. best may be nil.
func selectMoreUrgent(best, other *repairTask) *repairTask {
	switch {
	case best == nil:
		return other
	case best.failureCount == other.failureCount && best.gap.IsEvicted != other.gap.IsEvicted:
		if best.gap.IsEvicted {
			return other
		}
	case cmp.Or(
		cmp.Compare(other.failureCount, best.failureCount),
		cmp.Compare(best.firstListing, other.firstListing),
		cmp.Compare(best.gap.FirstHeight, other.gap.FirstHeight),
	) < 0:
		return other
	}
	return best
}

// runTask calls repair, and records the result.
func (q *repairQueue) runTask(task *repairTask, repair func(logstore.Gap) error) {
	task.startTime = time.Now()
	task.err = repair(task.gap)
	if task.err == nil {
		task.failureCount = 0
		return
	}
	task.failureCount++
	task.failureRound = q.roundCount
}

func (q *repairQueue) listFailed(gaps []logstore.Gap) (failed []*repairTask) {
	for _, gap := range gaps {
		if task := q.tasks[gap.FirstHeight]; task.failureCount > 0 {
			failed = append(failed, task)
		}
	}
	return failed
}

// summarizeFailures returns nil if the last attempt at none of gaps has failed.
func (q *repairQueue) summarizeFailures(gaps []logstore.Gap) error {
	failed := q.listFailed(gaps)
	if len(failed) == 0 {
		return nil
	}
	return fmt.Errorf("the repair of %d gaps has failed, the first: %w", len(failed), failed[0].err)
}
