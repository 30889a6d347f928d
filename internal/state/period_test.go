package state

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const periodPolicy = `
@id("open") @validity("1h") permit (principal in Role::"engineer", action == Action::"open", resource);
@id("close") @validity("1h") @reviewers("2 manager") permit (principal in Role::"engineer", action == Action::"close", resource);
@id("redeem") permit (principal in Role::"device", action == Action::"approval.redeem", resource);
`

func newPeriodHarness(t *testing.T) *harness {
	t.Parallel()
	return newHarness(t, setPolicy(periodPolicy))
}

// newPeriod takes offsets from the time of the last block, of which 0 means no bound.
func (h *harness) newPeriod(startOffset, expiryOffset time.Duration) (period certificate.Period) {
	if startOffset != 0 {
		period.StartsAt = h.now().Add(startOffset)
	}
	if expiryOffset != 0 {
		period.ExpiresAt = h.now().Add(expiryOffset)
	}
	return period
}

func setPeriod(name string, period certificate.Period) certificate.Change {
	return certificate.Change{Kind: certificate.ChangeSetPeriod, Name: name, Period: period}
}

func setKeyPeriod(name, keyName string, period certificate.Period) certificate.Change {
	return certificate.Change{Kind: certificate.ChangeSetKeyPeriod, Name: name, Keys: deriveKeys(keyName), Period: period}
}

func setGrants(name, role string, periods ...certificate.Period) certificate.Change {
	change := certificate.Change{Kind: certificate.ChangeSetGrants, Name: name}
	for _, period := range periods {
		change.Grants = append(change.Grants, certificate.RoleGrant{Role: role, Period: period})
	}
	return change
}

// submitAt commits the request in a block of exactly the time at.
func (h *harness) submitAt(at certificate.Timestamp, principal string, request certificate.Request, expected certificate.Reason) *result {
	h.t.Helper()
	request.ID = h.newID(at.Sub(h.now()))
	return h.requireReason(h.commit(at.Sub(h.now()), h.sign(principal, request))[0], expected)
}

func TestPrincipalIsActiveExactlyDuringItsPeriod(t *testing.T) {
	h := newPeriodHarness(t)
	period := h.newPeriod(time.Minute, 2*time.Minute)
	h.applyChanges(setPeriod("bob", period))
	h.submitAt(period.StartsAt-1, "bob", newAction("open", gate), certificate.ReasonPrincipalInactive)
	approval := h.submitAt(period.StartsAt, "bob", newAction("open", gate), certificate.ReasonPermitted)
	h.submitAt(period.ExpiresAt-1, "bob", newAction("open", gate), certificate.ReasonPermitted)
	h.submitAt(period.ExpiresAt, "bob", newAction("open", gate), certificate.ReasonPrincipalInactive)
	h.submit("device", h.newUse(certificate.RequestRedeem, approval), certificate.ReasonRequesterInactive)
	h.applyChanges(certificate.Change{Kind: certificate.ChangeResume, Name: "bob"}, putPrincipal("bob", "engineer"))
	h.submit("bob", newAction("open", gate), certificate.ReasonPrincipalInactive)
	h.applyChanges(setPeriod("bob", certificate.Period{}))
	h.submit("bob", newAction("open", gate), certificate.ReasonPermitted)
}

func TestRoleGrantAppliesInEachOfItsPeriods(t *testing.T) {
	h := newPeriodHarness(t)
	first, second := h.newPeriod(time.Minute, 2*time.Minute), h.newPeriod(3*time.Minute, 4*time.Minute)
	h.applyChanges(setGrants("boss", "engineer", second, first))
	for _, period := range []certificate.Period{first, second} {
		h.submitAt(period.StartsAt-1, "boss", newAction("open", gate), certificate.ReasonNoPermit)
		h.submitAt(period.StartsAt, "boss", newAction("open", gate), certificate.ReasonPermitted)
		h.restore()
		// Both machines have evaluated this request in the state before the expiry.
		h.submitAt(period.ExpiresAt, "boss", newAction("open", gate), certificate.ReasonNoPermit)
	}
	boss, _ := h.restore().Directory().FindPrincipal("boss")
	require.Equal(t, "roles", strings.Join(boss.Roles, " "), "manager")
}

func TestReviewCountsOnlyWhileItsPeriodsLast(t *testing.T) {
	for name, limit := range map[string]func(certificate.Period) certificate.ChangeSet{
		"principal": func(period certificate.Period) certificate.ChangeSet {
			return certificate.ChangeSet{setPeriod("boss", period)}
		},
		"key": func(period certificate.Period) certificate.ChangeSet {
			return certificate.ChangeSet{setKeyPeriod("boss", "boss", period)}
		},
		"role": func(period certificate.Period) certificate.ChangeSet {
			return certificate.ChangeSet{putPrincipal("boss"), setGrants("boss", "manager", period)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newPeriodHarness(t)
			h.applyChanges(limit(h.newPeriod(0, time.Minute))...)
			pending := h.submit("ann", newAction("close", gate), certificate.ReasonReviewRequired)
			h.review("boss", pending, true, 0)
			h.commit(time.Minute)
			h.review("lead", pending, true, 0)
			// The start of a new period lets the council decide without another review.
			h.applyChanges(limit(h.newPeriod(time.Second, 0))...)
			if results := h.commit(blockInterval); len(results) > 0 {
				t.Fatalf("the request was decided as %s before the period started", results[0].Decision.Reason)
			}
			h.requireReason(h.commit(time.Second)[0], certificate.ReasonReviewed)
		})
	}
}

func TestExpiryOfAnApproverOrItsKeyBlocksTheRedemption(t *testing.T) {
	for name, limit := range map[string]func(certificate.Period) certificate.Change{
		"principal": func(period certificate.Period) certificate.Change { return setPeriod("boss", period) },
		"key":       func(period certificate.Period) certificate.Change { return setKeyPeriod("boss", "boss", period) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newPeriodHarness(t)
			h.applyChanges(changeKeys(certificate.ChangeAddKeys, "boss", "boss-2"), limit(h.newPeriod(0, time.Minute)))
			pending := h.submit("ann", newAction("close", gate), certificate.ReasonReviewRequired)
			h.review("boss", pending, true, 0)
			approval := h.review("lead", pending, true, certificate.ReasonReviewed)
			h.commit(time.Minute)
			denial := h.submit("device", h.newUse(certificate.RequestRedeem, approval), certificate.ReasonRequesterInactive)
			require.Equal(t, "inactive reviewers", strings.Join(denial.Decision.Reviewers, " "), "boss")
			h.applyChanges(limit(certificate.Period{}))
			h.submit("device", h.newUse(certificate.RequestRedeem, approval), certificate.ReasonPermitted)
		})
	}
}

func TestRequestRefusedBeforeTheStartOfItsKeyStaysInvalid(t *testing.T) {
	h := newPeriodHarness(t)
	h.applyChanges(setKeyPeriod("ann", "ann-2", h.newPeriod(time.Minute, 2*time.Minute)))
	early := h.signWith(deriveSigner("ann-2"), "ann", newAction("open", gate))
	h.requireRefusal(early, ErrInactiveKey)
	h.commit(time.Minute)
	h.requireRefusal(early, ErrIDBeforeActivation)
	h.submitInput(h.signWith(deriveSigner("ann-2"), "ann", newAction("open", gate)), certificate.ReasonPermitted)
	h.commit(time.Minute)
	h.requireRefusal(h.signWith(deriveSigner("ann-2"), "ann", newAction("open", gate)), ErrInactiveKey)
}

func TestChangeIsDeniedIfExpiriesWouldLeaveTooFewAdministrators(t *testing.T) {
	h := newPeriodHarness(t)
	period := h.newPeriod(0, 1000*time.Hour)
	h.applyChanges(setPeriod("admin-2", period))
	for _, changes := range []certificate.ChangeSet{
		{setPeriod("admin-1", period)},
		{setKeyPeriod("admin-1", "admin-1", period)},
		{putPrincipal("admin-1"), setGrants("admin-1", "admin", period)},
		{{Kind: certificate.ChangeRevoke, Name: "admin-1"}},
		{{Kind: certificate.ChangeSetThreshold, Value: 3}},
	} {
		h.submit("admin-0", newGovernanceRequest(changes...), certificate.ReasonGovernanceLockout)
	}
	_, err := BuildGenesisEntries(GenesisSpec{Time: h.now(), Changes: certificate.ChangeSet{putPrincipal("a", "admin"), putPrincipal("b", "admin"), setPeriod("b", period)}})
	if !errors.Is(err, ErrLockout) {
		t.Errorf("BuildGenesisEntries returned %v, expected ErrLockout", err)
	}
}

func TestSuspensionNeedsReviewIfOnlyExpiringAdministratorsCouldUndoIt(t *testing.T) {
	h := newPeriodHarness(t)
	h.applyChanges(putPrincipal("temporary", "admin"), setPeriod("temporary", h.newPeriod(0, time.Minute)))
	h.submit("admin-0", newGovernanceRequest(certificate.Change{Kind: certificate.ChangeSuspend, Name: "admin-1"}), certificate.ReasonReviewRequired)
}

func TestExpiredAdministratorNeitherProposesNorReviews(t *testing.T) {
	h := newPeriodHarness(t)
	h.applyChanges(setGrants("bob", "admin", h.newPeriod(0, time.Minute)))
	own := h.submit("bob", newGovernanceRequest(putPrincipal("eve")), certificate.ReasonReviewRequired)
	other := h.submit("admin-0", newGovernanceRequest(putPrincipal("fay")), certificate.ReasonReviewRequired)
	h.commit(time.Minute)
	h.submit("bob", newGovernanceRequest(putPrincipal("eve")), certificate.ReasonNotAdministrator)
	h.submit("bob", newReview(other, true), certificate.ReasonNotReviewer)
	h.review("admin-0", own, true, certificate.ReasonNotAdministrator)
}

// The voter checks a change set in the committed state, which is earlier than the block.
func TestPeriodThatEndsBetweenPrecheckAndBlockApplies(t *testing.T) {
	h := newPeriodHarness(t)
	period := h.newPeriod(0, time.Minute)
	pending := h.submit("admin-0", newGovernanceRequest(setPeriod("bob", period)), certificate.ReasonReviewRequired)
	results := h.commit(time.Minute, h.sign("admin-1", newReview(pending, true)), h.sign("bob", newAction("open", gate)))
	h.requireReason(results[len(results)-1], certificate.ReasonPrincipalInactive)
}

func TestTimeLagAdvancesAnExpiryAndNotAStart(t *testing.T) {
	h := newPeriodHarness(t)
	h.applyChanges(setPeriod("bob", h.newPeriod(0, time.Hour)), setPeriod("cy", h.newPeriod(time.Hour, 0)))
	reportLag := func(lag time.Duration) {
		var inputs []*Input
		for _, id := range []certificate.MemberID{1, 2} {
			statement, _ := h.leader.Directory().newTimeLagStatement(id, int64(lag/time.Second))
			inputs = append(inputs, NewStatementInput(h.chain.Sign(id, statement)))
		}
		h.commit(minTimeLagGap, inputs...)
		require.Equal(t, "time lag", h.leader.Directory().GetTimeLag(), lag)
	}
	reportLag(2 * time.Hour)
	h.submit("bob", newAction("open", gate), certificate.ReasonPrincipalInactive)
	h.submit("cy", newAction("open", gate), certificate.ReasonPrincipalInactive)
	for range 3 {
		h.commit(snapshotPeriod)
	}
	bob, _ := h.restore().Directory().FindPrincipal("bob")
	require.Equal(t, "restored status", bob.Status, StatusExpired)
	reportLag(0)
	h.submit("bob", newAction("open", gate), certificate.ReasonPermitted)
}

func TestInvalidTermsAreDenied(t *testing.T) {
	h := newPeriodHarness(t)
	var manyRoles certificate.Change
	for i := range certificate.MaxRoleCount {
		manyRoles.Grants = append(manyRoles.Grants, certificate.RoleGrant{Role: "role-" + string(rune('a'+i/26)) + string(rune('a'+i%26)), Period: h.newPeriod(time.Hour, 0)})
	}
	manyRoles.Kind, manyRoles.Name = certificate.ChangeSetGrants, "bob"
	for _, change := range []certificate.Change{
		setPeriod("bob", h.newPeriod(time.Hour, time.Hour)),
		setPeriod("bob", certificate.Period{StartsAt: 1 << 62}),
		setPeriod("nobody", h.newPeriod(0, time.Hour)),
		setKeyPeriod("bob", "ann", h.newPeriod(0, time.Hour)),
		{Kind: certificate.ChangeSetKeyPeriod, Name: "bob", Period: h.newPeriod(0, time.Hour)},
		setGrants("bob", "manager", certificate.Period{}),
		setGrants("bob", "two words", h.newPeriod(0, time.Hour)),
		manyRoles,
		{Kind: certificate.ChangeSetKeyClass, Name: "bob", Keys: deriveKeys("bob"), KeyClass: certificate.KeyClassPasskey},
		{Kind: certificate.ChangeSetKeyClass, Name: "bob", Keys: deriveKeys("bob"), KeyClass: certificate.KeyClassFile, IsAttested: true},
	} {
		h.submit("admin-0", newGovernanceRequest(change), certificate.ReasonInvalidChange)
	}
}

func TestChangeOfTermsIsStaleAfterAnother(t *testing.T) {
	h := newPeriodHarness(t)
	for _, newChange := range []func(certificate.Period) certificate.Change{
		func(period certificate.Period) certificate.Change { return setPeriod("bob", period) },
		func(period certificate.Period) certificate.Change { return setKeyPeriod("bob", "bob", period) },
		func(period certificate.Period) certificate.Change { return setGrants("bob", "manager", period) },
	} {
		extension := h.submit("admin-0", newGovernanceRequest(newChange(h.newPeriod(0, 2*time.Hour))), certificate.ReasonReviewRequired)
		h.applyChanges(newChange(h.newPeriod(0, time.Hour)))
		h.review("admin-1", extension, true, certificate.ReasonStaleProposal)
	}
	change := setPeriod("bob", certificate.Period{})
	change.Previous = &certificate.Previous{Exists: true}
	h.submit("admin-0", newGovernanceRequest(change), certificate.ReasonStaleProposal)
}

func TestEarlierRulesDenyPeriodsAsMalformed(t *testing.T) {
	t.Parallel()
	h := newHarnessWithRules(t, certificate.Rules4)
	change := setPeriod("bob", h.newPeriod(0, time.Hour))
	change.Previous = &certificate.Previous{} // it is stale, which a release with Rules4 could not have found
	h.submit("admin-0", newGovernanceRequest(change), certificate.ReasonInvalidChange)
}

func TestSnapshotKeepsTheTermsOfAKey(t *testing.T) {
	h := newPeriodHarness(t)
	keys, period := deriveKeys("bob"), h.newPeriod(time.Hour, 2*time.Hour)
	h.applyChanges(setKeyPeriod("bob", "bob", period), changeKeys(certificate.ChangeSuspend, "bob", "bob"),
		certificate.Change{Kind: certificate.ChangeSetKeyClass, Name: "bob", Keys: keys, KeyClass: certificate.KeyClassHardware, IsAttested: true},
		certificate.Change{Kind: certificate.ChangeSetReviewStart, Name: "bob", Keys: keys, Period: h.newPeriod(time.Minute, 0)})
	for range 3 {
		h.commit(snapshotPeriod)
	}
	expected, _ := h.leader.Directory().FindPrincipal("bob")
	actual, _ := h.restore().Directory().FindPrincipal("bob")
	if key := actual.Keys[0]; !slices.Equal(expected.Keys, actual.Keys) || key.Period != period || !key.IsAttested || key.ReviewsFrom == 0 {
		t.Errorf("the restored keys are %+v, expected %+v", actual.Keys, expected.Keys)
	}
}
