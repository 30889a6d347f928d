package state

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
)

// checkRedemptionUnderLease approves the action "end" under permit, and redeems it under laterPermit and another principal's lease.
func checkRedemptionUnderLease(t *testing.T, permit, laterPermit string, expected certificate.Reason) {
	h := newHarness(t, setPolicy(reservationPolicy+permit))
	approval := h.submit("boss", newAction("end", "pump"), permitted)
	h.applyChanges(setPolicy(reservationPolicy + laterPermit))
	h.submit("bob", newAction("lease", "pump/1"), permitted)
	redemption := h.commit(blockInterval, h.sign("device", h.newUse(certificate.RequestRedeem, approval)))[0]
	h.requireReason(redemption, expected)
}

const breakPermit = `@lease("break") permit (principal, action == Action::"end", resource);`

func TestBreakStaysLeaseExemptAfterItsPermitIsRemoved(t *testing.T) {
	checkRedemptionUnderLease(t, breakPermit, "", permitted)
}

func TestReleaseGainsNoLeaseExemptionFromALaterPolicy(t *testing.T) {
	checkRedemptionUnderLease(t, `@lease("release") permit (principal, action == Action::"end", resource);`, breakPermit, certificate.ReasonLeaseHeld)
}
