package failover

import (
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// The order is that in which calls leave a failed member, so a simulation depends on it.
func TestStreamKeepsUnansweredAttemptsInSendOrder(t *testing.T) {
	r := newTestClient(t, "a")
	e := r.endpoints[0]
	var calls []*Call
	for range 6 {
		calls = append(calls, r.startSubmission("engineer"))
	}
	for _, tag := range []uint64{1, 6, 3, 3} {
		r.ReceiveAnswer(e.stream, tag, testTime)
	}
	r.enqueue(e.stream, calls[1].attempts[0], testTime)
	r.startSubmission("engineer")
	var tags []uint64
	for a := range e.stream.unanswered.all {
		tags = append(tags, a.call.tag)
	}
	if expected := []uint64{2, 4, 5, 7}; !slices.Equal(tags, expected) || e.stream.unanswered.length != len(expected) {
		t.Errorf("the stream holds %v with the length %d, expected %v", tags, e.stream.unanswered.length, expected)
	}
}

func TestClosedStreamFailsEachAttemptOnce(t *testing.T) {
	r, caller := newTestClient(t, "a"), new(testCaller)
	s := r.endpoints[0].stream
	for range 3 {
		r.startSubmission("engineer").caller = caller
	}
	r.CloseStream(s, errReplaced, testTime)
	r.CloseStream(s, errReplaced, testTime)
	require.Equal(t, "failureCount", caller.failureCount, 3)
	require.Equal(t, "the attempt of a late answer", r.ReceiveAnswer(s, 1, testTime), nil)
}

func TestOverloadedMemberGetsSubmissionsInBatches(t *testing.T) {
	c := newTestClient(t, "a")
	m := c.members[0]
	c.setReports(&bulwarkv1.LoadReport{IsOverloaded: true})
	c.ReceiveMessage(m.stream, m.loadReport, c.now)
	submitAndWait := func(count int, duration time.Duration) {
		for range count {
			c.startSubmission("engineer")
		}
		c.runFor(duration)
	}
	submitAndWait(1, stepMargin)
	require.Equal(t, "submissions after a pause", m.submissionCount, 1)
	submitAndWait(heldCallCount-1, maxHoldTime-2*stepMargin)
	require.Equal(t, "submissions before maxHoldTime", m.submissionCount, 1)
	c.runFor(2 * stepMargin)
	require.Equal(t, "submissions after maxHoldTime", m.submissionCount, heldCallCount)
	submitAndWait(heldCallCount, stepMargin)
	require.Equal(t, "submissions after a full batch", m.submissionCount, 2*heldCallCount)

	urgent := NewSubmission(new(testCaller), "responder", c.lastTag+1, 1, c.now)
	urgent.MarkUrgent()
	c.StartCall(&urgent, c.now)
	c.runFor(time.Millisecond)
	require.Equal(t, "submissions after an urgent one", m.submissionCount, 2*heldCallCount+1)
}
