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
func TestOutageThatHidesAClockCorrectionOpensADiscontinuity(t *testing.T) {
	tipTime := startTime.Add(time.Hour)
	for _, test := range []struct{ stopOffset, outage time.Duration }{{time.Hour, 30 * time.Minute}, {0, time.Hour}} {
		stop, start := makeReading(0, test.stopOffset), makeReading(test.outage, 0)
		stopped, started := clock.New(stop), clock.New(start)
		started.RestoreLead(start, tipTime, stopped.GetStoredLeadEnd(stop, tipTime))
		require.Equal(t, fmt.Sprint("discontinuity after an outage of ", test.outage), started.HasDiscontinuity(start, tipTime), true)

		again := clock.New(start)
		again.RestoreLead(start, tipTime, started.GetStoredLeadEnd(start, tipTime))
		require.Equal(t, "discontinuity after a second restart", again.HasDiscontinuity(start, tipTime), true)
	}
}

func TestRestartOfALogWithoutALeadOpensNoDiscontinuity(t *testing.T) {
	stop, start := makeReading(0, 0), makeReading(time.Hour, 0)
	stopped, started := clock.New(stop), clock.New(start)
	started.RestoreLead(start, startTime, stopped.GetStoredLeadEnd(stop, startTime))
	require.Equal(t, "discontinuity", started.HasDiscontinuity(start, startTime), false)
}

func TestOnlyAHaltOpensADiscontinuityAtTheEndOfALead(t *testing.T) {
	for _, isHalted := range []bool{false, true} {
		councilClock, tipTime := clock.New(makeReading(0, 0)), startTime.Add(time.Minute)
		var poll clock.Poll
		var now clock.Reading
		for elapsed := time.Duration(0); elapsed < 3*time.Hour; elapsed += time.Second {
			now = makeReading(elapsed, 0)
			poll.StartRound(&councilClock, now, tipTime)
			if !isHalted {
				tipTime = max(tipTime+1, councilClock.FollowLog(now, tipTime))
			}
		}
		require.Equal(t, "end of the lead", councilClock.GetLeadEnd(now, tipTime), 0)
		require.Equal(t, "discontinuity", councilClock.HasDiscontinuity(now, tipTime), isHalted)
	}
}

func TestConfirmedCorrectionOfASlowClockOpensNoDiscontinuity(t *testing.T) {
	councilClock := clock.New(makeReading(0, -time.Hour))
	councilClock.Confirm(makeReading(0, -time.Hour), startTime)
	now := makeReading(time.Second, 0)
	councilClock.Confirm(now, now.Wall)
	require.Equal(t, "unconfirmed step", councilClock.UnconfirmedStep(now), 0)
	require.Equal(t, "discontinuity", councilClock.HasDiscontinuity(now, now.Wall), false)
}

func TestDiscontinuityIsClosedByPeersThatKeptTheTime(t *testing.T) {
	now, tipTime := makeReading(0, 0), startTime.Add(time.Hour)
	kept, restarted, later := clock.Sample{Council: tipTime}, clock.Sample{Council: tipTime, HasDiscontinuity: true}, clock.Sample{Council: tipTime.Add(time.Minute)}
	for name, test := range map[string]struct {
		samples []clock.Sample
		isOpen  bool
	}{
		"f + 1 peers kept the time": {[]clock.Sample{kept, kept, kept}, false},
		"f peers kept the time":     {[]clock.Sample{kept, kept, restarted, restarted}, true},
		"the peers' time is later":  {[]clock.Sample{kept, kept, later, later}, true},
	} {
		councilClock := clock.New(now)
		councilClock.RestoreLead(now, tipTime, 0)
		var poll clock.Poll
		poll.StartRound(&councilClock, now, tipTime)
		for index, sample := range test.samples {
			sample.Peer, sample.RequestedAt, sample.ReceivedAt = certificate.MemberID(index), now.Monotonic, now.Monotonic
			poll.AddSample(now, sample)
			poll.ConfirmContinuity(&councilClock, now, tipTime, faultLimit)
		}
		require.Equal(t, name, councilClock.HasDiscontinuity(now, tipTime), test.isOpen)
	}
}

func TestDiscontinuityIsReportedUntilTheLogCoversItsFirstCommit(t *testing.T) {
	const logSize = 10
	start, later, tipTime := makeReading(0, 0), makeReading(time.Minute, 0), startTime.Add(time.Hour)
	councilClock := clock.New(start)
	councilClock.RestoreLead(start, tipTime, 0)
	checkReport := func(description string, now clock.Reading, expected bool) {
		reportedSize, isDue := councilClock.FindDueDiscontinuity(now)
		require.Equal(t, description, isDue && reportedSize == logSize, expected)
	}
	checkReport("before a commit", later, false)
	councilClock.ObserveCommit(start, logSize, logSize-1)
	checkReport("before the peers could answer", start, false)
	councilClock.ObserveCommit(later, logSize+5, logSize-1)
	checkReport("beside the discontinuity of an earlier outage", later, true)
	councilClock.ObserveCommit(later, logSize+7, logSize)
	require.Equal(t, "discontinuity", councilClock.HasDiscontinuity(later, tipTime), false)
}
