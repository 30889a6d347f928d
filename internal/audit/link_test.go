package audit

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const reviewPolicy = lenientPolicy + `
@id("firmware") @reviewers("1 admin") permit (principal, action == Action::"firmware.push", resource);
@id("use") permit (principal, action in [Action::"approval.redeem", Action::"approval.revoke"], resource);`

// pushFirmware commits a request of ada that needs a review, and returns it.
func (l *decidedLog) pushFirmware(resource string) *certificate.Request {
	request := &certificate.Request{
		Kind: certificate.RequestAction, Action: "firmware.push", Resource: resource,
		Context: require.Value(certificate.NewContext(map[string]any{"percent": int64(99)})),
	}
	l.requireDecision(certificate.OutcomePending, "ada", request)
	return request
}

func (l *decidedLog) requireDecision(expected certificate.Outcome, principal string, requests ...*certificate.Request) {
	l.t.Helper()
	if decision := l.decideRequests(principal, requests...); decision.Outcome != expected {
		l.t.Fatalf("decision %+v, expected %s", decision, expected)
	}
}

func newReview(request *certificate.Request, approve bool) *certificate.Request {
	return &certificate.Request{Kind: certificate.RequestReview, Target: request.AsTarget(), Approve: approve}
}

// useApproval redeems or revokes the approval at index as bob.
func (l *decidedLog) useApproval(kind certificate.RequestKind, index uint64) {
	l.t.Helper()
	l.requireDecision(certificate.OutcomeAccepted, "bob", require.Value(certificate.NewApprovalRequest(kind, l.Prove(index))))
}

// newReviewedLog has a redeemed, a revoked and a denied request for rtu/0 to
// rtu/2, and then a governance request in uploads. Other requests separate all the steps.
func newReviewedLog(t *testing.T) *decidedLog {
	log := newDecidedLog(t)
	log.applyChanges(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: reviewPolicy})
	for i, kind := range []certificate.RequestKind{certificate.RequestRedeem, certificate.RequestRevoke, 0} {
		request := log.pushFirmware(fmt.Sprintf("rtu/%d", i))
		log.openGates(12, certificate.OutcomeApproved)
		log.decideRequests("bob", newReview(request, kind != 0))
		if index := log.Tip.LogSize - 1; kind != 0 {
			log.openGates(2, certificate.OutcomeApproved)
			log.useApproval(kind, index)
		}
	}
	changes := certificate.ChangeSet{{Kind: certificate.ChangePutPrincipal, Name: "eve", Roles: []string{"engineer"}}}
	for i := range 1500 {
		changes = append(changes, certificate.Change{Kind: certificate.ChangePutResource, Name: fmt.Sprintf("breaker/central/%06d", i)})
	}
	requests := require.Value(certificate.NewGovernanceRequests(changes, ""))
	proposal := requests[len(requests)-1]
	log.requireDecision(certificate.OutcomeAccepted, "ada", requests[:len(requests)-1]...)
	log.openGates(25, certificate.OutcomeApproved)
	log.requireDecision(certificate.OutcomePending, "ada", proposal)
	log.openGates(12, certificate.OutcomeApproved)
	log.requireDecision(certificate.OutcomeAccepted, "bob", newReview(proposal, true))
	return log
}

func searchRecords(t *testing.T, reader *Reader, filter logrecord.Filter) (records []logrecord.Record) {
	t.Helper()
	require.Value(reader.Search(t.Context(), filter, func(record logrecord.Record) bool { records = append(records, record); return true }))
	return records
}

func TestSearchFindsReviewsUsesAndChangesFromAnyStart(t *testing.T) {
	reader := newTestReader(t, newReviewedLog(t).testLog, Config{})
	for filter, expected := range map[logrecord.Filter]string{
		{Resource: "rtu/0"}:                         "action review:approve action redeem",
		{Resource: "rtu/[1]", Action: "firmware.*"}: "action review:approve action revoke",
		{Resource: "*/2"}:                           "action review:deny action",
		{Resource: "breaker/central/001499"}:        "governance review:approve governance",
		{Principal: "eve"}:                          "governance review:approve governance",
		{Principal: "breaker/central/001499"}:       "",
		{Resource: "rtu/0", Principal: "bob"}:       "review:approve action redeem",
		{Resource: "eve"}:                           "",
	} {
		records := searchRecords(t, reader, filter)
		var kinds []string
		for i, record := range records {
			kinds = append(kinds, strings.TrimSuffix(record.Request.Kind.String()+":"+record.Verdict, ":"))
			filter.FromIndex = record.Index
			if later := searchRecords(t, reader, filter); !reflect.DeepEqual(later, records[i:]) {
				t.Errorf("%+v finds %d records, expected the last %d of the whole search", filter, len(later), len(records)-i)
			}
		}
		if actual := strings.Join(kinds, " "); actual != expected {
			t.Errorf("%+v finds %q, expected %q", filter, actual, expected)
		}
	}
}

func TestRefusedReviewOfAnOldIDNeedsNoOldSegment(t *testing.T) {
	log := newDecidedLog(t)
	log.openGates(20, certificate.OutcomeApproved)
	old := &certificate.Request{Kind: certificate.RequestAction, Action: "floodgate.open", Resource: "floodgate/old"}
	log.decideRequests("ada", old)
	log.openGates(100, certificate.OutcomeApproved)
	const pause = certificate.MaxReviewPeriod + time.Hour
	layer, entries := log.machine.Build(nil, state.BlockContext{Epoch: log.Tip.ChildEpoch(), Time: log.Tip.Time.Add(pause), FirstIndex: log.Tip.LogSize}, nil)
	log.machine.Commit(layer)
	log.commit(log.Append(pause, entries...))
	log.openGates(60, certificate.OutcomeApproved)
	filter := logrecord.Filter{Range: logrecord.Range{FromIndex: log.Tip.LogSize}, Resource: "floodgate/old"}
	log.requireDecision(certificate.OutcomeDenied, "bob", newReview(old, true))

	directory := newMirror(t, log.testLog)
	segmentsPath := logstore.GetSegmentsPath(directory)
	for _, sealed := range require.Value(logstore.ListSegmentFiles(segmentsPath))[:4] {
		require.NoError(t, os.Remove(filepath.Join(segmentsPath, sealed.FileName())))
	}
	var warnings warningList
	records := searchRecords(t, require.Value(newSourceReader(t, directory, log.Council, warnings.add)), filter)
	if len(records) != 1 || records[0].Subject != nil || !strings.Contains(warnings.text, "shown without their targets") {
		t.Errorf("got %d records and the warnings %q, expected the review without its target, and a warning", len(records), warnings.text)
	}
}

func TestExportShowsVerdictsAndChanges(t *testing.T) {
	reader := newTestReader(t, newReviewedLog(t).testLog, Config{})
	output := func(format export.Format, filter logrecord.Filter) *bytes.Buffer {
		var output bytes.Buffer
		require.Value(reader.Export(t.Context(), ExportOptions{Format: format, Filter: filter, Output: &output}))
		return &output
	}
	var reviews []string
	for _, row := range require.Value(csv.NewReader(output(export.FormatCSV, logrecord.Filter{Resource: "rtu"})).ReadAll()) {
		if row[export.FirstColumnCount] != "" {
			reviews = append(reviews, strings.Join(row[export.FirstColumnCount:export.SecondColumnCount], " "))
		}
	}
	expected := []string{"verdict target_action target_resource changes", "approve firmware.push rtu/0 ", "approve firmware.push rtu/1 ", "deny firmware.push rtu/2 "}
	if !slices.Equal(reviews, expected) {
		t.Errorf("the reviews are %q, expected %q", reviews, expected)
	}
	for _, test := range []struct {
		format   export.Format
		filter   logrecord.Filter
		expected string
	}{
		{export.FormatCSV, logrecord.Filter{Principal: "ada"}, `breaker/central/000000.* and \d+ more changes`},
		{export.FormatCSV, logrecord.Filter{Principal: "eve"}, `eve[^|]* \| and 1500 more changes`},
		{export.FormatJSONLines, logrecord.Filter{Principal: "eve"}, `"name":"breaker/central/001499"`},
		{export.FormatJSONLines, logrecord.Filter{Resource: "rtu/2"}, `"verdict":"deny"`},
		{export.FormatJSONLines, logrecord.Filter{Range: logrecord.Range{ToIndex: 1}}, `"changes":.*"name":"bob"`},
	} {
		if text := output(test.format, test.filter).String(); !regexp.MustCompile(test.expected).MatchString(text) {
			t.Errorf("the %s export of %+v does not match %s", test.format, test.filter, test.expected)
		}
	}
}

func TestBreakGlassFilterMatchesTheUsesOfItsApprovals(t *testing.T) {
	log := newDecidedLog(t)
	log.applyChanges(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: reviewPolicy + `
@id("emergency") @break_glass("true") permit (principal, action == Action::"rtu.reset", resource);
@id("routine") permit (principal, action == Action::"rtu.read", resource);`})
	var expected []uint64
	for _, action := range []string{"rtu.reset", "rtu.read"} {
		isBreakGlass := action == "rtu.reset"
		firstIndex, single := log.Tip.LogSize, certificate.Request{Kind: certificate.RequestAction, Action: action, BreakGlass: isBreakGlass, Justification: "fire"}
		single.Context = require.Value(certificate.NewContext(map[string]any{"percent": int64(99)}))
		fleet := single
		single.Resource, fleet.Resources = "rtu/0", require.Value(certificate.NewResourceSet([]string{"rtu/1", "rtu/2"}))
		log.requireDecision(certificate.OutcomeApproved, "ada", &single)
		log.useApproval(certificate.RequestRedeem, log.Tip.LogSize-1)
		log.requireDecision(certificate.OutcomeApproved, "ada", &fleet)
		approval := log.Prove(log.Tip.LogSize - 1)
		for _, outcome := range []certificate.Outcome{certificate.OutcomeAccepted, certificate.OutcomeDenied} {
			log.requireDecision(outcome, "bob", require.Value(certificate.NewUseRequest(certificate.RequestRedeem, approval, "rtu/1")))
		}
		// The council has forgotten the approval by then, so this denial names no related entry.
		log.commit(log.Append(48 * time.Hour))
		log.requireDecision(certificate.OutcomeDenied, "bob", require.Value(certificate.NewUseRequest(certificate.RequestRedeem, approval, "rtu/2")))
		for index := firstIndex; isBreakGlass && index < log.Tip.LogSize; index++ {
			if require.Value(certificate.ParseEntry(log.Entries[index])).Kind.HasRequest() {
				expected = append(expected, index)
			}
		}
	}
	reader := newTestReader(t, log.testLog, Config{})
	for i, fromIndex := range expected {
		var actual []uint64
		for _, record := range searchRecords(t, reader, logrecord.Filter{Range: logrecord.Range{FromIndex: fromIndex}, BreakGlass: true}) {
			actual = append(actual, record.Index)
		}
		if !slices.Equal(actual, expected[i:]) {
			t.Errorf("the search from index %d finds %d, expected %d", fromIndex, actual, expected[i:])
		}
	}
}

func TestRefusedFleetUseIsDescribedByItsApproval(t *testing.T) {
	log := newDecidedLog(t)
	log.applyChanges(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: `permit (principal, action, resource);`})
	fleet := certificate.Request{Kind: certificate.RequestAction, Action: "rtu.read", Resources: require.Value(certificate.NewResourceSet([]string{"rtu/1", "rtu/2"}))}
	log.requireDecision(certificate.OutcomeApproved, "ada", &fleet)
	firstIndex := log.Tip.LogSize
	for _, delay := range []time.Duration{time.Second, 48 * time.Hour} {
		log.commit(log.Append(delay))
		for _, names := range [][2]string{{"rtu.read", "valve/9"}, {"valve.open", "rtu/1"}} {
			log.requireDecision(certificate.OutcomeDenied, "bob", &certificate.Request{Kind: certificate.RequestRedeem, Target: fleet.AsTarget(), Action: names[0], Resource: names[1]})
		}
	}
	log.requireDecision(certificate.OutcomeDenied, "bob", &certificate.Request{Kind: certificate.RequestRedeem, Target: fleet.AsTarget(), Action: "rtu.read", Resource: "rtu/1"})
	reader := newTestReader(t, log.testLog, Config{})
	for filter, expectedCount := range map[logrecord.Filter]int{{Action: "rtu.read", Resource: "rtu/1"}: 5, {Action: "rtu.read", Resource: "rtu/2"}: 4, {Resource: "valve/9"}: 2} {
		filter.Outcome = certificate.OutcomeDenied
		for _, filter.FromIndex = range []uint64{0, firstIndex} {
			records := searchRecords(t, reader, filter)
			require.Equal(t, fmt.Sprintf("the record count for %+v", filter), len(records), expectedCount)
			for _, record := range records {
				require.Equal(t, "the cited action", record.Subject.Action, "rtu.read")
			}
		}
	}
}
