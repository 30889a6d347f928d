package scenario_test

import (
	"flag"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/labtest"
	"github.com/bulwark-council/bulwark/internal/lab/scenario"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

var isTargetRun = flag.Bool("targets", false, "run TestTargets, which needs 32 idle cores and about 45 minutes")

func TestMain(m *testing.M) { labtest.Main(m) }

// TestTargets runs each scenario that has targets at full size, with gateways and with light clients.
func TestTargets(t *testing.T) {
	if !*isTargetRun {
		t.Skip("needs -targets")
	}
	for _, listed := range scenario.List() {
		for _, name := range []string{listed.Name, listed.Name + scenario.LightSuffix} {
			found := require.Value(scenario.Find(name))
			if len(found.Targets) == 0 {
				continue
			}
			t.Run(name, func(t *testing.T) {
				options := lab.Options{Directory: filepath.Join(t.TempDir(), "council"), Logger: slog.New(slog.DiscardHandler)}
				result, err := found.RunLocally(t.Context(), scenario.DefaultSettings, options)
				require.NoError(t, err)
				require.NoError(t, result.WriteText(t.Output()))
				if failures := result.ListFailures(); len(failures) > 0 {
					t.Errorf("%q\nmembers' logs:\n%s", failures, labtest.CondenseLogs(options.Directory))
				}
			})
		}
	}
}
