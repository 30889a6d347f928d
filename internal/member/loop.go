package member

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/clock"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/state"
)

const (
	eventQueueLength = 256
	// preverifyQueueLength exceeds the blocks that a correct leader has in flight.
	preverifyQueueLength = 32
	// statusInterval is how stale the published status may be.
	statusInterval = 20 * time.Millisecond
)

// event is something to report to the replica, on the consensus goroutine.
type event func(replica *consensus.Replica, now clock.Reading)

// postEvent queues an event. It blocks while the queue is full, which slows down the
// peer or client that the event came from.
func (m *member) postEvent(event event) {
	select {
	case m.events <- event:
	case <-m.ctx.Done():
	}
}

// runLoop feeds the replica until the member stops.
func (m *member) runLoop(replica *consensus.Replica) error {
	batches, written := make(chan *signer.Batch, 1), make(chan writeResult, 1)
	writerDone := make(chan struct{})
	go func() {
		defer close(writerDone)
		for batch := range batches {
			written <- writeResult{batch, batch.Write(m.storedHeight.Load())}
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
			event(replica, now)
			// Handling what is already queued lets its votes share one verification and one fsync.
			for range len(m.events) {
				(<-m.events)(replica, now)
			}
		case result := <-written:
			if result.err != nil {
				return result.err
			}
			replica.FinishBatch(m.readClock(), result.batch)
		case <-timer.C:
			deadline = 0
		}

		now := m.readClock()
		batch, err := replica.Advance(now)
		if err != nil {
			return err
		}
		if batch != nil {
			batches <- batch
		}
		m.isQueueOpen.Store(replica.IsQueueOpen())
		if replica.Route() != *m.route.Load() {
			m.route.Store(new(replica.Route()))
		}
		if m.isBulkSyncRequested {
			m.isBulkSyncRequested = false
			m.group.Go(m.runBulkSync)
		}
		if now.Monotonic >= nextStatusAt || replica.Leader() != m.status.Load().Leader {
			nextStatusAt = now.Monotonic + statusInterval
			m.publishStatus(replica.Status())
		}
		if next := replica.Deadline(); next != deadline {
			deadline = next
			timer.Reset(next - time.Since(m.startedAt))
		}
	}
}

// runPreverifier verifies the client signatures of proposals, in their order.
func (m *member) runPreverifier() error {
	for {
		select {
		case <-m.ctx.Done():
			return nil
		case block := <-m.proposedBlocks:
			start := time.Now()
			var body *state.Body
			if block.Proposer == m.status.Load().Leader { // a replaced leader's blocks must not delay its successor's
				body = m.ledger.Machine.Preverify(block.Entries)
			}
			duration := time.Since(start)
			m.postEvent(func(replica *consensus.Replica, now clock.Reading) {
				replica.FinishPreverify(now, block, body, duration)
			})
		}
	}
}

type writeResult struct {
	batch *signer.Batch
	err   error
}

func (m *member) publishStatus(status consensus.Status) {
	previous := m.status.Swap(&status)
	if status.Reason != previous.Reason && status.Reason != "" {
		m.logger.Info("not deciding", "state", status.State.String(), "reason", status.Reason)
	}
	if status.ClockStep.Abs() > clock.MaxSkew && previous.ClockStep.Abs() <= clock.MaxSkew {
		m.logger.Error("wall clock stepped and is not followed; restart the member to confirm the new time", "step", status.ClockStep.String())
	}
}

// Status implements api.Backend and Network.
func (m *member) Status() consensus.Status { return *m.status.Load() }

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
	m.postEvent(func(replica *consensus.Replica, now clock.Reading) { replica.Submit(now, inputs) })
}
