package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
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

// historyLiar answers every GetHistory with one response.
type historyLiar struct {
	bulwarkv1connect.UnimplementedCouncilServiceHandler
	response *bulwarkv1.GetHistoryResponse
}

func (l historyLiar) GetHistory(context.Context, *bulwarkv1.GetHistoryRequest) (*bulwarkv1.GetHistoryResponse, error) {
	return l.response, nil
}

func TestLiarsCannotHideOrInventHistory(t *testing.T) {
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
			mux.Handle(bulwarkv1connect.NewCouncilServiceHandler(historyLiar{response: lie}))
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
		requireResult(t, certificate.OutcomeAccepted)(c.Redeem(apitest.NewContext(t), device, results[0].Certificate, certificate.RequestID{}))
		requireResult(t, certificate.OutcomeAccepted)(c.Revoke(apitest.NewContext(t), engineer, results[1].Certificate, ""))
		getTime := func(i int) time.Time { return results[i].Entry.Time.Time() }
		for _, test := range []struct {
			filter   client.SearchFilter
			expected []int
		}{
			{client.SearchFilter{Terms: []string{"ZU\u0308RICH", "FLOODGATE-OPEN", `"percent":37`}}, []int{0}},
			{client.SearchFilter{Terms: []string{"οδος"}}, []int{1}},
			{client.SearchFilter{Terms: []string{"unused"}}, nil},
			{client.SearchFilter{Terms: []string{"unused", "drill"}, IncludesCandidates: true}, []int{2}},
			{client.SearchFilter{Terms: []string{"revoked", "floodgate"}, IncludesCandidates: true}, []int{1}},
			{client.SearchFilter{Terms: []string{"redeemed", "floodgate"}, IncludesCandidates: true}, []int{0}},
			{client.SearchFilter{Terms: []string{"expired"}, IncludesCandidates: true}, nil},
			{client.SearchFilter{Terms: []string{"floodgate"}, Since: getTime(1)}, []int{2, 1}},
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

func TestHistoryIsUnsupportedOnlyIfEnoughMembersLackIt(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		approval := requestApproval(t, c)
		council.Members[0].SetFault(apitest.Fault{Handler: http.NotFoundHandler()})
		checkHistory(t, c, engineer, approval, "eng-0000 action: approved unused")
		for _, member := range council.Members {
			member.SetFault(apitest.Fault{Handler: http.NotFoundHandler()})
		}
		if _, err := c.GetHistory(apitest.NewContext(t), engineer, approval); !errors.Is(err, errors.ErrUnsupported) {
			t.Errorf("got %v, expected errors.ErrUnsupported", err)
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
		for _, expectedErr := range []error{nil, errors.ErrUnsupported} {
			result, _, err := council.Connect(client.Options{Site: apitest.HomeSite}).GetWithHistory(ctx, engineer, "eng-0000", pending.ID)
			if !errors.Is(err, expectedErr) || result == nil || result.IsPending() {
				t.Errorf("got %+v and %v, expected the denial and %v", result, err, expectedErr)
			}
			for _, member := range council.Members[1:] {
				member.SetFault(apitest.Fault{Handler: http.NotFoundHandler(), HandlerPath: bulwarkv1connect.CouncilServiceGetHistoryProcedure})
			}
		}
	})
}
