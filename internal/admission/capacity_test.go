package admission

import (
	"strconv"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestLateSubmissionCongestsMemberForLimitedTime(t *testing.T) {
	table, now := NewTable[testTicket](), testTime
	checkCongestion := func(step string, expected bool) {
		t.Helper()
		require.Equal(t, step+": IsCongested", table.IsCongested(new(Call), now), expected)
	}
	addSubmission(table, new(testCall), "", 0)
	table.Expire(now)
	checkCongestion("new submission", false)
	now = now.Add(congestedLatency)
	table.Expire(now)
	checkCongestion("late submission", true)
	now = now.Add(congestionMemory)
	commitKey(table, makeKey("", 0), now)
	checkCongestion("late commit", true)
	now = now.Add(congestionMemory)
	checkCongestion("idle", false)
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
		table, call, now := NewTable[testTicket](), new(testCall), testTime
		for i := range test.gaps {
			addSubmission(table, call, "", i)
		}
		for i, gap := range test.gaps {
			now = now.Add(gap)
			table.Expire(now)
			commitKey(table, makeKey("", i), now)
		}
		endsAt := now.Add(test.expectedMemory)
		require.Equal(t, name+": IsCongested within expectedMemory", table.IsCongested(&call.Call, endsAt.Add(-time.Millisecond)), true)
		require.Equal(t, name+": IsCongested after expectedMemory", table.IsCongested(&call.Call, endsAt), false)
	}
}

func TestColludingPrincipalsCongestOnlyTheirOwnStreams(t *testing.T) {
	table, honest, colluding, now := NewTable[testTicket](), new(testCall), new(testCall), testTime
	addSubmission(table, honest, "honest", 0)
	addSubmission(table, colluding, "0", 0)
	for i := range maxColluderCount {
		table.markPrincipalShed(strconv.Itoa(i), now)
	}
	require.Equal(t, "IsCongested for an honest principal", table.IsCongested(&honest.Call, now), false)
	require.Equal(t, "IsCongested for a colluding principal", table.IsCongested(&colluding.Call, now), true)
	require.Equal(t, "IsCongested for an unknown principal", table.IsCongested(new(Call), now), true)
	table.markPrincipalShed("eleventh", now)
	require.Equal(t, "IsCongested beside eleven principals", table.IsCongested(&honest.Call, now), true)
	now = now.Add(congestionMemory)
	require.Equal(t, "IsCongested after congestionMemory", table.IsCongested(&honest.Call, now), false)
	honest.MarkShed(now)
	require.Equal(t, "IsCongested after the stream's own refusal", table.IsCongested(&honest.Call, now), true)
}
