package pinfile_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/pinfile"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestOnlyTheLatestOfEnoughClocksBackdatesAConfirmation(t *testing.T) {
	const day = 24 * time.Hour
	membership, now := chaintest.New(t, 4, []byte("genesis")).Council.Membership(), time.Now().Truncate(time.Second)
	for name, test := range map[string]struct {
		leads    []time.Duration
		expected time.Duration
	}{
		"a fast local clock": {[]time.Duration{20 * day, 19 * day}, 19 * day},
		"one false report":   {[]time.Duration{20 * day, 0}, 0},
		"too few reports":    {[]time.Duration{20 * day}, 0},
		"a small lead":       {[]time.Duration{time.Minute, time.Minute}, 0},
		"a slow local clock": {[]time.Duration{-day, -day}, 0},
	} {
		var clocks pinfile.MemberClocks
		clocks.AddReport(now, 0)
		for _, lead := range test.leads {
			clocks.AddReport(now, certificate.TimestampOf(now.Add(-lead)))
		}
		require.Equal(t, "the correction for "+name, now.Sub(clocks.LimitTime(now, membership)), test.expected)
	}
}
