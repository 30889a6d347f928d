package state

import (
	"fmt"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	examplepolicy "github.com/bulwark-council/bulwark/examples/policy"
)

func markUrgent(request certificate.Request) certificate.Request {
	request.Urgent = true
	return request
}

// fillPendingPool counts bytes that no request holds in the state of each machine.
func (h *harness) fillPendingPool(pool pendingPool) {
	for _, machine := range []*Machine{h.leader, h.voter, h.replayer} {
		machine.Directory().pendingSizes[pool] += pendingBudgets[pool].totalSize
	}
}

func TestFullPendingTableBlocksNoUrgentRequest(t *testing.T) {
	for rules, expected := range map[certificate.RulesVersion]certificate.Reason{certificate.Rules1: capacityExceeded, certificate.Rules2: reviewRequired} {
		h := newHarnessWithRules(t, rules)
		h.fillPendingPool(actionPool)
		h.submit("ann", pushFirmware, capacityExceeded)
		h.submit("ann", markUrgent(pushFirmware), expected)
		h.fillPendingPool(urgentPool)
		h.submit("ann", markUrgent(pushFirmware), capacityExceeded)
		h.submit("dee", markUrgent(pushFirmware), expected)
	}
}

func TestFullBacklogOfOneEngineerBlocksOnlyMoreOfItsKind(t *testing.T) {
	h := newHarness(t)
	results := h.commit(blockInterval, listNumbered(pendingBudgets[actionPool].principalCount, func(int) *Input { return h.sign("ann", pushFirmware) })...)
	h.requireReason(results[len(results)-1], capacityExceeded)
	h.submit("ann", openGate, permitted)
	h.submit("ann", markUrgent(pushFirmware), reviewRequired)
	h.submit("ann", newFleet("firmware.push", listUnits(certificate.MaxFleetSize)...), reviewRequired)
	h.submit("bob", pushFirmware, reviewRequired)
}

func TestFewPrincipalsLeaveRowsForAFleet(t *testing.T) {
	h := newHarness(t, setPolicy(reservationPolicy))
	fillSharedPool(h, sharedEffectRowCount, fillerLease, func(d *Directory) *table[lease] { return &d.leases })
	leaseUnits := func(prefix string, count int) certificate.Request {
		return newFleet("lease", listNumbered(count, func(i int) string { return fmt.Sprint(prefix, "-", i) })...)
	}
	for round := range sharedEffectRowCount / 2 / 1024 {
		h.submit("ann", leaseUnits(fmt.Sprint("ann-", round), 1024), permitted)
	}
	h.restoreCurrent()
	h.voter = h.restore()
	h.submit("ann", newAction("lease", "new"), capacityExceeded)
	h.submit("bob", leaseUnits("bob", certificate.MaxFleetSize), permitted)

	var rows table[struct{}]
	rows.put("shared", struct{}{}, 1)
	limits := rowLimits{shared: 1, reserved: sharedEffectRowCount, isProportional: true}
	for i := range sharedEffectRowCount {
		if key, principal := fmt.Sprint(i), fmt.Sprint("principal-", i%10); rows.hasCapacityFor(principal, limits, key) {
			rows.putFor(key, principal, 1, struct{}{}, 1)
		}
	}
	if !rows.hasCapacityFor("ann", limits, listUnits(1400)...) {
		t.Errorf("ten principals hold %d rows, and leave no room for 1,400", rows.countRows())
	}
}

// Under rules 1 a redemption was denied once the table had maxUseCount rows, whoever had added them.
func TestRedemptionsBeyondTheSharedPoolAreChargedToTheirPrincipal(t *testing.T) {
	if testing.Short() {
		t.Skip("fills a table with 3 million rows")
	}
	checkFullUseTable(t, certificate.Rules3, "device", map[[2]string]certificate.Reason{{"device", "ann"}: capacityExceeded, {"other-device", "ann"}: permitted})
	checkFullUseTable(t, certificate.Rules4, "ann", map[[2]string]certificate.Reason{{"device", "ann"}: capacityExceeded, {"device", "dee"}: permitted})
}

// checkFullUseTable fills the reserved rows of rowOwner. A key of expectedReasons is a device and a requester.
func checkFullUseTable(t *testing.T, rules certificate.RulesVersion, rowOwner string, expectedReasons map[[2]string]certificate.Reason) {
	otherDevice := putPrincipal("other-device", "device")
	otherDevice.Attributes = examplepolicy.GetTestAttributes(otherDevice.Roles)
	h := newHarnessWithRules(t, rules, otherDevice)
	approvals := map[string]*result{"ann": h.submit("ann", openGate, permitted), "dee": h.submit("dee", openGate, permitted)}
	uses := &h.leader.Directory().uses
	for i := range sharedUseCount * 3 / 2 {
		uses.putFor(fmt.Sprintf("filler/%07d", i), rowOwner, sharedUseCount, use{}, approvals["ann"].ExpiresAt())
	}
	for names, expected := range expectedReasons {
		principal, redeem := names[0], h.newUse(certificate.RequestRedeem, approvals[names[1]])
		_, entries := h.leader.Build(nil, h.getNextContext(blockInterval), []*Input{h.sign(principal, redeem)})
		if summary, _ := certificate.PeekEntry(entries[0]); summary.Reason != expected {
			t.Errorf("the redemption of %s has the reason %s, expected %s", names, summary.Reason, expected)
		}
	}
}
