package notify

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/keys"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

func TestLostRoleStopsTheNotifierAndLosesNoEvent(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		transport := &receiver{}
		notifier := newNotifier(t, council, "auditor-0", transport)
		startNotifier(t, notifier)()
		council.Govern(certificate.Change{Kind: certificate.ChangePutPrincipal, Name: "auditor-0", Roles: []string{"device"}})
		createReview(t, council.Connect(client.Options{}))
		if err := runNotifier(t, notifier); err == nil || !strings.Contains(err.Error(), `role "auditor"`) {
			t.Errorf("got %v, expected an error that names the role", err)
		}
		council.Govern(certificate.Change{Kind: certificate.ChangePutPrincipal, Name: "auditor-0", Roles: []string{certificate.RoleAuditor}})
		startNotifier(t, notifier)
		time.Sleep(5 * time.Second)
		transport.checkEvents(t, slices.Concat([]certificate.Event{eventNotifierStopped}, slices.Repeat(reviewEvents, 3))...)
	})
}

func TestNewCursorStartsBesideALargeBacklog(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		expected := council.LogSize()
		pending := apitest.Submit(t, council.Connect(client.Options{}), "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
		// The pages after the first take longer than any timeout.
		backlog := connect.NewUnaryHandlerSimple(bulwarkv1connect.CouncilServiceListPendingProcedure,
			func(ctx context.Context, request *bulwarkv1.ListPendingRequest) (*bulwarkv1.ListPendingResponse, error) {
				if request.GetStartIndex() > 0 {
					<-ctx.Done()
				}
				return &bulwarkv1.ListPendingResponse{Certificates: [][]byte{pending.Certificate.Encode()}, NextIndex: expected + 1}, ctx.Err()
			})
		for _, member := range council.Members {
			member.SetFault(apitest.Fault{Handler: backlog, HandlerPath: bulwarkv1connect.CouncilServiceListPendingProcedure})
		}
		notifier := newNotifier(t, council, "auditor-0", &receiver{})
		require.Equal(t, "the start index", require.Value(notifier.findStartIndex(apitest.NewContext(t))), expected)
	})
}

func TestFilteredResourceBlocksNoEvent(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		transport, councilClient := &receiver{checkBody: func(body []byte) int {
			if bytes.Contains(body, []byte("union select")) {
				return http.StatusForbidden
			}
			return 0
		}}, council.Connect(client.Options{})
		startNotifier(t, newNotifier(t, council, "auditor-0", transport))
		apitest.Submit(t, councilClient, "eng-0000", certificate.Request{Action: "firmware.push", Resource: "rtu/north/union select"}, certificate.OutcomePending)
		createReview(t, councilClient)
		time.Sleep(5 * time.Second)
		transport.checkEvents(t, slices.Concat([]certificate.Event{certificate.EventReviewWaiting}, reviewEvents)...)
	})
}

func TestRetryAfterMayBeADate(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		transport := &receiver{answers: []http.HandlerFunc{func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Retry-After", time.Now().Add(time.Minute).UTC().Format(http.TimeFormat))
			writer.WriteHeader(http.StatusTooManyRequests)
		}}}
		startNotifier(t, newNotifier(t, council, "auditor-0", transport))
		createReview(t, council.Connect(client.Options{}))
		time.Sleep(50 * time.Second)
		transport.checkEvents(t)
		time.Sleep(20 * time.Second)
		transport.checkEvents(t, reviewEvents...)
	})
}

func TestTimeoutEndsItsConnection(t *testing.T) {
	var deadAddress atomic.Value
	ctx, cancel := context.WithCancel(t.Context())
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if deadAddress.CompareAndSwap(nil, request.RemoteAddr) {
			cancel()
			<-request.Context().Done()
		} else if deadAddress.Load() == request.RemoteAddr {
			writer.WriteHeader(http.StatusGatewayTimeout)
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	webhook := require.Value(NewWebhook(server.URL, strings.Repeat("c2VjcmV0", 4)))
	transport := cmp.Or(webhook.httpClient.Transport, http.DefaultTransport).(*http.Transport).Clone()
	transport.TLSClientConfig = &tls.Config{RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
	webhook.httpClient.Transport = transport
	if webhook.post(ctx, "1", nil) == nil {
		t.Fatal("the unanswered attempt succeeded")
	}
	require.NoError(t, webhook.post(t.Context(), "1", nil))
}

func TestAuditorContinuesAfterLosingAnotherRole(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		transport := &receiver{}
		council.Govern(certificate.Change{Kind: certificate.ChangePutPrincipal, Name: "auditor-0", Roles: []string{certificate.RoleAuditor, "device"}})
		startNotifier(t, newNotifier(t, council, "auditor-0", transport))
		council.Govern(certificate.Change{Kind: certificate.ChangePutPrincipal, Name: "auditor-0", Roles: []string{certificate.RoleAuditor}})
		time.Sleep(5 * time.Second)
		transport.checkEvents(t, reviewEvents...)
	})
}

type agentSigner struct {
	client.Signer
	isUnavailable atomic.Bool
}

func (s *agentSigner) Sign(message []byte) ([64]byte, error) {
	if s.isUnavailable.Load() {
		return [64]byte{}, keys.ErrAgent
	}
	return s.Signer.Sign(message)
}

func TestNotifierRetriesWhileAgentIsUnavailable(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		transport, signer := &receiver{}, &agentSigner{Signer: apitest.NewSigner("auditor-0")}
		notifier := newNotifier(t, council, "auditor-0", transport)
		startNotifier(t, notifier)()
		signer.isUnavailable.Store(true)
		notifier.Client, notifier.Signer = council.Connect(client.Options{}), signer // a new client needs a new grant
		startNotifier(t, notifier)
		createReview(t, council.Connect(client.Options{}))
		time.Sleep(time.Second)
		signer.isUnavailable.Store(false)
		time.Sleep(10 * time.Second)
		transport.checkEvents(t, reviewEvents...)
	})
}

func TestDamagedCursorIsPosted(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		transport := &receiver{}
		notifier := newNotifier(t, council, "auditor-0", transport)
		require.NoError(t, os.WriteFile(notifier.CursorPath, nil, 0o600))
		require.Equal(t, "the notifier failed", runNotifier(t, notifier) != nil, true)
		transport.checkEvents(t, eventNotifierStopped)
	})
}
