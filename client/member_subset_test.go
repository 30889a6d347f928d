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

// One of the two members is faulty, and the other answers as an honest one does that lags by a block.
func TestClientOfFewerMembersThanAQuorumReportsNoCertifiedRequestAsMissing(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		const procedure = bulwarkv1connect.CouncilServiceGetProcedure
		approval := requestApproval(t, council.Connect(client.Options{}))
		reportMissing := connect.NewUnaryHandlerSimple(procedure, func(context.Context, *bulwarkv1.GetRequest) (*bulwarkv1.GetResponse, error) {
			return nil, (&bulwarkv1.Refusal{Reason: bulwarkv1.Reason_REASON_NOT_FOUND}).AsError()
		})
		for _, member := range council.Members[:2] {
			member.SetFault(apitest.Fault{Handler: reportMissing, HandlerPath: procedure})
		}
		require.Value(council.Connect(client.Options{}).Get(apitest.NewContext(t), engineer, engineer.Principal(), approval.ID))

		subset := council.Connect(client.Options{Members: []certificate.MemberID{0, 1}})
		if _, err := subset.Get(apitest.NewContext(t), engineer, engineer.Principal(), approval.ID); errors.Is(err, client.ErrNotFound) || !errors.Is(err, client.ErrTooFewMembers) {
			t.Errorf("got the error %v, expected ErrTooFewMembers", err)
		}
		council.Members[1].SetFault(apitest.Fault{})
		require.Value(subset.Get(apitest.NewContext(t), engineer, engineer.Principal(), approval.ID))
	})
}

func TestSubmissionToFewerMembersThanAQuorumDoesNotWaitForOne(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		subset := council.Connect(client.Options{Members: []certificate.MemberID{0, 1}})
		pending, expired := apitest.NewFirmwarePush(), apitest.NewOpening(20)
		pending.ID, expired.ID = subset.NewRequestID(), certificate.NewRequestID(time.Now().Add(-2*certificate.RequestWindow))
		for name, request := range map[string]certificate.Request{"pending": pending, "expired": expired} {
			if _, err := subset.Submit(apitest.NewContext(t), engineer, request); !errors.Is(err, client.ErrTooFewMembers) || !errors.Is(err, client.ErrUnknownOutcome) {
				t.Errorf("the %s request got the error %v, expected an unknown outcome with ErrTooFewMembers", name, err)
			}
		}
	})
}
