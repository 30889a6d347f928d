package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// drawUse returns a use of approval that has a citation or a certificate.
func drawUse(kind certificate.RequestKind, approval *client.Result, resource string) certificate.Request {
	if rand.IntN(2) == 0 {
		return *mustSucceed(certificate.NewCitingUseRequest(kind, approval.Certificate, resource))
	}
	return *mustSucceed(certificate.NewUseRequest(kind, approval.Certificate, resource))
}

// raceAttempts has two devices redeem one resource at once, one round more than its approval allows.
// Each round's results race with a second one, with another device's, and sometimes with a revocation.
func (r *recorder) raceAttempts(ctx context.Context) {
	requester := drawSigner(engineerPrefix)
	approval := r.submitNew(ctx, requester, drawItem([]certificate.Request{newAction("pump.flash", 500), newFleet("pump.flash", 500, 2)}))
	if approval == nil || !approval.Entry.IsApproval() {
		return
	}
	resource := drawItem(slices.Collect(approval.Entry.Request.AllResources()))
	for range flashAttemptCount + 1 {
		redemptions := make([]*client.Result, 2)
		var group sync.WaitGroup
		for i := range redemptions {
			request := drawUse(certificate.RequestRedeem, approval, resource)
			request.Justification = certificate.ResultAnnouncement
			group.Go(func() { redemptions[i] = r.submitNew(ctx, drawSigner(devicePrefix), request) })
		}
		group.Wait()
		offset := slices.IndexFunc(redemptions, func(result *client.Result) bool { return result != nil && result.Entry.AwaitsResult() })
		if offset < 0 {
			return
		}
		signResult := func(signer client.Signer) *certificate.Request {
			report := certificate.ResultReport{RedemptionIndex: redemptions[offset].Certificate.Index, HasSucceeded: rand.IntN(8) == 0}
			return r.signRequest(signer, *mustSucceed(certificate.NewResultRequest(approval.Entry.Request, resource, report)))
		}
		redeemer := deriveSigner(redemptions[offset].Entry.Request.Principal)
		requests := []*certificate.Request{signResult(redeemer), signResult(drawItem([]client.Signer{redeemer, requester, drawSigner(devicePrefix)}))}
		if rand.IntN(8) == 0 {
			requests = append(requests, r.signRequest(requester, drawUse(certificate.RequestRevoke, approval, drawItem([]string{"", resource}))))
		}
		r.submitConcurrently(ctx, requests...)
	}
}

// raceAcknowledgments has the requester acknowledge a use of break-glass, and then a device, an engineer and an auditor at once.
func (r *recorder) raceAcknowledgments(ctx context.Context) {
	responder := drawSigner(responderPrefix)
	used := r.submitNew(ctx, responder, markBreakGlass(drawItem([]certificate.Request{newAction("valve.open", 20), newAction("firmware.push", 500)})))
	if used == nil {
		return
	}
	acknowledgment := certificate.Request{Kind: certificate.RequestAcknowledge, Target: used.Entry.Request.AsTarget()}
	r.submitNew(ctx, responder, acknowledgment)
	var requests []*certificate.Request
	for _, signer := range []client.Signer{drawSigner(devicePrefix), drawSigner(engineerPrefix), drawSigner(auditorPrefix)} {
		requests = append(requests, r.signRequest(signer, acknowledgment))
	}
	r.submitConcurrently(ctx, requests...)
}
