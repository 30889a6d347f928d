package state

import (
	"fmt"
	"slices"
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
		later.evaluatePeriods(periodClock{evaluated.Time, evaluated.TimeLag, evaluated.TimeLead})
		if !slices.Equal(later.Roles, principal.Roles) {
			evaluated.LaterPrincipal = later.Principal
		}
	}
	return evaluated
}

// checkSignerAtWindowStart returns the reason to deny request if its signer expires before the
// use window, or else 0. No device could redeem such an approval, but it would pass an offline check.
func (e *executor) checkSignerAtWindowStart(principal *Principal, request *certificate.Request) certificate.Reason {
	if request.NotBefore == 0 {
		return 0
	}
	reason, period := certificate.ReasonPrincipalInactive, principal.Period
	if !period.HasExpired(request.NotBefore) {
		reason, period = certificate.ReasonKeyInactive, principal.findKey(request.KeyID).Period
	}
	if !period.HasExpired(request.NotBefore) {
		return 0
	}
	e.details = append(e.details, fmt.Sprintf("the access of %s ends at %s, which is not after the start of the use window",
		principal.Name, period.ExpiresAt.Time().UTC().Format(time.RFC3339)))
	return reason
}

// addWaitSeconds returns the validity of an approval of request whose use window lasts windowSeconds.
func (d *Directory) addWaitSeconds(request *certificate.Request, windowSeconds uint32) uint32 {
	if request.NotBefore <= d.time {
		return windowSeconds
	}
	// It rounds down, so that the window is never longer than the policy allows.
	return uint32(min(request.NotBefore.Sub(d.time)+time.Duration(windowSeconds)*time.Second, certificate.MaxValidity) / time.Second)
}
