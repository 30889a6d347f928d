package main

import (
	"context"
	"math/rand/v2"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// presentForgedApproval has a device cite an approval that the log does not hold: a denial that it has altered, or one with a longer validity.
func (r *recorder) presentForgedApproval(ctx context.Context) {
	request := drawGateRequest()
	if rand.IntN(2) == 0 {
		request.Action = "gate.remove"
	}
	decided := r.submitNew(ctx, drawSigner(engineerPrefix), request)
	if decided == nil {
		return
	}
	entry, forged := *decided.Entry, *decided.Certificate
	entry.Decision.Outcome, entry.Decision.Reason, entry.Decision.ValiditySeconds = certificate.OutcomeApproved, certificate.ReasonPermitted, 3600
	forged.Entry = entry.Encode()
	redemption := r.signRequest(drawSigner(devicePrefix), drawUse(certificate.RequestRedeem, &client.Result{Certificate: &forged}, ""))
	r.submitToMember(ctx, operation{MustFail: true}, redemption)
	r.submitOperation(ctx, operation{MustFail: true}, redemption)
}
