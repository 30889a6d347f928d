package failover

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

func TestCallsLeaveAFrozenMemberInAStall(t *testing.T) {
	c := newTestClient(t, "a", "a", "b")
	c.members[0].loadReport, c.members[1].loadReport, c.members[2].loadReport = nil, nil, &bulwarkv1.LoadReport{IsStalled: true}
	c.startSubmission("engineer")
	c.runFor(timelyLatency)
	c.startSubmission("engineer")
	c.runFor(minProbeTimeout + stepMargin)
	require.Equal(t, "submissions at the site that answers", c.members[2].submissionCount, 2)
}

// Moving a gateway's backlog from one busy member to the next was a third of the submissions in an overload.
func TestMemberGetsTimeToReadTheSubmissionsAheadOfAProbe(t *testing.T) {
	const queuedCount = 1000
	c := newTestClient(t, "a", "b")
	c.members[0].loadReport, c.members[1].loadReport = nil, &bulwarkv1.LoadReport{IsStalled: true}
	for range bulwarkv1.MaxSubmissionCount + queuedCount {
		c.startSubmission("engineer")
	}
	c.runFor(timelyLatency + queuedCount*submissionReadTime)
	require.Equal(t, "isFrozen while it may be reading", c.endpoints[0].isFrozen, false)
	c.runFor(timelyLatency)
	require.Equal(t, "isFrozen afterwards", c.endpoints[0].isFrozen, true)
}

// To a client that is short of CPU or cut off, all members are equally silent.
func TestSilenceOfAllMembersCausesNoCopyAndReplacesTheConnections(t *testing.T) {
	c := newTestClient(t, "a", "b", "c")
	for _, m := range c.members {
		m.loadReport = nil
	}
	c.startSubmission("engineer")
	c.runFor(reconnectTimeout)
	require.Equal(t, "submissions", c.countSubmissions(), 1)
	for _, m := range c.members {
		require.Equal(t, "queries", m.queryCount, 1)
		require.Equal(t, "replacements before reconnectTimeout", m.silenceCount, 0)
	}
	c.runFor(time.Second)
	for _, m := range c.members {
		require.Equal(t, "replacements", m.silenceCount, 1)
	}
}

// The calls keep succeeding, and none is timely or overdue, so nothing else would cause a probe.
func TestOwnDelayEndsOnceAMemberAnswersPromptly(t *testing.T) {
	c := newTestClient(t, "a", "b")
	c.setReports(&bulwarkv1.LoadReport{DelayMs: 300})
	for _, m := range c.members {
		c.ReceiveMessage(m.stream, m.loadReport, c.now)
		m.probeLag = timelyLatency
	}
	call := c.startSubmission("engineer")
	require.Equal(t, "a delay while all members are late", c.GetOwnDelay() > 0, true)
	for range 2 * wholePoolAge / stepMargin {
		c.ReceiveAnswer(call.attempts[0].endpoint.stream, 0, c.now) // the answer to another call
		c.runFor(stepMargin)
	}
	require.Equal(t, "the delay after a prompt answer", c.GetOwnDelay(), 0)
}

func TestTimelyCallsCauseNoQueryAndNoTick(t *testing.T) {
	c := newTestClient(t, "a", "b")
	for range 10 {
		call := c.startSubmission("engineer")
		c.runFor(50 * time.Millisecond)
		c.RecordAnswer(c.ReceiveAnswer(c.endpoints[0].stream, call.tag, c.now), Answer{}, c.now)
		c.FinishCall(call, c.now)
		c.runFor(time.Second)
	}
	require.Equal(t, "queries", c.members[0].queryCount+c.members[1].queryCount, 0)
	require.Equal(t, "ticks", c.tickCount, 0)
}
