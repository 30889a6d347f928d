package lab_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/labtest"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/lab/wan"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func newOptions(t *testing.T, schedule string) lab.Options {
	parsed, err := faults.Parse([]byte("[" + schedule + "]"))
	require.NoError(t, err)
	return lab.Options{
		Load: lab.Load{
			Phases: []workload.Phase{{Rate: 100, Duration: time.Hour}}, Duration: 2 * time.Second,
			Timeout: time.Minute, RetryCount: 20, Faults: parsed,
		},
		MemberCount: 4, Directory: filepath.Join(t.TempDir(), "council"), Logger: slog.New(slog.DiscardHandler),
	}
}

func requireAllCertified(t *testing.T, summary *lab.Summary) {
	t.Helper()
	if summary.OfferedCount == 0 || summary.CertifiedCount != summary.OfferedCount {
		t.Errorf("%d of %d requests were certified", summary.CertifiedCount, summary.OfferedCount)
	}
}

func TestDefaultLoadOverAWAN(t *testing.T) {
	t.Parallel()
	options := newOptions(t, "")
	options.Phases[0].Rate, options.HistoryPath = 500, filepath.Join(t.TempDir(), "history.jsonl")
	var err error
	options.Profile, err = wan.ParseProfile([]byte(`{"sites": {"near": 2, "far": 2}, "rtt_ms": [["near", "far", 20]]}`))
	require.NoError(t, err)
	summary := labtest.RunWithoutViolation(t, options)
	requireAllCertified(t, summary)
	// Every quorum spans both sites, so no member commits sooner than a round trip after the proposal.
	if len(summary.Sites) != 2 || summary.P50 < 20 {
		t.Errorf("p50 is %v ms at sites %v, expected at least 20 ms at two sites", summary.P50, summary.Sites)
	}
	// The votes on a block cross the sites at least once after it has arrived.
	if stages := summary.MemberStages; len(stages) != 5 || stages["commit"].Mean < 10 || stages["commit"].Max < stages["commit"].Mean {
		t.Errorf("the members' stages are %+v, expected five, with at least 10 ms in commit", stages)
	}
	if share := float64(summary.DeniedCount) / float64(summary.OfferedCount); share < 0.07 || share > 0.13 {
		t.Errorf("the denied share is %v, expected about 0.1", share)
	}
	if summary.MemberCPUSeconds <= 0 || summary.MaxMemberRSSBytes < 1<<20 || summary.InterSiteBytes < 250*lab.Count(summary.OfferedCount) ||
		summary.DiskBytesPerEntry < 64 || summary.DiskBytesPerEntry > 250 {
		t.Errorf("the resource figures are implausible: %+v", summary)
	}
	records, err := record.Read(options.HistoryPath)
	if expected := summary.OfferedCount + options.RetryCount; err != nil || len(records) != expected {
		t.Errorf("the history has %d records (%v), expected %d", len(records), err, expected)
	}
}

func TestTraceWithOwnPolicy(t *testing.T) {
	t.Parallel()
	options := newOptions(t, "")
	options.Policy = `permit (principal, action == Action::"open", resource) when { context.percent <= 100 };`
	var err error
	options.Trace, err = workload.ReadTrace(strings.NewReader(`
		{"at_ms": 0, "principal": "eng-0007", "action": "open", "resource": "gate", "context": {"percent": 20}, "id": "a"}
		{"at_ms": 0, "principal": "eng-0007", "action": "open", "resource": "gate", "context": {"percent": 20}, "id": "a"}
		{"at_ms": 1, "principal": "eng-0007", "action": "open", "resource": "gate", "context": {"percent": 30}, "id": "a"}
		{"at_ms": 2, "principal": "eng-3999", "action": "open", "resource": "gate", "context": {"percent": 120}, "id": "a"}
		{"at_ms": 3, "principal": "eng-0000", "action": "open", "resource": "gate"}`))
	require.NoError(t, err)
	summary := labtest.RunWithoutViolation(t, options)
	if summary.OfferedCount != 3 || summary.CertifiedCount != 3 || summary.DeniedCount != 2 {
		t.Errorf("the summary is %+v, expected 3 requests, all certified and 2 denied", summary)
	}
}

// A fault without end_s lasts until every request has ended, so requests are
// certified only if the council works around it. No case depends on speed.
func TestCouncilSurvivesEachFault(t *testing.T) {
	type expectation struct{ viewChangeCount, rejoinCount, evidenceCount lab.Count }
	for name, testCase := range map[string]struct {
		fault   string
		minimum expectation
	}{
		"kill":                 {`"kind": "kill", "target": "leader"`, expectation{viewChangeCount: 1}},
		"pause":                {`"kind": "pause", "target": "leader_site"`, expectation{viewChangeCount: 1}},
		"partition":            {`"kind": "partition", "target": "leader"`, expectation{viewChangeCount: 1}},
		"one-way partition":    {`"kind": "partition", "target": "leader", "one_way": true`, expectation{viewChangeCount: 1}},
		"split without quorum": {`"kind": "partition", "target": [0, 1], "end_s": 2`, expectation{}},
		"power_loss":           {`"kind": "power_loss", "target": "all", "end_s": 1.2`, expectation{}},
		"disk_wipe":            {`"kind": "disk_wipe", "target": "leader", "end_s": 1.2`, expectation{rejoinCount: 1}},
		"stale_disk":           {`"kind": "stale_disk", "target": [2], "end_s": 1.2`, expectation{rejoinCount: 1}},
		"bit_flip":             {`"kind": "bit_flip", "target": [1], "end_s": 1.2`, expectation{}},
		"clock_skew":           {`"kind": "clock_skew", "target": "leader"`, expectation{}},
		"slow_fsync":           {`"kind": "slow_fsync", "target": [3]`, expectation{}},
		"stalled log stores":   {`"kind": "stalled_fsync", "target": "all", "directory": "log"`, expectation{}},
		"mute_leader":          {`"kind": "mute_leader", "target": "leader"`, expectation{viewChangeCount: 1}},
		"slow_leader":          {`"kind": "slow_leader", "target": "leader", "delay_ms": 30000`, expectation{viewChangeCount: 1}},
		"censored principal":   {`"kind": "censorship", "target": "leader", "principal": "eng-0000"`, expectation{viewChangeCount: 1}},
		"censored site":        {`"kind": "censorship", "target": "leader", "site": "east"`, expectation{viewChangeCount: 1}},
		"equivocating voter":   {`"kind": "equivocation", "target": [3]`, expectation{evidenceCount: 1}},
		"equivocating leader":  {`"kind": "equivocation", "target": "leader"`, expectation{evidenceCount: 1}},
		"flood":                {`"kind": "flood", "target": [3], "rate": 100`, expectation{}},
		"corrupt_responses":    {`"kind": "corrupt_responses", "target": "site:north"`, expectation{}},
		"slow_responses":       {`"kind": "slow_responses", "target": "site:north", "delay_ms": 600000`, expectation{}},
		"drop_relayed":         {`"kind": "drop_relayed", "target": [1]`, expectation{}},
		"request_flood":        {`"kind": "request_flood", "principal": "eng-3999", "rate": 500`, expectation{}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			summary := labtest.RunWithoutViolation(t, newOptions(t, `{"start_s": 1, `+testCase.fault+`}`))
			requireAllCertified(t, summary)
			if hasFlood := summary.Flood.OfferedCount > 0; hasFlood != (name == "request_flood") {
				t.Errorf("the flood figures are %+v", summary.Flood)
			}
			actual, minimum := expectation{summary.ViewChangeCount, summary.RejoinCount, summary.EvidenceCount}, testCase.minimum
			if actual.viewChangeCount < minimum.viewChangeCount || actual.rejoinCount < minimum.rejoinCount || actual.evidenceCount != minimum.evidenceCount {
				t.Errorf("counts are %+v, expected at least %+v", actual, minimum)
			}
		})
	}
}

// A cut needs no fsync, so the other three members decide while the leader's WAL stalls for good. That they
// decide nothing in the second in which one of their own WALs stalls shows that the leader does not vote.
func TestCouncilDecidesWithoutTheLeadersWAL(t *testing.T) {
	t.Parallel()
	summary := labtest.RunWithoutViolation(t, newOptions(t, `
		{"start_s": 0.5, "kind": "stalled_fsync", "target": "leader", "directory": "wal"},
		{"start_s": 1, "end_s": 2, "kind": "stalled_fsync", "target": [3], "directory": "wal"}`))
	requireAllCertified(t, summary)
	if summary.Max < 500 {
		t.Errorf("the longest wait is %v ms, expected at least 500 ms while two of four WALs stall", summary.Max)
	}
}

// The kill is due before the copy is complete, as on a slow machine, and the load may end before it too.
func TestOverdueStaleDiskLosesASignature(t *testing.T) {
	t.Parallel()
	options := newOptions(t, `{"kind": "stale_disk", "target": [2], "start_s": 0.002, "end_s": 0.004}`)
	options.Phases[0].Rate, options.RetryCount, options.Duration = 1000, 0, 20*time.Millisecond
	require.Equal(t, "rejoin count", labtest.RunWithoutViolation(t, options).RejoinCount, 1)
}

func TestFloodSendsCopiesOfPaddedRequests(t *testing.T) {
	t.Parallel()
	const copyCount = 3
	options := newOptions(t, fmt.Sprintf(`{"kind": "request_flood", "principals": 2, "rate": 100, "request_bytes": 2000, "copies": %d, "end_s": 1}`, copyCount))
	options.Phases[0].Rate, options.RetryCount, options.Duration = 0, 0, 3*time.Second
	summary := labtest.RunWithoutViolation(t, options)
	paths, err := filepath.Glob(filepath.Join(options.Directory, "members/*/metrics.txt"))
	require.NoError(t, err)
	submissionCount := 0
	for _, path := range paths {
		metrics, err := os.ReadFile(path)
		require.NoError(t, err)
		_, value, _ := strings.Cut(string(metrics), "\nbulwark_api_submissions_total ")
		var count int
		_, err = fmt.Sscan(value, &count)
		require.NoError(t, err)
		submissionCount += count
	}
	// On a busy machine the last copies may not have been sent.
	if requestCount := summary.Flood.OfferedCount; submissionCount <= requestCount || submissionCount > copyCount*requestCount {
		t.Errorf("%d requests caused %d submissions, expected up to %d times as many", requestCount, submissionCount, copyCount)
	}
}

func TestFloodRateFollowsCapacity(t *testing.T) {
	options := newOptions(t, `{"kind": "request_flood", "capacity_factor": 0.01, "timeout_s": 60, "end_s": 1}`)
	summary := labtest.RunWithoutViolation(t, options)
	window, sentCount := summary.FaultWindows[0], summary.Flood.OfferedCount
	if summary.Capacity <= 0 || window.Rate != 0.01*summary.Capacity || window.CommittedCount <= sentCount || window.DeliveredCount != window.CommittedCount {
		t.Errorf("the capacity is %v and the window %+v, expected a hundredth as the rate, and over %d requests committed and delivered", summary.Capacity, window, sentCount)
	}
}

func TestSiteCutOffWithItsClientsApprovesNothing(t *testing.T) {
	t.Parallel()
	options := newOptions(t, `{"kind": "partition", "target": "site:east", "with_clients": true}`)
	options.Phases, options.Timeout = []workload.Phase{{Rate: 0, Duration: time.Second}, {Rate: 100, Duration: time.Second}}, 3*time.Second
	summary := labtest.RunWithoutViolation(t, options)
	if east := summary.Sites["east"]; east.OfferedCount == 0 || east.FailedCount != east.OfferedCount || summary.CertifiedCount == 0 {
		t.Errorf("sites are %+v, expected only failures at east, and certificates elsewhere", summary.Sites)
	}
}

func TestCouncilHaltsWhenTooManyDisksAreLost(t *testing.T) {
	t.Parallel()
	options := newOptions(t, `{"start_s": 1, "end_s": 1.1, "kind": "disk_wipe", "target": [2, 3]}`)
	options.Phases, options.Timeout = []workload.Phase{{Rate: 100, Duration: 100 * time.Millisecond}, {Rate: 0, Duration: time.Hour}}, 3*time.Second
	if summary := labtest.RunWithoutViolation(t, options); !strings.Contains(summary.HaltReason, "2 of 4 members are observers") {
		t.Errorf("the halt reason is %q, expected it to count the observers", summary.HaltReason)
	}
}

func TestHistoriesOfSeveralMachinesMerge(t *testing.T) {
	t.Parallel()
	options := newOptions(t, "")
	_, err := lab.InitCouncil(provision.Options{Directory: options.Directory, MemberCount: 4})
	require.NoError(t, err)
	machine := lab.Machine{Directory: options.Directory, Logger: options.Logger}
	ctx, stopMembers := context.WithCancel(t.Context())
	defer stopMembers()
	stopped := make(chan error, 1)
	go func() {
		_, err := machine.RunMembers(ctx, nil, 1)
		stopped <- err
	}()

	var paths []string
	certifiedCount := 0
	for _, site := range []string{"north", "east"} {
		loadMachine := lab.Machine{Directory: options.Directory, Site: site, Logger: options.Logger}
		options.Duration, options.HistoryPath = 500*time.Millisecond, filepath.Join(t.TempDir(), site+".jsonl.gz")
		summary, err := loadMachine.OfferLoad(t.Context(), options.Load)
		require.NoError(t, err)
		requireAllCertified(t, summary)
		paths, certifiedCount = append(paths, options.HistoryPath), certifiedCount+summary.CertifiedCount
	}
	stopMembers()
	require.NoError(t, <-stopped)

	summary, err := machine.CheckHistories(t.Context(), paths, nil)
	require.NoError(t, err)
	if summary.CertifiedCount != certifiedCount || len(summary.Sites) != 2 || len(summary.Violations) > 0 {
		t.Errorf("the merged summary is %+v, expected %d certificates at two sites and no violation", summary, certifiedCount)
	}

	// The check reads the real logs: without them, it finds the decisions lost.
	for _, path := range []string{"00", "01", "02", "03"} {
		require.NoError(t, os.RemoveAll(filepath.Join(options.Directory, "members", path, "data")))
	}
	summary, err = machine.CheckHistories(t.Context(), paths, nil)
	require.NoError(t, err)
	if len(summary.Violations) == 0 || !strings.HasPrefix(summary.Violations[0], "P2: ") {
		t.Errorf("violations are %q, expected lost decisions", summary.Violations)
	}
}
