package client_test

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestSlowRequestsAreLoggedOnceASecondWithTheirStages(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		var output bytes.Buffer
		c := council.Connect(client.Options{Site: apitest.HomeSite, SlowRequestLogger: slog.New(slog.NewJSONHandler(&output, nil))})
		offerLoad(t, c, 50*time.Millisecond, time.Second)
		require.Equal(t, "the log of timely requests", output.String(), "")

		council.ExtraCommitDelay.Store(int64(time.Second))
		offerLoad(t, c, 50*time.Millisecond, 500*time.Millisecond)
		var line struct {
			Principal string `json:"principal"`
			TotalMs   int    `json:"total_ms"`
			RouteMs   int    `json:"route_ms"`
			CouncilMs int    `json:"council_ms"`
		}
		require.NoError(t, json.Unmarshal(output.Bytes(), &line)) // a second line would be an error
		if line.Principal != engineer.Principal() || line.CouncilMs < 750 || line.TotalMs-line.RouteMs-line.CouncilMs > 1 {
			t.Errorf("got %s, expected at least 750 ms in council_ms, and the rest in route_ms", output.Bytes())
		}
	})
}
