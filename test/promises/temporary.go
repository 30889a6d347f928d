package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/authenticatortest"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// employTemporaries registers two engineers for two seconds, each with a passkey of the same portal. Before, during and after that period
// they request and review. An approval that they request has a later use window, and is presented until after their expiry.
func (r *recorder) employTemporaries(ctx context.Context) {
	const stepDuration, stepCount = time.Second, 4
	startsAt := certificate.TimestampOf(time.Now().Add(stepDuration / 2))
	period := certificate.Period{StartsAt: startsAt, ExpiresAt: startsAt.Add(2 * stepDuration)}
	var fileKeys, passkeys []client.Signer
	var changes certificate.ChangeSet
	for range 2 {
		name := fmt.Sprintf("%s-%016x", temporaryPrefix, rand.Uint64())
		passkey := authenticatortest.NewPasskey(name, "https://portal.example")
		fileKeys, passkeys = append(fileKeys, deriveSigner(name)), append(passkeys, client.NewSigner(name, passkey))
		registration := newRegistration(deriveSigner(name))
		registration.Keys = append(registration.Keys, passkey.Key)
		changes = append(changes, registration, certificate.Change{Kind: certificate.ChangeSetPeriod, Name: name, Period: period})
	}
	administrators := getSigners()[administratorPrefix]
	if r.approvePending(ctx, administrators[0], r.proposeChanges(ctx, administrators[1], changes...)) == nil {
		return
	}
	var unused []*client.Result
	var logged *certificate.Request
	for step := range stepCount {
		delayed := drawGateRequest()
		delayed.NotBefore = certificate.TimestampOf(time.Now().Add(stepDuration / 2))
		if result := r.submitNew(ctx, fileKeys[step%2], delayed); result != nil && result.Entry.IsApproval() {
			unused = append(unused, result)
			logged = result.Entry.Request
		}
		unused = slices.DeleteFunc(unused, func(approval *client.Result) bool {
			redemption := r.submitNew(ctx, drawSigner(devicePrefix), *mustSucceed(certificate.NewApprovalRequest(certificate.RequestRedeem, approval.Certificate)))
			return redemption == nil || redemption.Entry.Decision.Outcome == certificate.OutcomeAccepted
		})
		if step == 1 {
			r.submitNew(ctx, passkeys[0], drawGateRequest())
			pending := r.submitNew(ctx, drawSigner(engineerPrefix), newAction("firmware.push", 500))
			for _, reviewer := range []client.Signer{passkeys[0], passkeys[1], fileKeys[1]} {
				r.approvePending(ctx, reviewer, pending)
			}
		}
		_ = wait.Sleep(ctx, stepDuration)
	}
	if logged != nil { // an expired signer must not get the logged request for another with its ID
		r.submitOperation(ctx, operation{}, r.signAltered(*logged))
	}
}

// retryAroundExpiry registers an engineer, who repeats a logged ID with other content while it is certainly within its period, and
// again once every member must know of its expiry. Only the first may get the conflict, which shows the logged request.
func (r *recorder) retryAroundExpiry(ctx context.Context) {
	const lifetime = 2*maxBlockSkew + time.Second
	signer := deriveSigner(fmt.Sprintf("%s-%016x", temporaryPrefix, rand.Uint64()))
	expiresAt := time.Now().Add(lifetime)
	expiry := certificate.Change{Kind: certificate.ChangeSetPeriod, Name: signer.Principal(), Period: certificate.Period{ExpiresAt: certificate.TimestampOf(expiresAt)}}
	administrators := getSigners()[administratorPrefix]
	if r.approvePending(ctx, administrators[0], r.proposeChanges(ctx, administrators[1], newRegistration(signer), expiry)) == nil {
		return
	}
	logged := r.submitNew(ctx, signer, drawGateRequest())
	if logged == nil {
		return
	}
	altered := r.signAltered(*logged.Entry.Request)
	r.submitOperation(ctx, operation{}, altered)
	_ = wait.Sleep(ctx, time.Until(expiresAt.Add(maxStaleness+time.Second)))
	r.submitOperation(ctx, operation{}, altered)
	r.submitToMember(ctx, operation{}, altered)
	r.submitOperation(ctx, operation{}, logged.Entry.Request)
}

// isInactive reports whether the principal name is suspended, or outside its period.
func (m *model) isInactive(name string) bool {
	period := m.periods[name]
	return m.isSuspended[name] || m.now.Add(-m.timeLead) < period.StartsAt || period.ExpiresAt != 0 && m.now.Add(m.timeLag) >= period.ExpiresAt
}

// expiresBeforeUseWindow reports whether the period of the principal of request ends by its NotBefore.
func (m *model) expiresBeforeUseWindow(request *certificate.Request) bool {
	expiresAt := m.periods[request.Principal].ExpiresAt
	return expiresAt != 0 && request.NotBefore >= expiresAt
}

// mayPasskeySign states the policy's one @passkeys, for a load that has one portal and whose passkeys never ask for that action.
func (m *model) mayPasskeySign(request *certificate.Request) bool {
	pending := m.pending[requestKey{request.Target.Principal, request.Target.ID}]
	return request.Kind == certificate.RequestReview && pending != nil && pending.request.Action == "firmware.push" &&
		m.countActiveApprovers(pending, pending.passkeyApprovers) == 0
}

// applyTimeLag sets the lag and the lead to the highest ones that the last statements of f + 1 members reach.
func (m *model) applyTimeLag(statement *certificate.SignedStatement, faultLimit int) {
	m.timeLags[statement.Signer] = time.Duration(int64(statement.Height)) * time.Second
	if lags := slices.Sorted(maps.Values(m.timeLags)); len(lags) > faultLimit {
		m.timeLag, m.timeLead = max(0, lags[len(lags)-1-faultLimit]), max(0, -lags[faultLimit])
		m.maxTimeOffset = max(m.maxTimeOffset, m.timeLag, m.timeLead)
	}
}
