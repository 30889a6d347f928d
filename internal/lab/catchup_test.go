package lab_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/history"
	"github.com/bulwark-council/bulwark/internal/lab/labtest"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// Member 3 lags by thousands of blocks, is killed and restarted, and has one source that corrupts its responses.
func TestMeasureCatchUp(t *testing.T) {
	t.Parallel()
	const lag = 20_000
	options := newOptions(t, `{"start_s": 0, "kind": "corrupt_responses", "target": [2]}, {"start_s": 0.3, "end_s": 0.4, "kind": "kill", "target": [3]}`)
	generation := history.Options{RequestCount: lag + 1000, Rate: 300, Lags: []uint64{lag}}
	_, err := lab.InitCouncil(provision.Options{Directory: options.Directory, MemberCount: 4, Time: time.Now().Add(-generation.GetDuration())})
	require.NoError(t, err)
	require.NoError(t, history.Generate(t.Context(), options.Directory, generation))
	require.NoError(t, history.Install(options.Directory, map[certificate.MemberID]uint64{3: lag}))

	catchUp := lab.CatchUpOptions{
		Directory: options.Directory, Returning: []certificate.MemberID{2, 3}, Rate: 100, Window: time.Second,
		Faults: options.Faults, Logger: slog.New(slog.DiscardHandler),
	}
	if _, err := lab.MeasureCatchUp(t.Context(), catchUp); err == nil {
		t.Fatal("two of four members may not be absent")
	}
	catchUp.Returning = []certificate.MemberID{3}
	summary, err := lab.MeasureCatchUp(t.Context(), catchUp)
	if err != nil {
		t.Fatalf("%v\n%s", err, labtest.CondenseLogs(options.Directory))
	}
	if summary.VotingSeconds <= 0 || summary.Before.CertifiedCount == 0 || summary.After.CertifiedCount == 0 ||
		summary.During.FailedCount > 0 || len(summary.Violations) > 0 {
		t.Errorf("summary is %+v", summary)
	}
}
