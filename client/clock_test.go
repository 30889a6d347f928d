package client_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestCorrectionOfTheClockFailsNoRequest(t *testing.T) {
	for _, clockOffset := range []time.Duration{-time.Hour, time.Hour} {
		apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
			c, offset := connectWithClockOffset(council)
			offset.Store(int64(clockOffset))
			requestApproval(t, c)
			offset.Store(0)
			requestApproval(t, c)
			require.Equal(t, "submissions", council.CountSubmissions(), 2)
		})
	}
}

func TestWrongClockFailsNoReadOfAHaltedCouncil(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, _ := connectWithClockOffset(council)
		approval := requestApproval(t, c)
		council.IsHalted.Store(true)
		time.Sleep(time.Minute)
		c, offset := connectWithClockOffset(council)
		offset.Store(int64(time.Hour))
		result, err := c.Get(apitest.NewContext(t), engineer, engineer.Principal(), approval.ID)
		require.NoError(t, err)
		require.Equal(t, "outcome", result.Entry.Decision.Outcome, certificate.OutcomeApproved)
	})
}

func TestWrongClockFailsNoPlainHTTPRead(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		const path = "/private"
		member := council.Members[0]
		member.SetFault(apitest.Fault{HandlerPath: path, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			token := require.Value(auth.ParseToken(r.Header.Get("Authorization")))
			if err := token.CheckTime(certificate.TimestampOf(time.Now())); err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
			}
		})})
		c, offset := connectWithClockOffset(council)
		httpClient, baseURL, err := c.HTTPClient(apitest.NewSigner("auditor-0"), member.ID)
		require.NoError(t, err)
		for _, clockOffset := range []time.Duration{-3 * time.Minute, 3 * time.Minute, 0} {
			offset.Store(int64(clockOffset))
			response, err := httpClient.Do(require.Value(http.NewRequestWithContext(apitest.NewContext(t), http.MethodGet, baseURL+path, nil)))
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, "status with the offset "+clockOffset.String(), response.StatusCode, http.StatusOK)
		}
	})
}
