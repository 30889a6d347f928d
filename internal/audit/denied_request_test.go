package audit

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/testutil/authenticatortest"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/keys"
)

func TestRefusedResultIsDescribedByTheRequestThatItCites(t *testing.T) {
	log := newDecidedLog(t)
	log.applyChanges(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: `@break_glass("true") permit (principal, action, resource);`})
	approved := newActionOn("rtu.reset", "rtu/1")
	approved.BreakGlass, approved.Justification = true, "fire"
	log.requireDecision(certificate.OutcomeApproved, "ada", approved)
	firstIndex := log.Tip.LogSize
	for _, resource := range []string{"rtu/1", "valve/9"} {
		result := require.Value(certificate.NewResultRequest(approved, "", certificate.ResultReport{RedemptionIndex: 1, HasSucceeded: true}))
		result.Resource = resource
		log.requireDecision(certificate.OutcomeDenied, "bob", result)
	}
	reader := newTestReader(t, log.testLog, Config{})
	for filter, expectedCount := range map[logrecord.Filter]int{{BreakGlass: true}: 2, {Resource: "rtu/1"}: 2, {Resource: "valve/9"}: 1} {
		filter.FromIndex = firstIndex
		records := searchRecords(t, reader, filter)
		require.Equal(t, fmt.Sprintf("the record count for %+v", filter), len(records), expectedCount)
		for _, record := range records {
			require.Equal(t, "the cited resource", record.Subject.Resource, "rtu/1")
		}
	}
}

// searchForRefusedResult fails unless a search with the index finds a result that names another resource than its request.
func searchForRefusedResult(t *testing.T, h *ledgertest.History) error {
	approved := newActionOn("floodgate.open", "rtu/1")
	h.Grow(100).CommitBlock(approved)
	result := require.Value(certificate.NewResultRequest(approved, "", certificate.ResultReport{RedemptionIndex: 1, HasSucceeded: true}))
	result.Resource = "valve/9"
	h.CommitBlock(result)
	log := serveLedger(t, h.Grow(200).CertifySearchIndex(), h.Source)
	filter := logrecord.Filter{Resource: "rtu/1"}
	require.Equal(t, "the record count of a scan", len(searchRecords(t, newHistoryReader(t, h, Config{}), filter)), 2)
	log.indexer = h.NewIndexer()
	if records := searchRecords(t, newHistoryReader(t, h, Config{}, log.newHandler()), filter); len(records) != 2 {
		return fmt.Errorf("the search with the index finds %d records, expected 2", len(records))
	}
	return nil
}

func TestIndexedSearchFindsARefusedResultWithAFalseResource(t *testing.T) {
	t.Parallel()
	require.NoError(t, searchForRefusedResult(t, ledgertest.NewHistoryWithPolicy(t, testMemberCount, mixedPolicy)))
}

// The certified index lists such a result only under the names that its signer has chosen.
func TestIndexedSearchFindsAResultThatRules5RefusedWithAFalseResource(t *testing.T) {
	t.Parallel()
	require.ExpectFailure(t, "finds 1 records", searchForRefusedResult(t, ledgertest.NewHistoryWithRules(t, testMemberCount, mixedPolicy, certificate.Rules5)))
}

func TestScanHoldsNoParsedFormOfADeniedProposal(t *testing.T) {
	const changeCount = 2000
	log := newDecidedLog(t)
	changes := slices.Repeat(certificate.ChangeSet{{Kind: certificate.ChangeDeleteResource, Name: "x"}}, changeCount)
	proposal := &certificate.Request{Kind: certificate.RequestGovernance, Payload: require.Value(changes.Encode())}
	log.alter = func(_ uint64, entry *certificate.Entry) {
		entry.Decision = certificate.Decision{Outcome: certificate.OutcomeDenied, Reason: certificate.ReasonNotAdministrator}
	}
	log.requireDecision(certificate.OutcomeDenied, "ada", proposal)
	log.requireDecision(certificate.OutcomeDenied, "bob", newReview(proposal, true))
	reader, filter := newTestReader(t, log.testLog, Config{}), logrecord.Filter{Resource: "x"}
	start, end, err := reader.findBounds(t.Context(), &log.Tip, logrecord.Range{FromIndex: log.Tip.LogSize - 2})
	require.NoError(t, err)
	var held []logrecord.Record
	require.NoError(t, reader.newLinker(&filter).scanRecords(t.Context(), &log.Tip, start, end, newReadMode(&filter), func(records []logrecord.Record, _ *chunk) func() error {
		return func() error {
			held = append(held, records...)
			return nil
		}
	}))
	if len(held) != 2 || held[0].Changes != nil || held[0].Diff != nil || held[1].Subject.Changes != nil {
		t.Errorf("a scan holds %d records, expected 2 without parsed changes", len(held))
	}

	records := searchRecords(t, reader, filter)
	if len(records) != 2 || len(records[0].Changes) != changeCount || records[0].Diff == nil || len(records[1].ListChanges()) != changeCount {
		t.Errorf("the search gives %d records, expected 2 with their changes", len(records))
	}
	var rowChangeCount int
	require.Value(reader.Report(t.Context(), filter, func(row *ReportRow) bool {
		rowChangeCount += len(row.Changes)
		return true
	}))
	require.Equal(t, "the change count of the report", rowChangeCount, changeCount)
	var output strings.Builder
	require.Value(reader.Export(t.Context(), ExportOptions{Filter: filter, Format: export.FormatJSONLines, Output: &output}))
	require.Equal(t, "the change count of the export", strings.Count(output.String(), `"name":"x"`), changeCount)
	directory := t.TempDir()
	require.Value(exportParquet(t.Context(), reader, directory, filter, nil))
	rows, _ := readParquetRows(t, directory)
	require.Equal(t, "the change count in Parquet", strings.Count(rows[0].Changes, `"name":"x"`), changeCount)
}

func TestRefusedReviewsOfOnePrincipalCannotForceAScanOfTheLog(t *testing.T) {
	const reviewCount = 200
	log := newDecidedLog(t)
	var reviews []*certificate.Request
	for range reviewCount {
		log.commit(log.Append(time.Hour))
		log.openGates(1, certificate.OutcomeApproved)
		reviews = append(reviews, newReview(&certificate.Request{Kind: certificate.RequestAction, Principal: "ada", ID: certificate.NewRequestID(log.Tip.Time.Time())}, true))
	}
	settled := newActionOn("pump.start", "pump/1")
	log.requireDecision(certificate.OutcomeDenied, "ada", settled)
	filter := logrecord.Filter{Range: logrecord.Range{FromIndex: log.Tip.LogSize}}
	log.requireDecision(certificate.OutcomeDenied, "bob", reviews...)
	log.requireDecision(certificate.OutcomeDenied, "ada", newReview(settled, true))
	var readCount atomic.Int64
	honest := log.newHandler()
	handler := routeByPath("frames", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		readCount.Add(1)
		honest.ServeHTTP(w, r)
	}), honest)
	var warnings warningRecorder
	reader := newTestReader(t, log.testLog, Config{OnWarning: warnings.record, Member: new(certificate.MemberID)}, handler)
	require.Value(reader.Report(t.Context(), filter, func(*ReportRow) bool { return true }))
	if count := readCount.Swap(0); count > 50 {
		t.Errorf("a report made %d reads, expected at most 50", count)
	}
	// Each lookup is two searches of up to 20 reads.
	records := searchRecords(t, reader, filter)
	if count, text := readCount.Load(), warnings.takeText(); count > 20*reviewCount || !strings.Contains(text, `"bob"`) {
		t.Errorf("a search made %d reads with the warnings %q, expected at most %d and a warning about bob", count, text, 20*reviewCount)
	}
	require.Equal(t, "the subject of another principal's review", records[len(records)-1].Subject.Resource, "pump/1")
}

// A signature check with a large curve takes milliseconds, and a request has room for dozens of attestations.
func TestExportVerifiesNoAttestationOfAnUnreadProposal(t *testing.T) {
	log := newLogWithEngineer(t)
	maker, key, challenge := authenticatortest.NewMaker("Maker"), authenticatortest.NewFIDOKey("eve").Key, []byte("challenge")
	attestation := require.Value(keys.NewAttestation(key, maker.Attest(key.String(), challenge), challenge, maker.RootPEM))
	log.requireDecision(certificate.OutcomeDenied, "eve", require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{
		Kind: certificate.ChangeSetKeyClass, Name: "eve", Keys: []certificate.PrincipalKey{key}, KeyClass: certificate.KeyClassHardware, IsAttested: true, Attestation: attestation.Encode(),
	}}, ""))...)
	for _, format := range []export.Format{export.FormatCSV, export.FormatJSONLines} {
		var output strings.Builder
		require.Value(newTestReader(t, log.testLog, Config{}).Export(t.Context(), ExportOptions{Format: format, Output: &output}))
		if text := output.String(); strings.Contains(text, "attested under the root") || !strings.Contains(text, "its proof is not verified") {
			t.Errorf("the export as %s has verified the attestation:\n%s", format, text)
		}
	}
}
