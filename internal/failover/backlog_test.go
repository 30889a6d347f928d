package failover

import (
	"testing"
	"time"
)

func TestLargeBacklogSleepsUntilItCanAdvance(t *testing.T) {
	const callCount = 20000
	for _, isStalled := range []bool{false, true} {
		r, now := newPooledRouter("a"), time.Now()
		r.budget.updatedAt, r.pool.startedAt = now, now.Add(-time.Minute)
		if isStalled {
			r.probe = probe{call: new(Call), sentAt: now.Add(-time.Second)}
		}
		r.budget.callCount = callCount
		var waiting *Call
		var caller *testCaller
		var totalDelay time.Duration
		for tag := range uint64(callCount) {
			caller = new(testCaller)
			waiting = &Call{caller: caller, tag: tag + 1, round: roundRetry, retryAt: now.Add(time.Second), startedAt: now}
			if !isStalled {
				waiting.shedAt = now
			}
			totalDelay += r.AdvanceCall(waiting, true, now)
		}
		if rate := callCount / (totalDelay / callCount).Seconds(); rate > 1.2*maxPollRate {
			t.Errorf("isStalled = %t: %.0f timer events a second, expected about %d", isStalled, rate, maxPollRate)
		}
		r.endStall(now)
		r.budget.tokens = 1
		r.sendHedges(now)
		if caller.wakeCount == 0 || waiting.countRunning() != 1 {
			t.Errorf("isStalled = %t: the newest call has %d wakeups and %d attempts, expected one of each", isStalled, caller.wakeCount, waiting.countRunning())
		}
	}
}
