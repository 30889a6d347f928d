package failover

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// A ping for every call of a slow council would add to its load.
func TestFirstPingFollowsTheCouncilLatency(t *testing.T) {
	now := time.Now()
	for councilDelay, expected := range map[time.Duration]time.Duration{0: minHedgeDelay, 300 * time.Millisecond: 600 * time.Millisecond, time.Minute: maxRetryDelay} {
		r, e := &Router{probe: probe{delay: councilDelay, expiresAt: now.Add(probeMemory)}}, new(Endpoint)
		e.waitingSince = now
		require.Equal(t, "time until the first ping", r.advanceLiveness(e, now), expected)
	}
}

func TestSubmissionAtWholePoolNeedsNoPing(t *testing.T) {
	r := newPooledRouter("a")
	r.pool.size = 2
	e := r.endpoints[0]
	held := addOpenSubmission(e, 1, time.Time{})
	require.Equal(t, "needsPing with an untried member", r.needsPing(e), true)
	held.attempts = []*Attempt{{}, {}}
	r.advanceLiveness(e, time.Now())
	require.Equal(t, "pingSentAt", e.pingSentAt, time.Time{})
}
