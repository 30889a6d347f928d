package check_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/state"
)

const testPolicy = `
permit (principal in Role::"engineer", action in Action::"gate", resource in Resource::"floodgate/north") when { resource.region == "north" };
@id("limit") forbid (principal, action == Action::"gate.open", resource) when { context.percent > 100 };
@id("push") @reviewers("2 engineer") permit (principal, action == Action::"push", resource);
@id("drain") @quota("1 per 1h") permit (principal, action == Action::"drain", resource);
@id("boot") forbid (principal, action == Action::"drain", resource) when { context has slot && context.slot == 7 };
@id("emergency") @break_glass("true") permit (principal, action, resource);
`

func newOracle(t *testing.T, policy string) *check.Oracle {
	changes, err := workload.GetPopulation().ListChanges()
	if err != nil {
		t.Fatal(err)
	}
	changes = append(changes, certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: policy})
	entries, err := state.BuildGenesisEntries(state.GenesisSpec{Time: certificate.TimestampOf(time.Now()), Changes: changes})
	if err != nil {
		t.Fatal(err)
	}
	oracle, err := check.NewOracle(entries)
	if err != nil {
		t.Fatal(err)
	}
	return oracle
}

func TestOracleFindsEachWrongOutcome(t *testing.T) {
	oracle := newOracle(t, testPolicy)
	for _, testCase := range []struct {
		action, context string
		outcome         record.Outcome
		reason          string
		policies        []string
		expected        string
	}{
		{"gate.open", `{"percent": 20}`, record.Approved, "", []string{"policy0"}, ""},
		{"gate.open", `{"percent": 20}`, record.Approved, "", []string{"limit"}, `Cedar says approved by ["policy0"]`},
		{"gate.open", `{"percent": 120}`, record.Denied, "", []string{"limit"}, ""},
		{"gate.open", `{"percent": 120}`, record.Approved, "", []string{"policy0"}, "Cedar says denied"},
		{"gate.open", `{}`, record.Approved, "", []string{"policy0"}, `Cedar says denied by ["limit"]`},
		{"gate.open", `{"percent": 20}`, record.Denied, "quota_exhausted", nil, "Cedar says approved"},
		{"gate.open", `{"percent": 20}`, record.Denied, "lease_held", nil, "Cedar says approved"},
		{"drain", `{}`, record.Denied, "quota_exhausted", []string{"drain"}, ""},
		{"drain", `{"slot": "07"}`, record.Denied, "policy_error", []string{"boot"}, ""},
		{"drain", `{"slot": [7]}`, record.Denied, "policy_error", []string{"boot"}, ""},
		{"drain", `{"Slot": 7}`, record.Denied, "policy_error", []string{"boot"}, ""},
		{"drain", `{"slot": 8}`, record.Denied, "policy_error", []string{"boot"}, "Cedar says approved"},
		{"drain", `{}`, record.Denied, "policy_error", []string{"boot"}, "Cedar says approved"},
		{"drain", `{"slot": "07"}`, record.Denied, "policy_error", []string{"boot", "drain"}, "Cedar says approved"},
		{"gate.open", `{"percent": 20}`, record.Denied, "policy_error", []string{"limit"}, "Cedar says approved"},
		{"push", `{}`, record.Pending, "", []string{"push"}, ""},
		{"push", `{}`, record.Approved, "", []string{"push"}, "Cedar says pending"},
		{"other", `{}`, record.Approved, "", []string{"emergency"}, "Cedar says denied"},
	} {
		context, err := certificate.ParseContextJSON([]byte(testCase.context))
		if err != nil {
			t.Fatal(err)
		}
		var report check.Report
		oracle.CheckOutcomes([]*record.Record{{
			Principal: "eng-0000", Action: testCase.action, Resource: "floodgate/north/0001/motor", Context: context,
			Outcome: testCase.outcome, Decision: &record.Decision{Reason: testCase.reason, Policies: testCase.policies},
		}}, &report)
		requireViolation(t, &report, testCase.expected)
	}
}
