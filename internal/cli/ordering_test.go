package cli_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestOneOf100RedemptionsSucceedsDuringALeaderChange(t *testing.T) {
	council := counciltest.Start(t, provision.Options{MemberCount: 7})
	ctx := counciltest.NewContext(t)
	councilClient, engineer := council.Connect("eng-0000")
	_, device := council.Connect("device-0")
	approval, err := councilClient.Submit(ctx, engineer, newPumpRequest(1))
	require.NoError(t, err)

	leader := council.FindLeader()
	var clients []*client.Client
	for _, id := range council.ListRunning() {
		if id != leader {
			memberClient := client.New(council.Pinned, client.Options{Members: []certificate.MemberID{id}})
			defer memberClient.Close()
			require.NoError(t, memberClient.WaitReady(ctx))
			clients = append(clients, memberClient)
		}
	}
	var redemptions sync.WaitGroup
	var acceptedCount atomic.Int64
	for i := range 100 {
		if i == 50 {
			council.Kill(leader)
		}
		redemptions.Go(func() {
			result, err := clients[i%len(clients)].Redeem(ctx, device, approval.Certificate, certificate.RequestID{})
			switch {
			case err != nil:
				t.Errorf("redemption %d: %v", i, err)
			case result.Entry.Decision.Outcome == certificate.OutcomeAccepted:
				acceptedCount.Add(1)
			case result.Entry.Decision.Reason != certificate.ReasonAlreadyRedeemed:
				t.Errorf("redemption %d was denied with the reason %s", i, result.Entry.Decision.Reason)
			}
		})
	}
	redemptions.Wait()
	if acceptedCount.Load() != 1 {
		t.Errorf("%d redemptions were accepted, expected 1", acceptedCount.Load())
	}
}

func TestNoApprovalFollowsARevocation(t *testing.T) {
	t.Parallel()
	council := counciltest.Start(t, provision.Options{})
	councilClient, engineer := council.Connect("eng-0000")
	requests := startLoad(counciltest.NewContext(t), councilClient, engineer)
	defer requests.stop()
	requests.waitForResults(t, 50)
	// The decision is the entry that follows the deciding review.
	revocationIndex := approveChange(t, council, "revoke", "eng-0000").Index + 1
	require.WaitUntil(t, counciltest.Timeout, "requests are refused", func() bool { return requests.countErrors() > 0 })
	requests.stop()
	for _, result := range requests.results {
		if isBefore := result.Certificate.Index < revocationIndex; result.Entry.IsApproval() != isBefore {
			t.Errorf("request at index %d is %s, and the revocation is at index %d", result.Certificate.Index, result.Entry.Decision.Outcome, revocationIndex)
		}
	}
	for _, err := range requests.errs {
		if !errors.Is(err, client.ErrRefused) {
			t.Errorf("request failed with %v, expected only refusals", err)
		}
	}
}
