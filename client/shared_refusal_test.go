package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// Members hold the refusal of a key for longer than a client waits before it repeats a call that later ones have passed.
func TestClientWithOtherCallsReportsTheRefusalOfAKey(t *testing.T) {
	runKeyScenarios(t, []time.Duration{0}, func(t *testing.T, _ *apitest.Council, c *client.Client, scenario keyScenario) {
		ctx, cancel := context.WithCancel(apitest.NewContext(t))
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		group.Go(func() {
			for wait.Sleep(ctx, 50*time.Millisecond) == nil {
				_, _ = c.Submit(ctx, reviewer, apitest.NewOpening(20)) // the last one is cancelled
			}
		})
		time.Sleep(time.Second)
		_, err := c.Submit(ctx, scenario.signer, apitest.NewOpening(20))
		checkRefusal(t, "Submit", err, scenario.reason)
	})
}

func TestDryRunOfBreakGlassIsAnswered(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		council.Govern(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: `@break_glass("true") @reviewers("1 manager") permit (principal, action, resource);`})
		request := certificate.Request{Action: "firmware.push", Resource: "rtu/1", BreakGlass: true, Justification: "outage"}
		explanation, err := council.Connect(client.Options{}).DryRun(apitest.NewContext(t), engineer, request)
		require.NoError(t, err)
		if decision := explanation.Decision; decision.Outcome != certificate.OutcomeApproved || decision.Acknowledgment == nil {
			t.Errorf("got the decision %+v, expected an approval that needs an acknowledgment", decision)
		}
	})
}
