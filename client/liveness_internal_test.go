package client

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// A ping for every call of a slow council would add to its load.
func TestFirstPingFollowsTheCouncilLatency(t *testing.T) {
	now := time.Now()
	for councilDelay, expected := range map[time.Duration]time.Duration{0: minHedgeDelay, 300 * time.Millisecond: 600 * time.Millisecond, time.Minute: maxRetryDelay} {
		c, e := &Client{probe: probe{delay: councilDelay, expiresAt: now.Add(probeMemory)}}, new(endpoint)
		e.waitingSince = now
		require.Equal(t, "time until the first ping", c.checkLiveness(e, now), expected)
	}
}

func TestSubmissionAtWholePoolNeedsNoPing(t *testing.T) {
	c, held := &Client{pool: pool{size: 2}}, &call{attempts: []*attempt{{}}}
	e := &endpoint{stream: &stream{unanswered: map[uint64]*attempt{1: {call: held}}}}
	require.Equal(t, "needsPing with an untried member", c.needsPing(e), true)
	held.attempts = []*attempt{{}, {}}
	c.checkLiveness(e, time.Now())
	require.Equal(t, "pingSentAt", e.pingSentAt, time.Time{})
}
