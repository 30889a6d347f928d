package submit

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// maxUnsentCount is the number of unsent outcomes at which a stream is no longer read.
const maxUnsentCount = 1024

// ticket identifies one submission of one caller. It is an admission.Ticket.
type ticket struct {
	outbox     *outbox
	tag        uint64
	key        certificate.RequestKey
	principal  string
	id         certificate.RequestID
	receivedAt time.Time
	stages     stageClock
	// signature tells the request from others with the same key.
	signature certificate.Signature
	// inactiveSubmission is nil unless the signer is suspended or revoked.
	inactiveSubmission *inactiveSubmission
}

func (t ticket) GetCall() *admission.Call { return &t.outbox.admitted }

func (t ticket) IsAbandoned() bool { return t.outbox.isClosed.Load() }

func (t ticket) GetReceiveTime() time.Time { return t.receivedAt }

// outcome ends a ticket: with the entry at index unless another field is set.
type outcome struct {
	ticket
	index uint64
	// isRetry means that the entry may be a pending one that has since been decided.
	isRetry     bool
	certificate *certificate.Certificate
	refusal     *bulwarkv1.Refusal
	// needsLookup means that refusal applies only if the log lacks the request.
	needsLookup bool
	// keyRefusal means that refusal applies only once confirmKeyRefusal has shown it to be final.
	keyRefusal *keyRefusal
}

// post queues the outcome of t and wakes its sender. It never blocks.
func (t ticket) post(o outcome) {
	if t.enqueue(o) {
		t.outbox.posted.Notify()
	}
}

// enqueue is post without the wake-up, and reports whether one is needed.
func (t ticket) enqueue(o outcome) bool {
	o.ticket = t
	t.outbox.mutex.Lock()
	defer t.outbox.mutex.Unlock()
	t.outbox.outcomes = append(t.outbox.outcomes, o)
	return len(t.outbox.outcomes) == 1
}

// outbox collects the outcomes for one call or stream.
type outbox struct {
	posted, drained wait.Signal
	// isClosed means that the call has ended.
	isClosed atomic.Bool
	// admitted is guarded by the mutex of the WaiterTable.
	admitted admission.Call

	mutex    sync.Mutex
	outcomes []outcome
}

func newOutbox() *outbox {
	return &outbox{posted: wait.NewSignal(), drained: wait.NewSignal()}
}

// close lets the WaiterTable drop the call's waiters, at the next add of their key or the next sweep.
func (o *outbox) close() {
	o.isClosed.Store(true)
	o.take()
}

// take removes and returns the queued outcomes.
func (o *outbox) take() []outcome {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	outcomes := o.outcomes
	o.outcomes = nil
	o.drained.Notify()
	return outcomes
}

// waitForCapacity blocks while the client does not read its outcomes.
func (o *outbox) waitForCapacity(ctx context.Context) error {
	for {
		o.mutex.Lock()
		hasCapacity := len(o.outcomes) < maxUnsentCount
		o.mutex.Unlock()
		if hasCapacity {
			return nil
		}
		select {
		case <-o.drained:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
