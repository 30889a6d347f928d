package api_test

import (
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	examplepolicy "github.com/bulwark-council/bulwark/examples/policy"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// connectReader returns a client of member 0 that sends the read tokens of principal.
func (f *fixture) connectReader(principal string) bulwarkv1connect.CouncilServiceClient {
	f.t.Helper()
	httpClient, url, err := f.client.HTTPClient(apitest.NewSigner(principal), 0)
	f.checkError(err)
	return bulwarkv1connect.NewCouncilServiceClient(httpClient, url)
}

// getRequest returns the error of a Get of result's request by principal.
func (f *fixture) getRequest(principal string, result *client.Result, wait bool) error {
	request := result.Entry.Request
	_, err := f.connectReader(principal).Get(apitest.NewContext(f.t), &bulwarkv1.GetRequest{Principal: request.Principal, Id: request.ID.String(), Wait: wait})
	return err
}

func (f *fixture) approveRequest(pending *client.Result, reviewers ...string) {
	f.t.Helper()
	for _, reviewer := range reviewers {
		apitest.Submit(f.t, f.client, reviewer, certificate.Request{Kind: certificate.RequestReview, Target: pending.Entry.Request.AsTarget(), Approve: true}, certificate.OutcomeAccepted)
	}
}

func newRegistration(principal string, roles ...string) certificate.Change {
	key := require.Value(certificate.NewPrincipalKey(apitest.NewSigner(principal).Public()))
	return certificate.Change{Kind: certificate.ChangePutPrincipal, Name: principal, Roles: roles, Keys: []certificate.PrincipalKey{key}}
}

func TestMemberWithoutCurrentStateServesNoEntries(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Govern(certificate.Change{Kind: certificate.ChangeRevoke, Name: "auditor-0"})
		server := f.RestartWithGenesisState(0).Server
		server.Handle("/bulk", server.Queries.RequireAuditor(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
		f.httpClient.CloseIdleConnections()
		status, _ := f.postJSON("/bulk", "application/json", require.Value(f.client.IssueReadToken(apitest.NewSigner("auditor-0"), 0)), nil)
		require.Equal(t, "the status of a bulk read", status, http.StatusServiceUnavailable)
		_, err := f.connectReader("admin-0").GetStatus(apitest.NewContext(t), &bulwarkv1.GetStatusRequest{})
		f.checkError(err)
	})
}

func TestBulkResponseEndsWhenAuditorLosesAccess(t *testing.T) {
	for name, change := range map[string]certificate.Change{
		"revocation":   {Kind: certificate.ChangeRevoke, Name: "auditor-0"},
		"role removal": {Kind: certificate.ChangePutPrincipal, Name: "auditor-0", Roles: []string{"visitor"}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				server := f.Members[0].Server
				server.Handle("/bulk", server.Queries.RequireAuditor(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
					_, _ = io.WriteString(writer, "before")
					require.NoError(t, http.NewResponseController(writer).Flush())
					f.Govern(change)
					_, _ = io.WriteString(writer, "after")
				})))
				httpClient, url, err := f.client.HTTPClient(apitest.NewSigner("auditor-0"), 0)
				f.checkError(err)
				response, err := httpClient.Do(require.Value(http.NewRequestWithContext(apitest.NewContext(t), http.MethodGet, url+"/bulk", nil)))
				f.checkError(err)
				defer response.Body.Close()
				body, err := io.ReadAll(response.Body)
				require.Equal(t, "the body", string(body), "before")
				if err == nil {
					t.Error("the truncated response ends like a complete one")
				}
			})
		})
	}
}

func TestWaitingReadIsRefusedAfterItsReaderLosesAccess(t *testing.T) {
	for expected, change := range map[bulwarkv1.Reason]certificate.Change{
		bulwarkv1.Reason_REASON_REVOKED:           {Kind: certificate.ChangeRevoke, Name: "auditor-0"},
		bulwarkv1.Reason_REASON_PERMISSION_DENIED: {Kind: certificate.ChangePutPrincipal, Name: "auditor-0", Roles: []string{"visitor"}},
	} {
		t.Run(expected.String(), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				pending := apitest.Submit(t, f.client, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
				getErrors, eventCounts, start := make(chan error, 1), make(chan int, 1), f.LogSize()
				go func() { getErrors <- f.getRequest("auditor-0", pending, true) }()
				time.Sleep(time.Second)
				go func() { // the change and the approval add three entries each
					response, _ := f.connectReader("auditor-0").ListEvents(apitest.NewContext(t), &bulwarkv1.ListEventsRequest{StartIndex: start, EndIndex: start + 6})
					eventCounts <- len(response.GetCertificates())
				}()
				time.Sleep(100 * time.Millisecond)
				f.Govern(change)
				f.approveRequest(pending, "eng-0001", "eng-0002")
				require.Equal(t, "the refusal of Get", getReason(<-getErrors), expected)
				require.Equal(t, "the number of events", <-eventCounts, 0)
			})
		})
	}
}

func TestForbiddenReviewerReadsNothingOfTheRequest(t *testing.T) {
	fleet := certificate.Request{Action: "firmware.push", Resources: require.Value(certificate.NewResourceSet([]string{"rtu/north/0001", "rtu/south/0001"}))}
	for name, request := range map[string]certificate.Request{"single resource": apitest.NewFirmwarePush(), "fleet": fleet} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.Govern(newRegistration("contractor", "contractor", "engineer"), newRegistration("employee", "engineer"), certificate.Change{
					Kind:   certificate.ChangeSetPolicy,
					Policy: examplepolicy.Text + `@id("no-contractor") forbid (principal in Role::"contractor", action == Action::"approval.review", resource in Resource::"rtu/north");`,
				})
				ctx, pending := apitest.NewContext(t), apitest.Submit(t, f.client, "eng-0000", request, certificate.OutcomePending)
				for _, isPending := range []bool{true, false} {
					if !isPending {
						f.approveRequest(pending, "eng-0001", "eng-0002")
					}
					for principal, isReadable := range map[string]bool{"contractor": false, "employee": true} {
						member, index := f.connectReader(principal), pending.Certificate.Index
						listed := require.Value(member.ListPending(ctx, &bulwarkv1.ListPendingRequest{IncludesFleets: true}))
						found := require.Value(member.Search(ctx, &bulwarkv1.SearchRequest{IncludesFleets: true}))
						events := require.Value(member.ListEvents(ctx, &bulwarkv1.ListEventsRequest{StartIndex: index, EndIndex: f.LogSize()}))
						history := require.Value(member.GetHistory(ctx, &bulwarkv1.GetHistoryRequest{Indexes: []uint64{index}}))
						require.Equal(t, "ListPending by "+principal, len(listed.GetCertificates()) > 0, isReadable && isPending)
						require.Equal(t, "Search by "+principal, len(found.GetCertificates()) > 0, isReadable)
						require.Equal(t, "ListEvents by "+principal, len(events.GetCertificates()) > 0, isReadable)
						require.Equal(t, "GetHistory by "+principal, history.GetProgress()[0].GetIsReadable(), isReadable)
						require.Equal(t, "Get by "+principal, f.getRequest(principal, pending, false) == nil, isReadable)
					}
				}
			})
		})
	}
}

func TestRevokerReadsApprovalUntilItExpires(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Govern(newRegistration("regional", "regional"), certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: `
			@id("start") permit (principal in Role::"engineer", action == Action::"pump.start", resource);
			@id("revoke") permit (principal in Role::"regional", action == Action::"approval.revoke", resource in Resource::"pump/north");`})
		approveFleet := func(names ...string) *client.Result {
			request := certificate.Request{Action: "pump.start", Resources: require.Value(certificate.NewResourceSet(names))}
			return apitest.Submit(t, f.client, "eng-0000", request, certificate.OutcomeApproved)
		}
		const denied = bulwarkv1.Reason_REASON_PERMISSION_DENIED
		f.checkError(f.getRequest("regional", approveFleet("pump/east/0001", "pump/north/0001"), false))
		require.Equal(t, "the refusal for another region", getReason(f.getRequest("regional", approveFleet("pump/east/0001", "pump/east/0002"), false)), denied)

		single := apitest.Submit(t, f.client, "eng-0000", certificate.Request{Action: "pump.start", Resource: "pump/north/0002"}, certificate.OutcomeApproved)
		apitest.Submit(t, f.client, "regional", *require.Value(certificate.NewApprovalRequest(certificate.RequestRevoke, single.Certificate)), certificate.OutcomeAccepted)
		f.checkError(f.getRequest("regional", single, false))
		time.Sleep(time.Until(single.Entry.ExpiresAt().Time()) + 2*time.Second)
		require.Equal(t, "the refusal after the expiry", getReason(f.getRequest("regional", single, false)), denied)
	})
}

func TestSearchReturnsEveryEntryThatProveReturns(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Govern(newRegistration("regional", "regional"), newRegistration("employee", "engineer"), certificate.Change{
			Kind:   certificate.ChangeSetPolicy,
			Policy: examplepolicy.Text + `@id("regional") permit (principal in Role::"regional", action == Action::"approval.revoke", resource in Resource::"pump/north");`,
		})
		firstIndex := f.LogSize()
		f.approveRequest(apitest.Submit(t, f.client, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending), "eng-0001", "eng-0002")
		fleet := require.Value(certificate.NewResourceSet([]string{"pump/east/0001", "pump/north/0001"}))
		var last *client.Result
		for _, request := range []certificate.Request{{Resources: fleet}, {Resource: "pump/east/0002"}, {Resource: "pump/north/0002"}} {
			request.Action = "pump.start"
			last = apitest.Submit(t, f.client, "eng-0000", request, certificate.OutcomeApproved)
		}
		checkSearch := func(principal string, expectedCount int) {
			t.Helper()
			var expected, found []uint64
			ctx, member := apitest.NewContext(t), f.connectReader(principal)
			for index := f.LogSize() - 1; index >= firstIndex; index-- {
				if _, err := member.Prove(ctx, &bulwarkv1.ProveRequest{Index: index}); err == nil {
					expected = append(expected, index)
				}
			}
			for _, encoded := range require.Value(member.Search(ctx, &bulwarkv1.SearchRequest{IncludesFleets: true})).GetCertificates() {
				found = append(found, require.Value(certificate.ParseCertificate(encoded)).Index)
			}
			if !slices.Equal(found, expected) || len(expected) != expectedCount {
				t.Errorf("%s: Search returns %v and Prove %v, expected the same %d indexes", principal, found, expected, expectedCount)
			}
		}
		checkSearch("regional", 2)
		checkSearch("employee", 2)
		checkSearch("device-0", 1)
		time.Sleep(time.Until(last.Entry.ExpiresAt().Time()) + 2*time.Second)
		checkSearch("regional", 0)
	})
}
