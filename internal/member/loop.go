package member

import (
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/transport/nonblock"
)

const (
	eventQueueLength = 256
	// statusInterval is how stale the published status may be.
	statusInterval = 20 * time.Millisecond
)

// event is something to report to the replica.
type event func(r *replica.Replica, now clock.Reading)

// loop is the replica with the state that drives it. It belongs to the goroutine that received
// it from member.idleLoop or member.busyLoop, which is "the consensus goroutine" for one turn.
//
// A turn handles the queued events and advances the replica. While the loop is idle, the goroutine
// that has an event runs the turn itself, so a message goes from socket to socket without waking
// a thread. Any backlog goes to the goroutine of runLoop, so no peer's reader runs two turns for one frame.
type loop struct {
	replica *replica.Replica
	batches chan *signer.Batch
	timer   *nonblock.Timer
	// deadline is the expiry of timer, or 0 if it has expired.
	deadline, nextStatusAt time.Duration
	// failure ends the loop.
	failure error
	// statementsMutex serializes the goroutines that storeNewPinned starts.
	statementsMutex sync.Mutex
}

// queueEvent blocks while the queue is full, which slows down the peer or client that the event came from.
func (m *member) queueEvent(event event) {
	select {
	case m.events <- event:
	case <-m.ctx.Done():
	}
}

// postEvent has event handled on another goroutine.
func (m *member) postEvent(event event) {
	m.queueEvent(event)
	m.wakeLoop()
}

// runEvent is postEvent for a caller that holds no lock and can spare the time of one turn.
func (m *member) runEvent(event event) {
	m.queueEvent(event)
	select {
	case l := <-m.idleLoop:
		m.runTurn(l)
	default: // its owner finds the event when it releases the loop
	}
}

func (m *member) wakeLoop() {
	select {
	case l := <-m.idleLoop:
		m.busyLoop <- l
	default:
	}
}

// runLoop feeds the replica until the member stops.
func (m *member) runLoop(r *replica.Replica) error {
	timer, err := nonblock.NewTimer()
	if err != nil {
		return err
	}
	l := &loop{replica: r, batches: make(chan *signer.Batch, 1), timer: timer}
	writerDone := make(chan struct{})
	m.group.Go(func() error { defer close(writerDone); return m.writeBatches(l.batches) })
	defer func() { close(l.batches); <-writerDone }()
	m.group.Go(func() error {
		for timer.Wait() == nil {
			m.runEvent(func(*replica.Replica, clock.Reading) { l.deadline = 0 })
		}
		return nil
	})

	m.startHealthLog()
	for m.runTurn(l); ; m.runTurn(l) {
		select {
		case <-m.busyLoop:
		case <-m.ctx.Done():
			select { // Keeping the loop prevents any further turn.
			case <-m.idleLoop:
			case <-m.busyLoop:
			}
			return timer.Close()
		}
		if l.failure != nil {
			m.group.Go(func() error { return l.failure }) // ends m.ctx, for which the writer may be waiting
			return errors.Join(l.failure, timer.Close())
		}
	}
}

// writeBatches is the WAL writer.
func (m *member) writeBatches(batches <-chan *signer.Batch) error {
	for batch := range batches {
		startedAt := time.Now()
		if err := batch.Write(m.storedHeight.Load()); err != nil {
			return err
		}
		duration := time.Since(startedAt)
		if m.options.Observer != nil {
			m.options.Observer.ObserveWrite(batch.Votes(), duration)
		}
		m.runEvent(func(r *replica.Replica, now clock.Reading) { r.FinishBatch(now, batch, duration) })
	}
	return nil
}

// runTurn runs one turn, and releases l.
func (m *member) runTurn(l *loop) {
	defer crashOnPanic()
	now := m.readClock()
	// Handling all that is queued lets its votes share one verification and one fsync.
	for range len(m.events) {
		(<-m.events)(l.replica, now)
	}
	if hasWork := m.advanceReplica(l); hasWork || l.failure != nil || len(m.events) > 0 {
		m.busyLoop <- l
		return
	}
	m.idleLoop <- l
	if len(m.events) > 0 {
		m.wakeLoop()
	}
}

// crashOnPanic ends the process even if the turn runs under net/http, which recovers from panics.
func crashOnPanic() {
	if cause := recover(); cause != nil {
		message := fmt.Sprintf("%v\n\n%s", cause, debug.Stack())
		go func() { panic(message) }()
		select {}
	}
}

// advanceReplica reports whether the next turn is due at once.
func (m *member) advanceReplica(l *loop) (hasWork bool) {
	r, now := l.replica, m.readClock()
	batch, err := r.Advance(now)
	m.storeNewProofs(r)
	m.storeNewPinned(l)
	l.failure = err
	if err != nil {
		return false
	}
	if batch != nil {
		l.batches <- batch
	}
	if m.isBulkSyncRequested {
		m.isBulkSyncRequested = false
		m.group.Go(m.runBulkSync)
	}
	if now.Monotonic >= l.nextStatusAt || r.Leader() != m.status.Load().Leader {
		l.nextStatusAt = now.Monotonic + statusInterval
		m.publishStatus(r.Status())
		m.server.Submissions.ObserveLag(r.GetLag())
	}
	if progress, last := r.GetProgress(), m.progress.Load(); last == nil || *last != progress {
		m.progress.Store(new(progress))
	}
	next := r.Deadline()
	if next > now.Monotonic && next != l.deadline {
		l.deadline = next
		l.timer.Reset(next - time.Since(m.startedAt))
	}
	return next <= now.Monotonic
}

func (m *member) publishStatus(status replica.Status) {
	previous := m.status.Load()
	status.TrackProgress(previous, m.storedHeight.Load())
	m.status.Store(&status)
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
	for _, input := range inputs {
		m.ledger.Machine.PrepareCheck(input)
	}
	m.runEvent(func(r *replica.Replica, now clock.Reading) { r.Submit(now, inputs) })
}
