package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// These are the first 6 s, which TestLongOverloadIsNotAmplifiedByLightClients does not count.
func TestStartOfOverloadIsNotAmplifiedByLightClients(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		g := &clientGroup{council: council}
		for range 20 {
			g.clients = append(g.clients, council.Connect(client.Options{Site: apitest.HomeSite}))
		}
		g.startCalls(40, 2*time.Second)
		submissionOffset := council.CountSubmissions()
		council.ExtraCommitDelay.Store(int64(500 * time.Millisecond))
		requestCount := len(g.startCalls(40, 6*time.Second))
		var err error
		if amplification := float64(council.CountSubmissions()-submissionOffset) / float64(requestCount); amplification > 1.3 {
			err = fmt.Errorf("%.2f submissions a request, expected at most 1.30", amplification)
		}
		g.calls.Wait()
		require.ExpectFailure(t, "submissions a request", err)
	})
}
