package state

import (
	"fmt"
	"testing"
	"time"
	"unique"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const colluderCount = 10

// fillByColluders has each colluder in turn add all the rows that they may.
func fillByColluders[V any](d *Directory, rows *table[V], value V) {
	limits := d.getRowLimits(sharedEffectRowCount)
	for i := range colluderCount {
		for colluder := fmt.Sprint("colluder-", i); rows.hasCapacityFor(colluder, limits, "new"); {
			rows.putFor(fmt.Sprint("filler/", rows.countRows()), colluder, sharedEffectRowCount, value, d.time.Add(time.Hour))
		}
	}
}

// requireExplained requires a dry run at the leader to give the expected reason.
func (h *harness) requireExplained(principal string, request certificate.Request, expected certificate.Reason) {
	h.t.Helper()
	explanation, err := h.leader.Directory().Explain(h.sign(principal, request).Request(), h.now())
	if err != nil || explanation.Decision.Reason != expected {
		h.t.Fatalf("%s of %s gets the reason %s and the error %v, expected %s", request.Action, principal, explanation.Decision.Reason, err, expected)
	}
}

func TestTenColludersLeaveRoomForAFleetInEveryTable(t *testing.T) {
	h := newHarness(t, setPolicy(reservationPolicy))
	d := h.leader.Directory()
	fillByColluders(d, &d.quotas, nil)
	fillByColluders(d, &d.leases, lease{holder: unique.Make("colluder")})
	fillByColluders(d, &d.freezes, freeze{})
	for _, action := range []string{"quota", "lease", "freeze"} {
		h.requireExplained("dee", newAction(action, gate), permitted)
		h.requireExplained("dee", newFleet(action, listUnits(certificate.MaxFleetSize)...), permitted)
		h.requireExplained("dee", newFleet(action, "a", "b/1", "c/1/1", "d/1/1/1"), permitted)
	}
}

func TestTenColludersLeaveAShareOfTheUses(t *testing.T) {
	limits, totalCount := newHarness(t).leader.Directory().getRowLimits(sharedUseCount), 0
	reserveAll := func() (ownCount int) {
		for limits.admitsReservation(ownCount+1, totalCount+1) {
			ownCount, totalCount = ownCount+1, totalCount+1
		}
		return ownCount
	}
	for i := range 256 {
		expected := maxPrincipalReservation
		if i <= colluderCount {
			expected = 1 << 17
		}
		if count := reserveAll(); count < expected {
			t.Fatalf("after %d principals, the next can reserve %d rows, expected at least %d", i, count, expected)
		}
	}
	for reserveAll() > 0 {
		if totalCount > 2*sharedUseCount+maxReservedRowCount {
			t.Fatalf("the table accepts %d reserved rows", totalCount)
		}
	}
}

func TestTenColludersFillNoBudget(t *testing.T) {
	for _, limits := range append(pendingBudgets[:], fleetApprovalBudget) {
		if !limits.admits(usage{1, limits.principalSize}, (colluderCount+1)*limits.principalSize, false) {
			t.Errorf("%d principals leave another less than their part of the budget %+v", colluderCount, limits)
		}
	}
}

func TestRequesterCannotExhaustTheUsesOfADevice(t *testing.T) {
	h := newHarness(t)
	own, other := h.submit("ann", openGate, permitted), h.submit("dee", openGate, permitted)
	d := h.leader.Directory()
	redemption := h.sign("device", h.newUse(certificate.RequestRedeem, own)).Request()
	// The table has 2 million shared rows, so this one is scaled down.
	limits := d.getRowLimits(1024)
	var uses table[use]
	for owner := d.getUseOwner(redemption); uses.hasCapacityFor(owner, limits, "new"); {
		uses.putFor(fmt.Sprint(uses.countRows()), owner, limits.shared, use{}, own.ExpiresAt())
	}
	otherRedemption := require.Value(certificate.NewApprovalRequest(certificate.RequestRedeem, h.chain.Prove(other.index)))
	otherRedemption.Principal = "device"
	if !uses.hasCapacityFor(d.getUseOwner(otherRedemption), limits, "new") {
		t.Errorf("after %d redemptions for ann, the device cannot redeem an approval of dee", uses.countRows())
	}
}
