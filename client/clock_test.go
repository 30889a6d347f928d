package client_test

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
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

func TestFastClockSignsNoFutureIDDuringAHalt(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		council.IsHalted.Store(true)
		time.Sleep(time.Minute)
		c, offset := connectWithClockOffset(council)
		offset.Store(int64(10 * time.Minute))
		require.NoError(t, c.WaitReady(apitest.NewContext(t)))
		time.Sleep(10 * time.Millisecond) // the wait for a header then ends before the synchronization does
		require.NoError(t, c.CheckClock(apitest.NewContext(t)))
		if lead := time.Until(c.NewRequestID().Time().Time()); lead.Abs() > time.Minute {
			t.Errorf("the ID is %s ahead of the members' clocks", lead)
		}
	})
}

func TestReadThatTimesOutBeforeItsClockIsCorrectedIsNotRefused(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		council.IsHalted.Store(true)
		time.Sleep(time.Minute)
		c, offset := connectWithClockOffset(council)
		offset.Store(int64(time.Hour))
		ctx, cancel := context.WithTimeout(t.Context(), 900*time.Millisecond)
		defer cancel()
		if _, err := c.GetKeyOwner(ctx, engineer); !errors.Is(err, client.ErrUnknownOutcome) {
			t.Errorf("GetKeyOwner returned %v, expected an unknown outcome", err)
		}
	})
}
