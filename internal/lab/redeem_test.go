package lab_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/labtest"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func requireAllRedeemed(t *testing.T, summary *lab.Summary) {
	t.Helper()
	requireAllCertified(t, summary)
	redeem := summary.Redeem
	if redeem == nil || redeem.OfferedCount < summary.OfferedCount/2 || redeem.CallCount == 0 {
		t.Fatalf("%d requests led to the redemptions %+v, expected over half as many, with calls", summary.OfferedCount, redeem)
	}
	for name, statistics := range map[string]record.Statistics{
		"redemptions": redeem.Statistics, "contested redemptions": redeem.Contested, "revocations": redeem.Revocations,
		"reviews": redeem.Reviews, "reviewed decisions": redeem.Reviewed,
	} {
		if statistics.OfferedCount == 0 || statistics.FailedCount > 0 {
			t.Errorf("%d of %d %s failed, expected some and no failure", statistics.FailedCount, statistics.OfferedCount, name)
		}
	}
}

func TestDevicesUseEachApprovalOnce(t *testing.T) {
	for name, testCase := range map[string]struct {
		schedule       string
		clientCount    int
		reportsResults bool
	}{
		"gateways and a killed leader": {schedule: `{"start_s": 1, "kind": "kill", "target": "leader"}`},
		"results and a killed leader":  {schedule: `{"start_s": 1, "kind": "kill", "target": "leader"}`, reportsResults: true},
		"light clients":                {clientCount: 12},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newOptions(t, testCase.schedule)
			options.Phases[0].Rate, options.RedeemFraction, options.ClientCount = 300, 0.9, testCase.clientCount
			options.ReportsResults = testCase.reportsResults
			options.HistoryPath = filepath.Join(t.TempDir(), "history.jsonl")
			summary := labtest.RunWithoutViolation(t, options)
			requireAllRedeemed(t, summary)
			if results := summary.Redeem.Results; results.FailedCount > 0 || (results.OfferedCount >= summary.Redeem.OfferedCount) != testCase.reportsResults {
				t.Errorf("%d redemptions have the results %+v", summary.Redeem.OfferedCount, results)
			}
			// Which of two racing uses wins depends on timing, but one of them is denied.
			deniedCounts := summary.Redeem.DeniedCounts
			if deniedCounts["already_redeemed"] == 0 || deniedCounts["approval_expired"] == 0 || summary.Redeem.RefusedForgeryCount == 0 {
				t.Errorf("the denials are %v with %d refused forgeries, expected second uses, expired ones and forgeries", deniedCounts, summary.Redeem.RefusedForgeryCount)
			}

			machine := lab.Machine{Directory: options.Directory, Logger: options.Logger}
			merged, err := machine.CheckHistories(t.Context(), []string{options.HistoryPath}, options.Faults)
			require.NoError(t, err)
			requireAllRedeemed(t, merged)
			require.Equal(t, "the violation count of the history", len(merged.Violations), 0)
			require.Equal(t, "the call count of the history", merged.Redeem.CallCount, summary.Redeem.CallCount)
		})
	}
}

func TestRedemptionThatThePolicyDeniesIsAFailure(t *testing.T) {
	t.Parallel()
	options := newOptions(t, "")
	options.Policy = `permit (principal in Role::"engineer", action, resource);`
	options.RedeemFraction, options.Duration = 1, 500*time.Millisecond
	redeem := labtest.RunWithoutViolation(t, options).Redeem
	if redeem.OfferedCount == 0 || redeem.FailedCount != redeem.OfferedCount || redeem.DeniedCounts["no_permit"] < redeem.OfferedCount {
		t.Errorf("the redemptions are %+v, expected all to fail as no_permit", redeem)
	}
}
