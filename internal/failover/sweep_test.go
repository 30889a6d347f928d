package failover

import (
	"testing"
	"time"
)

func TestLongSweepDelaysNextSweep(t *testing.T) {
	for sweepDuration, expectedPause := range map[time.Duration]time.Duration{
		0:                     sweepInterval,
		30 * time.Millisecond: 120 * time.Millisecond,
		time.Minute:           time.Second, // the process was suspended during the sweep
	} {
		r := newPooledRouter("a", "b")
		r.driver = &testDriver{elapsedTime: sweepDuration}
		silent := r.endpoints[0]
		silent.stream.unansweredSince = testTime.Add(-time.Second)
		isNewCallCopied := func(now time.Time) bool {
			silent.stream.removeAttempt(1)
			r.endpoints[1].stream.removeAttempt(1)
			waiting := addOpenSubmission(silent, 1, time.Time{})
			r.updatePreferred(now)
			return len(waiting.attempts) == 2
		}
		if !isNewCallCopied(testTime) {
			t.Fatal("the first sweep did not copy the call")
		}
		nextSweepAt := testTime.Add(sweepDuration + expectedPause)
		if isNewCallCopied(nextSweepAt.Add(-time.Nanosecond)) {
			t.Errorf("a sweep of %s was repeated in under %s", sweepDuration, expectedPause)
		}
		if !isNewCallCopied(nextSweepAt) {
			t.Errorf("a sweep of %s was not repeated after %s", sweepDuration, expectedPause)
		}
	}
}
