package member

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/clock"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/state"
)

const (
	eventQueueLength = 256
	// statusInterval is how stale the published status may be.
	statusInterval = 20 * time.Millisecond
)

// event is something to report to the replica, on the consensus goroutine.
type event func(r *replica.Replica, now clock.Reading)

// postEvent queues an event. It blocks while the queue is full, which slows down the
// peer or client that the event came from.
func (m *member) postEvent(event event) {
	select {
	case m.events <- event:
	case <-m.ctx.Done():
	}
}

// runLoop feeds the replica until the member stops.
func (m *member) runLoop(r *replica.Replica) error {
	batches, written := make(chan *signer.Batch, 1), make(chan writeResult, 1)
	writerDone := make(chan struct{})
	go func() {
		defer close(writerDone)
		for batch := range batches {
			startedAt := time.Now()
			err := batch.Write(m.storedHeight.Load())
			written <- writeResult{batch, time.Since(startedAt), err}
		}
	}()
	defer func() { close(batches); <-writerDone }()

	timer := time.NewTimer(0)
	defer timer.Stop()
	var deadline, nextStatusAt time.Duration
	for {
		select {
		case <-m.ctx.Done():
			return nil
		case event := <-m.events:
			now := m.readClock()
			event(r, now)
			// Handling what is already queued lets its votes share one verification and one fsync.
			for range len(m.events) {
				(<-m.events)(r, now)
			}
		case result := <-written:
			if result.err != nil {
				return result.err
			}
			r.FinishBatch(m.readClock(), result.batch, result.duration)
		case <-timer.C:
			deadline = 0
		}

		now := m.readClock()
		batch, err := r.Advance(now)
		if err != nil {
			return err
		}
		if batch != nil {
			batches <- batch
		}
		m.isQueueOpen.Store(r.IsQueueOpen())
		if r.Route() != *m.route.Load() {
			m.route.Store(new(r.Route()))
		}
		if m.isBulkSyncRequested {
			m.isBulkSyncRequested = false
			m.group.Go(m.runBulkSync)
		}
		if now.Monotonic >= nextStatusAt || r.Leader() != m.status.Load().Leader {
			nextStatusAt = now.Monotonic + statusInterval
			m.publishStatus(r.Status())
		}
		if next := r.Deadline(); next != deadline || next <= now.Monotonic {
			deadline = next
			timer.Reset(next - time.Since(m.startedAt))
		}
	}
}

type writeResult struct {
	batch    *signer.Batch
	duration time.Duration
	err      error
}

func (m *member) publishStatus(status replica.Status) {
	previous := m.status.Swap(&status)
	if status.Reason != previous.Reason && status.Reason != "" {
		m.logger.Info("not deciding", "state", status.State.String(), "reason", status.Reason)
	}
	if status.ClockStep.Abs() > clock.MaxSkew && previous.ClockStep.Abs() <= clock.MaxSkew {
		m.logger.Error("wall clock stepped and is not followed; restart the member to confirm the new time", "step", status.ClockStep.String())
	}
}

// Status implements api.Backend and Network.
func (m *member) Status() replica.Status { return *m.status.Load() }

// Submit implements api.Backend.
func (m *member) Submit(inputs []*state.Input) {
	if m.options.Interceptor != nil {
		var allowed []*state.Input
		for _, input := range inputs {
			if m.options.Interceptor.FilterSubmitted(input) {
				allowed = append(allowed, input)
			}
		}
		inputs = allowed
	}
	m.postEvent(func(r *replica.Replica, now clock.Reading) { r.Submit(now, inputs) })
}
