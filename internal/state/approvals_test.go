package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	permitted      = certificate.ReasonPermitted
	reviewRequired = certificate.ReasonReviewRequired
	reviewed       = certificate.ReasonReviewed
)

var (
	openGate     = newAction("floodgate.open", gate)
	pushFirmware = newAction("firmware.push", "rtu/north/0001")
)

func TestRequesterIsNeverAReviewer(t *testing.T) {
	h := newHarness(t)
	pending := h.submit("ann", pushFirmware, reviewRequired)
	h.submit("ann", newReview(pending, true), certificate.ReasonSelfReview)
	h.submitInput(h.signWith(deriveSigner("ann-2"), "ann", newReview(pending, true)), certificate.ReasonSelfReview)
	h.submit("admin-0", newGovernanceRequest(certificate.Change{Kind: certificate.ChangePutPrincipal, Name: "alias", Roles: []string{"engineer"}, Keys: deriveKeys("ann-2")}), certificate.ReasonInvalidChange)
	h.submit("boss", newReview(pending, true), certificate.ReasonNotReviewer)
	h.review("bob", pending, true, 0)
	final := h.review("cy", pending, true, reviewed)
	if !final.IsApproval() || !slices.Equal(final.Decision.Reviewers, []string{"bob", "cy"}) || final.Decision.RelatedIndex != pending.index {
		t.Errorf("final decision %+v, expected an approval by bob and cy of entry %d", final.Decision, pending.index)
	}
}

func TestReviewerWithTwoKeysCountsOnce(t *testing.T) {
	h := newHarness(t)
	pending := h.submit("bob", pushFirmware, reviewRequired)
	h.review("ann", pending, true, 0)
	if again := h.submitInput(h.signWith(deriveSigner("ann-2"), "ann", newReview(pending, true)), certificate.ReasonAlreadyReviewed); again.final != nil {
		t.Error("two keys of one reviewer decided the request")
	}
}

func TestReviewSignsTheExactParameters(t *testing.T) {
	h := newHarness(t)
	pending := h.submit("ann", pushFirmware, reviewRequired)
	shown := *pending.Request
	shown.Resource = "rtu/north/0002"
	h.submit("bob", certificate.Request{Kind: certificate.RequestReview, Target: shown.AsTarget(), Approve: true}, certificate.ReasonDigestMismatch)
}

func TestDecisionIsFinal(t *testing.T) {
	h := newHarness(t)
	approved, denied, cancelled := h.submit("ann", pushFirmware, reviewRequired), h.submit("ann", pushFirmware, reviewRequired), h.submit("ann", pushFirmware, reviewRequired)
	h.review("bob", approved, true, 0)
	h.review("cy", approved, true, reviewed)
	h.review("bob", denied, true, 0)
	h.review("cy", denied, false, certificate.ReasonReviewerDenied)
	cancel := certificate.Request{Kind: certificate.RequestCancel, Target: cancelled.Request.AsTarget()}
	h.submit("bob", cancel, certificate.ReasonNotRequester)
	h.requireReason(h.submit("ann", cancel, permitted).final, certificate.ReasonCancelled)
	for _, decided := range []*result{approved, denied, cancelled} {
		h.submit("dee", newReview(decided, decided != approved), certificate.ReasonNotPending)
	}
	if results := h.commit(48 * time.Hour); len(results) > 0 {
		t.Errorf("a decided request later got the decision %s", results[0].Decision.Reason)
	}
}

func TestOnePersonFillsOneRole(t *testing.T) {
	h := newHarness(t)
	for _, second := range []string{"bob", "boss"} {
		pending := h.submit("ann", newAction("key.rotate", "hsm/central/0001"), reviewRequired)
		h.review("lead", pending, true, 0) // both an engineer and a manager
		h.review(second, pending, true, reviewed)
	}
	pending := h.submit("ann", newAction("key.rotate", "hsm/central/0001"), reviewRequired)
	h.review("bob", pending, true, 0)
	h.review("cy", pending, true, 0)
}

func TestUseWindowStartsAtTheDecision(t *testing.T) {
	h := newHarness(t)
	for requested, expected := range map[uint32]time.Duration{0: time.Hour, 60: time.Minute, 7200: time.Hour} {
		request := pushFirmware
		request.ValiditySeconds = requested
		pending := h.submit("ann", request, reviewRequired)
		h.review("bob", pending, true, 0)
		h.commit(5 * time.Hour)
		if final := h.review("cy", pending, true, reviewed); final.ExpiresAt() != h.now().Add(expected) {
			t.Errorf("with %d s requested, the approval lasts %s from the decision, expected %s", requested, final.ExpiresAt().Sub(h.now()), expected)
		}
	}
}

func TestExpiryIsLoggedInBoundedBlocks(t *testing.T) {
	h := newHarness(t)
	var inputs []*Input
	for range 100 {
		inputs = append(inputs, h.sign("ann", pushFirmware), h.sign("bob", pushFirmware))
	}
	last := h.commit(blockInterval, inputs...)[len(inputs)-1]
	h.review("cy", last, true, 0)
	if results := h.commit(last.ExpiresAt().Sub(h.now()) - time.Microsecond); len(results) > 0 {
		t.Fatal("a request expired before its deadline")
	}
	// The review arrives at the deadline, before the expiry of its request is logged.
	results := h.commit(time.Microsecond, h.sign("dee", newReview(last, true)))
	h.requireReason(results[maxExpiryCount], certificate.ReasonNotPending)
	expiries := append(results[:maxExpiryCount], h.commit(blockInterval)...)
	for _, expiry := range expiries {
		h.requireReason(expiry, certificate.ReasonReviewExpired)
	}
	if directory := h.leader.Directory(); len(expiries) != len(inputs) || directory.pending.countRows() != 0 || directory.getHeldRequestSize() != 0 {
		t.Errorf("%d of %d expiries are logged, and %d bytes are pending", len(expiries), len(inputs), directory.getHeldRequestSize())
	}
}

func TestDecisionUsesThePolicyAndKeysInForce(t *testing.T) {
	start := func(t *testing.T, changes ...certificate.Change) (*harness, *result) {
		h := newHarness(t)
		pending := h.submit("ann", pushFirmware, reviewRequired)
		h.review("bob", pending, true, 0)
		h.applyChanges(changes...)
		return h, pending
	}
	t.Run("requester revoked", func(t *testing.T) {
		h, pending := start(t, changeKeys(certificate.ChangeRevoke, "ann"))
		h.review("cy", pending, true, certificate.ReasonPrincipalInactive)
	})
	t.Run("requester's key revoked", func(t *testing.T) {
		h, pending := start(t, changeKeys(certificate.ChangeRevoke, "ann", "ann"))
		h.review("cy", pending, true, certificate.ReasonKeyInactive)
	})
	t.Run("reviewer's key rotated", func(t *testing.T) {
		h, pending := start(t, changeKeys(certificate.ChangeRevoke, "bob", "bob"), changeKeys(certificate.ChangeAddKeys, "bob", "bob-2"))
		h.review("cy", pending, true, 0)
		h.requireReason(h.submitInput(h.signWith(deriveSigner("bob-2"), "bob", newReview(pending, true)), permitted).final, reviewed)
	})
	t.Run("reviewer lost the role", func(t *testing.T) {
		h, pending := start(t, putPrincipal("bob"))
		h.review("cy", pending, true, 0)
	})
	t.Run("policy no longer permits", func(t *testing.T) {
		h, pending := start(t, setPolicy(""))
		h.review("cy", pending, true, certificate.ReasonNoPermit)
	})
	t.Run("policy needs another role", func(t *testing.T) {
		h, pending := start(t, setPolicy(`@reviewers("1 manager") permit (principal, action, resource);`))
		h.submit("cy", newReview(pending, true), certificate.ReasonNotReviewer)
		h.review("boss", pending, true, reviewed)
	})
	t.Run("policy changes under rules 3", func(t *testing.T) {
		startWithReviewers := func(reviewers string) (*harness, *result) {
			h := newHarnessWithRules(t, certificate.Rules3)
			pending := h.submit("ann", pushFirmware, reviewRequired)
			h.review("bob", pending, true, 0)
			h.applyChanges(setPolicy(`@reviewers("` + reviewers + `") permit (principal, action, resource);`))
			return h, pending
		}
		h, pending := startWithReviewers("1 manager")
		h.review("cy", pending, true, 0)
		h.review("boss", pending, true, reviewed)
		h, pending = startWithReviewers("1 engineer")
		h.requireReason(h.submit("bob", newReview(pending, true), certificate.ReasonAlreadyReviewed).final, reviewed)
	})
	t.Run("policy needs fewer reviewers", func(t *testing.T) {
		h, _ := start(t, setPolicy(`@reviewers("1 engineer") permit (principal, action, resource);`))
		h.requireDecisions(reviewed)
	})
}

func TestPendingBudgetIsPerPrincipal(t *testing.T) {
	h := newHarness(t)
	large := pushFirmware
	large.Context = require.Value(certificate.NewContext(map[string]any{"image": strings.Repeat("x", 30<<10)}))
	for range pendingBudgets[actionPool].principalSize / (32 << 10) {
		h.submit("ann", large, reviewRequired)
	}
	h.submit("ann", large, certificate.ReasonCapacityExceeded)
	h.submit("ann", openGate, permitted)
	h.submit("bob", large, reviewRequired)
}

func TestApprovalIsUsedOnce(t *testing.T) {
	runUnderEveryRulesVersion(t, checkApprovalIsUsedOnce)
}

func checkApprovalIsUsedOnce(t *testing.T, rules certificate.RulesVersion) {
	h := newHarnessWithRules(t, rules)
	approval := h.submit("ann", openGate, permitted)
	redeem := h.newUse(certificate.RequestRedeem, approval)
	h.submit("ann", redeem, certificate.ReasonNoPermit)
	results := h.commit(blockInterval, h.sign("device", redeem), h.sign("device", redeem))
	first := h.requireReason(results[0], permitted)
	if second := h.requireReason(results[1], certificate.ReasonAlreadyRedeemed); first.IsApproval() || second.Decision.RelatedIndex != first.index {
		t.Errorf("redemptions %+v and %+v, expected an acceptance and a denial that cites it", first.Decision, second.Decision)
	}
	if _, err := certificate.NewApprovalRequest(certificate.RequestRedeem, h.chain.Prove(first.index)); err == nil {
		t.Error("a redemption's certificate counts as an approval")
	}
	// The use is forgotten at the instant that the approval expires, and no earlier.
	h.commit(approval.ExpiresAt().Sub(h.now()) - blockInterval - time.Microsecond)
	h.submit("device", redeem, certificate.ReasonAlreadyRedeemed)
	h.requireReason(h.commit(time.Microsecond, h.sign("device", redeem))[0], certificate.ReasonApprovalExpired)
	if count := h.leader.Directory().uses.countRows(); count != 0 {
		t.Errorf("%d uses outlive their approvals", count)
	}
}

func TestRevocationWithdrawsOnlyAnUnusedApproval(t *testing.T) {
	h := newHarness(t)
	for _, revoker := range []string{"ann", "boss"} {
		approval := h.submit("ann", openGate, permitted)
		h.submit("bob", h.newUse(certificate.RequestRevoke, approval), certificate.ReasonNoPermit)
		h.submit(revoker, h.newUse(certificate.RequestRevoke, approval), permitted)
		h.submit("device", h.newUse(certificate.RequestRedeem, approval), certificate.ReasonApprovalRevoked)
	}
	used := h.submit("ann", openGate, permitted)
	h.submit("device", h.newUse(certificate.RequestRedeem, used), permitted)
	h.submit("ann", h.newUse(certificate.RequestRevoke, used), certificate.ReasonAlreadyRedeemed)
}

func TestRedemptionNeedsAnActiveRequester(t *testing.T) {
	h := newHarness(t)
	redeem := h.newUse(certificate.RequestRedeem, h.submit("ann", openGate, permitted))
	h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "ann", "ann")), permitted)
	h.submit("device", redeem, certificate.ReasonRequesterInactive)
	h.applyChanges(changeKeys(certificate.ChangeResume, "ann", "ann"))
	h.submit("device", redeem, permitted)
}

func TestRedemptionNeedsAValidCertificate(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules4)
	approval := h.submit("ann", openGate, permitted)
	h.switchRules() // the state has no leaf hash of an earlier approval
	useProof := func(change func(*certificate.Certificate)) certificate.Request {
		proof := h.chain.Prove(approval.index)
		change(proof)
		return certificate.Request{Kind: certificate.RequestRedeem, Target: approval.Request.AsTarget(), Certificate: proof.Encode()}
	}
	h.requireRefusal(h.sign("device", useProof(func(c *certificate.Certificate) { c.QC.Signatures[0][0] ^= 1 })), ErrBadCertificate)
	h.requireRefusal(h.sign("device", useProof(func(c *certificate.Certificate) {
		c.CertifiedHeader = h.chain.Certify(certificate.KindPrepare, c.Header)
	})), ErrBadCertificate)
	other := h.submit("ann", openGate, permitted)
	for name, change := range map[string]func(*certificate.Certificate){
		"altered proof":    func(c *certificate.Certificate) { c.Proof[0][0] ^= 1 },
		"another approval": func(c *certificate.Certificate) { *c = *h.chain.Prove(other.index) },
	} {
		request := useProof(change)
		request.Principal, request.ID = "device", h.newID(0)
		if _, err := NewRequestInput(request.Encode()); err == nil {
			t.Errorf("%s: the request parses", name)
		}
	}
}

func TestRules1AcceptsARetiredMembershipOnlyDuringTheGrace(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules1)
	inFlight, late := h.newUse(certificate.RequestRedeem, h.submit("ann", openGate, permitted)), h.submit("ann", openGate, permitted)
	stale := h.newUse(certificate.RequestRedeem, late)
	h.applyChanges(h.newMembershipChange())
	h.submit("device", inFlight, permitted)
	h.commit(retirementGrace)
	fresh := h.newUse(certificate.RequestRedeem, late)
	stale.ID = h.newID(0)
	fresh.ID = stale.ID
	h.requireRefusal(h.sign("device", stale), ErrStaleCertificate)
	h.submit("device", fresh, permitted)
}

func TestQuotaIsASlidingWindowForEachDam(t *testing.T) {
	h := newHarness(t)
	open := func(dam string, number int) certificate.Request {
		return newAction("spillway.open", fmt.Sprintf("spillway/%s/%d", dam, number))
	}
	first := h.submit("ann", open("upper", 1), permitted)
	h.commit(30 * time.Minute)
	results := h.commit(blockInterval, h.sign("bob", open("upper", 2)), h.sign("cy", open("upper", 3)), h.sign("dee", open("upper", 4)), h.sign("dee", open("lower", 1)))
	for i, expected := range []certificate.Reason{permitted, permitted, certificate.ReasonQuotaExhausted, permitted} {
		h.requireReason(results[i], expected)
	}
	h.commit(first.Time.Add(time.Hour).Sub(h.now()) - blockInterval - time.Microsecond)
	h.submit("ann", open("upper", 4), certificate.ReasonQuotaExhausted)
	h.requireReason(h.commit(time.Microsecond, h.sign("ann", open("upper", 4)))[0], permitted)
	h.submit("ann", open("upper", 5), certificate.ReasonQuotaExhausted)
}

func TestLeaseIsExclusive(t *testing.T) {
	const held = certificate.ReasonLeaseHeld
	h := newHarness(t)
	earlier := h.newUse(certificate.RequestRedeem, h.submit("bob", openGate, permitted))
	acquired := h.submit("ann", newAction("lease.acquire", gate), permitted)
	if denial := h.submit("bob", openGate, held); denial.Decision.RelatedIndex != acquired.index {
		t.Errorf("the denial cites entry %d, expected the lease at %d", denial.Decision.RelatedIndex, acquired.index)
	}
	h.submit("device", earlier, held)
	h.submit("bob", newAction("lease.acquire", gate), held)
	h.submit("bob", newAction("lease.release", gate), held)
	h.submit("bob", newAction("floodgate.close", gate+"/motor"), held)
	h.submit("bob", newAction("floodgate.close", "floodgate/north"), held)
	h.submit("bob", newAction("floodgate.close", gate+"0"), permitted)
	h.submit("ann", openGate, permitted)
	h.submit("ann", newAction("lease.release", gate), permitted)
	h.submit("bob", newAction("lease.acquire", gate), permitted)
	h.submit("boss", newAction("lease.break", gate), permitted)
	h.submit("cy", newAction("lease.acquire", gate), permitted)
	h.commit(8 * time.Hour)
	h.submit("ann", openGate, permitted)
}

func TestFreezeStopsChangesButNotBreakGlass(t *testing.T) {
	h := newHarness(t)
	pending := h.submit("ann", pushFirmware, reviewRequired)
	h.review("bob", pending, true, 0)
	h.submit("boss", newAction("freeze.start", "rtu/north"), permitted)
	h.review("cy", pending, true, certificate.ReasonForbidden)
	h.submit("ann", pushFirmware, certificate.ReasonForbidden)
	h.submit("ann", newAction("firmware.push", "rtu/south/0001"), reviewRequired)

	emergency := pushFirmware
	emergency.BreakGlass, emergency.Justification = true, "the controller is in a reboot loop"
	if approval := h.submit("dee", emergency, certificate.ReasonBreakGlass); !approval.IsApproval() {
		t.Errorf("break-glass is %s, expected approved", approval.Decision.Outcome)
	}
	h.submit("ann", emergency, certificate.ReasonBreakGlassNotGranted)
	h.submit("boss", newAction("freeze.end", "rtu/north"), permitted)
	h.submit("dee", pushFirmware, reviewRequired)
}

func TestExplainChangesNothing(t *testing.T) {
	h := newHarness(t)
	request := newAction("spillway.open", "spillway/upper/1")
	request.Principal, request.ID = "ann", h.newID(0)
	for range 4 {
		if explanation := require.Value(h.leader.Directory().Explain(&request, h.now())); explanation.Decision.Reason != permitted {
			t.Fatalf("Explain returned %+v, expected an approval", explanation)
		}
	}
	request.Action, request.Context = "floodgate.open", certificate.Context{}
	explanation := require.Value(h.leader.Directory().Explain(&request, h.now()))
	if explanation.Decision.Reason != certificate.ReasonPolicyError || !strings.Contains(fmt.Sprint(explanation.Details), "percent") {
		t.Errorf("Explain returned %+v, expected a policy error that names percent", explanation)
	}
	h.requireSameState(h.voter)
}
