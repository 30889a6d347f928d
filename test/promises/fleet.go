package main

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// newFleet draws up to drawCount of the resources that newAction draws from.
func newFleet(action string, resourceCount, drawCount int) certificate.Request {
	names := make([]string, drawCount)
	for i := range names {
		names[i] = newAction(action, resourceCount).Resource
	}
	return certificate.Request{Action: action, Resources: mustSucceed(certificate.NewResourceSet(names))}
}

// sendFleetWithEffects competes with single requests for the same quotas, leases and freezes.
func (r *recorder) sendFleetWithEffects(ctx context.Context) {
	freeze := newFleet("valve.open", 20, 3)
	freeze.Action = drawItem([]string{"freeze.start", "freeze.end"})
	r.submitNew(ctx, drawBusyEngineer(), drawItem([]certificate.Request{
		newFleet("spillway.open", 4, 2), newFleet("lease.acquire", 4, 2), newFleet("valve.open", 20, 3), freeze,
	}))
}

// raceFleetUses has a fleet reviewed twice. Two devices then redeem each resource
// and one that it lacks at once, sometimes against a revocation.
func (r *recorder) raceFleetUses(ctx context.Context) {
	engineers := getSigners()[engineerPrefix]
	first := rand.IntN(len(engineers) - 2)
	requester := engineers[first]
	pending := r.submitNew(ctx, requester, newFleet("firmware.push", 500, 1+rand.IntN(6)))
	if pending == nil {
		return
	}
	fleet := pending.Entry.Request
	review := certificate.Request{Kind: certificate.RequestReview, Target: fleet.AsTarget(), Approve: true}
	r.submitConcurrently(ctx, r.signRequest(engineers[first+1], review), r.signRequest(engineers[first+2], review))
	var uses []*certificate.Request
	addUse := func(signer client.Signer, kind certificate.RequestKind, resource string) {
		uses = append(uses, r.signRequest(signer, certificate.Request{Kind: kind, Target: fleet.AsTarget(), Action: fleet.Action, Resource: resource}))
	}
	resources := slices.AppendSeq([]string{"firmware.push/other"}, fleet.Resources.All())
	for _, resource := range slices.Repeat(resources, 2) {
		addUse(drawSigner(devicePrefix), certificate.RequestRedeem, resource)
	}
	if rand.IntN(2) == 0 {
		addUse(requester, certificate.RequestRevoke, drawItem([]string{"", drawItem(resources)}))
	}
	r.submitConcurrently(ctx, uses...)
}
