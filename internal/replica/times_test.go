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
	require.Equal(t, "the times of a running replica", status.GetTimes(now), Times{now.Wall, steady, steady})
	require.Equal(t, "the times before the start", new(Status).GetTimes(now), Times{now.Wall, now.Wall, now.Wall})
}
