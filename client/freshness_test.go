package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// setStaleAnswer makes the nearest f + 1 of four members answer path with answer, as a Byzantine
// member and a lagging one can. The other two are slower, and have signed every certificate.
func setStaleAnswer[Request, Response any](council *apitest.Council, path string, answer func(*Request) (*Response, error)) {
	setAllFaults(council, apitest.Fault{ResponseDelay: 50 * time.Millisecond})
	handler := connect.NewUnaryHandlerSimple(path, func(_ context.Context, request *Request) (*Response, error) { return answer(request) })
	for _, member := range council.Members[:2] {
		member.SetFault(apitest.Fault{HandlerPath: path, Handler: handler})
	}
}

func TestStaleMembersCannotHideADecisionFromGet(t *testing.T) {
	for _, staleOutcome := range []string{"not found", "pending"} {
		t.Run(staleOutcome, func(t *testing.T) {
			apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
				c, staleCount := council.Connect(client.Options{}), make(chan struct{}, 100)
				pending := apitest.Submit(t, c, engineer.Principal(), apitest.NewFirmwarePush(), certificate.OutcomePending)
				requireResult(t, certificate.OutcomeAccepted)(c.Cancel(t.Context(), engineer, pending.Entry.Request, ""))
				setStaleAnswer(council, bulwarkv1connect.CouncilServiceGetProcedure, func(*bulwarkv1.GetRequest) (*bulwarkv1.GetResponse, error) {
					staleCount <- struct{}{}
					if staleOutcome == "pending" {
						return &bulwarkv1.GetResponse{Certificate: pending.Certificate.Encode()}, nil
					}
					return nil, bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_FOUND, "the log has no such entry").AsError()
				})
				requireResult(t, certificate.OutcomeDenied)(c.Get(apitest.NewContext(t), engineer, engineer.Principal(), pending.ID))
				require.Equal(t, "the count of stale answers", len(staleCount), 2)
			})
		})
	}
}

func TestStaleMembersCannotHideARequestFromListPending(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		apitest.Submit(t, c, engineer.Principal(), apitest.NewFirmwarePush(), certificate.OutcomePending)
		setStaleAnswer(council, bulwarkv1connect.CouncilServiceListPendingProcedure, func(*bulwarkv1.ListPendingRequest) (*bulwarkv1.ListPendingResponse, error) {
			return &bulwarkv1.ListPendingResponse{}, nil
		})
		require.Equal(t, "the count of pending requests", len(require.Value(c.ListPending(apitest.NewContext(t), engineer))), 1)
	})
}

func TestStaleMembersCannotHideARedemption(t *testing.T) {
	fleet := certificate.Request{Action: "pump.start", Resources: require.Value(certificate.NewResourceSet([]string{"pump/1", "pump/2"}))}
	for expected, request := range map[client.Use]certificate.Request{client.UseRedeemed: {Action: "pump.start", Resource: "pump/1"}, client.UsePartlyRedeemed: fleet} {
		t.Run(string(expected), func(t *testing.T) {
			apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
				c := council.Connect(client.Options{})
				approval := apitest.Submit(t, c, engineer.Principal(), request, certificate.OutcomeApproved)
				staleLogSize := council.LogSize()
				apitest.Submit(t, c, "device-0", *require.Value(certificate.NewUseRequest(certificate.RequestRedeem, approval.Certificate, "pump/1")), certificate.OutcomeAccepted)
				setStaleAnswer(council, bulwarkv1connect.CouncilServiceGetHistoryProcedure, func(query *bulwarkv1.GetHistoryRequest) (*bulwarkv1.GetHistoryResponse, error) {
					if query.GetFleetEndIndex() > staleLogSize {
						return nil, bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY, "the member has no such entry yet").AsError()
					}
					return &bulwarkv1.GetHistoryResponse{Progress: []*bulwarkv1.Progress{{IsReadable: true, ResourceStates: make([]byte, request.Resources.Len())}}}, nil
				})
				require.Equal(t, "the use", require.Value(c.GetHistory(apitest.NewContext(t), engineer, approval)).Use, expected)
			})
		})
	}
}

func TestOnlyAFinalAnswerNeedsNoQuorum(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		unused := apitest.Submit(t, c, engineer.Principal(), apitest.NewOpening(20), certificate.OutcomeApproved)
		revoked := apitest.Submit(t, c, engineer.Principal(), apitest.NewOpening(20), certificate.OutcomeApproved)
		requireResult(t, certificate.OutcomeAccepted)(c.Revoke(t.Context(), engineer, revoked.Certificate, ""))
		council.Members[2].Stop()
		council.Members[3].Stop()
		require.Equal(t, "the use", require.Value(c.GetHistory(apitest.NewContext(t), engineer, revoked)).Use, client.UseRevoked)
		if _, err := c.GetHistory(apitest.NewContext(t), engineer, unused); !errors.Is(err, client.ErrUnknownOutcome) {
			t.Errorf("got %v for an unused approval, expected an unknown outcome", err)
		}
	})
}

func TestNoMemberHidesAnEntryFromSearch(t *testing.T) {
	for name, getNextIndex := range map[string]func(endIndex uint64) uint64{
		"reports the start of the log": func(uint64) uint64 { return 0 },
		"advances by one entry":        func(endIndex uint64) uint64 { return endIndex - 1 }, // also far beyond the log
	} {
		t.Run(name, func(t *testing.T) {
			apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
				const entryCount, path = 70, bulwarkv1connect.CouncilServiceSearchProcedure // more than a page
				c, emptyPages := council.Connect(client.Options{}), make(chan struct{}, 100)
				for range entryCount {
					apitest.Submit(t, c, engineer.Principal(), apitest.NewOpening(20), certificate.OutcomeApproved)
				}
				council.Members[0].SetFault(apitest.Fault{HandlerPath: path, Handler: connect.NewUnaryHandlerSimple(path,
					func(_ context.Context, request *bulwarkv1.SearchRequest) (*bulwarkv1.SearchResponse, error) {
						emptyPages <- struct{}{}
						return &bulwarkv1.SearchResponse{NextIndex: getNextIndex(request.GetEndIndex())}, nil
					})})
				first := require.Value(c.Search(apitest.NewContext(t), engineer, nil, 0))
				second := require.Value(c.Search(apitest.NewContext(t), engineer, nil, first.NextIndex))
				require.Equal(t, "the count of results", len(first.Results)+len(second.Results), entryCount)
				require.Equal(t, "the last next index", second.NextIndex, 0)
				require.Equal(t, "whether the faulty member answered", len(emptyPages) > 0, true)
			})
		})
	}
}
