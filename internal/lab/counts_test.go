package lab_test

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/harness"
	"github.com/bulwark-council/bulwark/internal/lab/labtest"
	"github.com/bulwark-council/bulwark/internal/lab/wan"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/provision/localcouncil"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestRunningCouncilReportsViewChangesAndConvictions(t *testing.T) {
	t.Parallel()
	options := newOptions(t, `{"start_s": 8, "kind": "equivocation", "target": "leader"}`)
	council, err := lab.InitCouncil(provision.Options{Directory: options.Directory, MemberCount: 4})
	require.NoError(t, err)
	members := require.Value(harness.Start(harness.Options{
		Directory: options.Directory, Council: council, IDs: require.Value(provision.ListMembers(options.Directory)), Profile: new(wan.Profile),
	}))
	ctx, stopInjection := context.WithCancel(t.Context())
	var injection errgroup.Group
	defer func() {
		stopInjection()
		require.NoError(t, errors.Join(injection.Wait(), members.Close()))
	}()
	require.NoError(t, members.WaitUntilHealthy(counciltest.NewContext(t), 0))
	// The fault is timed from the start of the load, so that it follows the first counts however slowly the members start.
	injectAtStart := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == "start" {
			injection.Go(func() error {
				_, err := members.InjectFaults(ctx, options.Faults, attribute.Value.Time(), 1)
				return err
			})
		}
		return attribute
	}
	machine := lab.Machine{Directory: options.Directory, Logger: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: injectAtStart}))}
	options.Duration = 12 * time.Second
	summary, err := machine.OfferLoad(t.Context(), options.Load)
	require.NoError(t, err)
	if summary.ViewChangeCount < 1 || summary.EvidenceCount != 1 {
		t.Errorf("view changes %s and convictions %s, expected at least 1 and 1", summary.ViewChangeCount, summary.EvidenceCount)
	}
	encoded, err := json.Marshal(summary)
	require.NoError(t, err)
	if text := string(encoded); !strings.Contains(text, `"inter_site_bytes":null`) || strings.Contains(text, "member_cpu_seconds") {
		t.Errorf("the summary has figures that were not measured: %s", text)
	}
}

func TestLightAndColdClients(t *testing.T) {
	t.Parallel()
	options := newOptions(t, `{"start_s": 1, "kind": "withhold_requests", "target": [1]}`)
	options.ClientCount, options.ColdRate = 40, 10
	summary := labtest.RunWithoutViolation(t, options)
	requireAllCertified(t, summary)
	if summary.Cold.OfferedCount == 0 || summary.Cold.FailedCount > 0 || len(summary.Sites) != 4 {
		t.Errorf("cold clients have %+v at %d sites, expected only certificates, at 4", summary.Cold, len(summary.Sites))
	}
}

func TestRestartedMachineResumesItsFaultSchedule(t *testing.T) {
	t.Parallel()
	options := newOptions(t, `{"start_s": 0, "end_s": 50, "kind": "kill", "target": [0]}, {"start_s": 50, "kind": "mute_leader", "target": [1]},
		{"start_s": 50, "kind": "disk_wipe", "target": [2]}, {"start_s": 50, "kind": "pause", "target": "leader"}, {"start_s": 50, "kind": "kill", "target": [3]}`)
	_, err := lab.InitCouncil(provision.Options{Directory: options.Directory, MemberCount: 4})
	require.NoError(t, err)
	machine := lab.Machine{Directory: options.Directory, Logger: options.Logger, StartAt: time.Now().Add(-time.Minute), EventsPath: filepath.Join(t.TempDir(), "events")}
	if _, err := machine.RunMembers(t.Context(), options.Faults, 1); err == nil {
		t.Fatal("a machine without earlier events accepted a start time in the past")
	}
	require.NoError(t, os.WriteFile(machine.EventsPath, []byte(`{"event": "alive"}`+"\n"), 0o600))
	startMembers(t, &machine, options.Faults)
	var indexes []int
	require.WaitUntil(t, time.Minute, "the last fault", func() bool {
		indexes = nil
		for _, event := range require.Value(faults.ReadEvents(machine.EventsPath)) {
			if event.Kind == faults.EventInjected {
				indexes = append(indexes, event.Index)
			}
		}
		return slices.Contains(indexes, 4)
	})
	if !slices.Equal(indexes, []int{1, 4}) {
		t.Errorf("the machine injected the faults %v, expected 1 and 4", indexes)
	}
}

func TestMachineCarriesOutItsFaultSchedule(t *testing.T) {
	t.Parallel()
	options := newOptions(t, `{"start_s": 0, "kind": "kill", "target": [0]}`)
	_, err := lab.InitCouncil(provision.Options{Directory: options.Directory, MemberCount: 4})
	require.NoError(t, err)
	machine := lab.Machine{Directory: options.Directory, Logger: options.Logger}
	startMembers(t, &machine, options.Faults)
	// Member 0 leads the first view, so the others enter another only without it.
	logPath := filepath.Join(provision.GetMemberPath(options.Directory, 1), localcouncil.LogFile)
	require.WaitUntil(t, time.Minute, "the second view", func() bool {
		text, _ := os.ReadFile(logPath) // It does not exist before the member starts.
		return regexp.MustCompile(`entered view.*view"?[=:]1\b`).Match(text)
	})
}

// startMembers runs the members of machine under schedule until the test ends.
func startMembers(t *testing.T, machine *lab.Machine, schedule []faults.Fault) {
	var members errgroup.Group
	members.Go(func() error {
		_, err := machine.RunMembers(t.Context(), schedule, 1)
		return err
	})
	t.Cleanup(func() { require.NoError(t, members.Wait()) })
}
