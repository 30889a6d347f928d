package replica

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestTimesIgnoreUnconfirmedClockStep(t *testing.T) {
	start := certificate.TimestampOf(time.Unix(1_800_000_000, 0))
	now, steady := clock.Reading{Monotonic: 3 * time.Second, Wall: start.Add(time.Hour)}, start.Add(2*time.Second)
	status := Status{BlockTime: start, clock: clock.New(clock.Reading{Monotonic: time.Second, Wall: start})}
	require.Equal(t, "the times of a running replica", status.GetTimes(now), Times{now.Wall, steady, steady, steady})
	require.Equal(t, "the times before the start", new(Status).GetTimes(now), Times{now.Wall, now.Wall, now.Wall, 0})
}

func TestLogTimeIsExtrapolatedFromTheLastCommit(t *testing.T) {
	committed := Status{Height: 1, BlockTime: 1_000_000, signals: healthSignals{reportedAt: time.Minute, hasViewCommitted: true}}
	committed.TrackProgress(&Status{signals: healthSignals{reportedAt: time.Second}}, 1)
	halted := committed
	halted.signals = healthSignals{reportedAt: 2 * time.Minute}
	halted.TrackProgress(&committed, 1)
	if age := halted.ExtrapolateLogTime(time.Hour).Sub(halted.BlockTime.Time()); age != 59*time.Minute {
		t.Errorf("the last block has the age %s, expected 59m", age)
	}
}

func TestLogTimeIsUnknownAfterARestartInAHalt(t *testing.T) {
	// The log was an hour ahead and has been halted for an hour, so the clock equals its time.
	blockTime := certificate.TimestampOf(time.Unix(1_800_000_000, 0))
	restarted := Status{
		Height: 1, BlockTime: blockTime, clock: clock.New(clock.Reading{Monotonic: 1, Wall: blockTime}),
		signals: healthSignals{reportedAt: time.Second, hasViewCommitted: true}, // by the replay of its WAL
	}
	restarted.TrackProgress(&Status{}, 1)
	require.Equal(t, "log time after the restart", restarted.ExtrapolateLogTime(time.Second), time.Time{})
	caughtUp := Status{Height: 2, BlockTime: blockTime + 1, signals: healthSignals{reportedAt: 2 * time.Second}}
	caughtUp.TrackProgress(&restarted, 1)
	require.Equal(t, "log time after a catch-up", caughtUp.ExtrapolateLogTime(2*time.Second), time.Time{})
}
