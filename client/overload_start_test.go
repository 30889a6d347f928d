package client_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
)

// These are the first 6 s, which TestLongOverloadIsNotAmplifiedByLightClients does not count.
func TestStartOfOverloadIsNotAmplifiedByLightClients(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		g := &clientGroup{council: council}
		for range 20 {
			g.clients = append(g.clients, council.Connect(client.Options{Site: apitest.HomeSite}))
		}
		g.startCalls(40, 2*time.Second)
		g.requestCount, g.submissionOffset = 0, council.CountSubmissions()
		council.ExtraCommitDelay.Store(int64(500 * time.Millisecond))
		g.startCalls(40, 6*time.Second)
		g.checkAmplification(t, 1.3, 1.3)
		g.calls.Wait()
	})
}
