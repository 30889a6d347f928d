package listener

import (
	"context"
	"time"

	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// Costs are in bytes. Package admission defines them, and says who pays for what.
const (
	// unitTime is the time of one core that costs a unit.
	unitTime = 100 * time.Microsecond
	// callCost covers the headers and the handler of a call.
	callCost = admission.Unit
)

// Budgets, in cost a second.
const (
	// remoteRate, a third of a 100 Mbit/s link, is for the read responses that all members
	// of a site send to clients whose round trip is at least remoteRoundTrip.
	remoteRate      = 4 << 20
	remoteRoundTrip = 2 * time.Millisecond
)

const (
	// MaxOpenCount bounds the connections, and separately the calls in progress.
	MaxOpenCount = 4096
	// SlotTimeout bounds the wait of a read for its principal's budget, and for a slot.
	SlotTimeout = time.Second
	// CallTimeout bounds a whole call. Streams extend it while they make progress.
	CallTimeout      = time.Minute
	handshakeTimeout = 10 * time.Second
	maxHeaderSize    = 8 << 10
	// receiveBufferSize bounds the unread bytes of one connection.
	receiveBufferSize = 256 << 10
)

// waitForBalance reports whether the balance of reader is enough for a read within SlotTimeout.
func waitForBalance(ctx context.Context, reader *admission.Account) bool {
	delay := reader.GetReadDelay(time.Now())
	if delay <= 0 || delay > SlotTimeout {
		return delay <= 0
	}
	return wait.Sleep(ctx, delay) == nil
}
