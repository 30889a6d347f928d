package policy

import (
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestCasesFollowTheCouncilsOwnRules(t *testing.T) {
	set := require.Value(Compile(`@id("pumps") @quota("3 per 1h") permit (principal, action == Action::"pump.start", resource);
@id("valves") @quota("3 per 1h by resource") permit (principal, action == Action::"valve.open", resource);
permit (principal, action == Action::"approval.redeem", resource) when { Request::"current".break_glass };`))
	file := &CaseFile{Principals: map[string]CasePrincipal{"ada": {}, "bo": {}}, Cases: []Case{
		{Action: "pump.start", ResourceCount: 3, Outcome: "approved"},
		{Action: "pump.start", ResourceCount: 4, Outcome: "denied", Reason: "quota_exhausted"},
		{Action: "valve.open", ResourceCount: 4, Outcome: "approved"},
		{Action: ActionRevoke, Requester: "ada", Outcome: "approved"},
		{Action: ActionRevoke, Requester: "bo", Outcome: "denied", Reason: "no_permit"},
		{Action: ActionReview, Requester: "ada", Outcome: "denied", Reason: "self_review"},
		{Action: ActionRedeem, Requester: "bo", BreakGlass: true, Outcome: "approved"},
		{Action: ActionRedeem, Requester: "bo", Outcome: "denied", Reason: "no_permit"},
	}}
	for i := range file.Cases {
		file.Cases[i].Principal, file.Cases[i].Resource = "ada", "pump/1"
	}
	for i, result := range set.RunCases(file) {
		if result.Failure != "" {
			t.Errorf("case %d: %s", i+1, result.Failure)
		}
	}
}

func TestUnregisteredPrincipalInAConditionIsAProblem(t *testing.T) {
	set := require.Value(Compile(`forbid (principal, action, resource) when { principal in [Principal::"ada", Principal::"adda"] };`))
	if problems := set.FindProblems(&Registry{Principals: map[string]*Principal{"ada": {Name: "ada"}}}); len(problems) != 1 || !strings.Contains(problems[0].Text, `"adda"`) {
		t.Errorf("the problems are %q, expected only the unregistered principal", problems)
	}
}
