package member

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestOnlyFloodingPeersAreReadSlowly(t *testing.T) {
	const leader, follower, relay = 0, 1, 2
	for name, testCase := range map[string]struct {
		from            certificate.MemberID
		message         wire.Message
		size, frameRate int
		isQueueOpen     bool
		isDelayExpected bool
		// isOnlyReported expects a flood report without a delay.
		isOnlyReported bool
	}{
		"votes at 250 blocks/s":       {from: follower, message: new(wire.Votes), size: 130, frameRate: 500},
		"QCs at 250 blocks/s":         {from: follower, message: new(wire.QC), size: 1500, frameRate: 500},
		"proposals at capacity":       {from: leader, message: new(wire.Proposal), size: 300 << 10, frameRate: 100},
		"proposals from the relay":    {from: relay, message: new(wire.Proposal), size: 100 << 10, frameRate: 100},
		"a flood from the relay":      {from: relay, message: new(wire.Proposal), size: 300, frameRate: 5000, isDelayExpected: true},
		"forwards to the leader":      {from: follower, message: new(mempool.Forward), size: 1500, frameRate: 5000, isQueueOpen: true},
		"forwards to a follower":      {from: follower, message: new(mempool.Forward), size: 1500, frameRate: 5000, isDelayExpected: true},
		"proposals from a follower":   {from: follower, message: new(wire.Proposal), size: 300 << 10, frameRate: 100, isDelayExpected: true},
		"fetched blocks":              {from: follower, message: new(wire.Blocks), size: 768 << 10, frameRate: 10},
		"bundles for each late vote":  {from: follower, message: new(wire.Bundle), size: 200, frameRate: 1400},
		"broadcasts under a backlog":  {from: follower, message: &mempool.Forward{Mode: wire.ForwardTimedBroadcast}, size: 25 << 10, frameRate: 110},
		"a slight excess":             {from: follower, message: new(wire.Votes), size: 130, frameRate: 1060, isOnlyReported: true},
		"many heartbeats from a peer": {from: follower, message: new(wire.Heartbeat), size: 100, frameRate: 5000, isDelayExpected: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			const duration = 10 * time.Second
			m := &member{ctx: t.Context(), startedAt: time.Now(), events: make(chan event, 10_000)}
			m.status.Store(&replica.Status{Leader: leader})
			m.route.Store(&wire.Route{HasRelay: true, Relay: relay})
			m.isQueueOpen.Store(testCase.isQueueOpen)
			start := time.Now()
			for offset := time.Duration(0); offset < duration; offset += time.Second / time.Duration(testCase.frameRate) {
				time.Sleep(time.Until(start.Add(offset)))
				m.throttlePeer(testCase.from, testCase.message, testCase.size)
			}
			isDelayed, isReported := time.Since(start) > 2*duration, len(m.events) > 0
			if isDelayed != testCase.isDelayExpected || isReported != (testCase.isDelayExpected || testCase.isOnlyReported) {
				t.Errorf("%s: %v of traffic took %v to read, with %d flood reports", name, duration, time.Since(start), len(m.events))
			}
		})
	}
}
