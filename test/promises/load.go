package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// scenarios gives the percentage of arrivals that start each scenario. The others send one request.
var scenarios = []struct {
	percent float64
	run     func(*recorder, context.Context)
}{
	{2, (*recorder).sendDuplicates},
	{1, (*recorder).sendConflicts},
	{3, (*recorder).retryEarlierRequest},
	{3, (*recorder).readEarlierRequest},
	{10, (*recorder).readAfterStalenessLimit},
	{1, (*recorder).raceReviews},
	{1, (*recorder).raceRedemptions},
	{0.5, (*recorder).raceAttempts},
	{0.25, (*recorder).raceAcknowledgments},
	{1, (*recorder).raceForQuota},
	{1, (*recorder).raceForLease},
	{0.5, (*recorder).sendInvalidRequest},
	{0.5, (*recorder).raceFreeze},
	{0.5, (*recorder).sendBreakGlass},
	{1, (*recorder).sendUrgentRequest},
	{3, (*recorder).acquireLongLease},
	{0.5, (*recorder).raceFleetUses},
	{1, (*recorder).sendFleetWithEffects},
}

const (
	// meanBurstPeriod is the mean time between two bursts of the flooder. A burst has as many requests as burstLength of the load.
	meanBurstPeriod = 40 * time.Second
	burstLength     = 2 * time.Second
	// burstDrainTime is the time that a burst of 4,000 requests takes at one principal's share.
	burstDrainTime = 14 * time.Second

	unregisteredPrincipal = "unregistered"
)

// offerLoad starts scenarios at Poisson arrival times until endAt, and waits for them.
func (r *recorder) offerLoad(ctx context.Context, endAt time.Time, rate float64) {
	loadContext, cancel := context.WithDeadline(ctx, endAt)
	defer cancel()
	group := &r.calls
	for id := range r.members {
		group.Go(func() { r.sampleMember(loadContext, id) })
	}
	group.Go(func() { r.changeMemberships(ctx, getSigners()[administratorPrefix], endAt) })
	// runRepeatedly sleeps for up to maxDelay before each call of run.
	runRepeatedly := func(maxDelay time.Duration, run func(context.Context)) {
		group.Go(func() {
			for wait.Sleep(loadContext, rand.N(maxDelay)) == nil {
				run(ctx)
			}
		})
	}
	runRepeatedly(time.Millisecond, r.suspendContractor)
	runRepeatedly(2*time.Second, r.registerNewcomer)
	runRepeatedly(4*time.Second, r.enrollJoiner)
	runRepeatedly(time.Second, r.employTemporaries)
	runRepeatedly(time.Second, r.retryAroundExpiry)
	runRepeatedly(time.Second, r.grantShift)
	runRepeatedly(time.Second, r.presentForgedApproval)
	runRepeatedly(2*time.Second, r.changeListedItems)
	runRepeatedly(tacticDuration/3, func(ctx context.Context) {
		if !r.isCalmWithin(tacticDuration) {
			r.runTactic(ctx, rate)
		}
	})
	runRepeatedly(2*time.Second, r.queryCouncil)
	runRepeatedly(2*meanBurstPeriod, func(ctx context.Context) {
		if !r.isCalmWithin(burstDrainTime) {
			r.sendBurst(ctx, int(rate*burstLength.Seconds()))
		}
	})
	r.record.LoadLags = make([]time.Duration, int(time.Until(endAt).Seconds()))
	for due := time.Now(); loadContext.Err() == nil; due = due.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second))) {
		_ = wait.Sleep(loadContext, time.Until(due))
		group.Go(func() { r.runScenario(ctx) })
		if second := int(r.readClock().Sub(r.record.StartAt).Seconds()); second >= 0 && second < len(r.record.LoadLags) {
			r.record.LoadLags[second] = max(r.record.LoadLags[second], time.Since(due))
		}
	}
	group.Wait()
}

func (r *recorder) runScenario(ctx context.Context) {
	remainder := 100 * rand.Float64()
	for _, scenario := range scenarios {
		if remainder -= scenario.percent; remainder < 0 {
			scenario.run(r, ctx)
			return
		}
	}
	r.submitNew(ctx, drawBusyEngineer(), drawGateRequest())
}

// drawBusyEngineer follows a Zipf distribution with exponent about 1.
func drawBusyEngineer() client.Signer {
	engineers := getSigners()[engineerPrefix]
	return engineers[int(math.Pow(float64(len(engineers)), rand.Float64()))-1]
}

func drawSigner(prefix string) client.Signer { return drawItem(getSigners()[prefix]) }

func newAction(action string, resourceCount int) certificate.Request {
	return certificate.Request{Action: action, Resource: fmt.Sprintf("%s/%04d", action, rand.IntN(resourceCount))}
}

// drawGateRequest returns a request that is denied, for one of three reasons, about once in ten.
func drawGateRequest() certificate.Request {
	request := newAction("gate.open", 500)
	request.Justification = fmt.Sprintf("Scheduled maintenance, work order %d", rand.Uint32())
	switch rand.IntN(100) {
	case 0: // without a context, the forbid policy fails to evaluate
	case 1:
		request.Action = "gate.remove"
	default:
		request.Context = mustSucceed(certificate.NewContext(map[string]any{"percent": rand.Int64N(110)}))
	}
	return request
}

func (r *recorder) signRequest(signer client.Signer, request certificate.Request) *certificate.Request {
	return mustSucceed(r.clients[0].Sign(signer, request))
}

// signAltered returns a request with the ID of original and other content.
func (r *recorder) signAltered(original certificate.Request) *certificate.Request {
	original.Justification += " (altered)"
	return r.signRequest(deriveSigner(original.Principal), original)
}

func (r *recorder) submitOperation(ctx context.Context, o operation, request *certificate.Request) *client.Result {
	return r.submitWith(ctx, o, request, (*client.Client).SubmitSigned)
}

func (r *recorder) submitWith(ctx context.Context, o operation, request *certificate.Request,
	submit func(*client.Client, context.Context, *certificate.Request) (*client.Result, error),
) *client.Result {
	o.Request, o.IsHostile, o.IsUrgent = request.Encode(), isHostile(request.Principal), request.Urgent
	return r.callClient(ctx, o, func(ctx context.Context, c *client.Client) (*client.Result, error) {
		return submit(c, ctx, request)
	})
}

func (r *recorder) submitNew(ctx context.Context, signer client.Signer, request certificate.Request) *client.Result {
	return r.submitWith(ctx, operation{}, r.signRequest(signer, request), (*client.Client).SubmitNew)
}

func (r *recorder) submitConcurrently(ctx context.Context, requests ...*certificate.Request) {
	var group sync.WaitGroup
	for _, index := range rand.Perm(len(requests)) {
		group.Go(func() { r.submitOperation(ctx, operation{}, requests[index]) })
	}
	group.Wait()
}

func (r *recorder) submitToMember(ctx context.Context, o operation, request *certificate.Request) {
	o.Request, o.IsHostile = request.Encode(), isHostile(request.Principal)
	r.callMember(ctx, o, func(ctx context.Context, m *memberConnection) ([]byte, error) {
		response, err := m.Submit(ctx, &bulwarkv1.SubmitRequest{Request: o.Request, OmitTransitions: true})
		return response.GetCertificate(), err
	})
}

func (r *recorder) sendDuplicates(ctx context.Context) {
	request := r.signRequest(drawBusyEngineer(), drawGateRequest())
	var group sync.WaitGroup
	group.Go(func() { r.submitToMember(ctx, operation{}, request) })
	r.submitConcurrently(ctx, request, request)
	group.Wait()
}

func (r *recorder) sendConflicts(ctx context.Context) {
	signer, first, second := drawBusyEngineer(), drawGateRequest(), drawGateRequest()
	first.ID = r.clients[0].NewRequestID()
	second.ID = first.ID
	r.submitConcurrently(ctx, r.signRequest(signer, first), r.signRequest(signer, second))
}

func (r *recorder) retryEarlierRequest(ctx context.Context) {
	request := r.drawCertifiedRequest()
	switch choice := rand.IntN(5); {
	case request == nil:
	case choice == 0:
		r.submitOperation(ctx, operation{}, r.signAltered(*request))
	case choice <= 2:
		r.submitOperation(ctx, operation{}, request)
	default:
		r.submitToMember(ctx, operation{}, request)
	}
}

func (r *recorder) readFromMember(ctx context.Context, request *certificate.Request) {
	r.callMember(ctx, operation{Request: request.Encode(), IsRead: true}, func(ctx context.Context, m *memberConnection) ([]byte, error) {
		response, err := m.Get(ctx, &bulwarkv1.GetRequest{Principal: request.Principal, Id: request.ID.String(), OmitTransitions: true})
		return response.GetCertificate(), err
	})
}

// readAfterStalenessLimit reads an entry as soon as no member may deny it, which finds members that answer while they catch up.
func (r *recorder) readAfterStalenessLimit(ctx context.Context) {
	if result := r.submitNew(ctx, drawBusyEngineer(), drawGateRequest()); result != nil {
		_ = wait.Sleep(ctx, maxStaleness)
		r.readFromMember(ctx, result.Entry.Request)
	}
}

func (r *recorder) readEarlierRequest(ctx context.Context) {
	request := r.drawCertifiedRequest()
	if request == nil {
		return
	}
	if rand.IntN(3) > 0 {
		r.readFromMember(ctx, request)
		return
	}
	o, reader := operation{Request: request.Encode(), IsRead: true}, drawSigner(auditorPrefix)
	if otherEngineer := drawSigner(engineerPrefix); request.Action == "gate.open" && otherEngineer.Principal() != request.Principal && rand.IntN(10) == 0 {
		o.MustFail, reader = true, otherEngineer
	}
	r.callClient(ctx, o, func(ctx context.Context, c *client.Client) (*client.Result, error) {
		return c.Get(ctx, reader, request.Principal, request.ID)
	})
}

// raceReviews sends a random subset of valid and invalid reviews and cancellations at once, and waits for the decision.
func (r *recorder) raceReviews(ctx context.Context) {
	requester, reviewer := drawSigner(engineerPrefix), drawSigner(engineerPrefix)
	pending := r.submitNew(ctx, requester, newAction("firmware.push", 500))
	if pending == nil {
		return
	}
	target := pending.Entry.Request.AsTarget()
	approval := certificate.Request{Kind: certificate.RequestReview, Target: target, Approve: true}
	denial, mismatch, cancellation := approval, approval, certificate.Request{Kind: certificate.RequestCancel, Target: target}
	denial.Approve = false
	mismatch.Target.Digest[0] ^= 1
	var requests []*certificate.Request
	addRequest := func(percent int, signer client.Signer, request certificate.Request) {
		if rand.IntN(100) < percent {
			requests = append(requests, r.signRequest(signer, request))
		}
	}
	addRequest(100, reviewer, approval)
	addRequest(30, reviewer, approval)
	addRequest(70, drawSigner(engineerPrefix), approval)
	addRequest(30, requester, approval)
	addRequest(10, drawSigner(devicePrefix), approval)
	addRequest(10, drawSigner(engineerPrefix), mismatch)
	addRequest(20, drawSigner(engineerPrefix), denial)
	addRequest(10, requester, cancellation)
	addRequest(10, reviewer, cancellation)
	r.submitConcurrently(ctx, requests...)
	r.raceUses(ctx, r.waitForDecision(ctx, pending))
}

func (r *recorder) waitForDecision(ctx context.Context, pending *client.Result) *client.Result {
	request := pending.Entry.Request
	return r.callClient(ctx, operation{Request: request.Encode(), IsRead: true}, func(ctx context.Context, c *client.Client) (*client.Result, error) {
		return c.Wait(ctx, deriveSigner(request.Principal), request.Principal, request.ID)
	})
}

func (r *recorder) raceRedemptions(ctx context.Context) {
	request := drawGateRequest()
	request.ValiditySeconds = drawItem([]uint32{0, 1, 3600})
	approval := r.submitNew(ctx, drawSigner(drawItem([]string{engineerPrefix, contractorPrefix})), request)
	_ = wait.Sleep(ctx, rand.N(1500*time.Millisecond))
	r.raceUses(ctx, approval)
}

// raceUses has two devices redeem an approval at once, against a revocation or a redemption by its requester.
func (r *recorder) raceUses(ctx context.Context, approval *client.Result) {
	if approval == nil || !approval.Entry.IsApproval() {
		return
	}
	signUse := func(signer client.Signer, kind certificate.RequestKind) *certificate.Request {
		return r.signRequest(signer, drawUse(kind, approval, ""))
	}
	r.submitConcurrently(ctx,
		signUse(drawSigner(devicePrefix), certificate.RequestRedeem), signUse(drawSigner(devicePrefix), certificate.RequestRedeem),
		signUse(deriveSigner(approval.Entry.Request.Principal), drawItem([]certificate.RequestKind{certificate.RequestRedeem, certificate.RequestRevoke})))
}

func (r *recorder) raceForQuota(ctx context.Context) {
	r.submitNew(ctx, drawSigner(engineerPrefix), newAction("spillway.open", 2))
}

func (r *recorder) raceForLease(ctx context.Context) {
	r.submitNew(ctx, drawBusyEngineer(), newAction("lease.acquire", 2))
}

// acquireLongLease adds a row to the lease table. At 2,000 scenarios a second, the shared rows are used after 9 minutes.
func (r *recorder) acquireLongLease(ctx context.Context) {
	r.submitNew(ctx, drawSigner(flooderPrefix), certificate.Request{Action: "lease.hold", Resource: fmt.Sprintf("lease.hold/%016x", rand.Uint64())})
}

// raceFreeze freezes a valve or all valves, and then races the end of the freeze against a normal and a break-glass request.
func (r *recorder) raceFreeze(ctx context.Context) {
	opening := newAction("valve.open", 20)
	resource := drawItem([]string{opening.Resource, path.Dir(opening.Resource)})
	r.submitNew(ctx, drawSigner(engineerPrefix), certificate.Request{Action: "freeze.start", Resource: resource})
	r.submitConcurrently(ctx,
		r.signRequest(drawSigner(engineerPrefix), opening), r.signRequest(drawSigner(responderPrefix), markBreakGlass(opening)),
		r.signRequest(drawSigner(engineerPrefix), certificate.Request{Action: drawItem([]string{"freeze.start", "freeze.end"}), Resource: resource}))
}

func markBreakGlass(request certificate.Request) certificate.Request {
	request.BreakGlass, request.Justification = true, "Incident response"
	return request
}

// sendBreakGlass tests that break-glass needs its permit, and waives reviewers but no forbid and no quota.
func (r *recorder) sendBreakGlass(ctx context.Context) {
	request := markBreakGlass(drawItem([]certificate.Request{drawGateRequest(), newAction("firmware.push", 500), newAction("spillway.open", 2)}))
	r.submitConcurrently(ctx, r.signRequest(drawSigner(responderPrefix), request), r.signRequest(drawSigner(engineerPrefix), request))
}

func (r *recorder) sendUrgentRequest(ctx context.Context) {
	request := drawGateRequest()
	request.Urgent = true
	r.submitNew(ctx, drawSigner(responderPrefix), request)
}

// sendBurst sends requestCount requests of one principal at once, which the admission limits must delay but not lose.
func (r *recorder) sendBurst(ctx context.Context, requestCount int) {
	requests := make([]*certificate.Request, requestCount)
	for i := range requests {
		requests[i] = r.signRequest(drawSigner(flooderPrefix), drawGateRequest())
	}
	r.submitConcurrently(ctx, requests...)
}

func (r *recorder) sendInvalidRequest(ctx context.Context) {
	signer := drawSigner(engineerPrefix)
	request := r.signRequest(signer, drawGateRequest())
	switch rand.IntN(4) {
	case 0:
		request.Resource += "/altered"
	case 1:
		request = mustSucceed(request, request.Sign(certificate.Hash{1}, signer))
	case 2:
		request.ID = certificate.NewRequestID(time.Now().Add(drawItem([]time.Duration{-6 * time.Minute, 24 * time.Hour})))
		request = r.signRequest(signer, *request)
	default:
		request = r.signRequest(deriveSigner(unregisteredPrincipal), *request)
	}
	r.submitToMember(ctx, operation{MustFail: true}, request)
	r.submitOperation(ctx, operation{MustFail: true}, request)
}
