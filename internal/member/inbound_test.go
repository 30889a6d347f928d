package member

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestOnlyFloodingPeersAreReadSlowly(t *testing.T) {
	for name, testCase := range map[string]struct {
		message         wire.Message
		size, frameRate int
		isDelayExpected bool
		// isOnlyReported expects a flood report without a delay.
		isOnlyReported bool
	}{
		"votes at 250 blocks/s":       {message: new(wire.Votes), size: 130, frameRate: 500},
		"QCs at 250 blocks/s":         {message: new(wire.QC), size: 1500, frameRate: 500},
		"cuts at capacity":            {message: new(wire.Cut), size: 75 << 10, frameRate: 100},
		"batches at capacity":         {message: new(wire.Batch), size: 390 << 10, frameRate: 13},
		"a flood of small cuts":       {message: new(wire.Cut), size: 300, frameRate: 5000, isDelayExpected: true},
		"forwards to the leader":      {message: new(wire.Forward), size: 1500, frameRate: 5000},
		"a flood of forwards":         {message: new(wire.Forward), size: 70 << 10, frameRate: 1000, isDelayExpected: true},
		"a flood of large batches":    {message: new(wire.Batch), size: 390 << 10, frameRate: 200, isDelayExpected: true},
		"fetched blocks":              {message: new(wire.Blocks), size: 768 << 10, frameRate: 10},
		"a slight excess":             {message: new(wire.Votes), size: 130, frameRate: 1060, isOnlyReported: true},
		"many heartbeats from a peer": {message: new(wire.Heartbeat), size: 100, frameRate: 5000, isDelayExpected: true},
	} {
		virtualtime.Test(t, func(t *testing.T) {
			const duration = 10 * time.Second
			m := &member{ctx: t.Context(), startedAt: time.Now(), events: make(chan event, 10_000)}
			reader, start := &peerReader{member: m}, time.Now()
			for offset := time.Duration(0); offset < duration; offset += time.Second / time.Duration(testCase.frameRate) {
				time.Sleep(time.Until(start.Add(offset)))
				m.sleep(reader.limiter.FinishFrame(reader, testCase.message, testCase.size))
			}
			isDelayed, isReported := time.Since(start) > 2*duration, len(m.events) > 0
			if isDelayed != testCase.isDelayExpected || isReported != (testCase.isDelayExpected || testCase.isOnlyReported) {
				t.Errorf("%s: %v of traffic took %v to read, with %d flood reports", name, duration, time.Since(start), len(m.events))
			}
		})
	}
}
