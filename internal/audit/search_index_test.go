package audit

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const mixedPolicy = `
permit (principal, action in [Action::"floodgate.open", Action::"approval.redeem"], resource);
@reviewers("1 admin") permit (principal, action == Action::"breaker.open", resource);
@lease("acquire") permit (principal, action == Action::"lease.acquire", resource);
@lease("release") permit (principal, action == Action::"lease.release", resource);`

// growMixed commits actions, leases, fleets, reviews, cancellations, redemptions and changes of resources, about few resources.
func growMixed(h *ledgertest.History, blockCount int) *ledgertest.History {
	random := rand.New(rand.NewPCG(1, 2))
	drawResource := func() string {
		return strings.Join([]string{fmt.Sprint("site", random.IntN(4)), fmt.Sprint("bay", random.IntN(3)), fmt.Sprint(random.IntN(3))}[:1+min(random.IntN(8), 2)], "/")
	}
	var pending []*certificate.Request
	for range blockCount {
		request := &certificate.Request{Kind: certificate.RequestAction, Action: "floodgate.open", Resource: drawResource()}
		switch choice := random.IntN(16); {
		case choice < 2:
			request.Action, pending = "breaker.open", append(pending, request)
		case choice < 5 && len(pending) > 0: // some are no longer pending
			request = &certificate.Request{Kind: certificate.RequestReview, Principal: "reviewer", Target: pending[len(pending)-1-random.IntN(min(len(pending), 3))].AsTarget(), Approve: choice > 2}
		case choice == 5 && len(pending) > 0:
			request = &certificate.Request{Kind: certificate.RequestCancel, Target: pending[len(pending)-1].AsTarget()}
		case choice == 6:
			request.Action, request.Principal = []string{"lease.acquire", "lease.release"}[random.IntN(2)], "reviewer"
		case choice == 7:
			h.Govern(certificate.Change{Kind: certificate.ChangePutResource, Name: request.Resource})
		case choice == 8:
			request.Resource, request.Resources = "", require.Value(certificate.NewResourceSet([]string{request.Resource, "other/" + drawResource()}))
			fallthrough
		case choice == 9:
			h.CommitBlock(request)
			index := h.Chain.Tip.LogSize - 1
			approval := require.Value(h.Grow(0).Source.Store.Prove(index))
			if entry := require.Value(certificate.ParseEntry(approval.Entry)); !entry.IsApproval() {
				continue
			}
			var resource string
			if request.IsFleet() {
				resource = slices.Collect(request.Resources.All())[0]
			}
			request = require.Value(certificate.NewCitingUseRequest(certificate.RequestRedeem, approval, resource))
			request.Principal = "reviewer"
		}
		h.CommitBlock(request)
	}
	return h
}

func newIndexedHistory(t *testing.T) (h *ledgertest.History, handler http.Handler) {
	h = growMixed(growMixed(ledgertest.NewHistoryWithPolicy(t, testMemberCount, mixedPolicy), 100).RotateKeys(testMemberCount), 300).CertifySearchIndex()
	log := serveLedger(t, h, h.Source)
	log.indexer = h.NewIndexer()
	return h, log.newHandler()
}

// encodeMatches returns the result of a search and, for a resource, of a report.
func encodeMatches(t *testing.T, reader *Reader, filter logrecord.Filter) string {
	t.Helper()
	var output bytes.Buffer
	require.Value(reader.Search(t.Context(), filter, func(record logrecord.Record) bool {
		fmt.Fprintf(&output, "%d %s %s\n", record.Index, codec.EncodeJSON(record.Subject), codec.EncodeJSON(record.Changes))
		return true
	}))
	if filter.Resource != "" {
		require.Value(reader.Report(t.Context(), filter, func(row *ReportRow) bool {
			output.Write(codec.EncodeJSON(row))
			return true
		}))
	}
	return output.String()
}

func TestIndexedSearchEqualsAScan(t *testing.T) {
	t.Parallel()
	h, handler := newIndexedHistory(t)
	reportWarning := func(err error) { t.Error(err) }
	indexed, scanning := newHistoryReader(t, h, Config{OnWarning: reportWarning}, handler, handler, handler, handler), newHistoryReader(t, h, Config{})
	mirrorPath := t.TempDir()
	mirror := require.Value(indexed.OpenMirror(mirrorPath))
	defer mirror.Close()
	mirror.KeepSearchIndex()
	require.Value(mirror.Update(t.Context(), nil))
	local := openHistorySource(t, h, mirrorPath, reportWarning)
	for _, filter := range []logrecord.Filter{
		{Principal: "admin"}, {Principal: "reviewer"}, {Principal: "nobody"}, {Principal: "reviewer", Resource: "site1", Outcome: certificate.OutcomeDenied},
		{Resource: "site0"}, {Resource: "site1/bay2"}, {Resource: "site2/bay0/1"}, {Resource: "site3/bay1/2/part"}, {Resource: "other/site1"}, {Resource: "floodgate/1"},
		{Resource: "site3/*/1"}, {Resource: "site2/bay[01]"}, {Resource: "site1/bay1", Range: logrecord.Range{FromIndex: 200, ToIndex: 800}},
	} {
		t.Run(fmt.Sprint(filter.Principal, ":", filter.Resource), func(t *testing.T) {
			t.Parallel()
			expected := encodeMatches(t, scanning, filter)
			require.Equal(t, "whether anything matches", expected != "", filter.Principal != "nobody")
			require.Equal(t, "whether the filter has a query", newIndexQuery(&filter) != nil, true)
			require.Equal(t, "the members' matches", encodeMatches(t, indexed, filter), expected)
			require.Equal(t, "the mirror's matches", encodeMatches(t, local, filter), expected)
		})
	}
}

func TestIndexedSearchReadsNoFrameOfACertifiedSegment(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, testMemberCount).GrowKept(200)
	h.CommitBlock(&certificate.Request{Kind: certificate.RequestAction, Action: "floodgate.open", Resource: "floodgate/2"})
	log := serveLedger(t, h.GrowKept(200).CertifySearchIndex(), h.Source)
	log.indexer = h.NewIndexer()
	roots, honest := h.Builder.Directory().ListSearchRoots(), log.newHandler()
	handler := routeByPath("frames", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		first, _ := strconv.ParseUint(r.URL.Query().Get("first"), 10, 64)
		if last, _ := strconv.ParseUint(r.URL.Query().Get("last"), 10, 64); first < last && last < searchindex.GetEndHeight(roots) {
			t.Errorf("the search read the heights %d to %d", first, last)
		}
		honest.ServeHTTP(w, r)
	}), honest)
	reader := newHistoryReader(t, h, Config{}, handler, handler, handler, handler)
	require.Equal(t, "the number of matches", len(searchRecords(t, reader, logrecord.Filter{Resource: "floodgate/2"})), 1)
}

func TestNoMemberCanHideAMatchFromAnIndexedSearch(t *testing.T) {
	t.Parallel()
	h, honest := newIndexedHistory(t)
	filter := logrecord.Filter{Resource: "site1/bay2"}
	expected := encodeMatches(t, newHistoryReader(t, h, Config{}), filter)
	alterAnswer := func(alter func(answer []byte) []byte) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			writeBody(w, alter(serveRequest(honest, "search?"+r.URL.RawQuery, "").Body.Bytes()))
		}
	}
	alterQuery := func(name, value string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			query := r.URL.Query()
			query.Set(name, value)
			writeBody(w, serveRequest(honest, "search?"+query.Encode(), "").Body.Bytes())
		}
	}
	for name, faulty := range map[string]http.Handler{
		"truncated":       alterAnswer(func(answer []byte) []byte { return answer[:len(answer)-1] }),
		"renamed":         alterAnswer(func(answer []byte) []byte { return bytes.ReplaceAll(answer, []byte("bay2"), []byte("bay3")) }),
		"another query":   alterQuery("buckets", searchindex.NewResourceQuery("site0/bay0").String()),
		"another segment": alterQuery("height", "0"),
	} {
		handler := routeByPath("search", faulty, honest)
		for _, last := range []http.Handler{honest, handler} {
			var warnings warningList
			reader := newHistoryReader(t, h, Config{OnWarning: warnings.add}, handler, handler, handler, last)
			require.Equal(t, "the matches with an answer that is "+name, encodeMatches(t, reader, filter), expected)
			if !strings.Contains(warnings.text, "gave a wrong answer") {
				t.Errorf("%s: the warnings are %q", name, warnings.text)
			}
		}
	}
}

func TestMirrorRebuildsADamagedSearchIndex(t *testing.T) {
	t.Parallel()
	h, _ := newIndexedHistory(t)
	reader, mirrorPath, filter := newHistoryReader(t, h, Config{}), t.TempDir(), logrecord.Filter{Resource: "site1"}
	mirror := require.Value(reader.OpenMirror(mirrorPath))
	defer mirror.Close()
	mirror.KeepSearchIndex()
	require.Value(mirror.Update(t.Context(), nil))
	path := filepath.Join(mirrorPath, "search", "000000000000.search")
	original := require.Value(os.ReadFile(path))
	require.NoError(t, os.WriteFile(path, original[:100], 0o600))
	var warnings warningList
	require.Equal(t, "the matches", encodeMatches(t, openHistorySource(t, h, mirrorPath, warnings.add), filter), encodeMatches(t, reader, filter))
	require.Equal(t, "the number of warnings of a search and a report", strings.Count(warnings.text, "gave a wrong answer"), 2)
	mirror.CheckAllFiles()
	require.Value(mirror.Update(t.Context(), nil))
	require.Equal(t, "whether the file is restored", bytes.Equal(require.Value(os.ReadFile(path)), original), true)
}
