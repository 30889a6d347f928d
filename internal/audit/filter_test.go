package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const operationPolicy = reviewPolicy + `
@id("acquire") @lease("acquire") @validity("1h") permit (principal, action == Action::"lease.acquire", resource);
@id("release") @lease("release") permit (principal, action == Action::"lease.release", resource);
@id("start") @freeze("start") @validity("1h") permit (principal, action == Action::"freeze.start", resource);
@id("reviewed") @freeze("start") @reviewers("1 admin") permit (principal, action == Action::"freeze.reviewed", resource);
@id("end") @freeze("end") permit (principal, action == Action::"freeze.end", resource);`

func newOperationLog(t *testing.T) *decidedLog {
	log := newDecidedLog(t)
	log.applyChanges(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: operationPolicy})
	return log
}

// requestAction commits a request of ada, which is a fleet if it has several resources.
func (l *decidedLog) requestAction(action string, resources ...string) *certificate.Request {
	l.t.Helper()
	request := &certificate.Request{Kind: certificate.RequestAction, Action: action, Context: require.Value(certificate.NewContext(map[string]any{"percent": int64(20)}))}
	if len(resources) == 1 {
		request.Resource = resources[0]
	} else {
		request.Resources = require.Value(certificate.NewResourceSet(resources))
	}
	if decision := l.decideRequests("ada", request); decision.Outcome == certificate.OutcomeDenied {
		l.t.Fatalf("%s of %q is denied: %s", action, resources, decision.Reason)
	}
	return request
}

func listOperationRows(t *testing.T, log *decidedLog, filter logrecord.Filter) (lines []string) {
	require.Value(newTestReader(t, log.testLog, Config{}).Report(t.Context(), filter, func(row *ReportRow) bool {
		lines = append(lines, strings.Join(strings.Fields(fmt.Sprintln(row.Kind, row.Action, row.Use, row.Operation.FormatState())), " "))
		return true
	}))
	return lines
}

func TestResourceFilterMatchesWhatDecidesTheResource(t *testing.T) {
	log := newOperationLog(t)
	for _, name := range []string{"rtu/north", "rtu/south"} {
		log.applyChanges(certificate.Change{Kind: certificate.ChangePutResource, Name: name})
		log.requestAction("pump.start", name) // an ordinary action on an ancestor decides nothing
		log.requestAction("lease.acquire", name)
		log.useApproval(certificate.RequestRevoke, log.Tip.LogSize-1)
	}
	log.requestAction("freeze.start", "rtu/east", "rtu/north")
	log.requestAction("freeze.end", "rtu/north")
	log.decideRequests("bob", newReview(log.pushFirmware("rtu"), true))
	log.decideRequests("bob", newReview(log.requestAction("freeze.reviewed", "rtu"), true))

	reader := newTestReader(t, log.testLog, Config{})
	for _, pattern := range []string{"rtu/north/0001", "rtu/n*/0001", "*/north/0001/port"} {
		var found []string
		for _, record := range searchRecords(t, reader, logrecord.Filter{Resource: pattern}) {
			found = append(found, strings.TrimSpace(record.Request.Kind.String()+" "+record.Request.Action))
		}
		require.Equal(t, "the entries for "+pattern, strings.Join(found, ", "),
			"governance, review, governance, action lease.acquire, action freeze.start, action freeze.end, action freeze.reviewed")
		require.Equal(t, "the rows for "+pattern, strings.Join(listOperationRows(t, log, logrecord.Filter{Resource: pattern}), ", "),
			"governance, action lease.acquire revoked lease active, action freeze.start applied freeze ended, action freeze.end applied, action freeze.reviewed applied freeze active")
	}
	require.Equal(t, "the match count of a sibling", len(searchRecords(t, reader, logrecord.Filter{Resource: "rtux/north/0001"})), 0)
}

func TestReportShowsTheStateOfALeaseOrAFreeze(t *testing.T) {
	log := newOperationLog(t)
	checkRows := func(action string, expected ...string) {
		t.Helper()
		for i := range expected {
			expected[i] = "action " + action + " " + expected[i]
		}
		if actual := listOperationRows(t, log, logrecord.Filter{Action: action}); !slices.Equal(actual, expected) {
			t.Errorf("got the rows %q, expected %q", actual, expected)
		}
	}
	log.requestAction("freeze.start", "rtu/south")
	log.requestAction("freeze.end", "rtu")
	checkRows("freeze.start", "applied freeze active")
	log.requestAction("freeze.end", "rtu/south")
	log.requestAction("freeze.start", "rtu/south")
	checkRows("freeze.start", "applied freeze ended", "applied freeze active")

	log.requestAction("lease.acquire", "pump/1")
	log.useApproval(certificate.RequestRevoke, log.Tip.LogSize-1)
	log.requestAction("lease.acquire", "pump/2", "pump/3")
	log.requestAction("lease.release", "pump/2")
	checkRows("lease.acquire", "revoked lease active", "applied lease active")
	log.requestAction("lease.release", "pump/1", "pump/3")
	checkRows("lease.acquire", "revoked lease ended", "applied lease ended")

	log.commit(log.Append(time.Hour))
	checkRows("freeze.start", "applied freeze ended", "applied freeze ended")
}

func TestFilteredRowShowsTheMatchingPart(t *testing.T) {
	var changes certificate.ChangeSet
	for i := range 2000 {
		changes = append(changes,
			certificate.Change{Kind: certificate.ChangePutPrincipal, Name: fmt.Sprintf("person-%04d", i), Roles: []string{"engineer"}},
			certificate.Change{Kind: certificate.ChangePutResource, Name: fmt.Sprintf("pump/%04d", i)})
	}
	record := logrecord.Record{Entry: &certificate.Entry{Kind: certificate.EntryGenesis}, Changes: changes}
	for name, filter := range map[string]logrecord.Filter{"person-1999": {Principal: "person-1999"}, "pump/1999": {Resource: "pump/1999/valve"}} {
		text, _, err := export.FormatCSV.EncodeRecords([]logrecord.Record{record}, &filter, len(export.CSVColumns))
		require.NoError(t, err)
		if row := string(text); !strings.Contains(row, name) || strings.Contains(row, "person-0000") || !strings.Contains(row, "and 3999 more changes") {
			t.Errorf("the row for %s is %.300q, expected only its change", name, row)
		}
	}
	fleet := &describe.Subject{Resources: require.Value(certificate.NewResourceSet([]string{"pump/1", "pump/2", "pump/3"}))}
	for pattern, expected := range map[string]string{
		"": "3 resources, pump/1 to pump/3", "pump/2": "pump/2, 1 of 3 resources", "pump/[23]": "pump/2 to pump/3, 2 of 3 resources",
	} {
		require.Equal(t, "the resources for "+pattern, (&logrecord.Filter{Resource: pattern}).FormatResources(fleet), expected)
	}
}

func TestFilterMatchesTheGenesis(t *testing.T) {
	records := searchRecords(t, newTestReader(t, newOperationLog(t).testLog, Config{}), logrecord.Filter{Principal: "bob", Range: logrecord.Range{ToIndex: 1}})
	require.Equal(t, "the match count", len(records), 1)
	require.Equal(t, "the kind", records[0].Kind, certificate.EntryGenesis)
}

func TestFilterMatchesRegistrationsAndInheritedRows(t *testing.T) {
	hour := []time.Duration{time.Hour}
	record := &logrecord.Record{
		Entry:   &certificate.Entry{Kind: certificate.EntryInheritance},
		Changes: certificate.ChangeSet{{Kind: certificate.ChangePutResource, Name: "valve/north"}, {Kind: certificate.ChangePutPrincipal, Name: "ada"}},
		Inheritance: &certificate.InheritancePart{Rows: []certificate.InheritedRow{
			{Kind: certificate.InheritedLease, Key: "pump/1", Holder: "bob", Durations: hour},
			{Kind: certificate.InheritedFreeze, Key: "rtu/south", Durations: hour},
			{Kind: certificate.InheritedQuota, Key: "daily:gate/7", Durations: hour},
			{Kind: certificate.InheritedQuota, Key: "ops:personal:eve", Durations: hour},
			{Kind: certificate.InheritedQuota, Key: "global:", Durations: hour},
			{Kind: certificate.InheritedMemberKey, Key: "key"},
		}},
	}
	for filter, expected := range map[logrecord.Filter]string{
		{Resource: "valve/north/1"}: "valve/north", {Principal: "ada"}: "ada",
		{Resource: "pump"}: "inherited lease pump/1 of bob for 1h0m0s", {Principal: "bob"}: "lease pump/1",
		{Resource: "rtu/*/1"}: "freeze rtu/south", {Resource: "gate/7"}: "quota daily:gate/7", {Principal: "eve"}: "quota ops:personal:eve",
		{Resource: "pump/2"}: "", {Resource: "key"}: "", {Principal: "valve/north"}: "", {Principal: "ann", Resource: "pump"}: "",
		{Resource: "pump", Action: "pump.start"}: "", {Resource: "pump", Outcome: certificate.OutcomeDenied}: "", {BreakGlass: true}: "",
	} {
		require.Equal(t, fmt.Sprintf("whether %+v matches", filter), filter.Matches(record), expected != "")
		if text := filter.FormatInitialState(record, 200); expected != "" && (!strings.Contains(text, expected) || strings.Contains(text, "|")) {
			t.Errorf("%+v shows %q, expected only %q", filter, text, expected)
		}
	}
}
