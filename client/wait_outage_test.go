package client_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

func TestEveryWaitLearnsItsDecisionAfterAnOutage(t *testing.T) {
	const waitCount, maxDelay = 40, 2 * time.Second
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, other := council.Connect(client.Options{}), council.Connect(client.Options{})
		var requests []*certificate.Request
		for range waitCount {
			requests = append(requests, apitest.Submit(t, c, engineer.Principal(), apitest.NewFirmwarePush(), certificate.OutcomePending).Entry.Request)
		}
		setFaults := func(fault apitest.Fault) {
			for _, member := range council.Members {
				member.SetFault(fault)
			}
		}
		setFaults(apitest.Fault{HandlerPath: bulwarkv1connect.CouncilServiceGetProcedure, Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusServiceUnavailable)
		})})
		ctx, cancel := context.WithCancel(t.Context())
		var waits sync.WaitGroup
		defer waits.Wait()
		defer cancel()
		results := make([]chan error, waitCount)
		for i, request := range requests {
			results[i] = make(chan error, 1)
			waits.Go(func() {
				_, err := c.Wait(ctx, engineer, request.Principal, request.ID)
				results[i] <- err
			})
		}
		time.Sleep(3 * time.Second)
		setFaults(apitest.Fault{})
		time.Sleep(5 * time.Second)
		for i := 0; i < waitCount; i += 4 {
			apitest.Submit(t, other, engineer.Principal(), certificate.Request{Kind: certificate.RequestCancel, Target: requests[i].AsTarget()}, certificate.OutcomeAccepted)
			select {
			case err := <-results[i]:
				require.NoError(t, err)
			case <-time.After(maxDelay):
				t.Fatalf("call %d has not returned %s after its decision", i, maxDelay)
			}
		}
	})
}
