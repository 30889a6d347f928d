package client_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func newResourceChange(name, attributes string) certificate.Change {
	return certificate.Change{Kind: certificate.ChangePutResource, Name: name, Attributes: require.Value(certificate.ParseContextJSON([]byte(attributes)))}
}

func TestProposalThatDisablesARestrictionIsNeitherProposedNorApproved(t *testing.T) {
	const mismatch = `permit (principal, action, resource); forbid (principal, action, resource) when { resource has critical && resource.critical == "yes" };`
	var inParts certificate.ChangeSet
	for i := range 2000 {
		inParts = append(inParts, newResourceChange(fmt.Sprintf("breaker/clinic/%04d", i), `{"serial": "x"}`))
	}
	for name, test := range map[string]struct {
		changes  certificate.ChangeSet
		expected string
	}{
		"ineffective forbid": {certificate.ChangeSet{{Kind: certificate.ChangeSetPolicy, Policy: mismatch}}, "breaker/clinic"},
		"hidden attribute":   {inParts[:1], `{"critical":true} of "breaker/clinic" is NOT INHERITED`},
		"new ancestor":       {certificate.ChangeSet{newResourceChange("breaker", `{"zone": "a"}`)}, `{"zone":"a"} of "breaker" is NOT INHERITED`},
		"uploaded parts":     {inParts, "and 1995 more"},
	} {
		t.Run(name, func(t *testing.T) {
			apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
				council.Govern(newResourceChange("breaker/clinic", `{"critical": true}`))
				c, ctx, proposer, reviewer := council.Connect(client.Options{}), apitest.NewContext(t), apitest.NewSigner("admin-0"), apitest.NewSigner("admin-1")
				checkProblem := func(_ *client.Result, err error) {
					t.Helper()
					if _, isProblem := errors.AsType[*client.ProposalError](err); !isProblem || !strings.Contains(err.Error(), test.expected) {
						t.Fatalf("got the error %v, expected a ProposalError with %q", err, test.expected)
					}
				}
				requests := require.Value(certificate.NewGovernanceRequests(test.changes, ""))
				for _, upload := range requests[:len(requests)-1] {
					apitest.Submit(t, c, "admin-0", *upload, certificate.OutcomeAccepted)
				}
				proposal := *requests[len(requests)-1]
				checkProblem(c.Submit(ctx, proposer, proposal))

				pending := require.Value(c.SubmitUnchecked(ctx, proposer, proposal)).Entry.Request
				apitest.Submit(t, c, "admin-0", *pending, certificate.OutcomePending) // a retry
				review := certificate.Request{Kind: certificate.RequestReview, Target: pending.AsTarget(), Approve: true}
				checkProblem(c.Review(ctx, reviewer, pending, true, ""))
				checkProblem(c.Submit(ctx, reviewer, review))

				require.Value(c.SubmitUnchecked(ctx, reviewer, review))
				if outcome := require.Value(c.Get(ctx, reviewer, "admin-0", pending.ID)).Entry.Decision.Outcome; outcome != certificate.OutcomeAccepted {
					t.Errorf("the overruled proposal is %s, expected accepted", outcome)
				}
			})
		})
	}
}

func TestSelfSignedProposalThatHidesAnAttributeIsNotAccepted(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		council.Govern(newResourceChange("breaker/clinic", `{"critical": true}`))
		c, ctx, proposer, reviewer := council.Connect(client.Options{}), apitest.NewContext(t), apitest.NewSigner("admin-0"), apitest.NewSigner("admin-1")
		changes := certificate.ChangeSet{newResourceChange("breaker/clinic/0001", `{"serial": "x"}`)}
		proposal := require.Value(c.Sign(proposer, *require.Value(certificate.NewGovernanceRequests(changes, ""))[0]))
		require.Value(c.SubmitSigned(ctx, proposal))
		require.Value(c.SubmitSigned(ctx, require.Value(c.Sign(reviewer, certificate.Request{Kind: certificate.RequestReview, Target: proposal.AsTarget(), Approve: true}))))
		var violation error
		if require.Value(c.Get(ctx, reviewer, "admin-0", proposal.ID)).Entry.Decision.Outcome == certificate.OutcomeAccepted {
			violation = errors.New("the proposal was accepted without a check")
		}
		require.ExpectFailure(t, "without a check", violation)
	})
}
