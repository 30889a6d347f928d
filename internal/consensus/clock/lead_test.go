package clock_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// measureRestart returns the council time that passes between a stop and a start with the stored lead.
func measureRestart(stop, start clock.Reading, tipTime certificate.Timestamp) time.Duration {
	stopped, started := clock.New(stop), clock.New(start)
	started.RestoreLead(start, tipTime, stopped.GetLeadEnd(stop, tipTime))
	return started.FollowLog(start, tipTime).Sub(stopped.FollowLog(stop, tipTime))
}

func TestStoredLeadCountsAnOutage(t *testing.T) {
	require.Equal(t, "the elapsed council time", measureRestart(makeReading(0, 0), makeReading(1000*time.Second, 0), startTime.Add(time.Hour)), 990*time.Second)
}

func TestCorrectionOfASlowClockIsNotAddedToCouncilTime(t *testing.T) {
	for _, remainingError := range []time.Duration{0, -30 * time.Second} {
		if elapsed := measureRestart(makeReading(0, -24*time.Hour), makeReading(0, remainingError), startTime); elapsed.Abs() > 20*time.Second {
			t.Errorf("a correction to the error %s moves council time by %s", remainingError, elapsed)
		}
	}
}

// A member has the same readings after each of these outages as after an immediate restart with a corrected clock.
func TestOutageThatHidesAClockCorrectionIsCounted(t *testing.T) {
	for _, test := range []struct{ stopOffset, outage time.Duration }{{time.Hour, 30 * time.Minute}, {0, time.Hour}} {
		var err error
		if elapsed := measureRestart(makeReading(0, test.stopOffset), makeReading(test.outage, 0), startTime.Add(time.Hour)); elapsed < test.outage*98/100 {
			err = fmt.Errorf("an outage of %s ages approvals by only %s", test.outage, elapsed)
		}
		require.ExpectFailure(t, "ages approvals by only", err)
	}
}
