package state

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// The approval of a request with a NotBefore is valid from its decision, as any other, and its validity includes the
// wait. Only the start of its use window is therefore a rule of its own: every table and every reader has the right expiry.

// delayRequest makes policies see the start of the use window as the time. Delay is counted from
// the request's ID, so that an evaluation which reads no time holds for every block.
func delayRequest(evaluated policy.Request, request *certificate.Request) policy.Request {
	start := max(evaluated.Time, request.NotBefore)
	evaluated.Time, evaluated.TimeLag = start, max(0, evaluated.Time.Add(evaluated.TimeLag).Sub(start))
	evaluated.Delay = max(request.NotBefore.Sub(request.ID.Time()), time.Microsecond)
	return evaluated
}

// addWaitSeconds returns the validity of an approval of request whose use window lasts windowSeconds.
func (d *Directory) addWaitSeconds(request *certificate.Request, windowSeconds uint32) uint32 {
	if request.NotBefore <= d.time {
		return windowSeconds
	}
	// It rounds down, so that the window is never longer than the policy allows.
	return uint32(min(request.NotBefore.Sub(d.time)+time.Duration(windowSeconds)*time.Second, certificate.MaxValidity) / time.Second)
}
