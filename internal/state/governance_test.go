package state

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/keys"
)

func setThreshold(count uint32) certificate.Change {
	return certificate.Change{Kind: certificate.ChangeSetThreshold, Value: count}
}

func TestGovernanceNeedsTheThreshold(t *testing.T) {
	h := newHarness(t, setThreshold(3))
	proposal := newGovernanceRequest(putPrincipal("eve", "engineer"))
	h.submit("ann", proposal, certificate.ReasonNotAdministrator)
	pending := h.submit("admin-0", proposal, reviewRequired)
	h.submit("admin-0", newReview(pending, true), certificate.ReasonSelfReview)
	h.submit("ann", newReview(pending, true), certificate.ReasonNotReviewer)
	h.review("admin-1", pending, true, 0)
	h.requireRefusal(h.sign("eve", openGate), ErrUnknownPrincipal)
	h.review("admin-2", pending, true, reviewed)
	h.submit("eve", openGate, permitted)
}

func TestOneAdministratorHasNoVeto(t *testing.T) {
	h := newHarness(t)
	revocation := h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeRevoke, "admin-2")), reviewRequired)
	rejected := h.submit("admin-2", newGovernanceRequest(setPolicy("")), reviewRequired)
	h.review("admin-0", rejected, false, 0)
	h.review("admin-1", rejected, false, certificate.ReasonReviewerDenied)
	orphan := h.submit("admin-2", newGovernanceRequest(setPolicy("")), reviewRequired)
	h.review("admin-2", revocation, false, 0)
	h.review("admin-1", revocation, true, reviewed)
	h.review("admin-0", orphan, true, certificate.ReasonPrincipalInactive)
}

func TestSuspensionIsImmediateUnlessItWeakensGovernance(t *testing.T) {
	h := newHarness(t)
	queued := h.sign("ann", openGate)
	results := h.commit(blockInterval, h.sign("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "ann", "ann"))), queued)
	h.requireReason(results[0], permitted)
	require.Equal(t, "the entry count", len(results), 1)
	h.requireRefusal(queued, ErrInactiveKey)
	h.submitInput(h.signWith(deriveSigner("ann-2"), "ann", openGate), permitted)
	h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeResume, "ann", "ann")), reviewRequired)
	h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "bob"), putPrincipal("eve", "admin")), reviewRequired)

	h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "admin-1"), changeKeys(certificate.ChangeSuspend, "admin-2", "admin-2")), certificate.ReasonGovernanceLockout)
	// Without admin-1, admin-2 could never revoke admin-0.
	h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "admin-1")), reviewRequired)
	h.applyChanges(putPrincipal("admin-3", "admin"))
	h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "admin-1")), permitted)
}

func TestLockoutIsRefusedAtProposalAndAtDecision(t *testing.T) {
	h := newHarness(t)
	h.submit("admin-0", newGovernanceRequest(setThreshold(4)), certificate.ReasonGovernanceLockout)
	h.submit("admin-0", newGovernanceRequest(putPrincipal("admin-1"), changeKeys(certificate.ChangeRevoke, "admin-2", "admin-2")), certificate.ReasonGovernanceLockout)
	pending := h.submit("admin-0", newGovernanceRequest(setThreshold(3)), reviewRequired)
	h.applyChanges(changeKeys(certificate.ChangeRevoke, "admin-2"))
	h.review("admin-1", pending, true, certificate.ReasonGovernanceLockout)
	h.applyChanges(setPolicy("forbid (principal, action, resource);"))
	h.applyChanges(setPolicy(""))
}

func TestInvalidChangeSetAppliesNothing(t *testing.T) {
	h := newHarness(t, changeKeys(certificate.ChangeRevoke, "cy"), changeKeys(certificate.ChangeRevoke, "ann", "ann-2"))
	smallOrder, _ := certificate.NewPrincipalKey(make(ed25519.PublicKey, ed25519.PublicKeySize))
	for name, change := range map[string]certificate.Change{
		"bad policy":         setPolicy("permit ("),
		"threshold 1":        setThreshold(1),
		"bad name":           putPrincipal("e v e"),
		"bad role":           putPrincipal("fay", "\x1b[2J"),
		"revoked name":       putPrincipal("cy", "engineer"),
		"revoked key added":  changeKeys(certificate.ChangeAddKeys, "ann", "ann-2"),
		"revoked key resume": changeKeys(certificate.ChangeResume, "ann", "ann-2"),
		"another's key":      changeKeys(certificate.ChangeSuspend, "ann", "bob"),
		"unknown principal":  changeKeys(certificate.ChangeRevoke, "nobody"),
		"small-order key":    {Kind: certificate.ChangeAddKeys, Name: "ann", Keys: []certificate.PrincipalKey{smallOrder}},
		"unknown resource":   {Kind: certificate.ChangeDeleteResource, Name: "dam"},
		"skipped sequence":   {Kind: certificate.ChangeSetMembership, Membership: h.chain.NewMembership(2, 4)},
	} {
		changes := certificate.ChangeSet{putPrincipal("eve", "engineer"), change}
		var changeError *ChangeError
		if _, err := h.leader.Directory().tryChanges(changes); !errors.As(err, &changeError) || changeError.Index != 1 {
			t.Errorf("%s: tryChanges returned %v, expected an error for the second change", name, err)
		}
		h.submit("admin-0", newGovernanceRequest(changes...), certificate.ReasonInvalidChange)
	}
	h.submit("admin-0", certificate.Request{Kind: certificate.RequestGovernance, Payload: []byte("malformed")}, certificate.ReasonInvalidChange)
	h.requireRefusal(h.sign("eve", openGate), ErrUnknownPrincipal)
}

func TestLargeImportSpansEntriesAndAppliesAtOnce(t *testing.T) {
	h := newHarness(t)
	var changes certificate.ChangeSet
	for i := range 1500 {
		changes = append(changes, putPrincipal(fmt.Sprintf("eng-%04d", i), "engineer"))
	}
	requests := require.Value(certificate.NewGovernanceRequests(changes, "import"))
	uploads, proposal := requests[:len(requests)-1], *requests[len(requests)-1]
	h.submit("ann", *uploads[0], certificate.ReasonNotAdministrator)
	h.submit("admin-1", *uploads[0], permitted) // does not count for admin-0
	for _, upload := range slices.Backward(uploads) {
		h.submit("admin-0", proposal, certificate.ReasonMissingPart)
		h.submit("admin-0", *upload, permitted)
	}
	pending := h.submit("admin-0", proposal, reviewRequired)
	h.commit(2 * uploadLifetime)
	if listed := h.leader.Directory().ListPending()[0]; !bytes.Equal(listed.Changes, require.Value(changes.Encode())) {
		t.Error("the pending request does not show the whole change set")
	}
	h.requireRefusal(h.sign("eng-0000", openGate), ErrUnknownPrincipal)
	results := h.commit(blockInterval, h.sign("admin-1", newReview(pending, true)), h.sign("eng-1499", openGate))
	h.requireReason(results[1], reviewed)
	h.requireReason(results[2], permitted)
}

func TestProposalWorkIsBounded(t *testing.T) {
	resource := certificate.Change{Kind: certificate.ChangePutResource, Name: "r"}
	withRole := certificate.Change{Kind: certificate.ChangePutPrincipal, Name: "p", Roles: []string{"r"}}
	for name, build := range map[string]func(excess int) certificate.ChangeSet{
		"changes": func(excess int) certificate.ChangeSet {
			return slices.Repeat(certificate.ChangeSet{resource}, certificate.MaxProposalItemCount+excess)
		},
		"roles": func(excess int) certificate.ChangeSet {
			return slices.Repeat(certificate.ChangeSet{withRole}, certificate.MaxProposalItemCount/2+excess)
		},
		"keys": func(excess int) certificate.ChangeSet {
			return slices.Repeat(certificate.ChangeSet{changeKeys(certificate.ChangeAddKeys, "ann", "ann")}, certificate.MaxProposalKeyCount+excess)
		},
		"operators": func(excess int) certificate.ChangeSet {
			const fourOperators = `permit (principal is Principal, action, resource) when { true }; // "a, b"` + "\n"
			return certificate.ChangeSet{setPolicy(strings.Repeat(fourOperators, 1<<13+excess))}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessWithRules(t, certificate.Rules1)
			atLimit := h.uploadChangeSet(build(0))
			if name == "changes" {
				h.submitInput(atLimit, reviewRequired)
			} else {
				// The cost limit is lower, except in the log that rules 1 have written.
				h.requireRefusal(atLimit, ErrTooCostly)
				h.requireReason(h.commitUnmetered(atLimit)[0], reviewRequired)
			}
			h.submitInput(h.uploadChangeSet(build(1)), certificate.ReasonInvalidChange)
		})
	}
}

func TestBlockChecksOneLargeProposalOfEachAdministrator(t *testing.T) {
	h := newHarness(t)
	large := newGovernanceRequest(setPolicy(strings.Repeat(" ", maxGovernanceSizePerBlock)))
	results := h.commit(blockInterval, h.sign("admin-0", large), h.sign("admin-0", large), h.sign("admin-1", large))
	for i, expected := range []certificate.Reason{reviewRequired, capacityExceeded, reviewRequired} {
		h.requireReason(results[i], expected)
	}
	h.submit("admin-0", large, reviewRequired)
}

func TestProposalFloodLimitsOnlyItsSender(t *testing.T) {
	h := newHarness(t)
	expensive := certificate.Request{Kind: certificate.RequestGovernance, Parts: make([]certificate.Hash, certificate.MaxPartCount)}
	h.submit("admin-2", expensive, certificate.ReasonMissingPart)
	h.submit("admin-2", expensive, certificate.ReasonCapacityExceeded)
	h.applyChanges(putPrincipal("eve"))
	h.commit(time.Minute)
	h.submit("admin-2", expensive, certificate.ReasonMissingPart)
}

func TestP256KeySignsRequests(t *testing.T) {
	signer := require.Value(keys.NewSigner(require.Value(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	key := require.Value(certificate.NewPrincipalKey(signer.Public()))
	h := newHarness(t, certificate.Change{Kind: certificate.ChangeAddKeys, Name: "bob", Keys: []certificate.PrincipalKey{key}})
	h.submitInput(h.signWith(signer, "bob", openGate), permitted)
	h.requireRefusal(corruptSignature(h.signWith(signer, "bob", openGate)), ErrBadSignature)
	if principal, _, ok := h.leader.Directory().FindPrincipalByKey(key); !ok || principal.Name != "bob" {
		t.Error("FindPrincipalByKey does not find bob")
	}
}

func TestSupersededMembershipProposalIsAnInvalidChange(t *testing.T) {
	h := newHarness(t)
	superseded := h.propose(h.newMembershipChange())
	requirePrediction := func(expected certificate.Reason) {
		t.Helper()
		pending, _ := h.leader.Directory().FindPending("admin-0", superseded.Request.ID)
		if predicted := h.leader.Directory().CheckPending(pending); predicted != expected {
			t.Errorf("CheckPending returned %q, expected %q", predicted, expected)
		}
	}
	requirePrediction(0)
	h.applyChanges(h.newMembershipChange())
	requirePrediction(certificate.ReasonInvalidChange)
	h.review("admin-1", superseded, true, certificate.ReasonInvalidChange)
}

func TestMembershipChangeSealsOncePerBlock(t *testing.T) {
	for rules := certificate.Rules1; rules <= certificate.LatestRules; rules++ {
		checkMembershipChange(t, rules)
	}
}

func checkMembershipChange(t *testing.T, rules certificate.RulesVersion) {
	h := newHarnessWithRules(t, rules)
	genesis, oldEvidence := h.chain.Council.Membership(), h.newEvidence(1, 1)
	change := h.newMembershipChange()
	first, second := h.submit("admin-0", newGovernanceRequest(change), reviewRequired), h.submit("admin-0", newGovernanceRequest(change), reviewRequired)
	results := h.commit(blockInterval, h.sign("admin-1", newReview(first, true)), h.sign("admin-1", newReview(second, true)), h.newRejoin(2, 1), h.sign("ann", openGate))
	h.requireReason(results[1], reviewed)
	h.requireReason(results[3], certificate.ReasonInvalidChange)
	if len(results) != 6 || !h.chain.Tip.Sealed || h.replayer.Membership().Hash() != change.Membership.Hash() {
		t.Fatalf("the block has %d entries and sealed=%t, expected 6 entries and the new membership", len(results), h.chain.Tip.Sealed)
	}
	if h.commit(blockInterval, NewEvidenceInput(oldEvidence)); h.leader.IsConvicted(oldEvidence.Key) != (rules == certificate.Rules1 || rules >= certificate.Rules4) {
		t.Errorf("under rules %d, expected evidence against a retired key to be logged except under rules 2 and 3", rules)
	}
	retiredKeys := require.Value(certificate.NewMembership(2, genesis.Members()))
	h.submit("admin-0", newGovernanceRequest(certificate.Change{Kind: certificate.ChangeSetMembership, Membership: retiredKeys}), certificate.ReasonInvalidChange)
}

func TestSuccessorKeepsStatuses(t *testing.T) {
	h := newHarness(t)
	h.applyChanges(changeKeys(certificate.ChangeRevoke, "ann", "ann"), changeKeys(certificate.ChangeSuspend, "bob"), changeKeys(certificate.ChangeRevoke, "cy"))
	successor := h.startSuccessor(t)
	successor.requireRefusal(successor.sign("ann", openGate), ErrInactiveKey)
	successor.submit("bob", openGate, certificate.ReasonPrincipalInactive)
	successor.submit("cy", openGate, certificate.ReasonPrincipalInactive)
	successor.submit("dee", openGate, permitted)
	if _, err := New(successor.chain.Council, h.genesisEntries, Options{}); err == nil {
		t.Error("New accepted the genesis entries of another council")
	}
}
