package console

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
)

// Four pages and four batches of histories take longer than readTimeout.
func TestPendingTimeoutAppliesToEachPage(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		console := &Console{client: council.Connect(client.Options{}), signer: apitest.NewSigner("auditor-0")}
		for range 200 {
			apitest.Submit(t, console.client, "eng-0000", apitest.NewFirmwarePush(), certificate.OutcomePending)
		}
		for _, member := range council.Members {
			member.SetFault(apitest.Fault{ResponseDelay: 2 * time.Second})
		}
		response := httptest.NewRecorder()
		console.newAPIRoutes().ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/api/pending", nil))
		if response.Code != http.StatusOK {
			t.Errorf("got status %d with %.200s, expected 200", response.Code, response.Body)
		}
	})
}
