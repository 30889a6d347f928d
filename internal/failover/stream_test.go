package failover

import (
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// The order decides which calls get the budget's copies, so a simulation depends on it.
func TestStreamKeepsUnansweredAttemptsInSendOrder(t *testing.T) {
	r := newPooledRouter("a")
	e := r.endpoints[0]
	var calls []*Call
	for tag := range uint64(6) {
		calls = append(calls, addOpenSubmission(e, tag+1, testTime))
	}
	for _, tag := range []uint64{1, 6, 3, 3} {
		r.ReceiveAnswer(e.stream, tag, testTime)
	}
	e.stream.enqueue(calls[1].attempts[0])
	addOpenSubmission(e, 7, testTime)
	var tags []uint64
	for a := range e.stream.unanswered.all {
		tags = append(tags, a.call.tag)
	}
	if expected := []uint64{2, 4, 5, 7}; !slices.Equal(tags, expected) || e.stream.unanswered.length != len(expected) {
		t.Errorf("the stream holds %v with the length %d, expected %v", tags, e.stream.unanswered.length, expected)
	}
}

func TestClosedStreamFailsEachAttemptOnce(t *testing.T) {
	r, caller := newPooledRouter("a"), new(testCaller)
	s := r.endpoints[0].stream
	for tag := range uint64(3) {
		addOpenSubmission(r.endpoints[0], tag+1, testTime).caller = caller
	}
	r.CloseStream(s, errReplaced, testTime)
	r.CloseStream(s, errReplaced, testTime)
	require.Equal(t, "failureCount", caller.failureCount, 3)
	require.Equal(t, "the attempt of a late answer", r.ReceiveAnswer(s, 1, testTime), nil)
}
