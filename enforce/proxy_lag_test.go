package enforce_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// reportExpired answers a dry run as a member does whose state lacks the cited fleet approval.
func reportExpired(_ context.Context, call *connect.Request[bulwarkv1.DryRunRequest]) (*connect.Response[bulwarkv1.DryRunResponse], error) {
	denial := certificate.Decision{Outcome: certificate.OutcomeDenied, Reason: certificate.ReasonApprovalExpired}
	entry := certificate.AppendRequestEntry(nil, certificate.EntryRequest, certificate.TimestampOf(time.Now()), call.Msg.GetRequest(), &denial)
	return connect.NewResponse(&bulwarkv1.DryRunResponse{Entry: entry}), nil
}

func TestLaggingMembersDoNotMakeTheProxyUseAFleetApproval(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const procedure = bulwarkv1connect.CouncilServiceDryRunProcedure
		handler, fleet := f.newUnconnectedProxy(), f.approveProgram(nil, "pump/east/0002")
		for _, member := range f.Members {
			member.SetFault(apitest.Fault{Handler: connect.NewUnaryHandler(procedure, reportExpired), HandlerPath: procedure})
		}
		f.checkUpload(handler, http.StatusBadRequest, fleet, programPath, 1, failingBody)
		if _, err := f.guard.Redeem(apitest.NewContext(t), fleet.Encode(), "pump.start", "pump/east/0001"); err != nil {
			t.Errorf("the approval cannot be redeemed after the proxy refused the call: %v", err)
		}
		time.Sleep(time.Hour)
		f.checkUpload(handler, http.StatusGone, fleet, programPath, 1, failingBody)
	})
}
