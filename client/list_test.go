package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// The nearest member lists 100 cancelled requests, and omits the pending ones.
func TestDisputedEntriesDoNotDelayListPending(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		submitPending := func() *client.Result {
			return apitest.Submit(t, c, engineer.Principal(), apitest.NewFirmwarePush(), certificate.OutcomePending)
		}
		stale := new(bulwarkv1.ListPendingResponse)
		for range 100 {
			pending := submitPending()
			stale.Certificates = append(stale.Certificates, pending.Certificate.Encode())
			requireResult(t, certificate.OutcomeAccepted)(c.Cancel(t.Context(), engineer, pending.Entry.Request, ""))
		}
		expected := []*client.Result{submitPending(), submitPending(), submitPending()}
		setAllFaults(council, apitest.Fault{ResponseDelay: 50 * time.Millisecond})
		const path = bulwarkv1connect.CouncilServiceListPendingProcedure
		listStale := func(_ context.Context, request *bulwarkv1.ListPendingRequest) (*bulwarkv1.ListPendingResponse, error) {
			if request.GetStartIndex() == 0 {
				return &bulwarkv1.ListPendingResponse{Certificates: stale.GetCertificates()[:50], NextIndex: 1}, nil
			}
			return &bulwarkv1.ListPendingResponse{Certificates: stale.GetCertificates()[50:]}, nil
		}
		council.Members[0].SetFault(apitest.Fault{ResponseDelay: 50 * time.Millisecond, HandlerPath: path, Handler: connect.NewUnaryHandlerSimple(path, listStale)})

		checkList := func(limit time.Duration) {
			t.Helper()
			startedAt := time.Now()
			listed, err := c.ListPending(apitest.NewContext(t), engineer)
			isExpected := slices.EqualFunc(listed, expected, func(a, b *client.Result) bool { return a.ID == b.ID })
			if elapsed := time.Since(startedAt); err != nil || !isExpected || elapsed > limit {
				t.Errorf("got %d requests and %v after %s, expected the 3 pending ones within %s", len(listed), err, elapsed, limit)
			}
		}
		checkList(2 * time.Second)
		// The quorum must now include the faulty member. Its entries are checked while they are recent, and then dropped.
		council.Members[3].Stop()
		checkList(2 * time.Second)
		time.Sleep(time.Minute)
		checkList(500 * time.Millisecond)
	})
}
