package client_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestDryRunWaitsForAFleetApprovalThatTheMemberLacks(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		fleet := *requestFleet(t, c, "pump/east/1", "pump/east/2").Entry.Request
		fleet.ID = certificate.RequestID{}
		signed := require.Value(c.Sign(apitest.NewSigner(fleet.Principal), fleet))
		checkReason := func(expected certificate.Reason) {
			t.Helper()
			redemption := certificate.Request{Kind: certificate.RequestRedeem, Target: signed.AsTarget(), Action: signed.Action, Resource: "pump/east/1"}
			require.Equal(t, "the reason", require.Value(c.DryRun(apitest.NewContext(t), device, redemption)).Decision.Reason, expected)
		}
		// The members commit the approval a second after the call.
		council.IsHalted.Store(true)
		time.Sleep(time.Millisecond)
		require.NoError(t, council.Enqueue(require.Value(state.NewRequestInput(signed.Encode()))))
		time.AfterFunc(time.Second, func() { council.IsHalted.Store(false) })
		checkReason(certificate.ReasonPermitted)
		time.Sleep(time.Hour)
		checkReason(certificate.ReasonApprovalExpired)
	})
}
