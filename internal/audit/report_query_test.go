package audit

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// newCountingReader returns a reader of members that have the search index, and the count of their queries.
func newCountingReader(t *testing.T, h *ledgertest.History) (*Reader, *atomic.Int64) {
	log, queryCount := serveLedger(t, h, h.Source), new(atomic.Int64)
	log.indexer = h.NewIndexer()
	honest := log.newHandler()
	handler := routeByPath("search", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		queryCount.Add(1)
		honest.ServeHTTP(w, r)
	}), honest)
	return newHistoryReader(t, h, Config{OnWarning: func(err error) { t.Error(err) }}, handler, handler, handler, handler), queryCount
}

func TestIndexedReportOfAPrincipalEqualsAScan(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistoryWithPolicy(t, testMemberCount, mixedPolicy+`@lease("break") permit (principal, action == Action::"lease.break", resource);`).GrowKept(100)
	// The reviewer's rows have a request and a redemption of another principal, and a lease that another principal breaks.
	reviewed := &certificate.Request{Kind: certificate.RequestAction, Action: "breaker.open", Resource: "site1/bay1"}
	h.CommitBlock(reviewed, &certificate.Request{Kind: certificate.RequestAction, Principal: "reviewer", Action: "lease.acquire", Resource: "site2"})
	h.CommitBlock(&certificate.Request{Kind: certificate.RequestReview, Principal: "reviewer", Target: reviewed.AsTarget(), Approve: true})
	index := slices.IndexFunc(h.Chain.Entries, func(entry []byte) bool {
		return require.Value(certificate.PeekEntry(entry)).Kind == certificate.EntryDecision
	})
	approval := require.Value(h.Grow(0).Source.Store.Prove(uint64(index)))
	useIndex := h.GrowKept(100).Chain.Tip.LogSize
	h.CommitBlock(require.Value(certificate.NewCitingUseRequest(certificate.RequestRedeem, approval, "")))
	h.CommitBlock(&certificate.Request{Kind: certificate.RequestAction, Action: "lease.break", Resource: "site2"})
	h.GrowKept(1000).CertifySearchIndex()
	encodeRows := func(report func(context.Context, logrecord.Filter, func(*ReportRow) bool) (Coverage, error), filter logrecord.Filter) string {
		var output bytes.Buffer
		require.Value(report(t.Context(), filter, func(row *ReportRow) bool { output.Write(codec.EncodeJSON(row)); return true }))
		return output.String()
	}
	for _, selection := range []logrecord.Range{{}, {FromIndex: useIndex}} {
		filter := logrecord.Filter{Principal: "reviewer", Range: selection}
		reader, queryCount := newCountingReader(t, h)
		expected := encodeRows(reader.Report, filter)
		if !bytes.Contains([]byte(expected), []byte(`"redeem"`)) || selection.FromIndex == 0 && !bytes.Contains([]byte(expected), []byte(`"ended"`)) || queryCount.Load() > 0 {
			t.Fatalf("the scan makes %d queries, or lacks the redemption or the end of the lease: %s", queryCount.Load(), expected)
		}
		require.Equal(t, "the rows", encodeRows(reader.ReportAll, filter), expected)
		require.Equal(t, "whether the index is used", queryCount.Load() > 0, true)
	}

	h, _ = newIndexedHistory(t)
	reader, _ := newCountingReader(t, h)
	for _, principal := range []string{"admin", "reviewer", "nobody"} {
		require.Equal(t, "the rows of "+principal, encodeRows(reader.ReportAll, logrecord.Filter{Principal: principal}), encodeRows(reader.Report, logrecord.Filter{Principal: principal}))
	}
}

func TestReportOfAPrincipalHasTheUsesThatItAcknowledged(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistoryWithPolicy(t, testMemberCount, mixedPolicy+`@break_glass permit (principal, action == Action::"breaker.open", resource);`).GrowKept(100)
	newUse := func(resource string) *certificate.Request {
		return &certificate.Request{Kind: certificate.RequestAction, Action: "breaker.open", Resource: resource, BreakGlass: true, Justification: "fire"}
	}
	acknowledged := newUse("site1/bay1")
	h.CommitBlock(newUse("site1/bay1"), acknowledged, newUse("site2/bay1"))
	h.GrowKept(100).CommitBlock(&certificate.Request{Kind: certificate.RequestAcknowledge, Principal: "reviewer", Target: acknowledged.AsTarget()})
	h.GrowKept(1000).CertifySearchIndex()
	reader, queryCount := newCountingReader(t, h)
	for _, report := range []func(context.Context, logrecord.Filter, func(*ReportRow) bool) (Coverage, error){reader.Report, reader.ReportAll} {
		var ids []certificate.RequestID
		require.Value(report(t.Context(), logrecord.Filter{Principal: "reviewer"}, func(row *ReportRow) bool { ids = append(ids, row.ID); return true }))
		if !slices.Equal(ids, []certificate.RequestID{acknowledged.ID}) {
			t.Errorf("the report has the requests %v, expected only %v", ids, acknowledged.ID)
		}
	}
	require.Equal(t, "whether the index is used", queryCount.Load() > 0, true)
}

func TestIndexedParquetExportEqualsAScan(t *testing.T) {
	t.Parallel()
	h, _ := newIndexedHistory(t)
	for _, filter := range []logrecord.Filter{{Principal: "reviewer"}, {Resource: "site1/bay2"}, {Resource: "site2", Range: logrecord.Range{FromIndex: 200, ToIndex: 800}}} {
		reader, queryCount := newCountingReader(t, h)
		directory := t.TempDir()
		result := require.Value(exportParquet(t.Context(), reader, directory, filter, nil))
		require.Equal(t, "whether the index is used", queryCount.Load() > 0, true)
		var expected []int
		for _, record := range searchRecords(t, newHistoryReader(t, h, Config{}), filter) {
			expected = append(expected, int(record.Index))
		}
		_, indexes := readParquetRows(t, directory)
		require.Equal(t, "the exported indexes", fmt.Sprint(slices.Compact(indexes)), fmt.Sprint(expected))
		require.Equal(t, "the number of entries", result.EntryCount, uint64(len(expected)))
	}
}
