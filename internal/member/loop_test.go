package member

import (
	"testing"

	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/replica"
)

// A worker that ran the turn would execute one large block instead of verifying the next.
func TestResultOfALongTaskIsHandledOnAnotherGoroutine(t *testing.T) {
	m := &member{ctx: t.Context(), events: make(chan event, 1), idleLoop: make(chan *loop, 1), busyLoop: make(chan *loop, 1)}
	m.idleLoop <- new(loop)
	m.reportResult(longTaskDuration, func(*replica.Replica, clock.Reading) { t.Error("the worker ran the turn") })
	if len(m.busyLoop) != 1 || len(m.events) != 1 {
		t.Errorf("%d loops are due with %d events, expected 1 with 1", len(m.busyLoop), len(m.events))
	}
}
