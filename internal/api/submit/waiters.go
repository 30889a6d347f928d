package submit

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/api/prover"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const maxLatencySampleCount = 1 << 15

var timeoutRefusal = bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_TIMEOUT,
	"the request was not committed within %s; the outcome is unknown, so submit it again or get it by its ID", admission.WaitTimeout)

var otherRequestRefusal = bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY,
	"the member held another request with this principal and ID, and has refused that one; submit this request again")

type waiter = admission.Waiter[ticket]

// latencySummary describes the commits of one admission.SweepInterval.
type latencySummary struct {
	p50, p99 time.Duration
	count    int
}

// WaiterTable is the admission.Table of the tickets that wait for the consensus goroutine. It is safe for concurrent use.
type WaiterTable struct {
	mutex sync.Mutex
	table *admission.Table[ticket]
	// nextCommit is closed by the next commit, or nil if nobody waits for it.
	nextCommit chan struct{}
	samples    []time.Duration
	latency    latencySummary
}

// NewWaiterTable returns an empty table.
func NewWaiterTable() *WaiterTable { return &WaiterTable{table: admission.NewTable[ticket]()} }

// add registers w, unless it is a copy over the limits.
func (t *WaiterTable) add(w waiter) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.table.Add(w.Ticket.key, w)
}

// HasSubmission implements admission.Waiters.
func (t *WaiterTable) HasSubmission(key certificate.RequestKey) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.table.HasSubmission(key)
}

// IsShed implements admission.Waiters.
func (t *WaiterTable) IsShed(principal string, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.table.IsShed(principal, now)
}

// resolve records a commit, and ends the waits for its entries.
func (t *WaiterTable) resolve(ordered []state.Ordered, blocks []BlockArrival) {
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

// refuse ends with o the waits of the submissions of input, which the replica has refused with err. Another
// request with the same key has waited for input's entry. The replica has not judged that one, so it gets a temporary refusal.
func (t *WaiterTable) refuse(input *state.Input, err error, o outcome) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.table.Refuse(input, err, time.Now(), func(refused ticket) {
		if o.refusal != nil && refused.signature != input.Request().Signature {
			refused.post(outcome{refusal: otherRequestRefusal})
			return
		}
		refused.post(o)
	})
}

// HasRecentCommit reports whether the member can confirm the absence of an entry.
func (t *WaiterTable) HasRecentCommit() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Since(t.table.GetCommitTime()) < prover.MaxCommitAge
}

// WatchNextCommit returns a channel that the next commit closes.
func (t *WaiterTable) WatchNextCommit() <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.nextCommit == nil {
		t.nextCommit = make(chan struct{})
	}
	return t.nextCommit
}

// WatchRequest returns a channel that is signaled by the next entry with key, or after admission.WaitTimeout.
func (t *WaiterTable) WatchRequest(key certificate.RequestKey) (signal <-chan struct{}, stop func()) {
	watcher := ticket{outbox: newOutbox(), key: key, receivedAt: time.Now()}
	t.add(waiter{Ticket: watcher, IsWatcher: true}) // the first waiter of an outbox is never refused
	return watcher.outbox.posted, watcher.outbox.close
}

// GetLatency describes the commits of the last admission.SweepInterval.
func (t *WaiterTable) GetLatency() (p50, p99 time.Duration, sampleCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.latency.p50, t.latency.p99, t.latency.count
}

func (t *WaiterTable) runSweeper(ctx context.Context) {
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
func (t *WaiterTable) expireWaiters(now time.Time) (samples []time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, expired := range t.table.Expire(now) {
		expired.post(outcome{refusal: timeoutRefusal})
	}
	samples, t.samples = t.samples, nil
	return samples
}

func (t *WaiterTable) recordLatency(samples []time.Duration) {
	summary := latencySummary{count: len(samples)}
	if len(samples) > 0 {
		slices.Sort(samples)
		summary.p50, summary.p99 = samples[len(samples)/2], samples[len(samples)*99/100]
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.latency = summary
}
