package api

import (
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// Costs are in bytes. Package admission defines them, and says who pays for what.
const (
	unit          = admission.Unit
	messageCost   = admission.MessageCost
	frameOverhead = admission.FrameOverhead
	turnCost      = admission.TurnCost
	// unitTime is the time of one core that costs a unit.
	unitTime = 100 * time.Microsecond
	// callCost covers the headers and the handler of a call.
	callCost = unit
)

// Budgets, in cost a second.
const (
	// remoteRate, a third of a 100 Mbit/s link, is for the read responses that all members
	// of a site send to clients whose round trip is at least remoteRoundTrip.
	remoteRate      = 4 << 20
	remoteRoundTrip = 2 * time.Millisecond
	// These limit the cost, in units, of the denials that suspended keys, which may be stolen, add to the log through one member.
	suspendedPerSecond = 20
	suspendedBurst     = 100
)

const (
	// maxOpenCount bounds the connections, and separately the calls in progress.
	maxOpenCount = 4096
	// slotTimeout bounds the wait of a read for its principal's budget, and for a slot.
	slotTimeout = time.Second
)

func newCache[V any](size int) *lru.Cache[string, V] {
	cache, _ := lru.New[string, V](size) // fails only for a size below 1
	return cache
}

// waitForBalance reports whether the balance of reader is enough for a read within slotTimeout.
func waitForBalance(ctx context.Context, reader *admission.Account) bool {
	delay := reader.GetReadDelay(time.Now())
	if delay <= 0 || delay > slotTimeout {
		return delay <= 0
	}
	return wait.Sleep(ctx, delay) == nil
}
