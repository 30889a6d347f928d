package api_test

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/logserver"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// runWithStalledArchive calls test once the entry of the request pending has been evicted.
func runWithStalledArchive(t *testing.T, test func(t *testing.T, f *fixture, pending *certificate.Request, resume func())) {
	t.Helper()
	apitest.RunWithLayout(t, 4, segment.Layout{FrameBits: 2, SegmentBits: 4}, func(t *testing.T, council *apitest.Council) {
		f := newFixture(t, council)
		pending := apitest.Submit(t, f.client, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
		for range 80 {
			apitest.Submit(t, f.client, "eng-0002", apitest.NewOpening(20), certificate.OutcomeApproved)
		}
		test(t, f, pending.Entry.Request, f.EvictToStalledArchive())
	})
}

func TestStalledArchiveDelaysOnlyReadsOfEvictedEntries(t *testing.T) {
	runWithStalledArchive(t, func(t *testing.T, f *fixture, _ *certificate.Request, resume func()) {
		ctx, auditor := apitest.NewContext(t), f.connectReader("auditor-0")
		search := &bulwarkv1.SearchRequest{Terms: []string{"firmware"}}
		var group sync.WaitGroup
		for range 20 {
			group.Go(func() { _, _ = auditor.Prove(ctx, &bulwarkv1.ProveRequest{}) })
			group.Go(func() { _, _ = auditor.Search(ctx, search) })
		}
		time.Sleep(2 * time.Second)
		recent := apitest.Submit(t, f.client, "eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved)
		f.checkError(f.getRequest("eng-0000", recent, false))
		_, err := auditor.Search(ctx, &bulwarkv1.SearchRequest{StartTimeUs: int64(recent.Entry.Time)})
		f.checkError(err)
		group.Wait()
		resume()
		require.Equal(t, "the number of requests", len(require.Value(auditor.Search(ctx, search)).GetCertificates()), 1)
	})
}

func TestArchiveOutageIsReportedAsTemporary(t *testing.T) {
	runWithStalledArchive(t, func(t *testing.T, f *fixture, pending *certificate.Request, resume func()) {
		recorder := httptest.NewRecorder()
		logserver.NewHandler(logserver.Config{Store: f.Store(), RequireAuditor: f.Members[0].Server.Queries.RequireAuditor}).
			ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/log/tile/0/000.p/1", nil))
		if recorder.Code != http.StatusServiceUnavailable {
			t.Errorf("the status of a tile is %d, expected 503", recorder.Code)
		}

		// Only the evicted pending entry shows that eng-0001 may read the decision.
		apitest.Submit(t, f.client, "eng-0000", certificate.Request{Kind: certificate.RequestCancel, Target: pending.AsTarget()}, certificate.OutcomeAccepted)
		decision := &bulwarkv1.ProveRequest{Index: f.LogSize() - 1}
		_, err := f.connectReader("eng-0001").Prove(apitest.NewContext(t), decision)
		require.Equal(t, "the refusal of Prove", getReason(err), bulwarkv1.Reason_REASON_NOT_READY)
		resume()
		_, err = f.connectReader("eng-0001").Prove(apitest.NewContext(t), decision)
		f.checkError(err)
	})
}
