package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// checkHistory compares the history of known, as signer reads it, with expected.
func checkHistory(t *testing.T, c *client.Client, signer client.Signer, known *client.Result, expected string) {
	t.Helper()
	history, err := c.GetHistory(apitest.NewContext(t), signer, known)
	require.NoError(t, err)
	var parts []string
	for _, result := range history.Entries {
		parts = append(parts, fmt.Sprint(result.Entry.Request.Principal, " ", result.Entry.Request.Kind))
	}
	actual := fmt.Sprintf("%s: %s %s%s", strings.Join(parts, ", "), history.Current.Entry.Decision.Outcome, history.Use, certificate.FormatRequirements(history.Remaining))
	if history.AwaitsSigner {
		actual += ", awaits the signer"
	}
	if actual != expected {
		t.Errorf("the history is %q, expected %q", actual, expected)
	}
}

func TestHistoryFollowsReviewsDecisionAndUse(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, ctx, accepted := council.Connect(client.Options{}), apitest.NewContext(t), requireResult(t, certificate.OutcomeAccepted)
		pending := apitest.Submit(t, c, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
		checkHistory(t, c, reviewer, pending, "eng-0000 action: pending 2 engineer, awaits the signer")
		requireResult(t, certificate.OutcomeDenied)(c.Review(ctx, engineer, pending.Entry.Request, true, "my own"))
		accepted(c.Review(ctx, reviewer, pending.Entry.Request, true, ""))
		checkHistory(t, c, reviewer, pending, "eng-0000 action, eng-0001 review: pending 1 engineer")
		accepted(c.Review(ctx, apitest.NewSigner("eng-0002"), pending.Entry.Request, true, ""))
		const reviewed = "eng-0000 action, eng-0001 review, eng-0002 review, eng-0000 action"
		checkHistory(t, c, engineer, pending, reviewed+": approved unused")

		approval := requireResult(t, certificate.OutcomeApproved)(c.Get(ctx, engineer, "eng-0000", pending.ID))
		revoked, unused := requestApproval(t, c), requestApproval(t, c)
		accepted(c.Redeem(ctx, device, approval.Certificate, certificate.RequestID{}))
		requireResult(t, certificate.OutcomeDenied)(c.Revoke(ctx, engineer, approval.Certificate, ""))
		accepted(c.Revoke(ctx, engineer, revoked.Certificate, ""))
		if _, err := c.GetHistory(ctx, apitest.NewSigner("admin-0"), approval); err == nil {
			t.Error("a principal that takes no part read the history")
		}

		// The state forgets a use when the approval expires.
		time.Sleep(max(time.Until(approval.Entry.ExpiresAt().Time()), time.Until(unused.Entry.ExpiresAt().Time())) + time.Minute)
		checkHistory(t, c, auditor, approval, reviewed+", device-0 redeem: approved redeemed")
		checkHistory(t, c, auditor, revoked, "eng-0000 action, eng-0000 revoke: approved revoked")
		checkHistory(t, c, auditor, unused, "eng-0000 action: approved expired")
	})
}

// byzantineHistoryServer answers every GetHistory with one response.
type byzantineHistoryServer struct {
	bulwarkv1connect.UnimplementedCouncilServiceHandler
	response *bulwarkv1.GetHistoryResponse
}

func (l byzantineHistoryServer) GetHistory(context.Context, *bulwarkv1.GetHistoryRequest) (*bulwarkv1.GetHistoryResponse, error) {
	return l.response, nil
}

func TestByzantineMembersCannotHideOrInventHistory(t *testing.T) {
	apitest.Run(t, 7, func(t *testing.T, council *apitest.Council) {
		c, ctx, accepted := council.Connect(client.Options{}), apitest.NewContext(t), requireResult(t, certificate.OutcomeAccepted)
		used, unused := requestApproval(t, c), requestApproval(t, c)
		pending := apitest.Submit(t, c, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
		accepted(c.Review(ctx, reviewer, pending.Entry.Request, true, ""))
		redemption := accepted(c.Redeem(ctx, device, used.Certificate, certificate.RequestID{}))
		deniedRevocation := requireResult(t, certificate.OutcomeDenied)(c.Revoke(ctx, apitest.NewSigner("admin-0"), unused.Certificate, ""))
		readable := []*bulwarkv1.Progress{{IsReadable: true}}
		for _, lie := range []*bulwarkv1.GetHistoryResponse{
			{},
			{Progress: readable},
			{Progress: []*bulwarkv1.Progress{{}}},
			{Progress: []*bulwarkv1.Progress{{IsReadable: true, IsExpired: true, AwaitsReader: true}}},
			{Progress: []*bulwarkv1.Progress{{IsReadable: true, Remaining: []*bulwarkv1.Requirement{{Role: "engineer", Count: 1}}}}},
			{Progress: readable, Certificates: [][]byte{redemption.Certificate.Encode()}, NextIndex: 1},
			{Progress: readable, Certificates: [][]byte{deniedRevocation.Certificate.Encode()}},
		} {
			mux := http.NewServeMux()
			mux.Handle(bulwarkv1connect.NewCouncilServiceHandler(byzantineHistoryServer{response: lie}))
			// These f members are at the client's site, and are asked first.
			council.Members[0].SetFault(apitest.Fault{Handler: mux})
			council.Members[5].SetFault(apitest.Fault{Handler: mux})
			connect := func() *client.Client { return council.Connect(client.Options{Site: apitest.HomeSite}) }
			checkHistory(t, connect(), engineer, used, "eng-0000 action, device-0 redeem: approved redeemed")
			checkHistory(t, connect(), engineer, unused, "eng-0000 action: approved unused")
			checkHistory(t, connect(), engineer, pending, "eng-0000 action, eng-0001 review: pending 1 engineer")
		}
	})
}

func TestHaltedCouncilGivesOnlyFinalHistories(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		approval, denial := requestApproval(t, c), apitest.Submit(t, c, "eng-0000", apitest.NewOpening(120), certificate.OutcomeDenied)
		council.IsHalted.Store(true)
		time.Sleep(5 * time.Second)
		checkHistory(t, c, engineer, denial, "eng-0000 action: denied ")
		if history, err := c.GetHistory(apitest.NewContext(t), engineer, approval); err == nil {
			t.Errorf("members that may be cut off called an approval %s", history.Use)
		}
	})
}

func TestHistoriesSpanBatchesAndPages(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, ctx := council.Connect(client.Options{}), apitest.NewContext(t)
		var known []*client.Result
		for range 70 {
			pending := apitest.Submit(t, c, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
			requireResult(t, certificate.OutcomeAccepted)(c.Cancel(ctx, engineer, pending.Entry.Request, ""))
			known = append(known, pending)
		}
		histories := require.Value(c.GetHistories(ctx, engineer, known))
		if !slices.EqualFunc(histories, known, func(history *client.History, pending *client.Result) bool {
			return len(history.Entries) == 3 && history.Current.ID == pending.ID && history.IsFinal()
		}) {
			t.Error("a history lacks its cancellation or its decision")
		}
	})
}

func TestSearchIgnoresCaseAndTakesTimeRange(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		var results []*client.Result
		for _, justification := range []string{"Hochwasser in Zürich", "ΟΔΟΣ", "drill"} {
			request := apitest.NewOpening(37)
			request.Justification = justification
			results = append(results, apitest.Submit(t, c, "eng-0000", request, certificate.OutcomeApproved))
		}
		results = append(results, requireResult(t, certificate.OutcomeAccepted)(c.Redeem(apitest.NewContext(t), device, results[0].Certificate, certificate.RequestID{})))
		results = append(results, requireResult(t, certificate.OutcomeAccepted)(c.Revoke(apitest.NewContext(t), engineer, results[1].Certificate, "")))
		getTime := func(i int) time.Time { return results[i].Entry.Time.Time() }
		for _, test := range []struct {
			filter   client.SearchFilter
			expected []int
		}{
			{client.SearchFilter{Terms: []string{"ZU\u0308RICH", "FLOODGATE-OPEN", `"percent":37`}}, []int{0}},
			{client.SearchFilter{Terms: []string{"οδος"}}, []int{1}},
			{client.SearchFilter{Terms: []string{"unused"}}, nil},
			{client.SearchFilter{Terms: []string{"unused", "drill"}, IncludesCandidates: true}, []int{2}},
			{client.SearchFilter{Terms: []string{"revoked", "floodgate"}, IncludesCandidates: true}, []int{4, 1}},
			{client.SearchFilter{Terms: []string{"redeemed", "floodgate"}, IncludesCandidates: true}, []int{3, 0}},
			{client.SearchFilter{Terms: []string{"expired"}, IncludesCandidates: true}, nil},
			{client.SearchFilter{Terms: []string{"floodgate"}, Since: getTime(1)}, []int{4, 3, 2, 1}},
			{client.SearchFilter{Since: getTime(1), Until: getTime(2)}, []int{1}},
			{client.SearchFilter{Since: getTime(2), Until: getTime(1)}, nil},
			{client.SearchFilter{Until: time.Unix(0, 0)}, nil},
		} {
			page := require.Value(c.SearchWithFilter(apitest.NewContext(t), auditor, test.filter, 0))
			if page.NextIndex != 0 || !slices.EqualFunc(page.Results, test.expected, func(result *client.Result, i int) bool { return result.ID == results[i].ID }) {
				t.Errorf("%+v found %d entries with the next index %d, expected the requests %v", test.filter, len(page.Results), page.NextIndex, test.expected)
			}
		}
	})
}

func requestFleet(t *testing.T, c *client.Client, names ...string) *client.Result {
	t.Helper()
	return apitest.Submit(t, c, "eng-0000", certificate.Request{Action: "pump.start", Resources: require.Value(certificate.NewResourceSet(names))}, certificate.OutcomeApproved)
}

func TestByzantineMembersCannotChangeTheUseOfAFleet(t *testing.T) {
	apitest.Run(t, 7, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		fleet := requestFleet(t, c, "pump/1", "pump/2", "pump/3")
		requireResult(t, certificate.OutcomeAccepted)(c.RedeemResource(apitest.NewContext(t), device, fleet.Certificate, "pump/2", certificate.RequestID{}))
		for _, states := range [][]byte{nil, {0, 0, 0}, {1, 1, 1}, {0, 2, 0}, {0, 1, 0, 0}} {
			mux := http.NewServeMux()
			mux.Handle(bulwarkv1connect.NewCouncilServiceHandler(byzantineHistoryServer{response: &bulwarkv1.GetHistoryResponse{Progress: []*bulwarkv1.Progress{{IsReadable: true, ResourceStates: states}}}}))
			for _, id := range []int{0, 5} {
				council.Members[id].SetFault(apitest.Fault{Handler: mux, HandlerPath: bulwarkv1connect.CouncilServiceGetHistoryProcedure})
			}
			history := require.Value(council.Connect(client.Options{Site: apitest.HomeSite}).GetHistory(apitest.NewContext(t), engineer, fleet))
			if history.Use != client.UsePartlyRedeemed || !slices.Equal(history.Fleet.Unused, []string{"pump/1", "pump/3"}) || history.Fleet.RedeemedCount != 1 || history.IsFinal() {
				t.Errorf("with the false states %v the use is %s and %+v, expected only pump/2 as redeemed", states, history.Use, history.Fleet)
			}
		}
	})
}

func TestFleetHistoryAnswersWhileResourcesAreRedeemed(t *testing.T) {
	apitest.Run(t, 7, func(t *testing.T, council *apitest.Council) {
		var names []string
		for i := range 400 {
			names = append(names, fmt.Sprintf("pump/%03d", i))
		}
		c, ctx := council.Connect(client.Options{}), apitest.NewContext(t)
		fleet := requestFleet(t, c, names...)
		// The handshakes of a new client end at different times, so each member answers at another log size.
		for i, member := range council.Members[1:] {
			member.SetFault(apitest.Fault{ResponseDelay: time.Duration(i+1) * 10 * time.Millisecond})
		}
		var redeemedCount atomic.Int64
		var group sync.WaitGroup
		defer group.Wait()
		group.Go(func() {
			deviceClient := council.Connect(client.Options{Members: []certificate.MemberID{0}})
			for _, name := range names {
				if _, err := deviceClient.RedeemResource(ctx, device, fleet.Certificate, name, certificate.RequestID{}); err != nil {
					t.Error(err)
					return
				}
				redeemedCount.Add(1)
			}
		})
		require.WaitUntil(t, time.Minute, "a resource is redeemed", func() bool { return redeemedCount.Load() > 0 })
		earlierCount := int(redeemedCount.Load())
		history := require.Value(council.Connect(client.Options{}).GetHistory(ctx, engineer, fleet))
		if count := history.Fleet.RedeemedCount; count < earlierCount || count == len(names) || !slices.Equal(history.Fleet.Redeemed, names[:count]) {
			t.Errorf("%d resources are reported as redeemed, expected the first %d to %d", count, earlierCount, len(names)-1)
		}
	})
}

func TestHistoryNamesWhatBlocksARequest(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, ctx := council.Connect(client.Options{}), apitest.NewContext(t)
		propose := func(expected certificate.Outcome, change certificate.Change) *client.Result {
			return apitest.Submit(t, c, "admin-0", *require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{change}, ""))[0], expected)
		}
		checkReason := func(expected certificate.Reason, known ...*client.Result) {
			t.Helper()
			for i, history := range require.Value(c.GetHistories(ctx, auditor, known)) {
				if history.BlockingReason != expected {
					t.Errorf("request %d is blocked by %q, expected %q", i, history.BlockingReason, expected)
				}
			}
		}
		reviewed := apitest.Submit(t, c, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
		for _, name := range []string{"eng-0001", "eng-0002"} {
			require.Value(c.Review(ctx, apitest.NewSigner(name), reviewed.Entry.Request, true, ""))
		}
		approval, fleet, used := requestApproval(t, c), requestFleet(t, c, "pump/1", "pump/2"), requestApproval(t, c)
		require.Value(c.Redeem(ctx, device, used.Certificate, certificate.RequestID{}))
		pending := apitest.Submit(t, c, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
		proposal := propose(certificate.OutcomePending, certificate.Change{Kind: certificate.ChangePutResource, Name: "valve/1"})
		checkReason(0, reviewed, approval, fleet, used, pending, proposal)

		council.Govern(certificate.Change{Kind: certificate.ChangePutResource, Name: "valve/1"})
		checkReason(certificate.ReasonStaleProposal, proposal)
		propose(certificate.OutcomeAccepted, certificate.Change{Kind: certificate.ChangeSuspend, Name: "eng-0001"})
		checkReason(certificate.ReasonRequesterInactive, reviewed)
		checkReason(0, approval, fleet, pending)
		propose(certificate.OutcomeAccepted, certificate.Change{Kind: certificate.ChangeSuspend, Name: "eng-0000"})
		checkReason(certificate.ReasonRequesterInactive, approval, fleet)
		checkReason(certificate.ReasonPrincipalInactive, pending)
		checkReason(0, used)
	})
}

func TestSearchFindsCitationsByAResourceThatTheReaderMayRead(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, ctx := council.Connect(client.Options{}), apitest.NewContext(t)
		pending := apitest.Submit(t, c, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
		requireResult(t, certificate.OutcomeDenied)(c.Review(ctx, device, pending.Entry.Request, true, ""))
		for _, test := range []struct {
			signer        client.Signer
			term          string
			expectedCount int
		}{{auditor, "rtu/north/0001", 2}, {device, "review", 1}, {device, "rtu/north/0001", 0}} {
			if page := require.Value(c.Search(ctx, test.signer, []string{test.term}, 0)); len(page.Results) != test.expectedCount {
				t.Errorf("%s finds %d entries for %q, expected %d", test.signer.Principal(), len(page.Results), test.term, test.expectedCount)
			}
		}
	})
}

// staleMember answers every Get with one certificate.
type staleMember struct {
	bulwarkv1connect.UnimplementedCouncilServiceHandler
	encoded []byte
}

func (m staleMember) Get(context.Context, *bulwarkv1.GetRequest) (*bulwarkv1.GetResponse, error) {
	return &bulwarkv1.GetResponse{Certificate: m.encoded}, nil
}

func TestOneMemberCannotKeepADecidedRequestPending(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, ctx := council.Connect(client.Options{}), apitest.NewContext(t)
		pending := apitest.Submit(t, c, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
		requireResult(t, certificate.OutcomeAccepted)(c.Cancel(ctx, engineer, pending.Entry.Request, ""))
		mux := http.NewServeMux()
		mux.Handle(bulwarkv1connect.NewCouncilServiceHandler(staleMember{encoded: pending.Certificate.Encode()}))
		council.Members[0].SetFault(apitest.Fault{Handler: mux})
		for _, expectedErr := range []error{nil, client.ErrRefused} {
			result, _, err := council.Connect(client.Options{Site: apitest.HomeSite}).GetWithHistory(ctx, engineer, "eng-0000", pending.ID)
			if !errors.Is(err, expectedErr) || result == nil || result.IsPending() {
				t.Errorf("got %+v and %v, expected the denial and %v", result, err, expectedErr)
			}
			_, refuser := bulwarkv1connect.NewCouncilServiceHandler(byzantineHistoryServer{response: &bulwarkv1.GetHistoryResponse{Progress: []*bulwarkv1.Progress{{}}}})
			for _, member := range council.Members[1:] {
				member.SetFault(apitest.Fault{Handler: refuser, HandlerPath: bulwarkv1connect.CouncilServiceGetHistoryProcedure})
			}
		}
	})
}

func TestMemberWithoutTheAPIHidesNoHistory(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		approval := requestApproval(t, c)
		council.Members[0].SetFault(apitest.Fault{Handler: http.NotFoundHandler()})
		checkHistory(t, c, engineer, approval, "eng-0000 action: approved unused")
	})
}
