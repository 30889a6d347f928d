//go:build unix

package audit

import (
	"io"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/changeset"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/cputime"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// The council logs a governance request of any principal, and denies it unread unless that is an active administrator.

// newLogWithEngineer has the principal eve, who is no administrator.
func newLogWithEngineer(t *testing.T) *decidedLog {
	log := newDecidedLog(t)
	key := require.Value(certificate.NewPrincipalKey(newTestSigner("eve").Public()))
	log.applyChanges(certificate.Change{Kind: certificate.ChangePutPrincipal, Name: "eve", Keys: []certificate.PrincipalKey{key}})
	return log
}

// newNestedPolicy returns a text whose parsed form doubles with each of depth levels.
func newNestedPolicy(depth int) string {
	return "permit (principal, action, resource) when { " + strings.Repeat("(", depth) + "context" + strings.Repeat(" has a.b)", depth) + " };"
}

func newPolicyProposal(text string) *certificate.Request {
	change := certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: text, Previous: &certificate.Previous{Exists: true, Policy: lenientPolicy}}
	return require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{change}, ""))[0]
}

// describeProposal does what the audit commands and the console do with a denied governance request.
func describeProposal(t *testing.T, request *certificate.Request) *logrecord.Record {
	entry := certificate.Entry{Kind: certificate.EntryRequest, Request: request, Decision: certificate.Decision{Outcome: certificate.OutcomeDenied, Reason: certificate.ReasonNotAdministrator}}
	record := require.Value(logrecord.ParseRecord(1, entry.Encode()))
	record.DescribeChanges(nil)
	changeset.Summarize(request)
	for _, format := range []export.Format{export.FormatJSONLines, export.FormatCSV} {
		encodeAllRecords(t, format, []logrecord.Record{record})
	}
	return &record
}

func TestDeniedPolicyIsDescribedInLinearTime(t *testing.T) {
	const maxRatio = 20
	log, nested, plain := newLogWithEngineer(t), newPolicyProposal(newNestedPolicy(18)), newPolicyProposal(lenientPolicy+newNestedPolicy(1))
	log.requireDecision(certificate.OutcomeDenied, "eve", nested, plain)
	if ratio := cputime.MeasureRatio(func() { describeProposal(t, nested) }, func() { describeProposal(t, plain) }); ratio > maxRatio {
		t.Fatalf("a policy with 18 nested tests took %.0f times as long as a plain one, expected at most %d", ratio, maxRatio)
	}
	if text := describeProposal(t, nested).Text; !strings.Contains(text, "the rules were not compared") {
		t.Errorf("the diff does not say that it lists no rules:\n%s", text)
	}
	log.requireDecision(certificate.OutcomeDenied, "eve", newPolicyProposal(newNestedPolicy(100)))
	require.Value(newTestReader(t, log.testLog, Config{}).Export(t.Context(), ExportOptions{Format: export.FormatCSV, Output: io.Discard}))
}

func TestUnreadProposalGetsNoChangesFromUploads(t *testing.T) {
	log := newLogWithEngineer(t)
	requests := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeSetPolicy, Policy: strings.Repeat("/", 2*certificate.PartSize)}}, ""))
	proposal := requests[len(requests)-1]
	log.requireDecision(certificate.OutcomeAccepted, "ada", requests[:len(requests)-1]...)
	firstIndex := log.Tip.LogSize
	log.requireDecision(certificate.OutcomeDenied, "eve", proposal)
	log.requireDecision(certificate.OutcomeDenied, "bob", proposal) // the uploads are ada's
	log.requireDecision(certificate.OutcomePending, "ada", proposal)
	for _, record := range searchRecords(t, newTestReader(t, log.testLog, Config{}), logrecord.Filter{}) {
		if record.Index >= firstIndex && record.Request != nil && (record.Changes != nil) != (record.Request.Principal == "ada") {
			t.Errorf("the proposal of %s has the reason %s and %d changes", record.Request.Principal, record.Decision.Reason, len(record.Changes))
		}
	}
}

func FuzzDeniedProposalCanBeExported(f *testing.F) {
	attributes := require.Value(certificate.ParseContextJSON([]byte(`{"a": [1, {"b": "c"}]}`)))
	previous := &certificate.Previous{Exists: true, Roles: []string{"admin"}, Attributes: attributes}
	f.Add(newPolicyProposal(reviewPolicy + newNestedPolicy(2)).Payload)
	f.Add(newPolicyProposal(`@id("a") forbid (principal is P in R::"x", action, resource) unless { if ip("::1").isLoopback() then {a: [-1]}.a like "*\u{1}" else context["b"].hasTag("c") };`).Payload)
	f.Add(require.Value(certificate.ChangeSet{
		{Kind: certificate.ChangePutPrincipal, Name: "eve", Roles: []string{"auditor"}, Attributes: attributes, Previous: previous},
		{Kind: certificate.ChangeSuspend, Name: "eve", Keys: []certificate.PrincipalKey{require.Value(certificate.NewPrincipalKey(newTestSigner("eve").Public()))}},
		{Kind: certificate.ChangeSetLeaderOrder, Sites: []string{"north"}}, {Kind: certificate.ChangeSetThreshold, Value: 3},
	}.Encode()))
	f.Fuzz(func(t *testing.T, payload []byte) {
		request := &certificate.Request{Kind: certificate.RequestGovernance, Principal: "eve", ID: certificate.NewRequestID(chaintest.GenesisTime.Time()), Payload: payload}
		if len(payload) > 0 && len(payload) <= certificate.PartSize {
			require.NoError(t, request.Sign(certificate.Hash{}, newTestSigner("eve")))
			describeProposal(t, request)
		}
	})
}
