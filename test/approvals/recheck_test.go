//go:build unix

package approvals

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// recheckPolicy asks for a second reviewer through conditions, so only an evaluation shows that a fleet lacks one.
const recheckPolicy = `@reviewers("1 engineer") permit (principal, action in [Action::"push", Action::"open"], resource);
@reviewers("2 engineer") permit (principal, action == Action::"push", resource) unless { resource.frozen };
@reviewers("2 engineer") permit (principal, action == Action::"open", resource) when { resource.frozen };
@validity("1h") @freeze("start") permit (principal, action == Action::"freeze.start", resource);
@freeze("end") permit (principal, action == Action::"freeze.end", resource);`

func TestMemberAsksForTheRecheckOfAFleetBehindABacklog(t *testing.T) {
	t.Parallel()
	// The periodic pass takes 5 s for each of these, which is longer in all than counciltest.Timeout.
	const backlogLength = 32
	council := counciltest.Start(t, provision.Options{MemberCount: 4, Policy: recheckPolicy})
	c, requester := council.Connect("eng-0000")
	_, reviewer := council.Connect("eng-0001")
	submit := func(request certificate.Request, expected certificate.Outcome) *client.Result {
		t.Helper()
		result := require.Value(c.Submit(counciltest.NewContext(t), requester, request))
		require.Equal(t, "the outcome", result.Entry.Decision.Outcome, expected)
		return result
	}
	submitReviewedFleet := func(action, prefix string) *client.Result {
		t.Helper()
		var resources []string
		for i := range 16 {
			resources = append(resources, prefix+makeDeviceResource(i))
		}
		pending := submit(certificate.Request{Action: action, Resources: require.Value(certificate.NewResourceSet(resources))}, certificate.OutcomePending)
		require.Value(c.Review(counciltest.NewContext(t), reviewer, pending.Entry.Request, true, ""))
		return pending
	}
	for range backlogLength {
		submitReviewedFleet("push", "backlog/")
	}
	submit(newAction("freeze.start", "rtu"), certificate.OutcomeApproved)
	pending := submitReviewedFleet("open", "")
	submit(newAction("freeze.end", "rtu"), certificate.OutcomeApproved)

	decision := require.Value(c.Wait(counciltest.NewContext(t), requester, requester.Principal(), pending.ID))
	require.Equal(t, "the reason", decision.Entry.Decision.Reason, certificate.ReasonReviewed)
}
