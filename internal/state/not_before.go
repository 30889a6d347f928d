package state

import (
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// The approval of a request with a NotBefore is valid from its decision, as any other, and its validity includes the
// wait. Only the start of its use window is therefore a rule of its own: every table and every reader has the right expiry.

// delayTolerance is how far a correct clock can be ahead of a block. The signer chooses the ID, so from Rules6 a later one gains no more delay.
const delayTolerance = minTimeLag

// hasFutureID reports whether the delay of request still depends on the block's time.
func (d *Directory) hasFutureID(request *certificate.Request) bool {
	return d.Rules() >= certificate.Rules6 && request.NotBefore != 0 && request.ID.Time() > d.time.Add(delayTolerance)
}

// delayRequest makes policies see the start of the use window as the time, and also the roles that principal has then.
// Delay is counted from the request's ID, so that an evaluation which reads no time holds for every later block, unless hasFutureID.
func (d *Directory) delayRequest(evaluated policy.Request, principal *Principal, request *certificate.Request) policy.Request {
	start := max(evaluated.Time, request.NotBefore)
	evaluated.TimeLead = start.Sub(max(evaluated.Time.Add(-evaluated.TimeLead), request.NotBefore))
	evaluated.Time, evaluated.TimeLag = start, max(0, evaluated.Time.Add(evaluated.TimeLag).Sub(start))
	requestedAt := request.ID.Time()
	if d.hasFutureID(request) {
		requestedAt = d.time.Add(delayTolerance)
	}
	evaluated.Delay = max(request.NotBefore.Sub(requestedAt), time.Microsecond)
	// The block that reaches a transition replaces the registry, so the result is the same in every state with this one.
	if len(principal.Grants) > 0 && principal.transition <= request.NotBefore {
		later := *principal
		later.Keys = nil
		later.evaluatePeriods(d.newPeriodClock(evaluated.Time, evaluated.TimeLag, evaluated.TimeLead))
		if later.Principal != principal.Principal {
			evaluated.LaterPrincipal = later.Principal
		}
	}
	return evaluated
}

// findExpiryBeforeWindow returns the reason to deny request if principal, or its key keyID, expires before the use window,
// and that expiry. Otherwise the reason is 0. No device could redeem such an approval, but it would pass an offline check.
func findExpiryBeforeWindow(principal *Principal, keyID certificate.KeyID, request *certificate.Request) (certificate.Reason, certificate.Timestamp) {
	if request.NotBefore == 0 {
		return 0, 0
	}
	if principal.Period.HasExpired(request.NotBefore) {
		return certificate.ReasonPrincipalInactive, principal.Period.ExpiresAt
	}
	if period := principal.findKey(keyID).Period; period.HasExpired(request.NotBefore) {
		return certificate.ReasonKeyInactive, period.ExpiresAt
	}
	return 0, 0
}

// checkSignerAtWindowStart is findExpiryBeforeWindow, and explains a denial.
func (e *executor) checkSignerAtWindowStart(principal *Principal, keyID certificate.KeyID, request *certificate.Request) certificate.Reason {
	reason, expiry := findExpiryBeforeWindow(principal, keyID, request)
	if reason != 0 {
		e.details = append(e.details, fmt.Sprintf("the access of %s ends at %s, which is not after the start of the use window",
			principal.Name, expiry.Time().UTC().Format(time.RFC3339)))
	}
	return reason
}

// findKeyThatExpiresBeforeWindow returns, from Rules6, a key of approver that has yet to expire, and does by the start of the use window
// of request. A decision names no keys, so that expiry would stop the approval whichever key has signed the review.
func (d *Directory) findKeyThatExpiresBeforeWindow(approver *Principal, request *certificate.Request) *Key {
	if request.NotBefore == 0 || d.Rules() < certificate.Rules6 {
		return nil
	}
	for i := range approver.Keys {
		if key := &approver.Keys[i]; key.Status <= StatusNotStarted && key.Period.HasExpired(request.NotBefore) {
			return key
		}
	}
	return nil
}

// outlastsWindowStart reports whether, from Rules6, the approval that review gives to pending could be redeemed at the start of its use window.
func (e *executor) outlastsWindowStart(approver *Principal, review *certificate.Request, pending *Pending) bool {
	if key := e.findKeyThatExpiresBeforeWindow(approver, pending.Request); key != nil {
		e.details = append(e.details, fmt.Sprintf("key %s of %s expires at %s, which would stop the approval before its use window; have that key revoked first, or ask another reviewer",
			key.PublicKey.Fingerprint(), approver.Name, key.Period.ExpiresAt.Time().UTC().Format(time.RFC3339)))
		return false
	}
	return e.Rules() < certificate.Rules6 || e.checkSignerAtWindowStart(approver, review.KeyID, pending.Request) == 0
}

// checkPendingSigner is checkSigner for the requester or an approver of pending. From Rules6 it also applies findExpiryBeforeWindow.
func (d *Directory) checkPendingSigner(pending *Pending, name string, keyID certificate.KeyID) (*Principal, certificate.Reason) {
	principal, denial := d.checkSigner(name, keyID)
	if denial == 0 && d.Rules() >= certificate.Rules6 {
		denial, _ = findExpiryBeforeWindow(principal, keyID, pending.Request)
	}
	return principal, denial
}

// hasEmptyWindow reports whether, from Rules6, no time could be in the use window of request if it were approved for validitySeconds.
// The window opens by the earliest candidate for the true time, and closes by the latest.
func (e *executor) hasEmptyWindow(request *certificate.Request, validitySeconds uint32) bool {
	if request.NotBefore == 0 || e.Rules() < certificate.Rules6 {
		return false
	}
	opensAt, closesAt := max(e.time, request.NotBefore.Add(e.timeLead)), addSeconds(e.time, validitySeconds).Add(-e.clockOffset.getLag())
	difference := e.timeLead + e.clockOffset.getLag()
	if difference == 0 || opensAt < closesAt {
		return false
	}
	e.details = append(e.details, fmt.Sprintf("the log's time and the members' wall clocks differ by %s, which leaves nothing of the use window; "+
		"make the request at its time without a later start, or have the operators repair that difference", difference))
	return true
}

// addWaitSeconds returns the validity of an approval of request whose use window lasts windowSeconds.
func (d *Directory) addWaitSeconds(request *certificate.Request, windowSeconds uint32) uint32 {
	if request.NotBefore <= d.time {
		return windowSeconds
	}
	// It rounds down, so that the window is never longer than the policy allows.
	return uint32(min(request.NotBefore.Sub(d.time)+time.Duration(windowSeconds)*time.Second, certificate.MaxValidity) / time.Second)
}
