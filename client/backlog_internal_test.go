package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wait"
)

func TestLargeBacklogSleepsUntilItCanAdvance(t *testing.T) {
	const callCount = 20000
	for _, isStalled := range []bool{false, true} {
		c, now := newPooledClient("a"), time.Now()
		e := c.endpoints[0]
		c.lifetime, c.budget, c.pool.warmed, e.stream.unanswered = t.Context(), newBudget(), make(chan struct{}), map[uint64]*attempt{}
		if c.budget.updatedAt, c.pool.startedAt = now, now.Add(-time.Minute); isStalled {
			c.probe = probe{call: new(call), sentAt: now.Add(-time.Second)}
		}
		c.budget.callCount.Store(callCount)
		var waiting *call
		var totalDelay time.Duration
		for tag := range uint64(callCount) {
			waiting = &call{request: new(certificate.Request), tag: tag, round: roundRetry, retryAt: now.Add(time.Second), startedAt: now, wakeup: wait.NewSignal()}
			if !isStalled {
				waiting.shedAt = now
			}
			totalDelay += c.advanceCall(waiting, true, now)
		}
		if rate := callCount / (totalDelay / callCount).Seconds(); rate > 1.2*maxPollRate {
			t.Errorf("isStalled = %t: %.0f timer events a second, expected about %d", isStalled, rate, maxPollRate)
		}
		c.endStall(now)
		c.budget.tokens = 1
		if c.sendHedges(now); len(waiting.wakeup) == 0 || waiting.countRunning() != 1 {
			t.Errorf("isStalled = %t: the newest call has %d wakeups and %d attempts, expected one of each", isStalled, len(waiting.wakeup), waiting.countRunning())
		}
	}
}

// The test holds the mutex, as the thousands of calls ahead of this one would in an overload.
func TestCallLeavesFullWindowWithoutClientMutex(t *testing.T) {
	c := newPooledClient("a")
	c.lifetime, c.budget = t.Context(), newBudget()
	c.window.activeCount.Store(2 * maxActiveCallCount)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	errs := make(chan error, 1)
	go func() {
		_, err := c.runUnconfirmedSubmission(ctx, new(certificate.Request), time.Now())
		errs <- err
	}()
	select {
	case err := <-errs:
		if !errors.Is(err, context.Canceled) {
			t.Errorf("got %v, expected %v", err, context.Canceled)
		}
	case <-time.After(20 * time.Second):
		t.Error("the cancelled call waits for the client's mutex")
	}
}
