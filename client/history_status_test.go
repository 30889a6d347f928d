package client_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	examplepolicy "github.com/bulwark-council/bulwark/examples/policy"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// statusFixture reads statuses as an auditor.
type statusFixture struct {
	t       *testing.T
	council *apitest.Council
	client  *client.Client
}

func runWithStatusFixture(t *testing.T, test func(statusFixture)) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		test(statusFixture{t, council, council.Connect(client.Options{})})
	})
}

// requestAction submits a fleet if there are several resources.
func (f statusFixture) requestAction(principal, action string, expected certificate.Outcome, resources ...string) *client.Result {
	f.t.Helper()
	request := certificate.Request{Action: action, Resource: resources[0]}
	if len(resources) > 1 {
		request.Resource, request.Resources = "", require.Value(certificate.NewResourceSet(resources))
	}
	return apitest.Submit(f.t, f.client, principal, request, expected)
}

func (f statusFixture) approveRequest(reviewer string, pending *client.Result) *client.Result {
	f.t.Helper()
	return apitest.Submit(f.t, f.client, reviewer, certificate.Request{Kind: certificate.RequestReview, Target: pending.Entry.Request.AsTarget(), Approve: true}, certificate.OutcomeAccepted)
}

func (f statusFixture) checkStatus(result *client.Result, expectedStatus string, expectedParts ...string) *client.History {
	f.t.Helper()
	history := require.Value(f.client.GetHistory(apitest.NewContext(f.t), apitest.NewSigner("auditor-0"), result))
	status, sentence := history.DescribeStatus()
	require.Equal(f.t, "the status", status, expectedStatus)
	for _, part := range expectedParts {
		if !strings.Contains(sentence, part) {
			f.t.Errorf("%q lacks %q", sentence, part)
		}
	}
	return history
}

func TestLeaseOrFreezeHasItsOwnState(t *testing.T) {
	runWithStatusFixture(t, func(f statusFixture) {
		const approved = certificate.OutcomeApproved
		freeze := f.requestAction("manager-0", "freeze.start", approved, "rtu/south")
		require.Equal(f.t, "the use", f.checkStatus(freeze, "freeze active").Use, client.UseApplied)
		f.checkStatus(f.requestAction("manager-0", "freeze.end", approved, "rtu/south"), "approved", "the end of the freeze took effect")
		f.checkStatus(freeze, "freeze ended")
		second := f.requestAction("manager-0", "freeze.start", approved, "rtu/south")
		f.requestAction("manager-0", "freeze.start", approved, "rtu/south")
		f.checkStatus(freeze, "freeze ended")
		f.checkStatus(second, "freeze active")

		lease := f.requestAction("eng-0000", "lease.acquire", approved, "pump/north/1")
		requireResult(f.t, certificate.OutcomeAccepted)(f.client.Revoke(f.t.Context(), engineer, lease.Certificate, ""))
		history := f.checkStatus(lease, "lease active", "the revocation of the approval does not end the lease")
		require.Equal(f.t, "whether a lease in force is final", history.IsFinal(), false)
		f.requestAction("manager-0", "lease.break", approved, "pump/north/1")
		f.requestAction("eng-0001", "lease.acquire", approved, "pump/north/1")
		f.checkStatus(lease, "lease ended")

		fleet := f.requestAction("eng-0000", "lease.acquire", approved, "pump/south/1", "pump/south/2")
		f.requestAction("eng-0000", "lease.release", approved, "pump/south/1")
		f.requestAction("eng-0000", "lease.acquire", approved, "pump/south/1", "pump/south/2")
		f.checkStatus(fleet, "lease active", "on 1 of its 2 resources")
	})
}

func TestLeaseThatRanOutIsNotUnused(t *testing.T) {
	runWithStatusFixture(t, func(f statusFixture) {
		lease := apitest.Submit(f.t, f.client, "eng-0000", certificate.Request{Action: "lease.acquire", Resource: "pump/north/1", ValiditySeconds: 2}, certificate.OutcomeApproved)
		time.Sleep(3 * time.Second)
		require.Equal(f.t, "the use", f.checkStatus(lease, "lease ended").Use, client.UseApplied)
	})
}

func TestStatusNamesTheForbidAndTheResource(t *testing.T) {
	runWithStatusFixture(t, func(f statusFixture) {
		pending := f.requestAction("eng-0000", "firmware.push", certificate.OutcomePending, "rtu/north/1", "rtu/south/1")
		f.requestAction("manager-0", "freeze.start", certificate.OutcomeApproved, "rtu/south")
		history := f.checkStatus(pending, "blocked", "policy change-freeze", "resource rtu/south/1")
		require.Equal(f.t, "the policies", strings.Join(history.ListPolicyIDs(), " "), "change-freeze")
		denial := f.requestAction("eng-0000", "firmware.push", certificate.OutcomeDenied, "rtu/north/1", "rtu/south/1")
		f.checkStatus(denial, "denied", "rtu/south/1")
		f.checkStatus(f.requestAction("eng-0000", "pump.start", certificate.OutcomeDenied, "pump/1", "valve/1"), "denied", "valve/1")
		f.requestAction("manager-0", "freeze.end", certificate.OutcomeApproved, "rtu/south")
		require.Equal(f.t, "the cause that the state no longer has", f.checkStatus(denial, "denied").Cause, nil)
	})
}

func TestStatusNamesTheHolderOfALease(t *testing.T) {
	runWithStatusFixture(t, func(f statusFixture) {
		const approved, denied, holder = certificate.OutcomeApproved, certificate.OutcomeDenied, "eng-0002 holds a lease"
		single := f.requestAction("eng-0000", "pump.start", approved, "pump/b/1")
		fleet := f.requestAction("eng-0000", "pump.start", approved, "pump/a/1", "pump/b/1", "pump/c/1")
		pending := f.requestAction("eng-0000", "firmware.push", certificate.OutcomePending, "rtu/north/1")
		lease := f.requestAction("eng-0002", "lease.acquire", approved, "pump/b/1", "rtu/north/1")
		f.checkStatus(single, "blocked", holder, fmt.Sprintf("entry %d", lease.Certificate.Index))
		f.checkStatus(pending, "blocked", holder)
		history := f.checkStatus(fleet, "partly blocked", "1 of its 3 unused", holder, "resource pump/b/1")
		require.Equal(f.t, "the blocked resources", strings.Join(history.Fleet.Blocked, " "), "pump/b/1")
		f.approveRequest("eng-0001", pending)
		f.approveRequest("eng-0002", pending)
		f.checkStatus(pending, "denied", holder)

		// A denial's entry cites the lease, so its holder is known after the release.
		deniedFleet := f.requestAction("eng-0000", "pump.start", denied, "pump/a", "pump/b")
		deniedUse := apitest.Submit(f.t, f.client, "device-0", *require.Value(certificate.NewApprovalRequest(certificate.RequestRedeem, single.Certificate)), denied)
		f.requestAction("eng-0002", "lease.release", approved, "pump/b/1")
		f.checkStatus(deniedFleet, "denied", holder, "resource pump/b;")
		f.checkStatus(deniedUse, "denied", holder)
		f.checkStatus(fleet, "approved")
	})
}

func TestUncountedReviewNamesItsCause(t *testing.T) {
	const forbid = `@id("no-eng-0001") forbid (principal == Principal::"eng-0001", action == Action::"approval.review", resource);`
	for expected, change := range map[string]certificate.Change{
		"a policy forbids this reviewer to review the request (policy no-eng-0001)": {Kind: certificate.ChangeSetPolicy, Policy: examplepolicy.Text + forbid},
		"the reviewer has none of the roles that the request needs now":             {Kind: certificate.ChangePutPrincipal, Name: "eng-0001", Roles: []string{"visitor"}},
		"the reviewer is suspended, revoked or outside its period":                  {Kind: certificate.ChangeRevoke, Name: "eng-0001"},
	} {
		runWithStatusFixture(t, func(f statusFixture) {
			pending := f.requestAction("eng-0000", "firmware.push", certificate.OutcomePending, "rtu/north/1")
			review := f.approveRequest("eng-0001", pending)
			require.Equal(f.t, "the cause of a counted review", f.checkStatus(pending, "pending").ExplainUncountedReview(review), nil)
			f.council.Govern(change)
			require.Equal(f.t, "the cause", f.checkStatus(pending, "pending").ExplainUncountedReview(review).DescribeUncountedReview(), expected)
		})
	}
}

// The state of rules version 4 is the same as if the second approval had renewed the first.
func TestFreezeThatWasEndedAndStartedAgainBeforeRules5HasEnded(t *testing.T) {
	apitest.RunWithRules(t, 4, certificate.Rules4, func(t *testing.T, council *apitest.Council) {
		f := statusFixture{t, council, council.Connect(client.Options{})}
		const approved = certificate.OutcomeApproved
		first := f.requestAction("manager-0", "freeze.start", approved, "rtu/south")
		f.requestAction("manager-0", "freeze.end", approved, "rtu/south")
		second := f.requestAction("manager-0", "freeze.start", approved, "rtu/south")
		f.requestAction("manager-0", "freeze.end", approved, "rtu/north")
		f.requestAction("manager-0", "freeze.start", approved, "rtu/south")
		fleet := f.requestAction("eng-0000", "lease.acquire", approved, "pump/south/1", "pump/south/2")
		f.requestAction("eng-0000", "lease.release", approved, "pump/south/1")
		renewal := f.requestAction("eng-0000", "lease.acquire", approved, "pump/south/1", "pump/south/2")
		checkStatuses := func() {
			f.checkStatus(first, "freeze ended")
			f.checkStatus(second, "freeze active")
			f.checkStatus(fleet, "lease active", "on 1 of its 2 resources")
			f.checkStatus(renewal, "lease active", "on 2 of its 2 resources")
		}
		checkStatuses()
		unqueried := f.requestAction("eng-0000", "lease.acquire", approved, "pump/south/3")
		f.requestAction("eng-0000", "lease.release", approved, "pump/south/3")
		f.requestAction("eng-0000", "lease.acquire", approved, "pump/south/3")
		council.SwitchToLatestRules()
		checkStatuses()
		f.checkStatus(unqueried, "lease ended")
	})
}
