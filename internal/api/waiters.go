package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// maxCommitAge is the time without a block after which the member may be cut
	// off. The leader proposes at least one block a second.
	maxCommitAge = 3 * time.Second

	maxLatencySampleCount = 1 << 15
)

var timeoutRefusal = bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_TIMEOUT,
	"the request was not committed within %s; the outcome is unknown, so submit it again or get it by its ID", admission.WaitTimeout)

type waiter = admission.Waiter[ticket]

// latencySummary describes the commits of one admission.SweepInterval.
type latencySummary struct {
	p50, p99 time.Duration
	count    int
}

// waiterTable is the admission.Table of the tickets that wait for the consensus goroutine. It is safe for concurrent use.
type waiterTable struct {
	mutex sync.Mutex
	table *admission.Table[ticket]
	// nextCommit is closed by the next commit, or nil if nobody waits for it.
	nextCommit chan struct{}
	samples    []time.Duration
	latency    latencySummary
}

func newWaiterTable() *waiterTable { return &waiterTable{table: admission.NewTable[ticket]()} }

// add registers w, unless it is a copy over the limits.
func (t *waiterTable) add(w waiter) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.table.Add(w.Ticket.key, w)
}

func (t *waiterTable) HasSubmission(key certificate.RequestKey) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.table.HasSubmission(key)
}

func (t *waiterTable) IsShed(principal string, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.table.IsShed(principal, now)
}

// resolve records a commit, and ends the waits for its entries.
func (t *waiterTable) resolve(ordered []state.Ordered, blocks []BlockArrival) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.nextCommit != nil {
		close(t.nextCommit)
		t.nextCommit = nil
	}
	var filled []*outbox
	now := time.Now()
	t.table.Resolve(ordered, now, func(w waiter, index uint64) {
		if !w.IsWatcher && len(t.samples) < maxLatencySampleCount {
			t.samples = append(t.samples, now.Sub(w.Ticket.receivedAt))
		}
		if !w.IsWatcher {
			w.Ticket.stages.finishStage(stageOrder, findArrival(blocks, index, now).Sub(w.Ticket.receivedAt))
			w.Ticket.stages.finishStage(stageCommit, now.Sub(w.Ticket.receivedAt))
		}
		if w.Ticket.enqueue(outcome{index: index}) {
			filled = append(filled, w.Ticket.outbox)
		}
	})
	// A sender that woke earlier would send the block in parts, each with the QC.
	for _, box := range filled {
		box.posted.Notify()
	}
}

// refuse ends with o the waits of the submissions of input, which the replica has refused with err.
func (t *waiterTable) refuse(input *state.Input, err error, o outcome) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.table.Refuse(input, err, time.Now(), func(refused ticket) { refused.post(o) })
}

// hasRecentCommit reports whether the member can confirm the absence of an entry.
func (t *waiterTable) hasRecentCommit() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Since(t.table.GetCommitTime()) < maxCommitAge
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
	ticker := time.NewTicker(admission.SweepInterval)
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
	for _, expired := range t.table.Expire(now) {
		expired.post(outcome{refusal: timeoutRefusal})
	}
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
