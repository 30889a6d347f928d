package api

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// waitTimeout bounds the wait for a commit, and for the decision of a pending request.
	waitTimeout = 25 * time.Second
	// The mempool bounds the keys, so only copies (see waiter.isCopy) are limited. Anyone can
	// exhaust maxCopyCount and maxKeyWaiterCount, so every call may hold reservedCopyCount
	// copies of distinct keys regardless. maxOpenCount bounds the calls.
	maxCopyCount      = 1 << 16
	maxKeyWaiterCount = 32
	reservedCopyCount = 16
	// shedTime is the time for which a principal with a backlog in the mempool is
	// refused before its signatures are verified.
	shedTime = 200 * time.Millisecond
	// maxCommitAge is the time without a block after which the member may be cut
	// off. The leader proposes at least one block a second.
	maxCommitAge = 3 * time.Second

	sweepInterval         = time.Second
	maxLatencySampleCount = 1 << 15
)

var timeoutRefusal = bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_TIMEOUT,
	"the request was not committed within %s; the outcome is unknown, so submit it again or get it by its ID", waitTimeout)

type waiter struct {
	ticket
	// isWatcher marks a read that waits for a decision, and has submitted nothing.
	isWatcher bool
	// isCopy marks a watcher, or a submission whose key already waited for an open call.
	isCopy bool
	// isOriginal marks the first submission of a key. It outlives its call, so that
	// a retry is recognized and a refusal is refunded.
	isOriginal bool
	// payer has paid executionCost, which is refunded if the request is refused. It is nil for a retry.
	payer         *account
	executionCost int
}

func (w waiter) isSubmission() bool { return !w.isWatcher }

func (w waiter) isOpenSubmission() bool { return !w.isWatcher && !w.outbox.isClosed.Load() }

func (w waiter) isAbandoned() bool { return !w.isOriginal && w.outbox.isClosed.Load() }

// latencySummary describes the commits of one sweepInterval.
type latencySummary struct {
	p50, p99 time.Duration
	count    int
}

// waiterTable holds the tickets that wait for the consensus goroutine.
type waiterTable struct {
	mutex sync.Mutex
	byKey map[certificate.RequestKey][]waiter
	// copyCount counts the waiters with isCopy.
	copyCount int
	// shedUntil is indexed by principal.
	shedUntil map[string]time.Time

	// congestions is indexed by principal.
	congestions map[string]congestion
	// resumedAt is the end of the last stall, and lateCommitAt the time of the last commit of a late submission.
	resumedAt, lateCommitAt time.Time
	committedAt             time.Time
	// nextCommit is closed by the next commit, or nil if nobody waits for it.
	nextCommit chan struct{}
	samples    []time.Duration
	latency    latencySummary
}

func newWaiterTable() *waiterTable {
	return &waiterTable{byKey: map[certificate.RequestKey][]waiter{}, shedUntil: map[string]time.Time{}, congestions: map[string]congestion{}}
}

// add registers w, unless it is a copy over the limits.
func (t *waiterTable) add(w waiter) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeLocked(w.key, waiter.isAbandoned)
	waiters := t.byKey[w.key]
	w.isOriginal = !w.isWatcher && !slices.ContainsFunc(waiters, waiter.isSubmission)
	if w.isCopy = w.isWatcher || slices.ContainsFunc(waiters, waiter.isOpenSubmission); w.isCopy {
		isFull := t.copyCount >= maxCopyCount || len(waiters) >= maxKeyWaiterCount
		if isFull && (w.outbox.copyCount >= reservedCopyCount ||
			slices.ContainsFunc(waiters, func(other waiter) bool { return other.outbox == w.outbox })) {
			return false
		}
		t.copyCount++
		w.outbox.copyCount++
	}
	t.byKey[w.key], w.outbox.principal = append(waiters, w), w.principal
	return true
}

// hasSubmission reports whether a submission with key waits.
func (t *waiterTable) hasSubmission(key certificate.RequestKey) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.byKey[key], waiter.isSubmission)
}

// removeLocked removes the waiters for key for which finish returns true.
func (t *waiterTable) removeLocked(key certificate.RequestKey, finish func(waiter) bool) {
	waiters, found := t.byKey[key]
	if !found {
		return
	}
	remaining := slices.DeleteFunc(waiters, func(w waiter) bool {
		isFinished := finish(w)
		if isFinished && w.isCopy {
			t.copyCount--
			w.outbox.copyCount--
		}
		return isFinished
	})
	if t.byKey[key] = remaining; len(remaining) == 0 {
		delete(t.byKey, key)
	}
}

// resolve records a commit, and ends the waits for its entries.
func (t *waiterTable) resolve(ordered []state.Ordered) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordCommitLocked(time.Now())
	if t.nextCommit != nil {
		close(t.nextCommit)
		t.nextCommit = nil
	}
	var filled []*outbox
	for i := 0; i < len(ordered) && len(t.byKey) > 0; i++ {
		t.removeLocked(ordered[i].Key, func(w waiter) bool {
			if !w.isWatcher && len(t.samples) < maxLatencySampleCount {
				t.samples = append(t.samples, t.committedAt.Sub(w.receivedAt))
			}
			if t.recordWaitLocked(w, t.committedAt) {
				t.lateCommitAt = t.committedAt
			}
			if w.enqueue(outcome{index: ordered[i].Index}) {
				filled = append(filled, w.outbox)
			}
			return true
		})
	}
	// A sender that woke earlier would send the block in parts, each with the QC.
	for _, box := range filled {
		box.posted.Notify()
	}
}

// finishSubmissions ends the waits of the submissions with key, which will not be executed.
func (t *waiterTable) finishSubmissions(key certificate.RequestKey, o outcome) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeLocked(key, func(w waiter) bool {
		if w.payer != nil {
			w.payer.charge(-w.executionCost)
		}
		if !w.isWatcher {
			w.post(o)
		}
		return !w.isWatcher
	})
}

func (t *waiterTable) markShed(principal string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.shedUntil[principal] = time.Now().Add(shedTime)
}

func (t *waiterTable) isShed(principal string, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return now.Before(t.shedUntil[principal])
}

// hasRecentCommit reports whether the member can confirm the absence of an entry.
func (t *waiterTable) hasRecentCommit() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Since(t.committedAt) < maxCommitAge
}

// watchNextCommit returns a channel that the next commit closes.
func (t *waiterTable) watchNextCommit() <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.nextCommit == nil {
		t.nextCommit = make(chan struct{})
	}
	return t.nextCommit
}

func (t *waiterTable) getLatency() latencySummary {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.latency
}

func (t *waiterTable) runSweeper(ctx context.Context) {
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	for {
		select {
		case now := <-ticker.C:
			t.recordLatency(t.expireWaiters(now))
		case <-ctx.Done():
			return
		}
	}
}

// expireWaiters ends the waits that have timed out or are abandoned, and returns the latency samples.
func (t *waiterTable) expireWaiters(now time.Time) (samples []time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key := range t.byKey {
		t.removeLocked(key, func(w waiter) bool {
			t.recordWaitLocked(w, now)
			isLate := now.Sub(w.receivedAt) > waitTimeout
			if isLate {
				w.post(outcome{refusal: timeoutRefusal})
			}
			return isLate || w.isAbandoned()
		})
	}
	maps.DeleteFunc(t.shedUntil, func(_ string, until time.Time) bool { return now.After(until) })
	samples, t.samples = t.samples, nil
	return samples
}

func (t *waiterTable) recordLatency(samples []time.Duration) {
	summary := latencySummary{count: len(samples)}
	if len(samples) > 0 {
		slices.Sort(samples)
		summary.p50, summary.p99 = samples[len(samples)/2], samples[len(samples)*99/100]
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.latency = summary
}
