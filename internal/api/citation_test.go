package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// citeByJSON redeems approval with a citation, and requires expectedText in the response.
func (f *fixture) citeByJSON(approval *certificate.Certificate, expectedStatus int, expectedText string) {
	f.t.Helper()
	request := require.Value(certificate.NewCitingUseRequest(certificate.RequestRedeem, approval, ""))
	if status, body := f.submitJSON(f.signRequest(apitest.NewSigner("device-0"), *request).Encode()); status != expectedStatus || !strings.Contains(body, expectedText) {
		f.t.Errorf("the redemption returned %d %.300s, expected %d with %q", status, body, expectedStatus, expectedText)
	}
}

func TestCitationIsJudgedByTheLog(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		issued := require.Value(certificate.ParseCertificate(f.approveByJSON().GetCertificate()))
		forge := func(index uint64, modify func(*certificate.Entry)) *certificate.Certificate {
			entry := require.Value(certificate.ParseEntry(issued.Entry))
			modify(entry)
			return &certificate.Certificate{Index: index, Entry: entry.Encode()}
		}
		f.citeByJSON(forge(issued.Index, func(entry *certificate.Entry) { entry.Decision.ValiditySeconds++ }), http.StatusBadRequest, "the log holds another entry")
		f.citeByJSON(forge(0, func(*certificate.Entry) {}), http.StatusBadRequest, "invalid approval certificate")
		f.citeByJSON(forge(1<<40, func(*certificate.Entry) {}), http.StatusBadRequest, "invalid approval certificate")
		// To a member that lags, a true citation has a future index and time.
		f.citeByJSON(forge(1<<40, func(entry *certificate.Entry) { entry.Time = entry.Time.Add(time.Minute) }), http.StatusServiceUnavailable, "cannot prove the approval")
		f.citeByJSON(issued, http.StatusOK, `"accepted"`)
		f.citeByJSON(issued, http.StatusOK, "already_redeemed")
		time.Sleep(16 * time.Minute)
		f.citeByJSON(issued, http.StatusOK, "approval_expired")
	})
}

func TestUseOfAnApprovalInAnEvictedSegmentNeedsNoArchive(t *testing.T) {
	apitest.RunWithLayout(t, 4, segment.Layout{FrameBits: 2, SegmentBits: 4}, func(t *testing.T, council *apitest.Council) {
		f := newFixture(t, council)
		f.Govern(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: `@validity("1d") permit (principal, action, resource);`})
		approve := func() *certificate.Certificate {
			return apitest.Submit(t, f.client, "eng-0002", apitest.NewOpening(20), certificate.OutcomeApproved).Certificate
		}
		cited, embedded := approve(), approve()
		time.Sleep(61 * time.Minute)
		f.EvictToStalledArchive()
		if _, err := f.Store().NewReader(apitest.NewContext(t), nil).Prove(cited.Index); err == nil {
			t.Fatalf("entry %d is not evicted", cited.Index)
		}
		f.citeByJSON(cited, http.StatusOK, `"accepted"`)
		use := require.Value(f.client.Redeem(apitest.NewContext(t), apitest.NewSigner("device-0"), embedded, certificate.RequestID{}))
		require.Equal(t, "the outcome", use.Entry.Decision.Outcome, certificate.OutcomeAccepted)
		require.Equal(t, "whether the use of an old approval has a citation", use.Entry.Request.HasCitation(), false)
	})
}
