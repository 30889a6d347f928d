package api_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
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

// Each call arrives while the member has voted for the block that holds a request, and has not committed it.
func TestReadsWaitForTheBlocksThatTheMemberHasVotedFor(t *testing.T) {
	type reader = bulwarkv1connect.CouncilServiceClient
	for name, read := range map[string]func(context.Context, reader, *certificate.Request, uint64) (isFound bool, err error){
		"Get": func(ctx context.Context, member reader, request *certificate.Request, _ uint64) (bool, error) {
			response, err := member.Get(ctx, &bulwarkv1.GetRequest{Principal: request.Principal, Id: request.ID.String()})
			return len(response.GetCertificate()) > 0, err
		},
		"Prove": func(ctx context.Context, member reader, _ *certificate.Request, index uint64) (bool, error) {
			response, err := member.Prove(ctx, &bulwarkv1.ProveRequest{Index: index})
			return len(response.GetCertificate()) > 0, err
		},
		"GetHistory": func(ctx context.Context, member reader, _ *certificate.Request, index uint64) (bool, error) {
			response, err := member.GetHistory(ctx, &bulwarkv1.GetHistoryRequest{Indexes: []uint64{index}})
			return len(response.GetProgress()) == 1, err
		},
		"ListPending": func(ctx context.Context, member reader, _ *certificate.Request, _ uint64) (bool, error) {
			response, err := member.ListPending(ctx, &bulwarkv1.ListPendingRequest{})
			return len(response.GetCertificates()) == 1, err
		},
		"Search": func(ctx context.Context, member reader, _ *certificate.Request, _ uint64) (bool, error) {
			response, err := member.Search(ctx, &bulwarkv1.SearchRequest{})
			return len(response.GetCertificates()) == 1, err
		},
	} {
		for _, isCommitted := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, isCommitted %t", name, isCommitted), func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					httpClient, url, err := f.client.HTTPClient(engineer, 0)
					f.checkError(err)
					request := f.signRequest(engineer, apitest.NewFirmwarePush())
					f.IsHalted.Store(true)
					f.HasVotedAhead.Store(true)
					f.checkError(f.Enqueue(require.Value(state.NewRequestInput(request.Encode()))))
					defer time.AfterFunc(500*time.Millisecond, func() { f.IsHalted.Store(!isCommitted) }).Stop()

					isFound, err := read(apitest.NewContext(t), bulwarkv1connect.NewCouncilServiceClient(httpClient, url), request, f.LogSize())
					if isCommitted && !isFound || !isCommitted && getReason(err) != bulwarkv1.Reason_REASON_NOT_READY {
						t.Errorf("got isFound %t and the error %v, expected the request if its block is committed, and otherwise NOT_READY", isFound, err)
					}
				})
			})
		}
	}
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
