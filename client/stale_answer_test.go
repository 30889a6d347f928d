package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	examplepolicy "github.com/bulwark-council/bulwark/examples/policy"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// setStaleResponse is setStaleAnswer for a constant answer. The test fails unless both stale members have given it.
func setStaleResponse[Request, Response any](t *testing.T, council *apitest.Council, path string, response *Response, err error) {
	var staleCount atomic.Int32
	setStaleAnswer(council, path, func(*Request) (*Response, error) {
		staleCount.Add(1)
		return response, err
	})
	t.Cleanup(func() {
		if count := staleCount.Load(); count < 2 {
			t.Errorf("%s gave %d stale answers, expected at least 2", path, count)
		}
	})
	// The lagging member catches up, and the Byzantine one does not.
	time.AfterFunc(time.Second, func() { council.Members[1].SetFault(apitest.Fault{}) })
}

func TestStaleMembersCannotHideAGovernanceChange(t *testing.T) {
	auditor := apitest.NewSigner("auditor-0")
	for name, test := range map[string]func(context.Context, *testing.T, *apitest.Council, *client.Client){
		"policy": func(ctx context.Context, t *testing.T, council *apitest.Council, c *client.Client) {
			setStaleResponse[bulwarkv1.GetPolicyRequest](t, council, bulwarkv1connect.CouncilServiceGetPolicyProcedure, &bulwarkv1.GetPolicyResponse{Text: "// earlier"}, nil)
			require.Equal(t, "whether the policy is current", require.Value(c.GetPolicy(ctx, auditor)) == examplepolicy.Text, true)
		},
		"principals": func(ctx context.Context, t *testing.T, council *apitest.Council, c *client.Client) {
			setStaleResponse[bulwarkv1.ListPrincipalsRequest](t, council, bulwarkv1connect.CouncilServiceListPrincipalsProcedure, &bulwarkv1.ListPrincipalsResponse{}, nil)
			_, err := c.GetPrincipal(ctx, auditor, engineer.Principal())
			require.NoError(t, err)
		},
		"roles": func(ctx context.Context, t *testing.T, council *apitest.Council, c *client.Client) {
			setStaleResponse[bulwarkv1.GetIdentityRequest](t, council, bulwarkv1connect.CouncilServiceGetIdentityProcedure, &bulwarkv1.GetIdentityResponse{Principal: "auditor-0"}, nil)
			require.Equal(t, "the count of roles", len(require.Value(c.GetIdentity(ctx, auditor)).Roles), 1)
		},
		"dry run": func(ctx context.Context, t *testing.T, council *apitest.Council, c *client.Client) {
			denial := apitest.Submit(t, c, engineer.Principal(), apitest.NewOpening(120), certificate.OutcomeDenied)
			setStaleResponse[bulwarkv1.DryRunRequest](t, council, bulwarkv1connect.CouncilServiceDryRunProcedure, &bulwarkv1.DryRunResponse{Entry: denial.Certificate.Entry}, nil)
			require.Equal(t, "the outcome", require.Value(c.DryRun(ctx, engineer, apitest.NewOpening(20))).Decision.Outcome, certificate.OutcomeApproved)
		},
		"access to a history": func(ctx context.Context, t *testing.T, council *apitest.Council, c *client.Client) {
			denial := apitest.Submit(t, c, engineer.Principal(), apitest.NewOpening(120), certificate.OutcomeDenied)
			unreadable := &bulwarkv1.GetHistoryResponse{Progress: []*bulwarkv1.Progress{{}}}
			setStaleResponse[bulwarkv1.GetHistoryRequest](t, council, bulwarkv1connect.CouncilServiceGetHistoryProcedure, unreadable, nil)
			_, err := c.GetHistory(ctx, auditor, denial)
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
				test(apitest.NewContext(t), t, council, council.Connect(client.Options{}))
			})
		})
	}
}

func TestStaleMembersCannotRefuseAReader(t *testing.T) {
	for _, reason := range []bulwarkv1.Reason{bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL, bulwarkv1.Reason_REASON_REVOKED, bulwarkv1.Reason_REASON_PERMISSION_DENIED} {
		t.Run(reason.Label(), func(t *testing.T) {
			apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
				c := council.Connect(client.Options{})
				approval := requestApproval(t, c)
				setStaleResponse[bulwarkv1.GetRequest, bulwarkv1.GetResponse](t, council, bulwarkv1connect.CouncilServiceGetProcedure, nil, bulwarkv1.NewRefusal(reason, "stale").AsError())
				requireResult(t, certificate.OutcomeApproved)(c.Get(apitest.NewContext(t), engineer, engineer.Principal(), approval.ID))
			})
		})
	}
}

// The retry comes at once, and from a client whose clock is slow, so no time shows that the entry is an earlier call's.
func TestOneMemberCannotAnswerRetryWithRecentPendingEntry(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		pending := apitest.Submit(t, c, engineer.Principal(), apitest.NewFirmwarePush(), certificate.OutcomePending)
		requireResult(t, certificate.OutcomeAccepted)(c.Cancel(t.Context(), engineer, pending.Entry.Request, ""))
		staleCount := replayEntryAtHome(council, pending.Certificate)
		slow, offset := connectWithClockOffset(council)
		offset.Store(int64(-time.Second))
		requireResult(t, certificate.OutcomeDenied)(slow.SubmitSigned(apitest.NewContext(t), pending.Entry.Request))
		require.Equal(t, "the count of stale answers", staleCount.Load(), 1)
	})
}

func TestPendingAnswerToANewIDNeedsOneMember(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{Site: apitest.HomeSite})
		apitest.Submit(t, c, engineer.Principal(), apitest.NewFirmwarePush(), certificate.OutcomePending)
		requireResult(t, certificate.OutcomePending)(c.SubmitNew(apitest.NewContext(t), require.Value(c.Sign(engineer, apitest.NewFirmwarePush()))))
		require.Equal(t, "the count of submissions", council.CountSubmissions(), 2)
	})
}

func TestPendingAnswerToAGivenIDOutlastsTenSilentMembers(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{Site: apitest.HomeSite})
		for _, member := range council.Members[1:11] {
			member.SetFault(apitest.Fault{ResponseDelay: time.Minute})
		}
		startedAt := time.Now()
		requireResult(t, certificate.OutcomePending)(c.SubmitSigned(apitest.NewContext(t), require.Value(c.Sign(engineer, apitest.NewFirmwarePush()))))
		if elapsed := time.Since(startedAt); elapsed > 1200*time.Millisecond {
			t.Errorf("the answer took %s, expected at most 1.2s", elapsed)
		}
	})
}

// A member that resumes from a long suspension of its host takes a new ID for one in the future. The Byzantine
// member gives the same refusal and orders the request, so a second signature would get a second approval.
func TestStaleMembersCannotMakeSubmitSignTwice(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		var firstID atomic.Pointer[certificate.RequestID]
		var refusalCount atomic.Int32
		setAllFaults(council, apitest.Fault{ResponseDelay: 50 * time.Millisecond})
		for _, member := range council.Members[:2] {
			member.SetFault(newStreamFault(func(submission *bulwarkv1.Submission) *bulwarkv1.SubmitStreamResponse {
				input, reason := require.Value(state.NewRequestInput(submission.GetRequest())), bulwarkv1.Reason_REASON_NOT_READY
				if firstID.CompareAndSwap(nil, &input.Request().ID) {
					require.NoError(t, council.Enqueue(input))
				}
				if *firstID.Load() == input.Request().ID {
					reason = bulwarkv1.Reason_REASON_EXPIRED
					refusalCount.Add(1)
				}
				return &bulwarkv1.SubmitStreamResponse{Refusals: []*bulwarkv1.TaggedRefusal{{Tag: submission.GetTag(), Refusal: &bulwarkv1.Refusal{Reason: reason}}}}
			}))
		}
		result := requestApproval(t, council.Connect(client.Options{Site: apitest.HomeSite}))
		require.Equal(t, "the approved ID", result.ID, *firstID.Load())
		require.Equal(t, "the count of refusals", refusalCount.Load(), 2)
	})
}

// Neither stale member has an entry after staleLogSize, and the page of a current one ends before it reaches that far.
func TestStaleMembersCannotHideAnEntryFromSearch(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		const entryCount = 70 // more than a page
		c, staleLogSize := council.Connect(client.Options{}), council.LogSize()
		for range entryCount {
			requestApproval(t, c)
		}
		var staleCount atomic.Int32
		setStaleAnswer(council, bulwarkv1connect.CouncilServiceSearchProcedure, func(request *bulwarkv1.SearchRequest) (*bulwarkv1.SearchResponse, error) {
			if staleCount.Add(1); request.GetMinLogSize() > staleLogSize {
				return nil, bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY, "the member has no such entry yet").AsError()
			}
			return &bulwarkv1.SearchResponse{}, nil
		})
		first := require.Value(c.Search(apitest.NewContext(t), engineer, nil, 0))
		second := require.Value(c.Search(apitest.NewContext(t), engineer, nil, first.NextIndex))
		require.Equal(t, "the count of results", len(first.Results)+len(second.Results), entryCount)
		require.Equal(t, "whether both stale members answered", staleCount.Load() >= 2, true)
	})
}

func TestKeyOwnerAndAcceptedScreeningNeedNoQuorum(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, device := council.Connect(client.Options{}), apitest.NewSigner("device-0")
		redemption := require.Value(certificate.NewUseRequest(certificate.RequestRedeem, requestApproval(t, c).Certificate, ""))
		council.Members[2].Stop()
		council.Members[3].Stop()
		require.Equal(t, "the owner", require.Value(c.GetKeyOwner(apitest.NewContext(t), device)), "device-0")
		require.Equal(t, "the outcome", require.Value(c.ScreenRedemption(apitest.NewContext(t), device, *redemption)).Decision.Outcome, certificate.OutcomeAccepted)
		if _, err := c.ScreenRedemption(apitest.NewContext(t), apitest.NewSigner("auditor-0"), *redemption); !errors.Is(err, client.ErrUnknownOutcome) {
			t.Errorf("got %v for a denial from f + 1 members, expected an unknown outcome", err)
		}
	})
}
