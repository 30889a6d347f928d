package history

import (
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestHistoryWithRedemptionsIsValid(t *testing.T) {
	// The history lasts 10 minutes, so nearly every planned redemption is due before its end.
	options := Options{RequestCount: 1200, Rate: 2, RedeemFraction: 0.5}
	directory := generateCouncil(t, 4, options)
	require.NoError(t, installTemplates(directory, nil, options.layout))
	local, member := openLedger(t, directory, 0, options.layout)
	redemptionCount := int(reexecuteLog(t, local, member) - options.RequestCount - 1)

	var report check.Report
	check.Logs(member.Council, []check.MemberLog{{Size: local.Store.Tip().Header.LogSize, ReadEntries: local.Store.ReadEntries}}, &report)
	require.Equal(t, "the violation count", report.ViolationCount, 0)
	// Each redemption has one check of its citation, and one of its use.
	if redemptionCount < 350 || redemptionCount > 600 || report.Checks[check.SingleUse].CaseCount != 2*redemptionCount {
		t.Errorf("the log has %d redemptions and the checks are %+v, expected 350 to 600 accepted ones", redemptionCount, report.Checks[check.SingleUse])
	}
}

func TestHistoryWithResultsIsValid(t *testing.T) {
	options := Options{RequestCount: 1200, Rate: 2, RedeemFraction: 0.5, HasResults: true}
	directory := generateCouncil(t, 4, options)
	require.NoError(t, installTemplates(directory, nil, options.layout))
	local, member := openLedger(t, directory, 0, options.layout)
	addedCount := int(reexecuteLog(t, local, member) - options.RequestCount - 1)

	var report check.Report
	check.Logs(member.Council, []check.MemberLog{{Size: local.Store.Tip().Header.LogSize, ReadEntries: local.Store.ReadEntries}}, &report)
	require.Equal(t, "the violation count", report.ViolationCount, 0)
	// A redemption has two checks, and a result one.
	if resultCount := 2*addedCount - report.Checks[check.SingleUse].CaseCount; resultCount < 300 || 2*resultCount > addedCount {
		t.Errorf("%d of the %d added entries are results, expected nearly half", resultCount, addedCount)
	}
}

func TestMergeKeepsRedemptionsSorted(t *testing.T) {
	listRedemptions := func(dueTimes ...certificate.Timestamp) (listed []redemption) {
		for _, dueAt := range dueTimes {
			listed = append(listed, redemption{Use: workload.Use{DeviceIndex: int(dueAt)}, dueAt: dueAt})
		}
		return listed
	}
	merged := mergeRedemptions(listRedemptions(2, 4, 4, 9), listRedemptions(1, 4, 5, 6, 10))
	if expected := listRedemptions(1, 2, 4, 4, 4, 5, 6, 9, 10); !slices.Equal(merged, expected) {
		t.Errorf("the merge is %v, expected %v", merged, expected)
	}
}
