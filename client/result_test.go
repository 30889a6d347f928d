package client_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

func TestLateFailureIsFoundInALaterSegmentBesideLyingMembers(t *testing.T) {
	apitest.RunWithLayout(t, 7, segment.Layout{FrameBits: 1, SegmentBits: 2}, func(t *testing.T, council *apitest.Council) {
		c, accepted := council.Connect(client.Options{}), requireResult(t, certificate.OutcomeAccepted)
		request := certificate.Request{Action: "pump.start", Resources: require.Value(certificate.NewResourceSet([]string{"pump/1", "pump/2"})), ValiditySeconds: 5}
		fleet := apitest.Submit(t, c, "eng-0000", request, certificate.OutcomeApproved)
		redemption := accepted(c.RedeemWithResult(apitest.NewContext(t), device, fleet.Certificate, "pump/2", certificate.RequestID{}))
		time.Sleep(10 * time.Second)
		for range 12 {
			requestApproval(t, c)
		}
		accepted(c.ReportResult(apitest.NewContext(t), device, fleet.Entry.Request, "pump/2", certificate.ResultReport{RedemptionIndex: redemption.Certificate.Index, ExitCode: 4}))
		for _, attemptStates := range [][]byte{nil, {0, 2}, {0, 9}, {0}} {
			lie := &bulwarkv1.Progress{
				IsReadable: true, IsExpired: true, ResourceStates: []byte{0, 1}, UsedResourceCount: 1,
				AttemptStates: attemptStates, AttemptsLeft: make([]byte, len(attemptStates)), ExitCodes: make([]int32, len(attemptStates)),
			}
			mux := http.NewServeMux()
			mux.Handle(bulwarkv1connect.NewCouncilServiceHandler(byzantineHistoryServer{response: &bulwarkv1.GetHistoryResponse{Progress: []*bulwarkv1.Progress{lie}}}))
			// These f members are at the client's site, and are asked first.
			council.Members[0].SetFault(apitest.Fault{Handler: mux})
			council.Members[5].SetFault(apitest.Fault{Handler: mux})
			history := require.Value(council.Connect(client.Options{Site: apitest.HomeSite}).GetHistory(apitest.NewContext(t), engineer, fleet))
			if failures := history.Fleet.Failures; len(failures) != 1 || failures[0].Resource != "pump/2" || failures[0].ExitCode != 4 || !history.IsFinal() {
				t.Errorf("with the lie %v, the failures are %+v and IsFinal is %t", attemptStates, failures, history.IsFinal())
			}
		}
	})
}
