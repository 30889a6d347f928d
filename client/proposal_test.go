package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const mismatchedPolicy = `permit (principal, action, resource); forbid (principal, action, resource) when { resource has critical && resource.critical == "yes" };`

func newResourceChange(name, attributes string) certificate.Change {
	return certificate.Change{Kind: certificate.ChangePutResource, Name: name, Attributes: require.Value(certificate.ParseContextJSON([]byte(attributes)))}
}

// waivers let the members accept the proposals of these tests. Submit and Review report their problems all the same.
var waivers = certificate.ChangeSet{
	{Kind: certificate.ChangeIgnoreProblems}, {Kind: certificate.ChangeOverrideInherited, Attribute: "critical"}, {Kind: certificate.ChangeOverrideInherited, Attribute: "zone"},
}

func TestProposalThatDisablesARestrictionIsNeitherProposedNorApproved(t *testing.T) {
	var inParts certificate.ChangeSet
	for i := range 2000 {
		inParts = append(inParts, newResourceChange(fmt.Sprintf("breaker/clinic/%04d", i), `{"serial": "x"}`))
	}
	for name, test := range map[string]struct {
		changes  certificate.ChangeSet
		expected string
	}{
		"ineffective forbid": {certificate.ChangeSet{{Kind: certificate.ChangeSetPolicy, Policy: mismatchedPolicy}}, "breaker/clinic"},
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
				requests := require.Value(certificate.NewGovernanceRequests(slices.Concat(test.changes, waivers), ""))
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

func TestProposalIsNotSignedAfterARefusalOfItsCheck(t *testing.T) {
	for _, principal := range []string{"admin-0", "admin-1"} { // the proposer and a reviewer
		apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
			council.Govern(newResourceChange("breaker/clinic", `{"critical": true}`))
			c, ctx, signer := council.Connect(client.Options{}), apitest.NewContext(t), client.NewSigner(principal, apitest.NewSigner("unregistered"))
			proposal := newProposal(newResourceChange("breaker/clinic/0001", `{"serial": "x"}`), waivers[1])
			pending := require.Value(c.SubmitUnchecked(ctx, apitest.NewSigner("admin-0"), proposal)).Entry.Request
			errs := make(chan error, 1)
			go func() {
				var err error
				if principal == pending.Principal {
					_, err = c.Submit(ctx, signer, proposal)
				} else {
					_, err = c.Review(ctx, signer, pending, true, "")
				}
				errs <- err
			}()
			time.Sleep(state.ActivationTolerance / 4) // members refuse the check at once, and would hold a submission for the whole tolerance
			keys := []certificate.PrincipalKey{require.Value(certificate.NewPrincipalKey(signer.Public()))}
			council.Govern(certificate.Change{Kind: certificate.ChangeAddKeys, Name: principal, Keys: keys})
			if err := <-errs; !errors.Is(err, client.ErrRefused) {
				t.Errorf("%s got the error %v, expected the refusal of the check", principal, err)
			}
			require.Equal(t, "the number of pending requests", len(require.Value(c.ListPending(ctx, signer))), 1)
		})
	}
}

func TestKeyThatBecomesActiveAfterARefusedCheckSubmitsNothingUnchecked(t *testing.T) {
	for _, test := range []struct{ isReview, hasID bool }{{true, false}, {true, true}, {false, true}} {
		apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
			council.Govern(newResourceChange("breaker/clinic", `{"critical": true}`))
			c, ctx, signer := council.Connect(client.Options{}), apitest.NewContext(t), client.NewSigner("admin-1", apitest.NewSigner("unregistered"))
			request := newProposal(newResourceChange("breaker/clinic/0001", `{"serial": "x"}`), waivers[1])
			if test.isReview {
				pending := require.Value(c.SubmitUnchecked(ctx, apitest.NewSigner("admin-0"), request)).Entry.Request
				request = certificate.Request{Kind: certificate.RequestReview, Target: pending.AsTarget(), Approve: true}
			}
			if test.hasID {
				request.ID = c.NewRequestID()
			}
			errs := make(chan error, 1)
			go func() {
				_, err := c.Submit(ctx, signer, request)
				errs <- err
			}()
			time.Sleep(state.ActivationTolerance / 4)
			keys := []certificate.PrincipalKey{require.Value(certificate.NewPrincipalKey(signer.Public()))}
			council.Govern(certificate.Change{Kind: certificate.ChangeAddKeys, Name: "admin-1", Keys: keys})
			logSize, err := council.LogSize(), <-errs
			if _, isProblem := errors.AsType[*client.ProposalError](err); !isProblem && !errors.Is(err, client.ErrRefused) || council.LogSize() != logSize {
				t.Errorf("%+v: got the error %v and %d more entries, expected a refusal or the problem, and none", test, err, council.LogSize()-logSize)
			}
		})
	}
}

func TestRetryOfAProposalGetsItsAnswerAfterItsKeyIsRevoked(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, ctx, signer := council.Connect(client.Options{}), apitest.NewContext(t), client.NewSigner("admin-1", apitest.NewSigner("second key"))
		keys := []certificate.PrincipalKey{require.Value(certificate.NewPrincipalKey(signer.Public()))}
		council.Govern(certificate.Change{Kind: certificate.ChangeAddKeys, Name: "admin-1", Keys: keys})
		request := *require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{newResourceChange("breaker", `{"zone": "a"}`)}, ""))[0]
		request.ID = c.NewRequestID()
		pending := require.Value(c.Submit(ctx, signer, request)).Entry.Request
		require.Value(c.Review(ctx, apitest.NewSigner("admin-0"), pending, true, ""))
		council.Govern(certificate.Change{Kind: certificate.ChangeRevoke, Name: "admin-1", Keys: keys})
		require.Equal(t, "the outcome of the retry", require.Value(c.Submit(ctx, signer, request)).Entry.Decision.Outcome, certificate.OutcomeAccepted)
	})
}

// submitSelfSigned submits request as a program does that calls no check.
func submitSelfSigned(t *testing.T, c *client.Client, principal string, request certificate.Request) (*client.Result, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	return c.SubmitSigned(ctx, require.Value(c.Sign(apitest.NewSigner(principal), request)))
}

func newProposal(changes ...certificate.Change) certificate.Request {
	return *require.Value(certificate.NewGovernanceRequests(changes, ""))[0]
}

func TestSelfSignedProposalThatHidesAnAttributeIsNotAccepted(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		council.Govern(newResourceChange("breaker/clinic", `{"critical": true}`))
		c := council.Connect(client.Options{})
		proposal := require.Value(submitSelfSigned(t, c, "admin-0", newProposal(newResourceChange("breaker/clinic/0001", `{"serial": "x"}`)))).Entry
		require.Equal(t, "the reason of the proposal", proposal.Decision.Reason, certificate.ReasonInvalidChange)
		review := certificate.Request{Kind: certificate.RequestReview, Target: proposal.Request.AsTarget(), Approve: true}
		require.Equal(t, "the reason of the review", require.Value(submitSelfSigned(t, c, "admin-1", review)).Entry.Decision.Reason, certificate.ReasonNotPending)
	})
}

func TestSelfSignedProposalThatDisablesAForbidIsNotAdmitted(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		checkNotAdmitted := func(principal string, request certificate.Request) {
			t.Helper()
			logSize := council.LogSize()
			_, err := submitSelfSigned(t, c, principal, request)
			if !errors.Is(err, client.ErrUnknownOutcome) || !strings.Contains(err.Error(), "breaker/clinic; if that is meant") || council.LogSize() != logSize {
				t.Errorf("the %s got the error %v and %d entries, expected an unknown outcome with the problem, and none", request.Kind, err, council.LogSize()-logSize)
			}
		}
		setPolicy := certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: mismatchedPolicy}
		harmless := require.Value(submitSelfSigned(t, c, "admin-0", newProposal(setPolicy))).Entry.Request
		council.Govern(newResourceChange("breaker/clinic", `{"critical": true}`))

		checkNotAdmitted("admin-0", newProposal(setPolicy))
		review := certificate.Request{Kind: certificate.RequestReview, Target: harmless.AsTarget(), Approve: true}
		checkNotAdmitted("admin-1", review)
		require.Equal(t, "the outcome of a retry", require.Value(c.SubmitSigned(apitest.NewContext(t), harmless)).Entry.Decision.Outcome, certificate.OutcomePending)
		review.Approve = false
		require.Equal(t, "the outcome of a denial", require.Value(submitSelfSigned(t, c, "admin-1", review)).Entry.Decision.Outcome, certificate.OutcomeAccepted)
	})
}

func TestFaultyMemberCannotHaveAnUncheckedProposalApproved(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		council.Govern(newResourceChange("breaker/clinic", `{"critical": true}`))
		c, reviewer := council.Connect(client.Options{}), apitest.NewSigner("admin-1")
		orderUnchecked := func(signer client.Signer, request certificate.Request) (*certificate.Request, error) {
			signed := require.Value(c.Sign(signer, request))
			err := council.Enqueue(require.Value(state.NewRequestInput(signed.Encode())))
			time.Sleep(time.Second)
			return signed, err
		}
		proposal := require.Value(orderUnchecked(apitest.NewSigner("admin-0"), newProposal(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: mismatchedPolicy})))
		pending := require.Value(c.Get(apitest.NewContext(t), reviewer, "admin-0", proposal.ID))
		council.StartCheck(pending.Certificate.Index)
		require.Equal(t, "the log size after the false statement", council.LogSize(), pending.Certificate.Index+2)

		approval, err := orderUnchecked(reviewer, certificate.Request{Kind: certificate.RequestReview, Target: proposal.AsTarget(), Approve: true})
		require.Equal(t, "whether the approval is invalid", errors.Is(err, state.ErrUncheckedProposal), true)
		_, err = c.SubmitSigned(apitest.NewContext(t), approval)
		require.Equal(t, "whether the error names the problem", strings.Contains(fmt.Sprint(err), "a restriction would stop applying"), true)
		require.Equal(t, "whether the proposal is pending", require.Value(c.Get(apitest.NewContext(t), reviewer, "admin-0", proposal.ID)).IsPending(), true)
	})
}
