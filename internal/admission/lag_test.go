package admission

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestReportedLagChangesSeldomAndOutlastsItsCause(t *testing.T) {
	const threshold = minReportedLag / lagFactor
	var filter LagFilter
	now := testTime
	for _, step := range []struct {
		name                      string
		pause, measured, expected time.Duration
	}{
		{"below the threshold", 0, threshold - 1, 0},
		{"at the threshold", 0, threshold, minReportedLag},
		{"rising", minLagInterval - 1, 2 * threshold, minReportedLag},
		{"far behind", 1, time.Second, maxReportedLag},
		{"recovered", lagHoldTime - 1, threshold, maxReportedLag},
		{"recovered for lagHoldTime", 1, threshold, minReportedLag},
		{"just below the threshold", lagHoldTime - 1, threshold - 1, minReportedLag},
		{"no lag", lagHoldTime - 1, 0, minReportedLag},
		{"no lag for lagHoldTime", 1, 0, 0},
	} {
		previous := filter.GetLag()
		now = now.Add(step.pause)
		require.Equal(t, step.name+": hasChanged", filter.Update(step.measured, now), step.expected != previous)
		require.Equal(t, step.name+": the lag", filter.GetLag(), step.expected)
	}
}
