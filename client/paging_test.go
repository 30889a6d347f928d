package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

const (
	pageTimeout = 10 * time.Second
	pageDelay   = 6 * time.Second
)

func newListingContext(t *testing.T) context.Context {
	ctx, cancel := wait.WithProgressTimeout(t.Context(), func() (context.Context, context.CancelFunc) { return context.WithTimeout(t.Context(), pageTimeout) })
	t.Cleanup(cancel)
	return ctx
}

// submitPendingRequests returns count pending requests, with certificates under one header.
func submitPendingRequests(t *testing.T, c *client.Client, count int) (results []*client.Result) {
	for range count {
		results = append(results, apitest.Submit(t, c, engineer.Principal(), apitest.NewFirmwarePush(), certificate.OutcomePending))
	}
	for i, result := range results {
		results[i] = require.Value(c.Prove(t.Context(), engineer, result.Certificate.Index))
	}
	return results
}

// newSlowListFault lists one of results every pageDelay, and refuses a token that it has seen for a minute.
func newSlowListFault(results []*client.Result) apitest.Fault {
	const path = bulwarkv1connect.CouncilServiceListPendingProcedure
	firstUses := make(chan map[string]time.Time, 1)
	firstUses <- map[string]time.Time{}
	listOne := func(ctx context.Context, request *connect.Request[bulwarkv1.ListPendingRequest]) (*connect.Response[bulwarkv1.ListPendingResponse], error) {
		times, token := <-firstUses, request.Header().Get("Authorization")
		if times[token].IsZero() {
			times[token] = time.Now()
		}
		tokenAge := time.Since(times[token])
		if firstUses <- times; tokenAge > time.Minute {
			return nil, errors.New("the token has expired")
		}
		response := new(bulwarkv1.ListPendingResponse)
		for _, result := range results {
			if index := result.Certificate.Index; index >= request.Msg.GetStartIndex() && response.Certificates == nil {
				response.Certificates = [][]byte{result.Certificate.Encode()}
			} else if response.Certificates != nil && response.GetNextIndex() == 0 {
				response.NextIndex = index
			}
		}
		return connect.NewResponse(response), wait.Sleep(ctx, pageDelay)
	}
	return apitest.Fault{HandlerPath: path, Handler: connect.NewUnaryHandler(path, listOne)}
}

func TestListingOutlastsTimeoutAndToken(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		expected := submitPendingRequests(t, c, 30)
		setAllFaults(council, newSlowListFault(expected))
		if histories, err := c.ListPendingHistories(newListingContext(t), engineer); err != nil || len(histories) != len(expected) {
			t.Errorf("got %d requests and %v, expected %d", len(histories), err, len(expected))
		}
	})
}

func TestFaultyMemberCannotExtendListing(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		results := submitPendingRequests(t, c, 30)
		setAllFaults(council, apitest.Fault{IsFrozen: true})
		council.Members[0].SetFault(newSlowListFault(results))
		startedAt := time.Now()
		if _, err := c.ListPending(newListingContext(t), engineer); !errors.Is(err, client.ErrUnknownOutcome) || time.Since(startedAt) != pageTimeout {
			t.Errorf("got %v after %s, expected a timeout after %s", err, time.Since(startedAt), pageTimeout)
		}
	})
}

func TestListingOmitsRequestsAfterFirstPage(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		expected := submitPendingRequests(t, c, 3)
		setAllFaults(council, newSlowListFault(append(expected, submitPendingRequests(t, c, 5)...)))
		if listed, err := c.ListPending(apitest.NewContext(t), engineer); err != nil || len(listed) != len(expected) {
			t.Errorf("got %d requests and %v, expected %d", len(listed), err, len(expected))
		}
	})
}

// A page of 16 such requests would have 500 kB.
func TestPendingPageIsBoundedBySize(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, request := council.Connect(client.Options{}), apitest.NewFirmwarePush()
		request.Context = require.Value(certificate.NewContext(map[string]any{"notes": strings.Repeat("x", 30000)}))
		for i := range 16 {
			apitest.Submit(t, c, fmt.Sprintf("eng-%04d", i%2), request, certificate.OutcomePending)
		}
		auditor := apitest.NewSigner("auditor-0")
		httpClient, url, err := c.HTTPClient(auditor, council.Members[0].ID)
		require.NoError(t, err)
		page := require.Value(bulwarkv1connect.NewCouncilServiceClient(httpClient, url).ListPending(t.Context(), new(bulwarkv1.ListPendingRequest)))
		if count := len(page.GetCertificates()); count != 9 || page.GetNextIndex() == 0 {
			t.Errorf("got %d certificates and the next index %d, expected 9 and a next page", count, page.GetNextIndex())
		}
		if listed := require.Value(c.ListPending(t.Context(), auditor)); len(listed) != 16 {
			t.Errorf("got %d requests, expected 16", len(listed))
		}
	})
}

func TestTimeoutAppliesToEachHistoryBatch(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		results := submitPendingRequests(t, c, 200)
		setAllFaults(council, apitest.Fault{ResponseDelay: 3 * time.Second})
		if histories, err := c.GetHistories(newListingContext(t), engineer, results); err != nil || len(histories) != len(results) {
			t.Errorf("got %d histories and %v, expected %d", len(histories), err, len(results))
		}
	})
}
