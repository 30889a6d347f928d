package failover

import (
	"testing"
	"time"

	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// startCutOffCalls makes a call each 500 ms while the own site's member is stalled and the others are silent, and then ends their silence.
func startCutOffCalls(t *testing.T, callCount int) *testClient {
	c := newTestClient(t, "a", "b", "c", "d")
	c.setReports(nil)
	c.members[0].loadReport = bulwarkv1.NewLoadReport(time.Minute, true, false)
	for range callCount {
		c.startSubmission("engineer")
		c.runFor(500 * time.Millisecond)
	}
	c.runFor(maxBackoff)
	for _, m := range c.members[1:] {
		m.loadReport = new(bulwarkv1.LoadReport)
		c.ReceiveMessage(m.stream, m.loadReport, c.now)
	}
	return c
}

// serveCalls answers the attempts at the other sites each 50 ms, and returns the number of them and of the calls that it has ended.
func (c *testClient) serveCalls(duration time.Duration) (attemptCount, servedCount int) {
	for range duration / (50 * time.Millisecond) {
		c.runFor(50 * time.Millisecond)
		for _, m := range c.members[1:] {
			attemptCount += m.stream.unanswered.length
		}
		for _, m := range c.members[1:] {
			for m.stream.unanswered.first != nil {
				a := c.ReceiveAnswer(m.stream, m.stream.unanswered.first.call.tag, c.now)
				c.RecordAnswer(a, Answer{}, c.now)
				c.FinishCall(a.call, c.now)
				servedCount++
			}
		}
	}
	return attemptCount, servedCount
}

func TestCallsOfAnOutageGoToOneMemberEachAtALimitedPace(t *testing.T) {
	const callCount = 40 // 20 s, and so 4 s at replaySpeedFactor
	c := startCutOffCalls(t, callCount)
	firstAttemptCount, firstServedCount := c.serveCalls(time.Second)
	if limit := callCount/4 + 2; firstServedCount > limit {
		t.Errorf("%d calls were served in the first second, expected at most %d", firstServedCount, limit)
	}
	attemptCount, servedCount := c.serveCalls(4 * time.Second)
	attemptCount, servedCount = attemptCount+firstAttemptCount, servedCount+firstServedCount
	if servedCount != callCount || attemptCount > callCount+2 {
		t.Errorf("%d calls were served after %d attempts in 5 s, expected %d after at most %d", servedCount, attemptCount, callCount, callCount+2)
	}
}
