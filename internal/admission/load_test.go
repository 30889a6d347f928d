package admission

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestStallNeedsAWaitingRequestAndNoCommit(t *testing.T) {
	for name, testCase := range map[string]struct {
		delay, commitAge            time.Duration
		isStalled, hasSpareCapacity bool
	}{
		"idle":                  {0, time.Second, false, true},
		"slow leader":           {maxSpareDelay - 1, minStallDuration - 1, false, true},
		"slower leader":         {maxSpareDelay, 0, false, false},
		"no commit":             {minStallDuration, minStallDuration, true, false},
		"backlog after a stall": {time.Minute, 0, false, false},
	} {
		table := NewTable[testTicket]()
		commitKey(table, makeKey("engineer", 0), testTime)
		report := table.MakeReport(Load{Delay: testCase.delay}, testTime.Add(testCase.commitAge))
		require.Equal(t, name+": Delay", report.Delay, testCase.delay)
		require.Equal(t, name+": IsStalled", report.IsStalled, testCase.isStalled)
		require.Equal(t, name+": HasSpareCapacity", report.HasSpareCapacity(), testCase.hasSpareCapacity)
	}
}

// Ten floods could otherwise keep every client from sending copies.
func TestBacklogOfAPrincipalIsNoOverload(t *testing.T) {
	request := certificate.Request{Kind: certificate.RequestAction, Principal: "flood", ID: certificate.NewRequestID(testTime), Action: "open", Resource: "gate"}
	input, table := require.Value(state.NewRequestInput(request.Encode())), NewTable[testTicket]()
	isOverloadedAfter := func(elapsed time.Duration) bool {
		return table.MakeReport(Load{}, testTime.Add(elapsed)).IsOverloaded
	}
	table.Refuse(input, mempool.ErrBacklog, testTime, func(testTicket) {})
	require.Equal(t, "is_overloaded after ErrBacklog", isOverloadedAfter(0), false)
	table.Refuse(input, mempool.ErrOverloaded, testTime, func(testTicket) {})
	require.Equal(t, "is_overloaded after ErrOverloaded", isOverloadedAfter(refusalMemory-1), true)
	require.Equal(t, "is_overloaded after refusalMemory", isOverloadedAfter(refusalMemory), false)
}
