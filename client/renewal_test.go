package client_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// The handshakes of a thousand clients with every member would keep an overloaded council slow.
func TestRenewalOnSlowCouncilOpensNoConnection(t *testing.T) {
	const responseDelay = 3 * time.Second
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c, _ := warmUp(t, council)
		offerLoad(t, c, time.Second, 2*time.Second)
		connectionOffset := council.ConnectionCount.Load()
		setAllFaults(council, apitest.Fault{ResponseDelay: responseDelay})
		latencies := offerLoad(t, c, time.Second, client.ConfirmationLifetime+10*time.Second)
		require.Equal(t, "new connections", council.ConnectionCount.Load()-connectionOffset, 0)
		checkLatencies(t, "slow council", latencies, responseDelay+remoteLatency)
	})
}
