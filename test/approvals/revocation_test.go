//go:build unix

package approvals

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// TestLogHasNoApprovalAfterARevocation revokes a principal who has requests queued
// at every member and one review short of an approval, while the leader fails.
func TestLogHasNoApprovalAfterARevocation(t *testing.T) {
	const revoked = "eng-0000"
	c := startCouncil(t)
	ctx := counciltest.NewContext(t)
	councilClient, engineer := c.Connect(revoked)
	submit := func(principal string, request certificate.Request, expected certificate.Reason) *client.Result {
		t.Helper()
		_, signer := c.Connect(principal)
		result, err := councilClient.Submit(ctx, signer, request)
		if require.NoError(c.t, err); result.Entry.Decision.Reason != expected {
			t.Fatalf("the %s request of %s has the reason %s, expected %s", request.Kind, principal, result.Entry.Decision.Reason, expected)
		}
		return result
	}
	newReview := func(pending *client.Result) certificate.Request {
		return certificate.Request{Kind: certificate.RequestReview, Target: pending.Entry.Request.AsTarget(), Approve: true}
	}
	unused := submit(revoked, newAction(pumpAction, pumpResource), certificate.ReasonPermitted)
	firmware := submit(revoked, newAction("firmware.push", "rtu/north/0001"), certificate.ReasonReviewRequired)
	submit("eng-0001", newReview(firmware), certificate.ReasonPermitted)
	proposals, err := certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeRevoke, Name: revoked}}, "left the company")
	require.NoError(c.t, err)
	proposal := submit("admin-0", *proposals[0], certificate.ReasonReviewRequired)

	var workers sync.WaitGroup
	var approvalCount atomic.Int64
	t.Cleanup(workers.Wait)
	clients := c.connectToEachMember()
	for worker := range 4 * len(clients) {
		workers.Go(func() {
			for {
				result, err := clients[worker%len(clients)].Submit(ctx, engineer, newAction(pumpAction, fmt.Sprint("pump/south/", worker)))
				if err != nil && !errors.Is(err, client.ErrRefused) {
					t.Errorf("worker %d: %v", worker, err)
				}
				if err != nil || !result.Entry.IsApproval() {
					return
				}
				approvalCount.Add(1)
			}
		})
	}
	c.WaitUntil("requests are approved", func() bool { return approvalCount.Load() > 100 })
	repair := pauseLeader.inject(c, c.FindLeader())
	// The decision is the entry after the deciding review.
	revocationIndex := submit("admin-1", newReview(proposal), certificate.ReasonPermitted).Certificate.Index + 1
	repair()
	workers.Wait()
	submit("eng-0002", newReview(firmware), certificate.ReasonPermitted)
	redemption, err := certificate.NewApprovalRequest(certificate.RequestRedeem, unused.Certificate)
	require.NoError(c.t, err)
	lastIndex := submit("device-0", *redemption, certificate.ReasonRequesterInactive).Certificate.Index

	_, auditor := c.Connect("auditor-0")
	denialCount := 0
	for index := revocationIndex; index <= lastIndex; index++ {
		result, err := councilClient.Prove(ctx, auditor, index)
		require.NoError(c.t, err)
		switch entry := result.Entry; {
		case index == revocationIndex && (entry.Kind != certificate.EntryDecision || entry.Decision.Outcome != certificate.OutcomeAccepted):
			t.Fatalf("entry %d is not the revocation: %+v", index, entry)
		case entry.Request == nil || entry.Request.Principal != revoked:
		case entry.Decision.Reason != certificate.ReasonPrincipalInactive:
			t.Errorf("entry %d is %s for %s, who was revoked at index %d", index, entry.Decision.Outcome, revoked, revocationIndex)
		default:
			denialCount++
		}
	}
	t.Logf("%d approvals before the revocation, %d denials after it", approvalCount.Load(), denialCount)
	if denialCount == 0 {
		t.Error("the log lacks the denial of the pending request")
	}
}
