package api_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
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
		f.Members[0].Server.Submissions.Resolve(nil, nil) // reports a commit, while the tip is 10 s old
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

// Each call arrives while the member has voted for the block that grants its right, and has not committed it.
func TestRefusalsWaitForTheBlocksThatTheMemberHasVotedFor(t *testing.T) {
	newcomer, member := apitest.NewSigner("newcomer"), bulwarkv1connect.NewCouncilServiceClient
	key := require.Value(certificate.NewPrincipalKey(newcomer.Public()))
	registration := certificate.Change{Kind: certificate.ChangePutPrincipal, Name: newcomer.Principal(), Roles: []string{"engineer"}, Keys: []certificate.PrincipalKey{key}}
	promotion, suspension := registration, certificate.Change{Kind: certificate.ChangeSuspend, Name: newcomer.Principal()}
	promotion.Roles, promotion.Keys = []string{certificate.RoleAuditor}, nil
	getIdentity := func(ctx context.Context, _ *fixture, httpClient *http.Client, url string) error {
		_, err := member(httpClient, url).GetIdentity(ctx, &bulwarkv1.GetIdentityRequest{})
		return err
	}
	for name, test := range map[string]struct {
		earlier []certificate.Change
		change  certificate.Change
		call    func(context.Context, *fixture, *http.Client, string) error
	}{
		"submission after a registration": {nil, registration, func(ctx context.Context, f *fixture, _ *http.Client, _ string) error {
			_, err := f.client.SubmitSigned(ctx, f.signRequest(newcomer, apitest.NewOpening(20)))
			return err
		}},
		"read after a registration": {nil, registration, getIdentity},
		"read after a resumption":   {[]certificate.Change{registration, suspension}, certificate.Change{Kind: certificate.ChangeResume, Name: newcomer.Principal()}, getIdentity},
		"proof after a new role": {[]certificate.Change{registration}, promotion, func(ctx context.Context, f *fixture, httpClient *http.Client, url string) error {
			_, err := member(httpClient, url).Prove(ctx, &bulwarkv1.ProveRequest{Index: f.LogSize() - 1})
			return err
		}},
		"bulk read after a new role": {[]certificate.Change{registration}, promotion, func(ctx context.Context, _ *fixture, httpClient *http.Client, url string) error {
			response, err := httpClient.Do(require.Value(http.NewRequestWithContext(ctx, http.MethodGet, url+"/bulk", nil)))
			if err == nil && response.Body.Close() == nil && response.StatusCode != http.StatusOK {
				err = errors.New(response.Status)
			}
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				server := f.Members[0].Server
				server.Handle("/bulk", server.Queries.RequireAuditor(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
				if test.earlier != nil {
					f.Govern(test.earlier...)
				}
				httpClient, url, err := f.client.HTTPClient(newcomer, 0)
				f.checkError(err)
				proposal := apitest.Submit(t, f.client, "admin-0", *require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{test.change}, ""))[0], certificate.OutcomePending)
				review := f.signRequest(apitest.NewSigner("admin-1"), certificate.Request{Kind: certificate.RequestReview, Target: proposal.Entry.Request.AsTarget(), Approve: true})
				if test.call(apitest.NewContext(t), f, httpClient, url) == nil {
					t.Fatal("the call succeeded before the review")
				}
				f.StartCheck(proposal.Certificate.Index)
				f.IsHalted.Store(true)
				f.HasVotedAhead.Store(true)
				f.checkError(f.Enqueue(require.Value(state.NewRequestInput(review.Encode()))))
				defer time.AfterFunc(500*time.Millisecond, func() { f.IsHalted.Store(false) }).Stop()
				f.checkError(test.call(apitest.NewContext(t), f, httpClient, url))
			})
		})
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
