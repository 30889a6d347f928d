package scenario

import (
	"context"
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
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// eastIndex is the machine of the only member at east, in a council of four.
const eastIndex = 2

// runWithOutage runs series, and ends it for the time of its power loss as that would: without an output.
func runWithOutage(ctx context.Context, series *Series, report func(*Part) error) error {
	runs, _, err := series.planRuns()
	if err != nil {
		return err
	}
	run := &runs[0]
	outage := run.load.Faults[slices.IndexFunc(run.load.Faults, func(fault faults.Fault) bool { return fault.Kind == faults.PowerLoss })]
	// The machine has a second to save its figures of the phase before.
	firstContext, cancel := context.WithDeadline(ctx, run.timeline.Start.Add(outage.Start()+time.Second))
	defer cancel()
	_ = series.Run(firstContext, report) // it fails with the deadline
	if err := os.Remove(series.getOutputPrefix(run) + partSuffix); err != nil {
		return err
	}
	time.Sleep(time.Until(run.timeline.Start.Add(outage.End())))
	return series.Run(ctx, report)
}

// The partition is external too, with a delay that leaves no time in which it must be in force.
func TestIncidentResumesAMachineCatchesUpAndAudits(t *testing.T) {
	if testing.Short() {
		t.Skip("the machines follow the wall clock for a minute")
	}
	t.Parallel()
	const machineCount, auditorCount, requestCount = 10, 5, 3000
	archivePath := filepath.Join(t.TempDir(), "council.zip")
	require.NoError(t, CreateArchive(archivePath, provision.Options{
		MemberCount: 4, Hosts: []string{"127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5"}, BasePort: require.Value(provision.FindFreeBasePort(4)),
	}, InitialLog{RequestCount: requestCount, BehindIDs: []int{3}, Lag: 2500}))
	membership := require.Value(ReadCouncil(archivePath)).Membership()
	roles := require.Value(AssignRoles(membership.Members(), machineCount, auditorCount))
	settings := Settings{MemberCount: 4, RateFactor: 0.005, TimeFactor: 0.08, AuditorCount: auditorCount, ExternalDelaySeconds: 3}
	logger, dataDirectories := slog.New(slog.DiscardHandler), make([]string, machineCount)
	for index, role := range roles {
		dataDirectories[index] = filepath.Join(t.TempDir(), "data") // as in the documented commands, it does not exist yet
		if len(role.MemberIDs) > 0 {
			require.Value(GenerateInitialLog(t.Context(), archivePath, dataDirectories[index], logger))
		}
	}
	var outputDirectory string
	parts := make([]*Part, machineCount)
	// The setup time is the operator's estimate of the machines' speed, so a slow one gets more.
	for setupTime := 6 * time.Second; parts[0] == nil || slices.ContainsFunc(parts, isSetupLate) && setupTime < 30*time.Second; setupTime *= 2 {
		outputDirectory = t.TempDir()
		var machines errgroup.Group
		start := time.Now()
		for index, role := range roles {
			series := &Series{
				Scenarios: []Scenario{incident}, Settings: settings, ArchivePath: archivePath, Start: start, SetupTime: setupTime, RecoveryTime: 2 * setupTime, TurnCount: 1,
				MachineIndex: index, MachineCount: machineCount, Role: role, DataDirectory: dataDirectories[index], OutputDirectory: outputDirectory, KeepsData: true,
				IsProfiling: true, Logger: logger,
			}
			report := func(part *Part) error { parts[index] = part; return nil }
			machines.Go(func() error {
				if index == eastIndex {
					return runWithOutage(t.Context(), series, report)
				}
				return series.Run(t.Context(), report)
			})
		}
		require.NoError(t, machines.Wait())
	}
	output := require.Value(FindOutputs([]string{outputDirectory}))[0]
	result := require.Value(output.Merge(t.Context(), membership, dataDirectories[3]))
	require.Equal(t, "the failures", strings.Join(result.ListFailures(), "; "), "")
	for _, id := range []int{eastIndex, 3} {
		if !slices.ContainsFunc(result.Restarts, func(restart *harness.Restart) bool { return restart.ID == id && restart.CompleteSeconds > 0 }) {
			t.Errorf("member %d has no restart with the whole log", id)
		}
	}
	if first := result.Phases[0]; len(first.Machines[eastIndex].Members) != 1 || first.Machines[3].MemberCores != 0 {
		t.Errorf("the first phase has the machines %+v, expected the figures from before the restart at east, and member 3 absent", first.Machines)
	}
	if result.CheckedEntryCount < requestCount+uint64(result.CertifiedCount) || result.QuorumSide.Calls["redeem"].CertifiedCount == 0 {
		t.Errorf("the log has %d entries for the calls %+v", result.CheckedEntryCount, result.QuorumSide.Calls)
	}
	for _, job := range []string{"monitor", "prove", "verify", "mirror", "replay", "join"} {
		if result.QuorumSide.Audit[job].CertifiedCount == 0 {
			t.Errorf("no %s succeeded: %q", job, result.QuorumSide.Errors[job])
		}
	}
	var times strings.Builder
	require.NoError(t, output.WriteTimes(&times, membership, []time.Duration{0, 16 * time.Second}))
	for _, subject := range []string{"requests", "redemptions", "blocks"} {
		if !regexp.MustCompile(`The traces cover [1-9][0-9]*( of [0-9]+)? ` + subject).MatchString(times.String()) {
			t.Errorf("the traces cover no %s:\n%s", subject, times.String())
		}
	}
	if !slices.ContainsFunc(result.Seconds, func(second lab.SecondSummary) bool { return second.SubmissionsPerRequest > 0 && second.P50 > 0 }) {
		t.Errorf("the seconds are %+v, expected submissions and waits", result.Seconds)
	}

	auditPart := output.parts[machineCount-1]
	auditPart.Audit[0].Error, auditPart.Audit[0].Root[0] = "", ^auditPart.Audit[0].Root[0]
	output.parts[eastIndex].Members.IsResumed = false
	violations := strings.Join(require.Value(output.Merge(t.Context(), membership, dataDirectories[3])).Violations, "; ")
	if !strings.Contains(violations, "verified a root") || !strings.Contains(violations, "did not lose its power") {
		t.Errorf("a false root of an auditor and a missing power loss gave the violations %q", violations)
	}
}
