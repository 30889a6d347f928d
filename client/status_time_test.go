package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// newClockFault makes a member's GetStatus accept only tokens for its clock, or for its council time, which is logLead later.
func newClockFault(clockOffset, logLead time.Duration) apitest.Fault {
	const path = bulwarkv1connect.CouncilServiceGetStatusProcedure
	getStatus := func(_ context.Context, request *connect.Request[bulwarkv1.GetStatusRequest]) (*connect.Response[bulwarkv1.GetStatusResponse], error) {
		token, err := auth.ParseToken(request.Header().Get("Authorization"))
		if err != nil {
			return nil, err
		}
		now := certificate.TimestampOf(time.Now().Add(clockOffset))
		if err := token.CheckTime(now); err != nil && token.CheckTime(now.Add(logLead)) != nil {
			return nil, bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_EXPIRED, "%v", err).AsError()
		}
		return connect.NewResponse(&bulwarkv1.GetStatusResponse{State: client.StateVoting, ClockTimeUs: int64(now), BlockTimeUs: int64(now.Add(logLead))}), nil
	}
	return apitest.Fault{HandlerPath: path, Handler: connect.NewUnaryHandler(path, getStatus)}
}

func TestStatusReportsMembersThatRefuseTheTokenTime(t *testing.T) {
	const voting, refusing, unreachable = client.StateVoting, "refusing", client.StateUnreachable
	correct, ahead, corrected, frozen := newClockFault(0, 0), newClockFault(time.Hour, 0), newClockFault(0, time.Hour), apitest.Fault{IsFrozen: true}
	for name, test := range map[string]struct {
		faults   []apitest.Fault
		expected []string
	}{
		"uncorrected clock": {[]apitest.Fault{corrected, ahead, corrected, corrected}, []string{voting, voting, voting, voting}},
		"halt":              {[]apitest.Fault{ahead, ahead, frozen, frozen}, []string{voting, voting, unreachable, unreachable}},
		// The member would be voting if it got a token for the time that it alone reports.
		"unsupported time": {[]apitest.Fault{correct, ahead, correct, correct}, []string{voting, refusing, voting, voting}},
		"single survivor":  {[]apitest.Fault{ahead, frozen, frozen, frozen}, []string{refusing, unreachable, unreachable, unreachable}},
	} {
		t.Run(name, func(t *testing.T) {
			apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
				for i, fault := range test.faults {
					council.Members[i].SetFault(fault)
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Second) // a frozen member uses all of it
				defer cancel()
				var states []string
				for _, status := range council.Connect(client.Options{}).Status(ctx, engineer) {
					states = append(states, status.State)
				}
				if !slices.Equal(states, test.expected) {
					t.Errorf("states are %v, expected %v", states, test.expected)
				}
			})
		})
	}
}
