package state

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

func TestResumedReviewerCompletesARequest(t *testing.T) {
	for _, request := range reviewedRequests {
		h := newHarness(t)
		h.approveDuringSuspension(request)
		h.applyChanges(changeKeys(certificate.ChangeResume, "bob"))
		h.requireDecisions(reviewed)
		h.requireDecisions()

		h = newHarnessWithRules(t, certificate.Rules3)
		h.approveDuringSuspension(request)
		h.applyChanges(changeKeys(certificate.ChangeResume, "bob"))
		h.requireDecisions()
	}
}

func TestLowerThresholdCompletesEveryProposalButAMembership(t *testing.T) {
	h := newHarness(t, setThreshold(3))
	membership, relaxation := h.propose(h.newMembershipChange()), h.propose(setThreshold(2))
	for _, proposal := range []*result{membership, h.propose(putPrincipal("eve")), h.propose(putPrincipal("fay")), relaxation} {
		h.review("admin-1", proposal, true, 0)
	}
	h.review("admin-2", relaxation, true, reviewed)
	h.requireDecisions(reviewed)
	h.requireDecisions(reviewed)
	h.requireDecisions()
	h.requireReason(h.submit("admin-1", newReview(membership, true), certificate.ReasonAlreadyReviewed).final, reviewed)
}

func TestRecheckDeniesNoBlockedRequest(t *testing.T) {
	for _, block := range []func(*harness){
		func(h *harness) { h.suspend("ann") },
		func(h *harness) { h.submit("boss", newAction("freeze.start", pushFirmware.Resource), permitted) },
	} {
		h := newHarness(t)
		h.approveDuringSuspension(pushFirmware)
		block(h)
		h.applyChanges(changeKeys(certificate.ChangeResume, "bob"))
		h.requireDecisions()
	}
}

func TestRecheckIsBoundedAndSurvivesASnapshotAndAnotherChange(t *testing.T) {
	const requestCount = maxRecheckCount + 10
	h := newHarness(t, requireReviewers("1 engineer, 1 manager"))
	var reviews []*Input
	for i, pending := range h.commit(blockInterval, h.signMany(requestCount, pushFirmware)...) {
		secondReviewer := "cy"
		if i == 0 {
			secondReviewer = "dee"
		}
		reviews = append(reviews, h.sign("bob", newReview(pending, true)), h.sign(secondReviewer, newReview(pending, true)))
	}
	for batch := range slices.Chunk(reviews, 100) {
		h.commit(blockInterval, batch...)
	}
	laterGrant := h.propose(putPrincipal("dee", "manager"))
	h.applyChanges(putPrincipal("cy", "manager"))
	h.commit(blockInterval)
	// The first request becomes complete after the pass has visited it.
	h.commit(snapshotPeriod, h.sign("admin-1", newReview(laterGrant, true)))
	if count := len(h.leader.Directory().ListPending()); count <= 1 || count == requestCount {
		t.Fatalf("%d of %d requests are pending after two blocks, expected a part of them", count, requestCount)
	}
	h.commit(snapshotPeriod / 2)
	h.voter = h.restore()
	if h.voter == nil {
		t.Fatal("no snapshot is certified")
	}
	for range 20 {
		h.commit(blockInterval)
	}
	if count := len(h.leader.Directory().ListPending()); count > 0 {
		t.Errorf("%d requests are still pending", count)
	}
}

func TestRecheckDeniesNoRequestThatALeaseOrAQuotaBlocks(t *testing.T) {
	const text = `@id("quota") @quota("2 per 1m by principal") permit (principal, action, resource);
@reviewers("2 engineer") permit (principal, action == Action::"push", resource);
@validity("1m") @lease("acquire") permit (principal, action == Action::"lease", resource);`
	for blockerName, block := range map[string]func(*harness){
		"lease": func(h *harness) { h.submit("boss", newAction("lease", "pump"), permitted) },
		"quota": func(h *harness) { h.submit("ann", newFleet("other", "pump", "valve"), permitted) },
	} {
		for requestName, request := range map[string]certificate.Request{"one resource": newAction("push", "pump"), "fleet": newFleet("push", "pump", "valve")} {
			t.Run(blockerName+"/"+requestName, func(t *testing.T) {
				h := newHarness(t, setPolicy(text))
				h.approveDuringSuspension(request)
				block(h)
				h.applyChanges(changeKeys(certificate.ChangeResume, "bob"))
				h.requireDecisions()
				h.requireDecisionsAfter(recheckInterval)
				h.requireDecisionsAfter(time.Minute, reviewed)
			})
		}
	}
}

func TestRequestCompletedDuringAFreezeIsDecidedAfterIt(t *testing.T) {
	for _, endsEarly := range []bool{true, false} {
		h := newHarness(t)
		h.approveDuringSuspension(pushFirmware)
		freeze := newAction("freeze.start", pushFirmware.Resource)
		freeze.ValiditySeconds = 60
		h.submit("boss", freeze, permitted)
		h.applyChanges(changeKeys(certificate.ChangeResume, "bob"))
		h.requireDecisions()
		if endsEarly {
			h.submit("boss", newAction("freeze.end", pushFirmware.Resource), permitted)
			h.requireDecisionsAfter(recheckInterval, reviewed)
		} else {
			h.requireDecisionsAfter(time.Minute, reviewed)
		}
	}
}

func TestPeriodicRecheckReachesEveryRequestAfterATimeCondition(t *testing.T) {
	const requestCount = maxRecheckCount + 10
	h := newHarness(t, requireReviewers("2 engineer"))
	var reviews []*Input
	for _, pending := range h.commit(blockInterval, h.signMany(requestCount, pushFirmware)...) {
		reviews = append(reviews, h.sign("bob", newReview(pending, true)))
	}
	h.commit(blockInterval, reviews...)
	h.applyChanges(setPolicy(fmt.Sprintf(`@reviewers("1 engineer") permit (principal, action, resource) when { Request::"current".time > datetime(%q) };`,
		h.now().Add(time.Minute).Time().UTC().Format(time.RFC3339))))
	for range 10 {
		h.requireDecisions()
	}
	if count := len(h.commit(2 * time.Minute)); count == 0 || count > maxRecheckCount {
		t.Fatalf("one step decided %d requests, expected 1 to %d", count, maxRecheckCount)
	}
	h.requireDecisions()
	h.commit(recheckInterval)
	h.voter = h.restore()
	if h.voter == nil {
		t.Fatal("no snapshot is certified")
	}
	for range 10 {
		h.commit(recheckInterval)
	}
	if count := len(h.leader.Directory().ListPending()); count > 0 {
		t.Errorf("%d requests are still pending", count)
	}
}

func TestSwitchToRules4DecidesReviewedRequests(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules3, setThreshold(3))
	proposal, relaxation := h.propose(putPrincipal("eve")), h.propose(setThreshold(2))
	h.review("admin-1", proposal, true, 0)
	h.review("admin-1", relaxation, true, 0)
	h.review("admin-2", relaxation, true, reviewed)
	h.approveDuringSuspension(pushFirmware)
	h.applyChanges(changeKeys(certificate.ChangeResume, "bob"))
	h.requireDecisionsAfter(recheckInterval)
	h.switchRules()
	for range 3 {
		h.commit(blockInterval)
	}
	if count := len(h.leader.Directory().ListPending()); count > 0 {
		t.Errorf("%d requests are still pending", count)
	}
}

// addPartlyReviewedFleet adds a pending fleet that takes a whole step of a recheck, since a condition decides whether its review is enough.
func (h *harness) addPartlyReviewedFleet() {
	h.t.Helper()
	h.review("bob", h.submit("lead", newFleet("push", listUnits(16)...), reviewRequired), true, 0)
}

// newFrozenRequestHarness returns a harness in which request, for the action "open" on gate, has enough reviews once a freeze ends.
func newFrozenRequestHarness(t *testing.T, request certificate.Request) (*harness, *result) {
	h := newHarness(t, setPolicy(`@reviewers("1 engineer") permit (principal, action == Action::"push", resource);
@reviewers("2 engineer") permit (principal, action == Action::"push", resource) unless { resource.frozen };
@reviewers("1 engineer") permit (principal, action == Action::"open", resource);
@reviewers("2 engineer") permit (principal, action == Action::"open", resource) when { resource.frozen };
@validity("1h") @freeze("start") permit (principal, action == Action::"freeze.start", resource);
@freeze("end") permit (principal, action == Action::"freeze.end", resource);`))
	h.submit("boss", newAction("freeze.start", gate), permitted)
	pending := h.submit("ann", request, reviewRequired)
	h.review("bob", pending, true, 0)
	return h, pending
}

func (h *harness) isPending(target *result) bool {
	_, ok := h.leader.Directory().FindPending(target.Request.Principal, target.Request.ID)
	return ok
}

// checkRecheckBesideFleets returns an error if a backlog of reviewed fleets delays the approval of request.
func checkRecheckBesideFleets(t *testing.T, request certificate.Request) error {
	h, pending := newFrozenRequestHarness(t, request)
	for range 32 {
		h.addPartlyReviewedFleet()
	}
	h.commit(recheckInterval)
	h.submit("boss", newAction("freeze.end", gate), permitted)
	for range time.Minute / recheckInterval {
		h.commit(recheckInterval)
	}
	if h.isPending(pending) {
		return errors.New("the request is pending 1m after the freeze")
	}
	return nil
}

func TestReviewedFleetsDoNotDelayTheRecheckOfASingleAction(t *testing.T) {
	if err := checkRecheckBesideFleets(t, newAction("open", gate)); err != nil {
		t.Error(err)
	}
}

func TestPassAfterAChangeDoesNotDelayTheRecheckOfASingleAction(t *testing.T) {
	h, pending := newFrozenRequestHarness(t, newAction("open", gate))
	for range 8 {
		h.addPartlyReviewedFleet()
	}
	h.applyChanges(putPrincipal("eve"))
	h.commit(blockInterval)
	h.submit("boss", newAction("freeze.end", gate), permitted)
	h.commit(recheckInterval)
	if h.isPending(pending) {
		t.Error("the request is still pending one recheckInterval after the freeze")
	}
}

func TestFleetsWithTooFewApproversDoNotDelayThePeriodicRecheck(t *testing.T) {
	h := newHarness(t, setPolicy(`@reviewers("2 engineer") permit (principal, action == Action::"push", resource) unless { resource.frozen };
permit (principal, action == Action::"reset", resource);
@reviewers("1 engineer, 1 manager") permit (principal, action == Action::"reset", resource);
@reviewers("1 engineer") permit (principal, action == Action::"open", resource);
@reviewers("2 engineer") permit (principal, action == Action::"open", resource) when { resource.frozen };
@reviewers("3 engineer") permit (principal, action == Action::"open", resource in Resource::"hsm");
forbid (principal, action, resource) when { context has test };
@validity("1h") @freeze("start") permit (principal, action == Action::"freeze.start", resource);
@freeze("end") permit (principal, action == Action::"freeze.end", resource);`))
	for range 8 {
		for _, action := range []string{"push", "reset"} {
			h.review("bob", h.submit("lead", newFleet(action, listUnits(16)...), reviewRequired), true, 0)
		}
	}
	h.submit("boss", newAction("freeze.start", gate), permitted)
	pending := h.submit("ann", newFleet("open", gate), reviewRequired)
	h.review("bob", pending, true, 0)
	h.submit("boss", newAction("freeze.end", gate), permitted)
	h.commit(recheckInterval)
	if h.isPending(pending) {
		t.Error("the fleet is still pending one recheckInterval after the freeze")
	}
}

func TestNewRequestsDoNotProlongAPeriodicPass(t *testing.T) {
	h, pending := newFrozenRequestHarness(t, newFleet("open", gate))
	addFleetsAndStep := func() {
		for range 4 {
			h.addPartlyReviewedFleet()
		}
		h.restoreCurrent() // two steps
	}
	addFleetsAndStep()
	h.submit("boss", newAction("freeze.end", gate), permitted)
	for range 4 {
		addFleetsAndStep()
	}
	if h.isPending(pending) {
		t.Error("the request is still pending")
	}
}

func TestNewRequestsDoNotProlongThePassAfterAChange(t *testing.T) {
	h, _ := newFrozenRequestHarness(t, newAction("open", gate))
	for range 4 {
		h.addPartlyReviewedFleet()
	}
	h.applyChanges(putPrincipal("eve"))
	var reviews []*Input
	for range 6 {
		fleet := newFleet("push", listUnits(16)...)
		results := h.commit(blockInterval, append(reviews, h.sign("lead", fleet), h.sign("lead", fleet))...)
		reviews = nil
		for _, pending := range results[len(results)-2:] {
			reviews = append(reviews, h.sign("bob", newReview(pending, true)))
		}
	}
	if cursor := h.leader.Directory().recheck; cursor.afterChange.nextIndex != 0 {
		t.Errorf("the pass still runs after 6 blocks: %+v", cursor)
	}
}

func TestRequestWithoutACountedApprovalWaitsForOne(t *testing.T) {
	const permitAll = `permit (principal, action, resource);`
	for changeName, changes := range map[string][]certificate.Change{
		"role removed": {putPrincipal("bob"), setPolicy(permitAll)},
		"forbidden":    {setPolicy(permitAll + `forbid (principal == Principal::"bob", action == Action::"approval.review", resource);`)},
	} {
		for requestName, request := range reviewedRequests {
			t.Run(changeName+"/"+requestName, func(t *testing.T) {
				h := newHarness(t, requireReviewers("2 engineer"))
				pending := h.submit("ann", request, reviewRequired)
				h.review("bob", pending, true, 0)
				h.applyChanges(changes...)
				h.requireDecisions()
				h.requireDecisionsAfter(recheckInterval)
				if repeated := h.commit(blockInterval, h.sign("bob", newReview(pending, true)))[0]; repeated.final != nil {
					t.Fatal("the repetition of an uncounted approval decided the request")
				}
				h.review("cy", pending, true, permitted)
			})
		}
	}
}

func TestNewRequestsDoNotProlongAPeriodicPassOverSingleActions(t *testing.T) {
	h, pending := newFrozenRequestHarness(t, newAction("open", gate))
	addRequestsAndStep := func(principal string) {
		var inputs []*Input
		for range maxRecheckCount + 1 {
			inputs = append(inputs, h.sign(principal, newAction("push", gate)))
		}
		h.commit(blockInterval, inputs...)
		h.commit(recheckInterval - blockInterval)
	}
	addRequestsAndStep("lead")
	h.submit("boss", newAction("freeze.end", gate), permitted)
	for _, principal := range []string{"boss", "bob"} {
		addRequestsAndStep(principal)
	}
	if h.isPending(pending) {
		t.Error("the request is still pending two steps after the freeze")
	}
}
