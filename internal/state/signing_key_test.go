package state

import (
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/authenticatortest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const signingKeyPolicy = `
@id("open") @passkeys("true") @reviewers("2 engineer") permit (principal in Role::"engineer", action == Action::"open", resource);
@id("wide") @passkeys("3 per portal") @reviewers("2 engineer") permit (principal in Role::"engineer", action == Action::"wide", resource);
@id("south") permit (principal in Role::"engineer", action == Action::"open", resource in Resource::"south");
@id("close") @reviewers("1 engineer") permit (principal in Role::"engineer", action == Action::"close", resource);
@id("read") permit (principal in Role::"engineer", action == Action::"read", resource);
@id("redeem") permit (principal, action == Action::"approval.redeem", resource);
@id("flash") @reviewers("2 engineer") permit (principal in Role::"engineer", action == Action::"flash", resource)
when { Request::"current".key_class == "hardware" && Request::"current".user_verified };
@id("flash-review") forbid (principal, action == Action::"approval.review", resource)
when { Request::"current".approved_action == "flash" }
unless { Request::"current".key_class == "hardware" && Request::"current".user_verified };
@id("sign") permit (principal, action == Action::"sign", resource) when { Request::"current".key_attested };
`

const northPortal, southPortal, westPortal = "https://north.example", "https://south.example", "https://west.example"

func newPasskey(principal, origin string) *authenticatortest.Authenticator {
	return authenticatortest.NewPasskey(principal+" "+origin, origin)
}

func newVerifiedFIDOKey(principal string) *authenticatortest.Authenticator {
	key := authenticatortest.NewFIDOKey(principal + " fido")
	key.Flags |= certificate.FlagUserVerified
	return key
}

func addAuthenticators(name string, authenticators ...*authenticatortest.Authenticator) certificate.Change {
	change := certificate.Change{Kind: certificate.ChangeAddKeys, Name: name}
	for _, authenticator := range authenticators {
		change.Keys = append(change.Keys, authenticator.Key)
	}
	return change
}

// newSigningKeyHarness gives four engineers and two administrators a FIDO key, and a passkey for each portal.
func newSigningKeyHarness(t *testing.T) *harness {
	t.Parallel()
	changes := certificate.ChangeSet{setPolicy(signingKeyPolicy)}
	for _, name := range []string{"ann", "bob", "cy", "dee", "admin-0", "admin-1"} {
		changes = append(changes, addAuthenticators(name, newVerifiedFIDOKey(name), newPasskey(name, northPortal), newPasskey(name, southPortal), newPasskey(name, westPortal)))
	}
	return newHarness(t, changes...)
}

func (h *harness) signWithAuthenticator(authenticator *authenticatortest.Authenticator, principal string, request certificate.Request) *Input {
	request.Principal, request.ID = principal, h.newID(0)
	require.Value(&request, request.Sign(h.chain.Council.ID(), authenticator))
	return require.Value(NewRequestInput(request.Encode()))
}

func (h *harness) submitAtPortal(origin, principal string, request certificate.Request, expected certificate.Reason) *result {
	h.t.Helper()
	return h.submitInput(h.signWithAuthenticator(newPasskey(principal, origin), principal, request), expected)
}

func (h *harness) submitWithFIDOKey(principal string, request certificate.Request, expected certificate.Reason) *result {
	h.t.Helper()
	return h.submitInput(h.signWithAuthenticator(newVerifiedFIDOKey(principal), principal, request), expected)
}

func TestEachPortalSuppliesOneSignatureByDefault(t *testing.T) {
	h := newSigningKeyHarness(t)
	pending := h.submitAtPortal(northPortal, "ann", newAction("open", gate), certificate.ReasonReviewRequired)
	h.submitAtPortal(northPortal, "bob", newReview(pending, true), certificate.ReasonNotReviewer)
	h.submitAtPortal(southPortal, "bob", newReview(pending, true), certificate.ReasonPermitted)
	h.submitAtPortal(southPortal, "cy", newReview(pending, true), certificate.ReasonNotReviewer)
	h.requireReason(h.submitAtPortal(westPortal, "cy", newReview(pending, true), certificate.ReasonPermitted).final, certificate.ReasonReviewed)

	pending = h.submitAtPortal(northPortal, "ann", newAction("wide", gate), certificate.ReasonReviewRequired)
	h.submitAtPortal(northPortal, "bob", newReview(pending, true), certificate.ReasonPermitted)
	h.requireReason(h.submitAtPortal(northPortal, "cy", newReview(pending, true), certificate.ReasonPermitted).final, certificate.ReasonReviewed)

	// A denial supplies no signature of an approval.
	pending = h.submitAtPortal(northPortal, "ann", newAction("open", gate), certificate.ReasonReviewRequired)
	h.requireReason(h.submitAtPortal(northPortal, "bob", newReview(pending, false), certificate.ReasonPermitted).final, certificate.ReasonReviewerDenied)
}

func TestOriginsWithOneHostAreOnePortal(t *testing.T) {
	h := newSigningKeyHarness(t)
	const otherPort = northPortal + ":8443"
	h.applyChanges(addAuthenticators("bob", newPasskey("bob", otherPort)))
	pending := h.submitAtPortal(northPortal, "ann", newAction("open", gate), certificate.ReasonReviewRequired)
	h.submitAtPortal(otherPort, "bob", newReview(pending, true), certificate.ReasonNotReviewer)
}

func TestResumedPasskeyDoesNotExceedTheLimitOfItsPortal(t *testing.T) {
	h := newSigningKeyHarness(t)
	pending := h.submit("ann", newAction("open", gate), certificate.ReasonReviewRequired)
	h.submitAtPortal(northPortal, "bob", newReview(pending, true), certificate.ReasonPermitted)
	h.submit("admin-0", newGovernanceRequest(certificate.Change{Kind: certificate.ChangeSuspend, Name: "bob"}), certificate.ReasonPermitted)
	h.submitAtPortal(northPortal, "cy", newReview(pending, true), certificate.ReasonPermitted)
	h.applyChanges(certificate.Change{Kind: certificate.ChangeResume, Name: "bob"})
	for range 3 {
		require.Equal(t, "count of decisions", len(h.commit(snapshotPeriod)), 0)
	}
	directory := h.restore().Directory()
	progress := directory.GetProgress(directory.ListPending()[0])
	require.Equal(t, "uncounted reviewers", strings.Join(progress.UncountedReviewers, " "), "cy")
	cy, _ := directory.FindPrincipal("cy")
	bob, _ := directory.FindPrincipal("bob")
	require.Equal(t, "awaits cy", directory.AwaitsReview(cy, directory.ListPending()[0]), true)
	require.Equal(t, "awaits bob", directory.AwaitsReview(bob, directory.ListPending()[0]), false)
	h.review("cy", pending, true, certificate.ReasonReviewed) // another key replaces the uncounted approval
}

func TestPasskeyCountsOnlyIfEverySatisfiedPermitAllowsIt(t *testing.T) {
	h := newSigningKeyHarness(t)
	h.submitAtPortal(northPortal, "ann", newAction("read", gate), certificate.ReasonNoPermit)
	denial := h.submitAtPortal(northPortal, "ann", newAction("open", "south/1"), certificate.ReasonNoPermit)
	require.Equal(t, "policy IDs", strings.Join(denial.Decision.PolicyIDs, " "), "south")

	fleet := certificate.Request{Kind: certificate.RequestAction, Action: "open", Resources: require.Value(certificate.NewResourceSet([]string{"north/1", "south/1"}))}
	h.submitAtPortal(northPortal, "ann", fleet, certificate.ReasonNoPermit)
	for _, request := range []certificate.Request{newAction("close", gate), fleet} {
		pending := h.submit("ann", request, certificate.ReasonReviewRequired)
		h.submitAtPortal(northPortal, "bob", newReview(pending, true), certificate.ReasonNotReviewer)
		h.submitAtPortal(northPortal, "bob", newReview(pending, false), certificate.ReasonNotReviewer)
	}
	approval := h.submit("ann", newAction("read", gate), certificate.ReasonPermitted)
	h.submitAtPortal(northPortal, "bob", h.newUse(certificate.RequestRedeem, approval), certificate.ReasonNoPermit)
}

func TestPasskeyApprovalStopsCountingWhenThePermitDropsPasskeys(t *testing.T) {
	h := newSigningKeyHarness(t)
	pending := h.submit("ann", newAction("open", gate), certificate.ReasonReviewRequired)
	h.submitAtPortal(northPortal, "bob", newReview(pending, true), certificate.ReasonPermitted)
	h.applyChanges(setPolicy(strings.Replace(signingKeyPolicy, `@passkeys("true")`, "", 1)))
	h.review("cy", pending, true, 0)
	h.review("dee", pending, true, certificate.ReasonReviewed)
}

func TestPasskeyWithdrawsOnlyWhatAPasskeySigned(t *testing.T) {
	h := newSigningKeyHarness(t)
	newCancellation := func(pending *result) certificate.Request {
		return certificate.Request{Kind: certificate.RequestCancel, Target: pending.Request.AsTarget()}
	}
	pending := h.submit("ann", newAction("open", gate), certificate.ReasonReviewRequired)
	h.submitAtPortal(northPortal, "ann", newCancellation(pending), certificate.ReasonNotRequester)
	h.review("bob", pending, true, 0)
	h.submitAtPortal(northPortal, "bob", newReview(pending, false), certificate.ReasonNotReviewer)
	h.submitAtPortal(northPortal, "ann", h.newUse(certificate.RequestRevoke, h.submit("ann", newAction("read", gate), certificate.ReasonPermitted)), certificate.ReasonNoPermit)

	pending = h.submitAtPortal(northPortal, "ann", newAction("open", gate), certificate.ReasonReviewRequired)
	h.requireReason(h.submitAtPortal(northPortal, "ann", newCancellation(pending), certificate.ReasonPermitted).final, certificate.ReasonCancelled)
}

func TestPasskeyNeverGoverns(t *testing.T) {
	h := newSigningKeyHarness(t)
	h.submitAtPortal(northPortal, "admin-0", newGovernanceRequest(certificate.Change{Kind: certificate.ChangeSuspend, Name: "bob"}), certificate.ReasonNotAdministrator)
	h.submitAtPortal(northPortal, "admin-0", certificate.Request{Kind: certificate.RequestUpload, Payload: []byte{1}}, certificate.ReasonNotAdministrator)
	pending := h.submitWithFIDOKey("admin-0", newGovernanceRequest(putPrincipal("eve")), certificate.ReasonReviewRequired)
	h.submitAtPortal(northPortal, "admin-1", newReview(pending, true), certificate.ReasonNotReviewer)
	h.submitAtPortal(northPortal, "admin-1", newReview(pending, false), certificate.ReasonNotReviewer)
	h.requireReason(h.submitWithFIDOKey("admin-1", newReview(pending, true), certificate.ReasonPermitted).final, certificate.ReasonReviewed)

	// An administrator with only passkeys cannot govern.
	revocation := changeKeys(certificate.ChangeRevoke, "admin-1", "admin-1")
	revocation.Keys = append(revocation.Keys, newVerifiedFIDOKey("admin-1").Key)
	h.submit("admin-0", newGovernanceRequest(revocation, putPrincipal("admin-2")), certificate.ReasonGovernanceLockout)
	h.submit("admin-0", newGovernanceRequest(certificate.Change{
		Kind: certificate.ChangeSetKeyClass, Name: "bob", Keys: []certificate.PrincipalKey{newPasskey("bob", northPortal).Key}, KeyClass: certificate.KeyClassHardware,
	}), certificate.ReasonInvalidChange)
}

func TestPolicyRequiresAHardwareKeyWithUserVerification(t *testing.T) {
	h := newSigningKeyHarness(t)
	submitUnverified := func(principal string, request certificate.Request, expected certificate.Reason) {
		t.Helper()
		h.submitInput(h.signWithAuthenticator(authenticatortest.NewFIDOKey(principal+" fido"), principal, request), expected)
	}
	h.submit("ann", newAction("flash", gate), certificate.ReasonNoPermit)
	submitUnverified("ann", newAction("flash", gate), certificate.ReasonNoPermit)
	pending := h.submitWithFIDOKey("ann", newAction("flash", gate), certificate.ReasonReviewRequired)
	h.submit("bob", newReview(pending, true), certificate.ReasonForbidden)
	submitUnverified("bob", newReview(pending, true), certificate.ReasonForbidden)
	h.submitWithFIDOKey("bob", newReview(pending, true), certificate.ReasonPermitted)
	for range 3 {
		h.commit(snapshotPeriod)
	}
	directory := h.restore().Directory()
	require.Equal(t, "count of uncounted reviewers", len(directory.GetProgress(directory.ListPending()[0]).UncountedReviewers), 0)
	for name, expected := range map[string]bool{"cy": true, "lead": false} { // lead has only a key in a file
		principal, _ := directory.FindPrincipal(name)
		require.Equal(t, name+" can review", directory.CanReview(principal, directory.ListPending()[0]), expected)
		require.Equal(t, "awaits "+name, directory.AwaitsReview(principal, directory.ListPending()[0]), expected)
	}
	h.requireReason(h.submitWithFIDOKey("cy", newReview(pending, true), certificate.ReasonPermitted).final, certificate.ReasonReviewed)
}

func TestPolicyReadsTheRegisteredAttestation(t *testing.T) {
	h := newSigningKeyHarness(t)
	h.submitWithFIDOKey("ann", newAction("sign", gate), certificate.ReasonNoPermit)
	h.applyChanges(certificate.Change{
		Kind: certificate.ChangeSetKeyClass, Name: "ann", Keys: []certificate.PrincipalKey{newVerifiedFIDOKey("ann").Key}, KeyClass: certificate.KeyClassHardware, IsAttested: true,
	})
	h.submitWithFIDOKey("ann", newAction("sign", gate), certificate.ReasonPermitted)
	h.submit("ann", newAction("sign", gate), certificate.ReasonNoPermit)
}

func TestMembersVerifyAndChargeAnAssertion(t *testing.T) {
	h := newSigningKeyHarness(t)
	phished := newPasskey("ann", northPortal)
	phished.ClientDataFormat = strings.Replace(phished.ClientDataFormat, northPortal, "https://login.north.example", 1)
	h.requireRefusal(h.signWithAuthenticator(phished, "ann", newAction("open", gate)), ErrBadSignature)

	// The holder of a key in a file must not be able to claim that a user was verified.
	claim := *h.sign("ann", newAction("flash", gate)).Request()
	claim.Assertion = certificate.NewPlaceholderAssertion(newVerifiedFIDOKey("ann").Key)
	h.requireRefusal(require.Value(NewRequestInput(claim.Encode())), ErrBadSignature)
	claim.Signature = require.Value(deriveSigner("ann").Sign(certificate.RequestSigningBytes(h.chain.Council.ID(), claim.Encode())))
	forged := require.Value(NewRequestInput(claim.Encode()))
	require.Equal(t, "is forged in a batch", IsForged(h.leader.Authenticate([]*Input{forged})[0]), true)

	require.Equal(t, "minimum cost", h.signWithAuthenticator(newPasskey("ann", northPortal), "ann", newAction("open", gate)).GetMinCost(), 2)
}

func TestEarlierRulesRegisterNoAuthenticator(t *testing.T) {
	t.Parallel()
	h := newHarnessWithRules(t, certificate.Rules4, setPolicy(`permit (principal, action, resource) when { Request::"current" has key_class };`))
	h.submit("admin-0", newGovernanceRequest(addAuthenticators("ann", newVerifiedFIDOKey("ann"))), certificate.ReasonInvalidChange)
	h.submit("ann", newAction("open", gate), certificate.ReasonNoPermit)
}
