package state

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

func TestRequestCompletedDuringAFreezeIsDecidedAfterIt(t *testing.T) {
	for name, endFreeze := range map[string]func(*harness) []*result{
		"freeze.end": func(h *harness) []*result {
			h.submit("boss", newAction("freeze.end", pushFirmware.Resource), permitted)
			return h.commit(blockInterval)
		},
		"expiry": func(h *harness) []*result { return h.commit(time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.approveDuringSuspension(pushFirmware)
			freeze := newAction("freeze.start", pushFirmware.Resource)
			freeze.ValiditySeconds = 60
			h.submit("boss", freeze, permitted)
			h.applyChanges(changeKeys(certificate.ChangeResume, "bob"))
			h.requireDecisions()
			decisions := append(endFreeze(h), h.commit(certificate.MaxReviewPeriod)...)
			if err := checkReason(decisions[0], reviewed); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// checkRedemptionUnderLease approves the action "end" under permit, and redeems it under laterPermit and another principal's lease.
func checkRedemptionUnderLease(t *testing.T, permit, laterPermit string, expected certificate.Reason) {
	h := newHarness(t, setPolicy(reservationPolicy+permit))
	approval := h.submit("boss", newAction("end", "pump"), permitted)
	h.applyChanges(setPolicy(reservationPolicy + laterPermit))
	h.submit("bob", newAction("lease", "pump/1"), permitted)
	redemption := h.commit(blockInterval, h.sign("device", h.newUse(certificate.RequestRedeem, approval)))[0]
	if err := checkReason(redemption, expected); err != nil {
		t.Fatal(err)
	}
}

const breakPermit = `@lease("break") permit (principal, action == Action::"end", resource);`

func TestBreakStaysLeaseExemptAfterItsPermitIsRemoved(t *testing.T) {
	checkRedemptionUnderLease(t, breakPermit, "", permitted)
}

func TestReleaseGainsNoLeaseExemptionFromALaterPolicy(t *testing.T) {
	checkRedemptionUnderLease(t, `@lease("release") permit (principal, action == Action::"end", resource);`, breakPermit, certificate.ReasonLeaseHeld)
}
