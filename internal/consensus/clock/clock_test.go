package clock_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestWallClockStepIsFollowedOnlyWhenConfirmed(t *testing.T) {
	start := clock.Reading{Monotonic: time.Second, Wall: certificate.TimestampOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))}
	for _, step := range []time.Duration{time.Hour, -time.Hour, 100 * 365 * 24 * time.Hour} {
		councilClock := clock.New(start)
		trueTime := start.Wall.Add(time.Minute)
		now := clock.Reading{Monotonic: start.Monotonic + time.Minute, Wall: trueTime.Add(step)}

		councilClock.Confirm(now, trueTime)
		if actual := councilClock.CouncilTime(now); actual != trueTime || councilClock.UnconfirmedStep(now) != step {
			t.Errorf("step %s: council time is %s before a block confirms the step, expected %s", step, actual.Time(), trueTime.Time())
		}
		councilClock.Confirm(now, now.Wall.Add(-time.Second))
		expected := max(trueTime, now.Wall) // an earlier block may only have been delayed
		if actual := councilClock.CouncilTime(now); actual != expected || councilClock.UnconfirmedStep(now) != min(step, 0) {
			t.Errorf("step %s: council time is %s after a block that fits the step, expected %s", step, actual.Time(), expected.Time())
		}
	}
}

// estimateCouncilTime returns the council time of a member that starts at wallTime with no stored lead.
func estimateCouncilTime(wallTime, tipTime certificate.Timestamp) certificate.Timestamp {
	now := clock.Reading{Monotonic: time.Second, Wall: wallTime}
	councilClock := clock.New(now)
	return councilClock.FollowLog(now, tipTime)
}

func TestTimePassesInALogThatIsAhead(t *testing.T) {
	now := certificate.TimestampOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	for _, lead := range []time.Duration{-time.Hour, 0, clock.MaxLogLead} {
		if actual := estimateCouncilTime(now, now.Add(lead)); actual != now {
			t.Errorf("a lead of %s moves council time by %s", lead, actual.Sub(now))
		}
	}
	tipTime := estimateCouncilTime(now, now.Add(400*24*time.Hour+17*time.Second))
	expected := tipTime
	// A leader that dates every block as late as it can must not speed time up.
	for range 100 {
		now, expected = now.Add(time.Second), expected.Add(990*time.Millisecond)
		for _, skew := range []time.Duration{-time.Second, 0, time.Second} {
			if difference := estimateCouncilTime(now.Add(skew), tipTime).Sub(expected); difference != skew*99/100 {
				t.Fatalf("a clock with the skew %s is %s from the expected council time", skew, difference)
			}
		}
		tipTime = estimateCouncilTime(now, tipTime).Add(clock.MaxSkew)
	}
}

func TestShortLeadOfTheLogEnds(t *testing.T) {
	now := certificate.TimestampOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	tipTime := now.Add(10 * time.Second)
	for range time.Hour / time.Second {
		now = now.Add(time.Second)
		tipTime = max(tipTime+1, estimateCouncilTime(now, tipTime))
	}
	if tipTime != now {
		t.Errorf("after an hour the log is %s ahead", tipTime.Sub(now))
	}
}

// The blocks arrive 2.5 times slower than they were made, and the wall clock is stepped back to each.
func TestDelayedBlocksConfirmNoStepBack(t *testing.T) {
	councilClock := clock.New(makeReading(0, 0))
	for elapsed := time.Second; elapsed <= time.Minute; elapsed += time.Second {
		now := makeReading(elapsed, -elapsed*3/5)
		councilClock.Confirm(now, now.Wall)
		if lag := startTime.Add(elapsed).Sub(councilClock.CouncilTime(now)); lag > clock.MaxSkew {
			t.Fatalf("after %s the council time is %s behind, expected at most %s", elapsed, lag, clock.MaxSkew)
		}
	}
}

func TestStepTimeIsThatOfTheLastStepForward(t *testing.T) {
	councilClock := clock.New(makeReading(0, 0))
	for _, test := range []struct{ elapsed, offset, expectedStepAge time.Duration }{
		{time.Minute, time.Hour, 0},
		{2 * time.Minute, time.Hour, time.Minute},
		{3 * time.Minute, time.Hour + time.Second, 2 * time.Minute},
		{4 * time.Minute, time.Hour + 2*time.Second, 0},
		{5 * time.Minute, 0, time.Minute},
		{6 * time.Minute, time.Minute, 0},
	} {
		now := makeReading(test.elapsed, test.offset)
		councilClock.RecordStep(now)
		require.Equal(t, fmt.Sprint("age of the step after ", test.elapsed), councilClock.CouncilTime(now).Sub(councilClock.GetStepTime()), test.expectedStepAge)
	}
}
