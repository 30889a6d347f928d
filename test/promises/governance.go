package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/wait"
)

func (r *recorder) proposeChanges(ctx context.Context, signer client.Signer, changes ...certificate.Change) *client.Result {
	return r.submitNew(ctx, signer, certificate.Request{Kind: certificate.RequestGovernance, Payload: mustSucceed(certificate.ChangeSet(changes).Encode())})
}

// approvePending sends the approving review of signer. It returns nil if that or pending got no certificate.
func (r *recorder) approvePending(ctx context.Context, signer client.Signer, pending *client.Result) *client.Result {
	if pending == nil {
		return nil // checkAnswer reports it
	}
	return r.submitNew(ctx, signer, certificate.Request{Kind: certificate.RequestReview, Target: pending.Entry.Request.AsTarget(), Approve: true})
}

// suspendContractor has an administrator or the contractor itself suspend a contractor for about a second. Resuming needs a second administrator.
// Meanwhile one approval that the contractor has reviewed is redeemed, and another request gets its second review.
func (r *recorder) suspendContractor(ctx context.Context) {
	administrators, contractor := getSigners()[administratorPrefix], drawSigner(contractorPrefix)
	engineers := getSigners()[engineerPrefix]
	engineers = engineers[rand.IntN(len(engineers)-2):]
	newPush := func() *client.Result {
		pending := r.submitNew(ctx, engineers[0], newAction("firmware.push", 500))
		r.approvePending(ctx, contractor, pending)
		return pending
	}
	approved, halfReviewed := newPush(), newPush()
	if r.approvePending(ctx, engineers[1], approved) != nil {
		approved = r.waitForDecision(ctx, approved)
	}
	redeemApproval := func() {
		if approved != nil && approved.Entry.IsApproval() {
			r.submitNew(ctx, drawSigner(devicePrefix), *mustSucceed(certificate.NewApprovalRequest(certificate.RequestRedeem, approved.Certificate)))
		}
	}
	suspension := certificate.Change{Kind: certificate.ChangeSuspend, Name: contractor.Principal()}
	resumption := certificate.Change{Kind: certificate.ChangeResume, Name: contractor.Principal()}
	r.proposeChanges(ctx, drawItem([]client.Signer{administrators[0], contractor}), suspension)
	redeemApproval()
	r.approvePending(ctx, engineers[1], halfReviewed)
	r.proposeChanges(ctx, drawSigner(engineerPrefix), resumption)
	_ = wait.Sleep(ctx, time.Second)
	r.approvePending(ctx, administrators[1], r.proposeChanges(ctx, administrators[0], resumption))
	redeemApproval()
	r.approvePending(ctx, engineers[2], halfReviewed)
	// The second change is invalid, so the first must not apply.
	r.proposeChanges(ctx, administrators[0], suspension, certificate.Change{Kind: certificate.ChangeSuspend, Name: unregisteredPrincipal})
	_ = wait.Sleep(ctx, time.Second)
}

// registerNewcomer has a principal send a request as soon as its registration is certified.
func (r *recorder) registerNewcomer(ctx context.Context) {
	administrators, newcomer := getSigners()[administratorPrefix], deriveSigner(fmt.Sprintf("%s-%016x", newcomerPrefix, rand.Uint64()))
	if r.approvePending(ctx, administrators[0], r.proposeChanges(ctx, administrators[1], newRegistration(newcomer))) != nil {
		r.submitNew(ctx, newcomer, drawGateRequest())
	}
}

// enrollJoiner has the help desk enroll the key of a new engineer, which may then request but not review.
// The help desk also tries to enroll that key for an administrator, and to suspend its owner.
func (r *recorder) enrollJoiner(ctx context.Context) {
	administrators, desk := getSigners()[administratorPrefix], getSigners()[helpdeskPrefix]
	joiner := deriveSigner(fmt.Sprintf("%s-%016x", joinerPrefix, rand.Uint64()))
	registration := newRegistration(joiner)
	enrollment := certificate.Change{Kind: certificate.ChangeAddKeys, Name: registration.Name, Keys: registration.Keys}
	registration.Keys = nil
	if r.approvePending(ctx, administrators[0], r.proposeChanges(ctx, administrators[1], registration)) == nil {
		return
	}
	r.proposeChanges(ctx, desk[0], certificate.Change{Kind: certificate.ChangeAddKeys, Name: administrators[0].Principal(), Keys: enrollment.Keys})
	r.proposeChanges(ctx, desk[0], certificate.Change{Kind: certificate.ChangeSuspend, Name: joiner.Principal()})
	if r.approvePending(ctx, desk[1], r.proposeChanges(ctx, desk[0], enrollment)) != nil {
		r.submitNew(ctx, joiner, drawGateRequest())
		r.approvePending(ctx, joiner, r.submitNew(ctx, drawSigner(engineerPrefix), newAction("firmware.push", 500)))
	}
}
