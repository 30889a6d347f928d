package scenario

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestTurnsOfTwoBuildsDoNotOverlap(t *testing.T) {
	series := Series{
		Scenarios: []Scenario{require.Value(Find("steady")), require.Value(Find("starved"))}, Settings: DefaultSettings,
		Start: time.Now(), SetupTime: time.Second, RecoveryTime: time.Second, TurnCount: 2,
	}
	first, _, err := series.planRuns()
	require.NoError(t, err)
	series.TurnIndex = 1
	second, end, err := series.planRuns()
	require.NoError(t, err)
	next := series.Start
	for _, run := range []plannedRun{first[0], second[0], first[1], second[1]} {
		require.Equal(t, "the setup of "+run.name, run.setupStart, next)
		next = run.timeline.GetNextSetupStart()
	}
	require.Equal(t, "the end", end, next)
}

func TestBurstsOnOneMachineReplaceTheLoadOfTheirSite(t *testing.T) {
	t.Parallel()
	bursts := Scenario{Phases: "50:1s,50:1s", Timeout: time.Minute, BurstSite: "south", OmitsWAN: true}
	directory := filepath.Join(t.TempDir(), "council")
	options := lab.Options{Logger: slog.New(slog.DiscardHandler), Directory: directory, IsProfiling: true}
	options.HistoryPath = filepath.Join(directory, "history.jsonl")
	result := require.Value(bursts.RunLocally(t.Context(), Settings{MemberCount: 4, RateFactor: 1}, options))
	var times strings.Builder
	require.NoError(t, bursts.WriteLocalTimes(&times, result, options))
	if !strings.Contains(times.String(), "answer and its check") {
		t.Errorf("the times have no table of requests:\n%s", times.String())
	}
	require.Equal(t, "the failures", strings.Join(result.ListFailures(), "; "), "")
	require.Equal(t, "the phase count", len(result.Phases), 2)
	require.Equal(t, "the requests of south before the burst", result.Phases[0].Sites["south"].OfferedCount, 0)
	require.Equal(t, "the certificates of the burst", result.Phases[1].Sites["south"].CertifiedCount, 50)
	require.Equal(t, "the members with figures", len(result.Phases[1].Machines[0].Members), 4)
}

// runSeries runs scenario with a machine for each of four members and two for the load, and returns their parts.
func runSeries(t *testing.T, scenario Scenario, archivePath, outputDirectory string, setupTime time.Duration) []*Part {
	roles := require.Value(AssignRoles(require.Value(ReadCouncil(archivePath)).Membership().Members(), 6, 0))
	parts := make([]*Part, len(roles))
	var machines errgroup.Group
	start := time.Now()
	for index, role := range roles {
		series := Series{
			Scenarios: []Scenario{scenario}, Settings: Settings{MemberCount: 4, RateFactor: 1, LightClientCount: 8}, ArchivePath: archivePath,
			Start: start, SetupTime: setupTime, RecoveryTime: 2 * setupTime, TurnCount: 1, MachineIndex: index, MachineCount: len(roles), Role: role,
			DataDirectory: t.TempDir(), OutputDirectory: outputDirectory, Logger: slog.New(slog.DiscardHandler),
		}
		machines.Go(func() error {
			return series.Run(t.Context(), func(part *Part) error { parts[index] = part; return nil })
		})
	}
	require.NoError(t, machines.Wait())
	return parts
}

func isSetupLate(part *Part) bool {
	return slices.ContainsFunc(part.ListFailures(), func(failure string) bool { return strings.Contains(failure, "setup time") })
}

// North is cut off with its clients from 5 s until after their last request has timed out.
func TestMachineForEachMemberCutsOffASiteWithItsClients(t *testing.T) {
	if testing.Short() {
		t.Skip("the machines follow the wall clock for 25 s")
	}
	t.Parallel()
	scenario := Scenario{Name: "short-cut-off", Phases: "40:7s", Timeout: 3 * time.Second, Schedule: "site-cut-off", IsLight: true}
	archivePath := filepath.Join(t.TempDir(), "council.zip")
	require.NoError(t, CreateArchive(archivePath, provision.Options{
		MemberCount: 4, Hosts: []string{"127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5"}, BasePort: require.Value(provision.FindFreeBasePort(4)),
	}, InitialLog{}))
	// The setup time is the operator's estimate of the machines' speed, so a slow one gets more.
	setupTime, outputDirectory := 5*time.Second, t.TempDir()
	for slices.ContainsFunc(runSeries(t, scenario, archivePath, outputDirectory, setupTime), isSetupLate) && setupTime < 20*time.Second {
		setupTime, outputDirectory = 2*setupTime, t.TempDir()
	}
	membership := require.Value(ReadCouncil(archivePath)).Membership()
	mergeOutputs := func() (*Result, error) {
		output := require.Value(FindOutputs([]string{outputDirectory}))[0]
		return output.mergeParts(t.Context(), &scenario, membership, output.parts[0].Part, "")
	}
	result := require.Value(mergeOutputs())
	require.Equal(t, "the failures", strings.Join(result.ListFailures(), "; "), "")
	before, during := result.Phases[0], result.Phases[1]
	require.Equal(t, "the machines with figures", len(during.Machines), 4)
	if north := during.Sites["north"]; before.Sites["north"].CertifiedCount == 0 || north.FailedCount == 0 || during.CertifiedCount == 0 {
		t.Errorf("the sites have %+v before the fault and %+v in it, expected north to fail only in it", before.Sites, during.Sites)
	}
	if member := before.Machines[0].Members[0]; member.Cores <= 0 || before.SubmissionsPerRequest <= 0 {
		t.Errorf("member 0 used %+v, with %v submissions a request", member, before.SubmissionsPerRequest)
	}

	require.NoError(t, os.Remove(require.Value(filepath.Glob(filepath.Join(outputDirectory, "*", "machine-005.json")))[0]))
	partial := require.Value(mergeOutputs())
	require.Equal(t, "the failures without a load machine", strings.Join(partial.ListFailures(), "; "), "invalid run: the output of machines [5] is missing")
	if partial.CertifiedCount == 0 || partial.CertifiedCount >= result.CertifiedCount {
		t.Errorf("one of two load machines has %d of the %d certificates", partial.CertifiedCount, result.CertifiedCount)
	}

	require.NoError(t, os.Remove(require.Value(filepath.Glob(filepath.Join(outputDirectory, "*", "machine-002.json")))[0]))
	if _, err := mergeOutputs(); err == nil || !strings.Contains(err.Error(), "[2 5] is missing") {
		t.Errorf("the merge without machine 2 returned %v", err)
	}
}
