package notify

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	examplepolicy "github.com/bulwark-council/bulwark/examples/policy"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// checkRequestEvents is checkEvents for the requests of eng-0000.
func checkRequestEvents(t *testing.T, transport *receiver, expected ...certificate.Event) {
	t.Helper()
	transport.mutex.Lock()
	defer transport.mutex.Unlock()
	selected := &receiver{}
	for _, message := range transport.messages {
		if message.Data.Principal == "eng-0000" {
			selected.events = append(selected.events, message.Type)
		}
	}
	selected.checkEvents(t, expected...)
}

func TestRequestIsPostedOnceTheKeyCanReviewIt(t *testing.T) {
	for _, role := range []string{examplepolicy.RoleEngineer, certificate.RoleAuditor} {
		t.Run(role, func(t *testing.T) {
			apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
				transport, councilClient := &receiver{}, council.Connect(client.Options{})
				notifier := newNotifier(t, council, "manager-0", transport)
				stop := startNotifier(t, notifier)
				pending := apitest.Submit(t, councilClient, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
				time.Sleep(time.Second)
				council.Govern(certificate.Change{Kind: certificate.ChangePutPrincipal, Name: "manager-0", Roles: []string{examplepolicy.RoleManager, role}})
				checkRequestEvents(t, transport)
				time.Sleep(2 * listingInterval)
				checkRequestEvents(t, transport, certificate.EventReviewWaiting)
				stop()
				startNotifier(t, notifier)
				time.Sleep(time.Second)
				require.Value(councilClient.Cancel(apitest.NewContext(t), apitest.NewSigner("eng-0000"), pending.Entry.Request, ""))
				time.Sleep(time.Second)
				checkRequestEvents(t, transport, reviewEvents...)
				if text := string(require.Value(os.ReadFile(notifier.CursorPath))); strings.Contains(text, "waiting_indexes") {
					t.Errorf("the cursor keeps a decided request: %s", text)
				}
			})
		})
	}
}

func TestStalledListingDelaysNoEvent(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		transport, stalledCalls := &receiver{}, make(chan struct{}, 100)
		notifier := newNotifier(t, council, "eng-0001", transport)
		startNotifier(t, notifier)()
		for _, member := range council.Members {
			member.SetFault(apitest.Fault{HandlerPath: bulwarkv1connect.CouncilServiceListPendingProcedure, Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				stalledCalls <- struct{}{}
				<-request.Context().Done()
			})})
		}
		startNotifier(t, notifier)
		time.Sleep(time.Second)
		require.Equal(t, "whether a listing has stalled", len(stalledCalls) > 0, true)
		createReview(t, council.Connect(client.Options{}))
		time.Sleep(time.Second)
		transport.checkEvents(t, reviewEvents...)
	})
}
