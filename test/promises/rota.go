package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/authenticatortest"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// grantShift grants a new principal the role rota for two seconds. Before, during and after that shift it asks for an action that needs
// a verified hardware key: with its file key, with its FIDO key without and with a PIN, and for a later use window.
func (r *recorder) grantShift(ctx context.Context) {
	const stepDuration, stepCount = time.Second, 4
	name, startsAt := fmt.Sprintf("%s-%016x", rotaPrefix, rand.Uint64()), certificate.TimestampOf(time.Now().Add(stepDuration))
	touched, verified := authenticatortest.NewFIDOKey(name), authenticatortest.NewFIDOKey(name)
	verified.Flags |= certificate.FlagUserVerified
	registration := newRegistration(deriveSigner(name))
	registration.Keys = append(registration.Keys, verified.Key)
	grant := certificate.Change{
		Kind: certificate.ChangeSetGrants, Name: name,
		Grants: []certificate.RoleGrant{{Role: "rota", Period: certificate.Period{StartsAt: startsAt, ExpiresAt: startsAt.Add(2 * stepDuration)}}},
	}
	administrators := getSigners()[administratorPrefix]
	if r.approvePending(ctx, administrators[0], r.proposeChanges(ctx, administrators[1], registration, grant)) == nil {
		return
	}
	for range stepCount {
		request, delayed := newAction("vault.open", 500), newAction("vault.open", 500)
		delayed.NotBefore = certificate.TimestampOf(time.Now().Add(stepDuration))
		r.submitConcurrently(ctx,
			r.signRequest(deriveSigner(name), request), r.signRequest(client.NewSigner(name, touched), request),
			r.signRequest(client.NewSigner(name, verified), request), r.signRequest(client.NewSigner(name, verified), delayed))
		_ = wait.Sleep(ctx, stepDuration)
	}
}

// mayOpenVault requires the role both now and at the start of the use window. Only FIDO keys sign that action with an assertion.
func (m *model) mayOpenVault(request *certificate.Request) bool {
	shift := m.shifts[request.Principal]
	return request.Assertion.IsUserVerified() && m.now.Add(-m.timeLead) >= shift.StartsAt && max(m.now.Add(m.timeLag), request.NotBefore) < shift.ExpiresAt
}
