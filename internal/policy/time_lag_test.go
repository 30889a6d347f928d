package policy_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// The request is at 12:00, and its lag reaches 14:00.
func TestRequestWithATimeLagNeedsBothTimes(t *testing.T) {
	const before, after = ` when { Request::"current".time < datetime("2027-01-01T13:00:00Z") };`, ` when { Request::"current".time > datetime("2027-01-01T13:00:00Z") };`
	const permit, forbid = ` permit (principal, action, resource)`, ` forbid (principal, action, resource)`
	for text, expected := range map[string]string{
		permitAll:                   "permitted [policy0] []",
		permit + before:             "policy_error [policy0] []",
		permit + after:              "policy_error [policy0] []",
		permitAll + forbid + after:  "policy_error [policy1] []",
		permitAll + permit + before: "permitted [policy0 policy1] []",
		permit + before + ` @reviewers("1 manager")` + permit + after: "permitted [policy0 policy1] [{manager 1}]",
		permitAll + forbid + before + forbid + after:                  "forbidden [policy1] []",
	} {
		request := newRequest()
		request.TimeLag = 2 * time.Hour
		result := require.Value(policy.Compile(text)).Evaluate(request)
		require.Equal(t, text, fmt.Sprint(result.Reason, result.PolicyIDs, result.Requirements), expected)
	}
}

// The request is at 12:00, and its lead reaches back to 10:00.
func TestRequestWithATimeLeadNeedsBothTimes(t *testing.T) {
	const before, after = ` when { Request::"current".time < datetime("2027-01-01T11:00:00Z") };`, ` when { Request::"current".time > datetime("2027-01-01T11:00:00Z") };`
	const permit, forbid = ` permit (principal, action, resource)`, ` forbid (principal, action, resource)`
	for text, expected := range map[string]string{
		permit + after:              "policy_error [policy0] []",
		permitAll + forbid + before: "policy_error [policy1] []",
		permit + after + ` @reviewers("1 manager")` + permit + before: "permitted [policy0 policy1] [{manager 1}]",
	} {
		for _, lag := range []time.Duration{0, time.Hour} {
			request := newRequest()
			request.TimeLag, request.TimeLead = lag, 2*time.Hour
			result := require.Value(policy.Compile(text)).Evaluate(request)
			require.Equal(t, text, fmt.Sprint(result.Reason, result.PolicyIDs, result.Requirements), expected)
		}
	}
}

func TestReviewWithATimeLagNeedsBothTimes(t *testing.T) {
	set := require.Value(policy.Compile(`forbid (principal, action == Action::"approval.review", resource)
		when { Request::"current".time > datetime("2027-01-01T13:00:00Z") };`))
	for lag, isAllowed := range map[time.Duration]bool{time.Minute: true, 2 * time.Hour: false} {
		request := newRequest()
		request.Action, request.Requester, request.Approved, request.TimeLag = policy.ActionReview, request.Principal, &certificate.Request{}, lag
		require.Equal(t, fmt.Sprint("a review with the lag ", lag, " is allowed"), set.EvaluateReview(request).IsAllowed, isAllowed)
	}
}
