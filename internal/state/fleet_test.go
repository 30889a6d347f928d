package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func newFleet(action string, resources ...string) certificate.Request {
	request := newAction(action, "")
	request.Resources = require.Value(certificate.NewResourceSet(resources))
	return request
}

func listUnits(count int) []string {
	return listNumbered(count, func(i int) string { return fmt.Sprintf("rtu/north/%04d", i) })
}

func newFleetUse(kind certificate.RequestKind, approval *result, resource string) certificate.Request {
	return certificate.Request{Kind: kind, Target: approval.Request.AsTarget(), Action: approval.Request.Action, Resource: resource}
}

func (h *harness) redeemResource(approval *result, resource string, expected certificate.Reason) *result {
	h.t.Helper()
	return h.submit("device", newFleetUse(certificate.RequestRedeem, approval, resource), expected)
}

func TestFleetIsReviewedOnceAndRedeemedOnceForEachResource(t *testing.T) {
	h, units := newHarness(t), listUnits(certificate.MaxFleetSize)
	pending := h.submit("ann", newFleet("firmware.push", units...), reviewRequired)
	h.redeemResource(pending, units[0], certificate.ReasonApprovalExpired)
	h.review("bob", pending, true, 0)
	h.restoreCurrent()
	approval := h.review("cy", pending, true, reviewed)

	redemption := h.sign("device", newFleetUse(certificate.RequestRedeem, approval, units[0]))
	if size, cost := len(redemption.encoded), h.leader.GetCost(redemption); size > 200 || cost > 2 {
		t.Errorf("a redemption has %d bytes and costs %d units, expected at most 200 and 2", size, cost)
	}
	first := h.submitInput(redemption, permitted)
	h.restoreCurrent()
	h.voter = h.restore()
	if second := h.redeemResource(approval, units[0], certificate.ReasonAlreadyRedeemed); second.Decision.RelatedIndex != first.index {
		t.Errorf("the denial cites entry %d, expected %d", second.Decision.RelatedIndex, first.index)
	}
	h.redeemResource(approval, units[1999], permitted)
	h.redeemResource(approval, "rtu/north", certificate.ReasonResourceNotApproved)
	h.submit("bob", newFleetUse(certificate.RequestRedeem, approval, units[1]), certificate.ReasonNoPermit)
	otherAction, otherDigest := newFleetUse(certificate.RequestRedeem, approval, units[1]), newFleetUse(certificate.RequestRedeem, approval, units[1])
	otherAction.Action, otherDigest.Target.Digest = "breaker.open", certificate.Hash{}
	h.submit("device", otherAction, certificate.ReasonDigestMismatch)
	h.submit("device", otherDigest, certificate.ReasonDigestMismatch)

	// A use with the certificate would record one use for the whole fleet.
	whole := certificate.Request{
		Kind: certificate.RequestRedeem, ID: h.newID(0), Principal: "device", Target: approval.Request.AsTarget(), Certificate: h.chain.Prove(approval.index).Encode(),
	}
	if _, err := NewRequestInput(whole.Encode()); err == nil {
		t.Error("a fleet approval was cited with its certificate")
	}

	h.commit(time.Hour)
	h.redeemResource(approval, units[1], certificate.ReasonApprovalExpired)
	if size := h.leader.Directory().getHeldRequestSize(); size != 0 {
		t.Errorf("the state still holds %d bytes of requests", size)
	}
}

func TestFleetIsRevokedSinglyOrWhole(t *testing.T) {
	h, units := newHarness(t), []string{"pump/1", "pump/2", "pump/3"}
	approval := h.submit("ann", newFleet("pump.start", units...), permitted)
	revoke := func(principal, resource string, expected certificate.Reason) {
		t.Helper()
		h.submit(principal, newFleetUse(certificate.RequestRevoke, approval, resource), expected)
	}
	h.redeemResource(approval, units[0], permitted)
	revoke("ann", units[0], certificate.ReasonAlreadyRedeemed)
	revoke("ann", units[1], permitted)
	h.redeemResource(approval, units[1], certificate.ReasonApprovalRevoked)
	revoke("bob", "", certificate.ReasonNoPermit)
	revoke("boss", "", permitted)
	revoke("ann", "", certificate.ReasonApprovalRevoked)
	h.redeemResource(approval, units[0], certificate.ReasonAlreadyRedeemed)
	h.redeemResource(approval, units[2], certificate.ReasonApprovalRevoked)

	approval = h.submit("ann", newFleet("pump.start", units[0]), permitted)
	h.redeemResource(approval, units[0], permitted)
	revoke("ann", "", certificate.ReasonAlreadyRedeemed)

	// With nothing left, a redemption gives the reason before a revocation does.
	approval = h.submit("ann", newFleet("pump.start", units[:2]...), permitted)
	h.redeemResource(approval, units[1], permitted)
	revoke("ann", units[0], permitted)
	revoke("ann", "", certificate.ReasonAlreadyRedeemed)

	approval = h.submit("ann", newFleet("pump.start", units[:2]...), permitted)
	revoke("ann", units[1], permitted)
	revoke("ann", units[0], permitted)
	revoke("ann", "", certificate.ReasonApprovalRevoked)

	// Under rules 3, the first resource in byte order does.
	h = newHarnessWithRules(t, certificate.Rules3)
	approval = h.submit("ann", newFleet("pump.start", units[:2]...), permitted)
	h.redeemResource(approval, units[1], permitted)
	revoke("ann", units[0], permitted)
	revoke("ann", "", certificate.ReasonApprovalRevoked)
}

func TestFleetUseCannotCiteTheApprovalOfOneResource(t *testing.T) {
	h := newHarness(t)
	h.redeemResource(h.submit("ann", openGate, permitted), gate, certificate.ReasonApprovalExpired)
}

func TestQuotasLeasesAndFreezesApplyToEveryResource(t *testing.T) {
	h := newHarness(t, putResource("breaker/north/0099", map[string]any{"critical": true}))
	h.submit("ann", newFleet("pump.start", "pump/1", "rtu/1"), certificate.ReasonNoPermit)
	h.submit("ann", newFleet("breaker.open", "breaker/north/0001", "breaker/north/0099"), reviewRequired)

	// The quota is 3 an hour for each dam, and a denied fleet uses none of it.
	h.submit("ann", newFleet("spillway.open", "spillway/a/1", "spillway/b/1", "spillway/b/2", "spillway/b/3", "spillway/b/4"), certificate.ReasonQuotaExhausted)
	h.submit("ann", newFleet("spillway.open", "spillway/a/1", "spillway/a/2", "spillway/b/1", "spillway/b/2", "spillway/b/3"), permitted)
	h.submit("bob", newAction("spillway.open", "spillway/b/9"), certificate.ReasonQuotaExhausted)
	h.submit("bob", newAction("spillway.open", "spillway/a/9"), permitted)
	h.submit("bob", newAction("spillway.open", "spillway/a/9"), certificate.ReasonQuotaExhausted)

	pumps := h.submit("bob", newFleet("pump.start", "pump/a/1", "pump/a/2"), permitted)
	h.submit("ann", newFleet("lease.acquire", "pump/a/2", "pump/a/3"), permitted)
	h.submit("bob", newAction("pump.start", "pump/a/3"), certificate.ReasonLeaseHeld)
	h.submit("bob", newFleet("pump.start", "pump/a/1", "pump/a/2"), certificate.ReasonLeaseHeld)
	h.redeemResource(pumps, "pump/a/1", permitted)
	h.redeemResource(pumps, "pump/a/2", certificate.ReasonLeaseHeld)
	h.submit("ann", newFleet("lease.release", "pump/a/2", "pump/a/3"), permitted)
	h.redeemResource(pumps, "pump/a/2", permitted)

	pending := h.submit("ann", newFleet("firmware.push", listUnits(3)...), reviewRequired)
	h.review("bob", pending, true, 0)
	h.submit("boss", newFleet("freeze.start", "hsm", listUnits(3)[2]), permitted)
	h.review("cy", pending, true, certificate.ReasonForbidden)
	h.submit("ann", newFleet("firmware.push", listUnits(2)...), reviewRequired)
}

func TestReviewerMustBeAllowedForEveryResource(t *testing.T) {
	h := newHarness(t, setPolicy(`@reviewers("1 engineer") permit (principal, action, resource);
forbid (principal == Principal::"bob", action == Action::"approval.review", resource in Resource::"b");`))
	pending := h.submit("ann", newFleet("x", "a/1", "b/1"), reviewRequired)
	h.submit("bob", newReview(pending, true), certificate.ReasonForbidden)
	h.review("cy", pending, true, reviewed)
}

// Resources share an evaluation, which must never change the result for one of them.
func TestFleetIsDecidedAsItsResourcesAre(t *testing.T) {
	conditions := []string{
		`resource has zone`, `resource has zone && resource.zone == 1`, `resource.zone == "1"`, `resource.frozen`, `resource.path like "*/1"`, `resource.path == "b/1"`,
		`resource in Resource::"a/2"`, `resource in [Resource::"b", Resource::"a/1"]`, `resource == Resource::"b/2"`, `Resource::"a/2" has zone`,
		`Resource::"b/2" in Resource::"b"`, `{r: resource}.r has zone`, `(if context.percent > 0 then resource else principal) has zone`,
	}
	names := []string{"a", "a/1", "a/2", "a/2/1", "a/3", "b", "b/1", "b/2", "c/1", "c/2"}
	for _, condition := range conditions {
		for _, clause := range []string{"when", "unless"} {
			h := newHarness(t, setPolicy(fmt.Sprintf(`permit (principal, action == Action::"x", resource) %s { %s };
@freeze("start") permit (principal, action == Action::"freeze", resource);`, clause, condition)),
				putResource("a/2", map[string]any{"zone": 1}), putResource("a/3", map[string]any{"zone": "1"}), putResource("c", map[string]any{"zone": 2}))
			h.submit("ann", newAction("freeze", "c/2"), permitted)
			explain := func(request certificate.Request) certificate.Reason {
				request.ID, request.Principal = h.newID(0), "ann"
				return require.Value(h.leader.Directory().Explain(&request, h.now())).Decision.Reason
			}
			rapid.Check(t, func(t *rapid.T) {
				resources := slices.Sorted(slices.Values(rapid.SliceOfN(rapid.SampledFrom(names), 1, 3).Draw(t, "resources")))
				expected := permitted
				for _, resource := range slices.Backward(resources) {
					if reason := explain(newAction("x", resource)); reason != permitted {
						expected = reason
					}
				}
				if reason := explain(newFleet("x", resources...)); reason != expected {
					t.Fatalf("%s { %s } gives %s for %q, expected %s", clause, condition, reason, resources, expected)
				}
			})
		}
	}
}

func TestExamplePolicyDecidesFullFleets(t *testing.T) {
	h := newHarness(t)
	h.submit("ann", newFleet("lease.acquire", listUnits(certificate.MaxFleetSize)...), permitted)
	h.submit("dee", newFleet("firmware.push", listUnits(certificate.MaxFleetSize)...), reviewRequired)
	h.submit("boss", newFleet("freeze.start", listUnits(certificate.MaxFleetSize)...), permitted)
}

func TestFleetIsRefused(t *testing.T) {
	old := newHarnessWithRules(t, certificate.Rules1)
	if _, err := old.leader.Check(old.sign("ann", newFleet("pump.start", "pump/1")), old.now()); err == nil || !strings.Contains(err.Error(), "rules version 2") {
		t.Errorf("under rules 1, got %v", err)
	}
	h := newHarness(t, setPolicy(strings.Repeat(`permit (principal, action, resource) when { resource.path == principal.name };`, 20)))
	if _, err := h.leader.Check(h.sign("ann", newFleet("x", "a", "b/../c")), h.now()); err == nil || !strings.Contains(err.Error(), "segment") {
		t.Errorf("for an ambiguous name, got %v", err)
	}
	costly := h.sign("ann", newFleet("x", listUnits(certificate.MaxFleetSize)...))
	if cost := h.leader.GetCost(costly); cost < maxChangeSetCost {
		t.Errorf("a full fleet costs %d units, expected at least %d", cost, maxChangeSetCost)
	}
	require.Equal(t, "whether the full fleet is too costly", h.isTooCostly(costly), true)
	h.submitInput(costly, certificate.ReasonPolicyError)
	h.submit("ann", newFleet("x", listUnits(100)...), certificate.ReasonNoPermit)
}

func TestFleetApprovalsAreBoundedForEachPrincipal(t *testing.T) {
	h := newHarness(t)
	large := newFleet("pump.start", listNumbered(certificate.MaxFleetSize, func(i int) string { return fmt.Sprintf("pump/%s/%04d", strings.Repeat("x", 240), i) })...)
	for range fleetApprovalBudget.principalSize / h.sign("ann", large).getStoredSize() {
		h.submit("ann", large, permitted)
	}
	h.submit("ann", large, capacityExceeded)
	h.submit("bob", large, permitted)
	h.commit(time.Hour)
	h.submit("ann", large, permitted)
}

// BenchmarkFleetCost has the metrics of BenchmarkCost. A fleet's unit is 100 µs, all of which execution may take.
func BenchmarkFleetCost(b *testing.B) {
	units := listNumbered(certificate.MaxFleetSize, func(i int) string { return makeResourceName(i * 97) })
	h := newHarness(b, append([]certificate.Change{setPolicy(`
permit (principal, action == Action::"plain", resource) unless { resource.frozen || resource.critical };
permit (principal, action == Action::"path", resource) when { resource.path like "breaker/*" };
permit (principal, action == Action::"name", resource) when { resource != Resource::"x" };
@lease("acquire") permit (principal, action == Action::"lease", resource);
@id("q") @quota("100 per 1h by resource") permit (principal, action == Action::"quota", resource);
@reviewers("1 engineer") permit (principal, action == Action::"review", resource) unless { resource.frozen };
forbid (principal, action == Action::"approval.review", resource) when { resource.critical };
permit (principal, action == Action::"approval.redeem", resource);`)}, listLargeRegistry(200_000, 0)...)...)
	h.voter, h.replayer = nil, nil
	for offset := range 10 {
		others := listNumbered(len(units), func(i int) string { return makeResourceName(i*97 + 1 + offset) })
		h.commitUnchecked(h.sign("ann", newFleet("lease", others...)), h.sign("ann", newFleet("quota", others...)))
	}
	for _, action := range []string{"plain", "path", "name", "lease", "quota", "review"} {
		b.Run(action, func(b *testing.B) { measureBlock(b, h, []*Input{h.sign("ann", newFleet(action, units...))}) })
	}
	pending, approved := h.sign("ann", newFleet("review", units...)), h.sign("ann", newFleet("plain", units...))
	h.commitUnchecked(pending, approved)
	b.Run("final_review", func(b *testing.B) {
		measureBlock(b, h, []*Input{h.sign("bob", newReview(&result{Entry: &certificate.Entry{Request: pending.Request()}}, true))})
	})
	b.Run("redeem", func(b *testing.B) {
		measureBlock(b, h, listNumbered(MaxBlockCost, func(i int) *Input {
			return h.sign("device", newFleetUse(certificate.RequestRedeem, &result{Entry: &certificate.Entry{Request: approved.Request()}}, units[i]))
		}))
	})
}
