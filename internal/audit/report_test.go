package audit

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// listReport describes each row as "resource outcome reviews use".
func listReport(t *testing.T, reader *Reader, filter logrecord.Filter) (lines []string) {
	require.Value(reader.Report(t.Context(), filter, func(row *ReportRow) bool {
		line := cmp.Or(row.Resource, row.Kind.String()) + " " + row.Outcome.String()
		for _, review := range row.Reviews {
			line += " " + review.Principal + ":" + review.Verdict
		}
		lines = append(lines, strings.TrimSpace(line+" "+string(row.Use)))
		return true
	}))
	return lines
}

func TestReportJoinsReviewsDecisionsAndUses(t *testing.T) {
	log := newReviewedLog(t)
	log.decideRequests("bob", newReview(log.pushFirmware("rtu/3"), true))
	log.commit(log.Append(time.Hour))
	log.decideRequests("bob", newReview(log.pushFirmware("rtu/4"), true))
	log.decideRequests("ada", newReview(log.pushFirmware("rtu/5"), true)) // a review of one's own request does not count
	reader := newTestReader(t, log.testLog, Config{})
	all := []string{
		"rtu/0 approved bob:approve redeemed", "rtu/1 approved bob:approve revoked", "rtu/2 denied bob:deny",
		"rtu/3 approved bob:approve expired", "rtu/4 approved bob:approve unused", "rtu/5 pending",
	}
	firstIndex := searchRecords(t, reader, logrecord.Filter{Resource: "rtu/0"})[0].Index
	for filter, expected := range map[logrecord.Filter][]string{
		{Resource: "rtu"}:                                                    all,
		{Resource: "rtu", Principal: "bob"}:                                  all[:5],
		{Resource: "rtu", Outcome: certificate.OutcomeDenied}:                all[2:3],
		{Resource: "rtu", Outcome: certificate.OutcomePending}:               all[5:],
		{Resource: "rtu", Range: logrecord.Range{ToIndex: firstIndex + 1}}:   all[:1],
		{Resource: "rtu", Range: logrecord.Range{FromIndex: firstIndex + 1}}: slices.Concat(all[1:], all[:1]),
		{Principal: "eve"}:                                                   {"governance accepted bob:approve"},
		{BreakGlass: true}:                                                   nil,
	} {
		if actual := listReport(t, reader, filter); !slices.Equal(actual, expected) {
			t.Errorf("%+v gives %q, expected %q", filter, actual, expected)
		}
	}
	require.Value(reader.Report(t.Context(), logrecord.Filter{Resource: "rtu/0"}, func(row *ReportRow) bool {
		if row.PolicyDigest != sha256.Sum256([]byte(reviewPolicy)) || len(row.Uses) != 1 || row.Uses[0].Principal != "bob" || row.DecisionIndex != row.Reviews[0].Index+1 {
			t.Errorf("row %+v", row)
		}
		return true
	}))
}

func TestOpenRequestDoesNotHoldBackTheWholeReport(t *testing.T) {
	log := newDecidedLog(t)
	log.applyChanges(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: reviewPolicy})
	log.pushFirmware("rtu/0")
	log.openGates(20, certificate.OutcomeApproved)
	log.commit(log.Append(time.Hour))
	reader := newTestReader(t, log.testLog, Config{})
	ordered := listReport(t, reader, logrecord.Filter{Action: "f*"})
	reader.reportBacklog, reader.chunkEntryCount = 100, 1000
	bounded := listReport(t, reader, logrecord.Filter{Action: "f*"})
	if len(ordered) != 401 || ordered[0] != "rtu/0 pending" || !slices.Equal(bounded, append(ordered[1:], ordered[0])) {
		t.Errorf("%d rows in log order and %d with a backlog, expected 401 with the pending one first and last", len(ordered), len(bounded))
	}
}

func TestReportGivesTheUseOfTheSelectedResourcesOfAFleet(t *testing.T) {
	log := newDecidedLog(t)
	log.applyChanges(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: reviewPolicy})
	approval := log.approveFleet()
	check := func(kind certificate.RequestKind, resource string, expectedUses map[string]string) {
		t.Helper()
		log.requireDecision(certificate.OutcomeAccepted, "bob", require.Value(certificate.NewUseRequest(kind, approval, resource)))
		for pattern, expected := range expectedUses {
			if lines := listReport(t, newTestReader(t, log.testLog, Config{}), logrecord.Filter{Resource: pattern}); !slices.Equal(lines, []string{"action approved " + expected}) {
				t.Errorf("after the %s of %q, %s gives %q, expected %s", kind, resource, pattern, lines, expected)
			}
		}
	}
	check(certificate.RequestRedeem, "pump/1", map[string]string{"pump/1": "redeemed", "pump/2": "unused", "pump": "partly_redeemed"})
	check(certificate.RequestRevoke, "pump/2", map[string]string{"pump/2": "revoked", "pump/[12]": "partly_redeemed", "pump/[23]": "unused"})
	check(certificate.RequestRevoke, "", map[string]string{"pump/1": "redeemed", "pump/[23]": "revoked", "pump": "partly_redeemed"})
}

// approveFleet commits an approval of ada for pump/1 to pump/3, and returns its certificate.
func (l *decidedLog) approveFleet() *certificate.Certificate {
	l.requireDecision(certificate.OutcomeApproved, "ada", &certificate.Request{
		Kind: certificate.RequestAction, Action: "pump.start", Resources: require.Value(certificate.NewResourceSet([]string{"pump/1", "pump/2", "pump/3"})),
		Context: require.Value(certificate.NewContext(map[string]any{"percent": int64(20)})),
	})
	return l.Prove(l.Tip.LogSize - 1)
}

func TestReportIncludesEarlierRequestsThatTheRangeActsOn(t *testing.T) {
	log := newDecidedLog(t)
	log.applyChanges(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: reviewPolicy})
	approve := func(request *certificate.Request) uint64 {
		log.decideRequests("bob", newReview(request, true))
		return log.Tip.LogSize - 1
	}
	waiting, longWaiting := log.pushFirmware("rtu/decided"), log.pushFirmware("rtu/used")
	log.commit(log.Append(3 * certificate.RequestWindow))
	log.useApproval(certificate.RequestRedeem, approve(log.pushFirmware("rtu/before")))
	usedIndex, lateIndex, fleet := approve(longWaiting), approve(log.pushFirmware("rtu/late")), log.approveFleet()
	log.requireDecision(certificate.OutcomeAccepted, "bob", require.Value(certificate.NewUseRequest(certificate.RequestRedeem, fleet, "pump/1")))
	log.commit(log.Append(time.Second))
	since := log.Tip.Time.Time()
	log.useApproval(certificate.RequestRedeem, usedIndex)
	log.requireDecision(certificate.OutcomeAccepted, "bob", require.Value(certificate.NewUseRequest(certificate.RequestRedeem, fleet, "pump/2")))
	approve(waiting)
	log.pushFirmware("rtu/new")
	log.commit(log.Append(time.Second))
	selection := logrecord.Range{Since: since, Until: log.Tip.Time.Time()}
	log.useApproval(certificate.RequestRedeem, lateIndex)

	all := []string{"rtu/new pending", "rtu/decided approved bob:approve unused", "rtu/used approved bob:approve redeemed", "action approved partly_redeemed"}
	reader := newTestReader(t, log.testLog, Config{})
	for filter, expected := range map[logrecord.Filter][]string{
		{}:                                     all,
		{Principal: "bob"}:                     all[1:3],
		{Resource: "rtu/used"}:                 all[2:3],
		{Resource: "pump/1"}:                   nil,
		{Resource: "pump/[12]"}:                {"action approved redeemed"},
		{BreakGlass: true}:                     nil,
		{Outcome: certificate.OutcomeApproved}: all[1:],
	} {
		filter.Range = selection
		if actual := listReport(t, reader, filter); !slices.Equal(actual, expected) {
			t.Errorf("%+v gives %q, expected %q", filter, actual, expected)
		}
	}
	rowCount := 0
	if require.Value(reader.Report(t.Context(), logrecord.Filter{Range: selection}, func(*ReportRow) bool { rowCount++; return false })); rowCount != 1 {
		t.Errorf("yield was called %d times although it returned false, expected 1", rowCount)
	}
}

func TestReportHasTheUrgentFlagAndTheDecidingReviewers(t *testing.T) {
	log := newDecidedLog(t)
	log.applyChanges(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: `@reviewers("1 admin") permit (principal, action, resource);`})
	request := &certificate.Request{Kind: certificate.RequestAction, Action: "rtu.reset", Resource: "rtu/0", Urgent: true}
	log.requireDecision(certificate.OutcomePending, "ada", request)
	log.decideRequests("bob", newReview(request, true))
	var text string
	require.Value(newTestReader(t, log.testLog, Config{}).Report(t.Context(), logrecord.Filter{Resource: "rtu/0"}, func(row *ReportRow) bool {
		text = string(require.Value(json.Marshal(row)))
		return true
	}))
	for _, expected := range []string{`"urgent":true`, `"reviewers":["bob"]`} {
		if !strings.Contains(text, expected) {
			t.Errorf("the row %s lacks %s", text, expected)
		}
	}
}
