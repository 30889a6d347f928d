package lab

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/auditor"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/harness"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestRootsShowLostAndDivergingLogs(t *testing.T) {
	type roots = map[uint64]certificate.Hash
	records := []*record.Record{{Decision: &record.Decision{LogSize: 10, Root: certificate.Hash{1}}}}
	for name, testCase := range map[string]struct {
		roots    roots
		expected []check.Name
	}{
		"equal":                     {roots{10: {1}, 11: {2}}, nil},
		"shorter":                   {roots{10: {1}}, nil},
		"lost entry":                {roots{}, []check.Name{check.P2}},
		"other certified root":      {roots{10: {3}}, []check.Name{check.P3}},
		"other root of a later log": {roots{10: {1}, 11: {3}}, []check.Name{check.P3}},
	} {
		var report check.Report
		checkRoots([]*MemberReport{{Roots: roots{10: {1}, 11: {2}}}, {Roots: testCase.roots}}, records, &report)
		if actual := report.ListPromises(); !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: the violated promises are %q, expected %q", name, actual, testCase.expected)
		}
	}
}

func TestMachinesMustAgreeOnTheTargetOfAFault(t *testing.T) {
	schedule := []faults.Fault{{Kind: faults.Pause}, {Kind: faults.Kill}, {Kind: faults.RequestFlood}}
	newReport := func(id certificate.MemberID) *MemberReport {
		return &MemberReport{Injections: []*faults.Injection{{Members: []certificate.MemberID{id}}, nil, nil}}
	}
	var report check.Report
	mergeInjections(schedule, []*MemberReport{newReport(0), newReport(1)}, &report)
	violations := report.ListViolations()
	if len(violations) != 2 || !strings.Contains(violations[0], "disagree") || !strings.Contains(violations[1], "no machine started the kill") {
		t.Errorf("the violations are %q, expected a disagreement about the pause and a missing kill", violations)
	}
}

func TestPhasesFollowRatesAndFaults(t *testing.T) {
	load := Load{
		Phases: []workload.Phase{{Rate: 1, Duration: 2 * time.Second}, {Rate: 2, Duration: 2 * time.Second}}, Duration: 4 * time.Second,
		Faults: []faults.Fault{{StartSeconds: 3, Kind: faults.RequestFlood, PrincipalCount: 1}},
	}
	origin := time.Unix(1_800_000_000, 0)
	var records []*record.Record
	addRecord := func(principal, site string, class record.Class, offset, latency time.Duration) {
		scheduled := certificate.TimestampOf(origin.Add(offset))
		records = append(records, &record.Record{
			Principal: principal, ID: certificate.NewRequestID(origin), Site: site, Class: class,
			Scheduled: scheduled, Completed: scheduled.Add(latency), Decision: new(record.Decision),
		})
	}
	addRecord("eng-0000", "north", record.Normal, 2500*time.Millisecond, 600*time.Millisecond)
	addRecord("eng-0000", "north", record.Normal, 3*time.Second, 10*time.Millisecond)
	addRecord("eng-0000", "west", record.Normal, 3*time.Second, 50*time.Millisecond)
	addRecord("eng-3999", "west", record.Normal, 3*time.Second, time.Minute)
	addRecord("eng-3999", "west", record.Flood, 3*time.Second, time.Minute)
	phases := load.summarizePhases(records, origin, phaseMeasurements{
		usage:       [][]harness.MachineUsage{{{}, {}, {Members: []harness.MemberUsage{{SubmissionCount: 6}}}}},
		viewChanges: []harness.ViewChange{{Time: origin.Add(-time.Second)}, {Time: origin.Add(3100 * time.Millisecond)}},
	})
	require.Equal(t, "the phase count", len(phases), 3)
	last := phases[2]
	require.Equal(t, "start_s", last.StartSeconds, 3)
	require.Equal(t, "offered_count", last.OfferedCount, 2)
	require.Equal(t, "worst_site_p99_ms", last.WorstSiteP99, 50)
	require.Equal(t, "certificates_per_second", last.CertificateRate, 3)
	require.Equal(t, "submissions_per_request", last.SubmissionsPerRequest, 1.5)
	require.Equal(t, "the view changes of the first phase", phases[0].ViewChangeCount, 0)
	require.Equal(t, "the view changes of the last phase", last.ViewChangeCount, 1)
}

func TestShareDividesLoadAndFloods(t *testing.T) {
	total := Load{
		Phases: []workload.Phase{{Rate: 2000}}, ClientCount: 1000,
		Faults: []faults.Fault{{Kind: faults.RequestFlood, Rate: 500}, {Kind: faults.Kill}},
	}
	first := (&LoadShare{MachineIndex: 5, Fraction: 0.1, AttackFraction: 0.2}).applyTo(total)
	second := (&LoadShare{MachineIndex: 6, Fraction: 0.1}).applyTo(total)
	if first.Phases[0].Rate != 200 || first.ClientCount != 100 || first.Faults[0].Rate != 100 || total.Phases[0].Rate != 2000 {
		t.Errorf("the first share is %+v of %+v, expected a tenth of the load and a fifth of the flood", first, total)
	}
	if len(second.Faults) != 1 || second.Seed == first.Seed {
		t.Errorf("the second share is %+v, expected no flood and another seed than %d", second, first.Seed)
	}
}

func TestOnlyAFaultOfTheReplacedLeaderExplainsAViewChange(t *testing.T) {
	origin := time.Unix(1_800_000_000, 0)
	changes := []harness.ViewChange{{View: 3, Time: origin.Add(11 * time.Second)}, {View: 2, Time: origin.Add(10 * time.Second)}, {View: 4, Time: origin.Add(time.Minute)}}
	// View 1 never began.
	members := []*MemberReport{{ViewChanges: changes, Leaders: []harness.ViewLeader{{Leader: 0}, {View: 1, Leader: 9}, {View: 2, Leader: 7}, {View: 3, Leader: 1}}}}
	injections := []*faults.Injection{nil, {Fault: faults.Fault{Kind: faults.Pause, StartSeconds: 10, EndSeconds: 20}, Members: []certificate.MemberID{0, 1}}}
	expected := []ViewChangeSummary{
		{Seconds: 10, View: 2, ReplacedLeader: 0, Fault: faults.Pause}, {Seconds: 11, View: 3, ReplacedLeader: 7}, {Seconds: 60, View: 4, ReplacedLeader: 1},
	}
	if actual := explainViewChanges(changes, members, injections, origin); !slices.Equal(actual, expected) {
		t.Errorf("the view changes are %+v, expected %+v", actual, expected)
	}
}

func TestQuorumSideOmitsOnlyTheCallsThatOverlapTheirSitesCutOff(t *testing.T) {
	newFailure := func(site string, scheduled, completed certificate.Timestamp) *record.Record {
		return &record.Record{Site: site, Scheduled: scheduled, Completed: completed, Outcome: record.Unknown}
	}
	outputs := MachineOutputs{
		Records: []*record.Record{
			newFailure("north", 5, 15), newFailure("north", 15, 25), // omitted
			newFailure("north", 1, 9), newFailure("north", 21, 25), newFailure("west", 12, 15),
		},
		AuditCalls: []auditor.Call{{Job: auditor.Prove, Site: "north", Started: 12, Completed: 15, Error: "exit status 4"}, {Job: auditor.Prove, Site: "west", Error: "exit status 1"}},
	}
	summary := summarizeQuorumSide(outputs, []cutOff{{site: "north", start: 10, end: 20}}, new(Load))
	require.Equal(t, "omitted_count", summary.OmittedCount, 3)
	require.Equal(t, "the failed requests", summary.Calls["request"].FailedCount, 3)
	require.Equal(t, "the failed proofs", summary.Audit["prove"].FailedCount, 1)
	require.Equal(t, "the error of the proofs", summary.Errors["prove"], "exit status 1")
}

func TestExternalFaultHitsTheSiteWhoseLeadershipTheMembersRecorded(t *testing.T) {
	schedule := []faults.Fault{{Kind: faults.Partition, Target: faults.Target{Name: faults.TargetLeaderSite}, EndSeconds: 9, ExternalDelaySeconds: 1}}
	var report check.Report
	mergeInjections(schedule, []*MemberReport{{Injections: []*faults.Injection{nil}}}, &report)
	if violations := report.ListViolations(); len(violations) != 1 || !strings.Contains(violations[0], "no machine started the partition") {
		t.Errorf("the violations are %q, expected a missing partition", violations)
	}

	council := require.Value(InitCouncil(provision.Options{Directory: t.TempDir(), MemberCount: 4}))
	origin := time.Unix(1_800_000_000, 0)
	injections := []*faults.Injection{{Members: []certificate.MemberID{2}}}
	require.NoError(t, addExternalInjections(injections, schedule, council.Membership(), origin))
	if actual := injections[0]; !slices.Equal(actual.Members, []certificate.MemberID{2}) || !actual.Began.Equal(origin.Add(time.Second)) {
		t.Errorf("the partition is %+v, expected member 2 from 1 s", actual)
	}
}

func TestFailoverIsComparedWithTheSecondsBeforeIt(t *testing.T) {
	normal := SecondSummary{P50: 50, P99: 100, Max: 120, SubmissionsPerRequest: 1, AcceptedCount: 10}
	seconds := slices.Repeat([]SecondSummary{normal}, 30)
	seconds[3].AcceptedCount = 5000 // the median ignores it
	seconds[11] = SecondSummary{P50: 300, P99: 700, Max: 800, SubmissionsPerRequest: 2.5, AcceptedCount: 10}
	seconds[13].P99, seconds[13].AcceptedCount = 201, 900
	seconds[17].P99 = 300 // after three normal seconds
	expected := FailoverSummary{Before: normal, Peak: seconds[11], SlowSecondCount: 2}
	expected.Peak.AcceptedCount = 900
	require.Equal(t, "the failover", *summarizeFailover(seconds, 12.1), expected)
	for _, offsetSeconds := range []float64{0.5, 31} {
		if summary := summarizeFailover(seconds, offsetSeconds); summary != nil {
			t.Errorf("a view change at %v s has the failover %+v, expected none", offsetSeconds, summary)
		}
	}
}
