package state

import (
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func (h *harness) newReadiness(ids ...certificate.MemberID) (inputs []*Input) {
	for _, id := range ids {
		inputs = append(inputs, NewStatementInput(h.chain.Sign(id, h.leader.Directory().makeReadinessStatement())))
	}
	return inputs
}

func (h *harness) switchRules() { h.commit(blockInterval, h.newReadiness(0, 1, 2, 3)...) }

func (h *harness) requireRules(expected certificate.RulesVersion, isSealed bool) {
	h.t.Helper()
	if actual := h.replayer.Directory().Rules(); actual != expected || h.chain.Tip.Sealed != isSealed {
		h.t.Fatalf("the rules version is %d and sealed=%t, expected %d and %t", actual, h.chain.Tip.Sealed, expected, isSealed)
	}
}

// restoreCurrent requires that a snapshot of the current state restores.
func (h *harness) restoreCurrent() {
	h.t.Helper()
	h.commit(snapshotPeriod)
	h.commit(snapshotPeriod)
	if h.restore() == nil {
		h.t.Fatalf("no snapshot is certified")
	}
}

func TestRulesSwitchAtASealOnceEveryMemberIsReady(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules1)
	ambiguous := newAction("floodgate.open", gate+" ")
	h.commit(blockInterval, h.newReadiness(2, 0, 1)...)
	h.requireRules(certificate.Rules1, false)
	h.restoreCurrent()
	for id, expected := range []bool{false, false, false, true, false} {
		if _, isDue := h.leader.Directory().FindDueReadiness(certificate.MemberID(id)); isDue != expected {
			t.Errorf("readiness of member %d: due=%t, expected %t", id, isDue, expected)
		}
	}
	// The old rules decide the whole block that switches.
	h.requireReason(h.commit(blockInterval, h.newReadiness(3)[0], h.sign("ann", ambiguous))[1], permitted)
	h.requireRules(certificate.Rules2, true)
	if _, err := h.leader.Check(h.sign("ann", ambiguous), h.now()); err == nil {
		t.Error("Check accepted an ambiguous name after the switch")
	}
	for rules := certificate.Rules3; rules <= certificate.LatestRules; rules++ {
		if statement, isDue := h.leader.Directory().FindDueReadiness(0); !isDue || statement.Height != uint64(rules) {
			t.Fatalf("readiness for version %d: due=%t, expected it for version %d", statement.Height, isDue, rules)
		}
		h.restoreCurrent()
		h.switchRules()
		h.requireRules(rules, true)
	}
	if _, isDue := h.leader.Directory().FindDueReadiness(0); isDue {
		t.Error("readiness is due for a version that this program lacks")
	}
	h.restoreCurrent()
}

func TestReadinessIsUnforgeableAndBoundToItsMembership(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules1)
	forged := *h.newReadiness(0)[0].statement
	forged.Signer = 3
	h.requireRefusal(require.Value(ParseInput(NewStatementInput(forged).Bytes())), ErrBadSignature)
	earlier := h.newReadiness(0, 1, 2, 3)
	h.commit(blockInterval, earlier[:3]...)
	h.applyChanges(h.newMembershipChange())
	h.requireRefusal(earlier[3], ErrObsolete)
	h.commit(blockInterval, h.newReadiness(3)...)
	h.requireRules(certificate.Rules1, false)
	h.switchRules()
	h.requireRules(certificate.Rules2, true)
}

func TestObsoleteMemberInputsCostNoSignatureCheck(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules1)
	membership := h.chain.Council.Membership()
	h.commit(blockInterval, h.newReadiness(0)[0], h.newRejoin(1, 1))
	obsolete := []*Input{
		h.newReadiness(0)[0],
		NewStatementInput(h.chain.Sign(1, certificate.ReadinessStatement(membership, certificate.Rules1))),
		NewStatementInput(h.chain.Sign(1, certificate.ReadinessStatement(membership, certificate.Rules2+1))),
		NewRejoinInput(h.chain.Sign(1, certificate.Statement{Kind: certificate.KindRejoin, Epoch: 1})),
	}
	machine := require.Value(New(h.chain.Council, h.genesisEntries, Options{Verify: func(checks []certificate.SignatureCheck) []bool {
		t.Error("a signature was verified")
		return certificate.VerifyBatch(checks)
	}}))
	require.NoError(t, machine.ApplyBlock(h.blocks[0]))
	for i, authenticateErr := range machine.Authenticate(obsolete) {
		if _, err := machine.Check(obsolete[i], h.now()); !errors.Is(err, ErrObsolete) || !errors.Is(authenticateErr, ErrObsolete) {
			t.Errorf("input %d: Check returned %v and Authenticate %v, expected ErrObsolete", i, err, authenticateErr)
		}
	}
	if _, entries := machine.Build(nil, h.getNextContext(blockInterval), obsolete); len(entries) > 0 {
		t.Errorf("Build logged %d entries", len(entries))
	}
}

func TestAdministratorsSwitchRulesOnceAQuorumIsReady(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules1)
	change := newRulesChange(certificate.Rules2)
	h.commit(blockInterval, h.newReadiness(0, 1)...)
	h.submit("admin-0", newGovernanceRequest(change), certificate.ReasonInvalidChange)
	h.commit(blockInterval, h.newReadiness(2)...)
	for _, invalid := range []certificate.ChangeSet{{newRulesChange(certificate.Rules1)}, {newRulesChange(3)}, {change, h.newMembershipChange()}} {
		h.submit("admin-0", newGovernanceRequest(invalid...), certificate.ReasonInvalidChange)
	}
	proposal := h.submit("admin-0", newGovernanceRequest(change), reviewRequired)
	h.requireRules(certificate.Rules1, false)
	h.review("admin-1", proposal, true, reviewed)
	h.requireRules(certificate.Rules2, true)
}

func TestRulesSwitchOnlyIfThePolicyCompilesUnderThem(t *testing.T) {
	const text = "// compiles only under rules version 1"
	h := newHarnessWithRules(t, certificate.Rules1, setPolicy(text))
	compiledPolicies.Add(compileKey{sha256.Sum256([]byte(text)), certificate.Rules2}, func() (*policy.Set, error) { return nil, errors.New("invalid") })
	h.switchRules()
	h.requireRules(certificate.Rules1, false)
	h.review("admin-1", h.submit("admin-0", newGovernanceRequest(newRulesChange(certificate.Rules2)), reviewRequired), true, certificate.ReasonInvalidChange)
	h.requireRules(certificate.Rules1, false)
	h.applyChanges(setPolicy(""))
	h.requireRules(certificate.Rules2, true)
}

func TestUnknownRulesStopTheMachineWithTheirVersion(t *testing.T) {
	requireUnknown := func(step string, err error) {
		t.Helper()
		if unknown, ok := errors.AsType[*certificate.UnknownRulesError](err); !ok || unknown.Version != certificate.LatestRules+1 {
			t.Errorf("%s returned %v, expected an UnknownRulesError", step, err)
		}
	}
	next := newRulesChange(certificate.LatestRules + 1)
	for name, buildEntry := range map[string]func(*harness) *certificate.Entry{
		"the last readiness": func(h *harness) *certificate.Entry {
			return &certificate.Entry{Kind: certificate.EntryReadiness, Readiness: h.newReadiness(3)[0].statement}
		},
		"an accepted set-rules": func(h *harness) *certificate.Entry {
			return &certificate.Entry{Kind: certificate.EntryRequest, Request: h.sign("admin-0", newGovernanceRequest(next)).Request(), Decision: accept(0)}
		},
	} {
		h := newHarness(t)
		h.commit(blockInterval, h.newReadiness(0, 1, 2)...)
		h.submit("admin-2", newGovernanceRequest(next), reviewRequired) // a governance request alone stops nobody
		entry := buildEntry(h)
		entry.Time = h.now().Add(blockInterval)
		block := h.chain.Append(blockInterval, entry.Encode())
		_, err := h.voter.Execute(nil, getBlockContext(block), ParseBody(block.Entries))
		requireUnknown("Execute of "+name, err)
		requireUnknown("Reexecute of "+name, h.replayer.Directory().Reexecute(block))
		requireUnknown("ApplyBlock of "+name, h.replayer.ApplyBlock(block))
	}
	h := newHarness(t)
	directory := *h.leader.Directory()
	directory.registry = directory.registry.clone()
	directory.registry.rules = certificate.LatestRules + 1
	_, err := Restore(h.chain.Council, (&Snapshot{directory: &directory}).Encode(), Options{})
	requireUnknown("Restore", err)
}

func TestAmbiguousNamesAreRefusedAndStayDeletable(t *testing.T) {
	registration := certificate.Change{Kind: certificate.ChangePutResource, Name: gate + " "}
	h := newHarnessWithRules(t, certificate.Rules1, registration)
	h.switchRules()
	h.restoreCurrent()
	for _, request := range []certificate.Request{newAction("floodgate.open", gate+"/."), newAction("floodgate.open\u200b", gate)} {
		input := h.sign("ann", request)
		_, checkErr := h.leader.Check(input, h.now())
		_, explainErr := h.leader.Directory().Explain(input.Request(), h.now())
		if errs := []error{checkErr, explainErr, h.leader.Authenticate([]*Input{input})[0]}; slices.Contains(errs, nil) || len(h.commit(blockInterval, input)) > 0 {
			t.Errorf("%q on %q was not refused by every step: %v", request.Action, request.Resource, errs)
		}
	}
	for _, change := range []certificate.Change{registration, putPrincipal(".."), putPrincipal("eve", ".")} {
		h.submit("admin-0", newGovernanceRequest(change), certificate.ReasonInvalidChange)
		if _, err := BuildGenesisEntries(GenesisSpec{Time: chaintest.GenesisTime, Changes: certificate.ChangeSet{change}}); err == nil || !strings.Contains(err.Error(), "segment") {
			t.Errorf("a genesis with %q returned %v", change.Name, err)
		}
	}
	h.startSuccessor(t)
	h.applyChanges(certificate.Change{Kind: certificate.ChangeDeleteResource, Name: registration.Name})
}

func TestRetiredKeysProveNothing(t *testing.T) {
	for rules := certificate.Rules2; rules <= certificate.LatestRules; rules++ {
		checkRetiredKeys(t, rules)
	}
}

func checkRetiredKeys(t *testing.T, rules certificate.RulesVersion) {
	h := newHarnessWithRules(t, rules)
	approval := h.submit("ann", openGate, permitted)
	genuine, oldEvidence := h.newUse(certificate.RequestRedeem, approval), h.newEvidence(1, 1)
	clientEvidence := h.newEvidence(2, 1)
	// The outgoing quorum signs a log that the council never commits.
	fork, forgedEntry := chaintest.New(t, 4, h.genesisEntries...), *approval.Entry
	forgedEntry.Decision.ValiditySeconds = 86400
	fork.Append(blockInterval, forgedEntry.Encode())
	forged := *require.Value(certificate.NewApprovalRequest(certificate.RequestRedeem, fork.Prove(approval.index)))
	h.applyChanges(h.newMembershipChange())

	if rules < certificate.Rules4 {
		h.requireRefusal(NewEvidenceInput(oldEvidence), ErrObsolete)
		h.requireRefusal(h.sign("ann", certificate.Request{Kind: certificate.RequestEvidence, Payload: oldEvidence.Encode()}), ErrObsolete)
	} else {
		h.submit("ann", certificate.Request{Kind: certificate.RequestEvidence, Payload: clientEvidence.Encode()}, permitted)
		accused, _ := h.leader.Membership().Find(clientEvidence.Member())
		require.Equal(t, "IsConvicted of the retired key", h.leader.IsConvicted(clientEvidence.Key), true)
		require.Equal(t, "IsConvicted of the current key", h.leader.IsConvicted(accused.SigningKey), false)
	}
	h.commit(blockInterval, NewEvidenceInput(oldEvidence))
	if accused, _ := h.leader.Membership().Find(oldEvidence.Member()); h.leader.IsConvicted(accused.SigningKey) {
		t.Errorf("under rules %d, evidence against a retired key convicts the current one", rules)
	}
	h.requireRefusal(h.sign("device", forged), ErrStaleCertificate)
	h.requireRefusal(require.Value(h.sign("device", forged).WithProof(forged.Certificate)), ErrStaleCertificate)
	proof := h.chain.Prove(approval.index).Encode()
	if _, err := h.sign("device", forged).WithProof(proof); !errors.Is(err, ErrBadCertificate) {
		t.Errorf("WithProof returned %v for a forged entry, expected ErrBadCertificate", err)
	}
	h.commit(2 * retirementGrace)
	for _, expected := range []certificate.Reason{permitted, certificate.ReasonAlreadyRedeemed} {
		h.submitInput(require.Value(ParseInput(require.Value(h.sign("device", genuine).WithProof(proof)).Bytes())), expected)
	}
}
