package replica

import (
	"testing"
	"time"
)

func TestMemberWithAFastClockIsNotReady(t *testing.T) {
	const ageAboveSkew = 3800 * time.Millisecond
	for name, test := range map[string]struct {
		ageAtCommit             time.Duration
		hasPreparedTip, isReady bool
	}{
		"fast clock":           {ageAboveSkew, false, false},
		"slow commit":          {ageAboveSkew, true, true},
		"pause after a commit": {time.Second, false, true},
	} {
		committed := Status{State: StateVoting, Height: 1, signals: healthSignals{
			reportedAt: time.Second, hasViewCommitted: true, blockAge: test.ageAtCommit, hasPreparedTip: test.hasPreparedTip,
		}}
		later := committed
		later.signals.blockAge = ageAboveSkew
		committed.TrackProgress(new(Status), 1)
		later.TrackProgress(&committed, 1)
		for _, status := range []Status{committed, later} {
			if health := status.AssessHealth(time.Second); health.IsReady() != test.isReady {
				t.Errorf("%s: health is %+v, expected IsReady = %t", name, health, test.isReady)
			}
		}
	}
}
