package api_test

import (
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

func TestMemberThatCommitsOldBlocksDoesNotClaimAbsence(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		httpClient, url, err := f.client.HTTPClient(engineer, 0)
		f.checkError(err)
		checkGet := func(expected bulwarkv1.Reason) {
			t.Helper()
			_, err := bulwarkv1connect.NewCouncilServiceClient(httpClient, url).Get(apitest.NewContext(t),
				&bulwarkv1.GetRequest{Principal: engineer.Principal(), Id: f.client.NewRequestID().String()})
			if getReason(err) != expected {
				t.Errorf("got %v, expected %v", err, expected)
			}
		}
		checkGet(bulwarkv1.Reason_REASON_NOT_FOUND)
		f.IsHalted.Store(true)
		time.Sleep(10 * time.Second)
		f.Members[0].Server.Resolve(nil) // reports a commit, while the tip is 10 s old
		checkGet(bulwarkv1.Reason_REASON_NOT_READY)
	})
}

func (f *fixture) suspendEngineer() {
	f.t.Helper()
	requests, err := certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeSuspend, Name: engineer.Principal()}}, "")
	f.checkError(err)
	apitest.Submit(f.t, f.client, "admin-0", *requests[0], certificate.OutcomeAccepted)
}

func TestRequestOfSuspendedPrincipalIsNotApprovedAfterResumption(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.suspendEngineer()
		request := f.signRequest(engineer, apitest.NewOpening(20))
		checkDenial := func() {
			t.Helper()
			result, err := f.client.SubmitSigned(apitest.NewContext(t), request)
			f.checkError(err)
			if reason := result.Entry.Decision.Reason; reason != certificate.ReasonPrincipalInactive {
				t.Errorf("got the reason %v, expected a denial of an inactive principal", reason)
			}
		}
		checkDenial()
		f.Govern(certificate.Change{Kind: certificate.ChangeResume, Name: engineer.Principal()})
		checkDenial()
	})
}

func TestSuspendedKeyCannotFloodTheLog(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.suspendEngineer()
		logSize, startedAt := f.LogSize(), time.Now()
		var group sync.WaitGroup
		for range 500 {
			request := f.signRequest(engineer, apitest.NewOpening(20))
			group.Go(func() {
				_, _ = f.grpc.Submit(apitest.NewContext(t), &bulwarkv1.SubmitRequest{Request: request.Encode()})
			})
		}
		group.Wait()
		if count, limit := f.LogSize()-logSize, 100+uint64(20*time.Since(startedAt).Seconds()); count == 0 || count > limit {
			t.Errorf("%d of 500 requests were logged, expected 1 to %d", count, limit)
		}
	})
}
