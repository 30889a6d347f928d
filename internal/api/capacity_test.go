package api

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestLateSubmissionCongestsMemberForLimitedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newWaiterTable()
		checkCongestion := func(step string, expected bool) {
			t.Helper()
			if table.isCongested(newOutbox()) != expected {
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

// Each block follows its gap, and commits one of the submissions that have waited from the start.
func TestOnlyStallWithDrainedBacklogEndsCongestionEarly(t *testing.T) {
	const stall, blockInterval = 2 * time.Second, 100 * time.Millisecond
	for name, test := range map[string]struct {
		gaps           []time.Duration
		expectedMemory time.Duration
	}{
		"one block":      {[]time.Duration{stall}, 100 * time.Millisecond},
		"three blocks":   {[]time.Duration{stall, blockInterval, blockInterval}, 500 * time.Millisecond},
		"repeated stall": {[]time.Duration{stall, stall}, congestionMemory},
	} {
		synctest.Test(t, func(t *testing.T) {
			table, box := newWaiterTable(), newOutbox()
			for i := range test.gaps {
				table.add(waiter{ticket: ticket{outbox: box, key: certificate.RequestKey{byte(i)}, receivedAt: time.Now()}})
			}
			for i, gap := range test.gaps {
				time.Sleep(gap)
				table.expireWaiters(time.Now())
				table.resolve([]state.Ordered{{Key: certificate.RequestKey{byte(i)}}})
			}
			time.Sleep(test.expectedMemory - time.Millisecond)
			require.Equal(t, name+": isCongested within expectedMemory", table.isCongested(box), true)
			time.Sleep(time.Millisecond)
			require.Equal(t, name+": isCongested after expectedMemory", table.isCongested(box), false)
		})
	}
}

func TestColludingPrincipalsCongestOnlyTheirOwnStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, honest, colluding := newWaiterTable(), newOutbox(), newOutbox()
		table.add(waiter{ticket: ticket{outbox: honest, principal: "honest"}})
		table.add(waiter{ticket: ticket{outbox: colluding, principal: "0"}})
		for i := range maxColluderCount {
			table.markPrincipalShed(strconv.Itoa(i))
		}
		require.Equal(t, "isCongested for an honest principal", table.isCongested(honest), false)
		require.Equal(t, "isCongested for a colluding principal", table.isCongested(colluding), true)
		require.Equal(t, "isCongested for an unknown principal", table.isCongested(newOutbox()), true)
		table.markPrincipalShed("eleventh")
		require.Equal(t, "isCongested beside eleven principals", table.isCongested(honest), true)
		time.Sleep(congestionMemory)
		require.Equal(t, "isCongested after congestionMemory", table.isCongested(honest), false)
		table.markStreamShed(honest)
		require.Equal(t, "isCongested after the stream's own refusal", table.isCongested(honest), true)
	})
}
