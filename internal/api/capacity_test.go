package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
)

func TestLateSubmissionCongestsMemberForLimitedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newWaiterTable()
		checkCongestion := func(step string, expected bool) {
			t.Helper()
			if table.isCongested() != expected {
				t.Errorf("%s: isCongested = %t, expected %t", step, !expected, expected)
			}
		}
		table.add(waiter{ticket: ticket{outbox: newOutbox(), receivedAt: time.Now()}})
		table.expireWaiters(time.Now())
		checkCongestion("new submission", false)
		time.Sleep(congestedLatency)
		table.expireWaiters(time.Now())
		checkCongestion("late submission", true)
		time.Sleep(congestionMemory)
		table.resolve([]state.Ordered{{}})
		checkCongestion("late commit", true)
		time.Sleep(congestionMemory)
		checkCongestion("idle", false)
	})
}
