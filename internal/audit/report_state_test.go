package audit

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func newActionOn(action string, resources ...string) *certificate.Request {
	if len(resources) == 1 {
		return &certificate.Request{Kind: certificate.RequestAction, Action: action, Resource: resources[0]}
	}
	return &certificate.Request{Kind: certificate.RequestAction, Action: action, Resources: require.Value(certificate.NewResourceSet(resources))}
}

func TestReportAppliesAFleetsOperationOnlyWhereThePolicyDoes(t *testing.T) {
	log := newDecidedLog(t)
	log.applyChanges(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: `
permit (principal, action in [Action::"work.start", Action::"work.end"], resource);
@lease("acquire") permit (principal, action == Action::"work.start", resource in Resource::"breaker");
@lease("release") permit (principal, action == Action::"work.end", resource in Resource::"breaker");
@lease("acquire") permit (principal, action == Action::"lease.acquire", resource);`})
	for _, request := range []*certificate.Request{
		newActionOn("lease.acquire", "pump/1"), newActionOn("lease.acquire", "breaker/1"), newActionOn("work.end", "breaker/1", "pump/1"),
		newActionOn("work.start", "breaker/2", "pump/2"), newActionOn("work.end", "breaker/2"), newActionOn("work.start", "breaker/3", "pump/3"),
	} {
		log.requireDecision(certificate.OutcomeApproved, "ada", request)
	}
	var activeCounts []int
	require.Value(newTestReader(t, log.testLog, Config{}).Report(t.Context(), logrecord.Filter{}, func(row *ReportRow) bool {
		if row.Operation.IsLasting() {
			activeCounts = append(activeCounts, row.Operation.ActiveCount)
		}
		return true
	}))
	if expected := []int{1, 0, 0, 1}; !slices.Equal(activeCounts, expected) {
		t.Errorf("the leases are active on %d resources, expected %d", activeCounts, expected)
	}
}

func TestReportEndsTheApprovalsBeforeATimeDiscontinuity(t *testing.T) {
	log := newDecidedLog(t)
	log.applyChanges(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: `permit (principal, action, resource);`})
	log.requireDecision(certificate.OutcomeApproved, "ada", newActionOn("pump.start", "pump/1"))
	logSize := log.Tip.LogSize
	log.requireDecision(certificate.OutcomeApproved, "ada", newActionOn("pump.start", "pump/2"))
	for id, expectedUse := range []string{"unused", "expired"} { // f statements end nothing
		statement, _ := log.machine.Directory().FindDueDiscontinuity(certificate.MemberID(id), logSize)
		log.decideInputs([]*state.Input{state.NewStatementInput(log.Sign(certificate.MemberID(id), statement))})
		rows := listReport(t, newTestReader(t, log.testLog, Config{}), logrecord.Filter{Action: "pump.start"})
		if expected := []string{"pump/1 approved " + expectedUse, "pump/2 approved unused"}; !slices.Equal(rows, expected) {
			t.Errorf("after %d statements the rows are %q, expected %q", id+1, rows, expected)
		}
	}
}

func TestReplayReportsASourceThatEndsBeforeItsRange(t *testing.T) {
	var warnings warningRecorder
	reader := newTestReader(t, newTestLog(t).grow(100), Config{OnWarning: warnings.record})
	require.Value(reader.Replay(t.Context(), ReplayOptions{Range: logrecord.Range{ToIndex: 101}}))
	if text := warnings.takeText(); !strings.Contains(text, "only 100 entries") {
		t.Errorf("the warnings %q do not say where the source ends", text)
	}
	for _, shard := range []Shard{{1, 2}, {2, 2}} {
		if _, err := reader.Replay(t.Context(), ReplayOptions{Range: logrecord.Range{ToIndex: 101}, Shard: shard}); !errors.Is(err, ErrNoSource) {
			t.Errorf("shard %s gives %v, expected ErrNoSource", shard, err)
		}
	}
	// Earlier releases printed such shards.
	shards := replayShards(t, reader, ReplayOptions{Range: logrecord.Range{ToIndex: 100}}, 2)
	for _, result := range shards {
		result.Shard.Range.ToIndex = 101
		result.Shard.Checksum = result.computeChecksum()
	}
	if _, err := joinResults(shards...); !errors.Is(err, ErrNoSource) {
		t.Errorf("the join gives %v, expected ErrNoSource", err)
	}
}

func TestSearchOmitsAFleetWithoutAnOperationOnTheAncestor(t *testing.T) {
	for _, permit := range []string{
		`@lease("acquire") permit (principal, action, resource in Resource::"breaker");`,
		`@lease("acquire") permit (principal, action, resource) when { resource.path like "breaker/*" };`,
		`@lease("acquire") @reviewers("1 admin") permit (principal, action, resource in Resource::"breaker");`,
	} {
		log := newDecidedLog(t)
		log.applyChanges(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: "permit (principal, action, resource);" + permit})
		const fleetCount = 2 // the second is judged by the policy that the first has loaded
		for range fleetCount {
			fleet := newActionOn("work.start", "breaker/1", "pump/1")
			if log.decideRequests("ada", fleet).Outcome == certificate.OutcomePending {
				log.requireDecision(certificate.OutcomeApproved, "bob", newReview(fleet, true))
			}
		}
		for resource, expectedCount := range map[string]int{"pump/1/valve": 0, "breaker/1/coil": fleetCount} {
			reader, filter := newTestReader(t, log.testLog, Config{}), logrecord.Filter{Resource: resource}
			require.Equal(t, "the record count for "+resource, len(searchRecords(t, reader, filter)), expectedCount)
			require.Equal(t, "the row count for "+resource, len(listReport(t, reader, filter)), expectedCount)
		}
	}
}
