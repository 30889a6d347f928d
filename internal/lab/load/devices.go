package load

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/enforce"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/pinfile"
)

// connectConcurrency bounds the devices that connect at one time, so that their handshakes cause no overload.
const connectConcurrency = 8

// Devices reviews, redeems and revokes what the requests of a Stream obtain. It is safe for concurrent use.
type Devices struct {
	recorder *Recorder
	mix      workload.UseMix
	timeout  time.Duration
	// pinDirectory holds the devices' copy of council.json, which their guards read and renew.
	pinDirectory string
	clients      []*deviceClient
	// devices is indexed as workload.Population.Devices.
	devices   []*device
	scheduled sync.WaitGroup
	isClosed  atomic.Bool
	// denials are the certificates from which forgeries are made.
	denials chan *certificate.Certificate
}

// deviceClient is shared by devices, and not with requesters, whose cache of verified QCs a real device lacks.
type deviceClient struct {
	SiteClient
	callCount atomic.Int64
}

type device struct {
	client *deviceClient
	signer *useSigner
	guard  *enforce.Guard
}

// NewDevices returns devices with one client for each of requesters, up to one for each device.
// timeout bounds each use from its scheduled time. The caller must call Close.
func NewDevices(recorder *Recorder, requesters []SiteClient, mix workload.UseMix, timeout time.Duration) (*Devices, error) {
	pinDirectory, err := os.MkdirTemp("", "bulwark-lab-devices-")
	if err != nil {
		return nil, err
	}
	council, pinPath := requesters[0].Council(), filepath.Join(pinDirectory, "council.json")
	if _, err := pinfile.Store(pinPath, council, time.Now()); err != nil {
		return nil, errors.Join(err, os.RemoveAll(pinDirectory))
	}
	d := &Devices{recorder: recorder, mix: mix, timeout: timeout, pinDirectory: pinDirectory, denials: make(chan *certificate.Certificate, forgeryCount)}
	for _, requester := range requesters[:min(len(requesters), workload.DeviceCount)] {
		shared, options := &deviceClient{SiteClient: requester}, requester.Options
		options.OnCall = func(string) { shared.callCount.Add(1) }
		shared.Client = client.New(council, options)
		d.clients = append(d.clients, shared)
	}
	for index, principal := range workload.GetPopulation().Devices {
		shared, signer := d.clients[index%len(d.clients)], newUseSigner(principal, council.ID())
		guard := enforce.New(shared.Client, signer, pinPath)
		guard.OmitsResults = !mix.HasResults
		d.devices = append(d.devices, &device{shared, signer, guard})
	}
	return d, nil
}

// Connect opens the connections of each device and has it load its pin, as in a device that is already running.
func (d *Devices) Connect(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(connectConcurrency)
	for index, shared := range d.clients {
		group.Go(func() error {
			var guards errgroup.Group // they share the client's confirmation rounds
			guards.Go(func() error { return shared.WaitReady(ctx) })
			for i := index; i < len(d.devices); i += len(d.clients) {
				guards.Go(func() error { return d.devices[i].guard.UpdatePin(ctx) })
			}
			if err := guards.Wait(); err != nil {
				return fmt.Errorf("connect a device of site %s: %w", shared.Site, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// Close ends the uses in flight, and drops those that are not due yet.
func (d *Devices) Close() {
	d.isClosed.Store(true)
	for _, shared := range d.clients {
		shared.Close()
	}
	_ = os.RemoveAll(d.pinDirectory) // it holds only public data
}

func (d *Devices) resetCallCounts() {
	for _, shared := range d.clients {
		shared.callCount.Store(0)
	}
}

// finishUses waits for every scheduled review and use, and then submits the forgeries.
func (d *Devices) finishUses(ctx context.Context) error {
	finished := make(chan struct{})
	go func() {
		d.scheduled.Wait()
		close(finished)
	}()
	select {
	case <-finished:
		d.submitForgeries()
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// schedule calls run after delay. A timer needs no stack, and a minute of uses can wait at one time.
func (d *Devices) schedule(delay time.Duration, run func(scheduled time.Time)) {
	scheduled := time.Now().Add(delay)
	d.scheduled.Add(1)
	time.AfterFunc(delay, func() {
		defer d.scheduled.Done()
		if !d.isClosed.Load() {
			run(scheduled)
		}
	})
}

// followResponse schedules what follows the response to a request of the load.
func (d *Devices) followResponse(requester *task, response *client.Result) {
	switch response.Entry.Decision.Outcome {
	case certificate.OutcomeApproved:
		d.scheduleUses(requester, response.Certificate)
	case certificate.OutcomePending:
		if reviews := d.mix.PlanReviews(&requester.Request); len(reviews) > 0 {
			d.scheduleReviews(requester, reviews)
		}
	default:
		select {
		case d.denials <- response.Certificate:
		default:
		}
	}
}

// scheduleReviews sends reviews one after another, and then has the requester fetch the decision.
func (d *Devices) scheduleReviews(requester *task, reviews []workload.Review) {
	d.schedule(reviews[0].Delay, func(scheduled time.Time) {
		review := &task{client: requester.client, class: record.Review, scheduled: scheduled}
		review.Principal = reviews[0].Reviewer
		review.Request = certificate.Request{
			Kind: certificate.RequestReview, ID: requester.client.NewRequestID(), Principal: review.Principal.Name,
			Target: requester.Request.AsTarget(), Approve: true,
		}
		result := d.recorder.submit(review, d.timeout)
		switch {
		case result.Outcome != record.Accepted:
		case len(reviews) > 1:
			d.scheduleReviews(requester, reviews[1:])
		default:
			d.fetchDecision(requester)
		}
	})
}

func (d *Devices) fetchDecision(requester *task) {
	fetch := &task{Arrival: requester.Arrival, client: requester.client, class: record.Reviewed, scheduled: time.Now()}
	ctx, cancel := context.WithTimeout(context.Background(), d.timeout)
	defer cancel()
	response, err := fetch.client.Wait(ctx, fetch.Principal, fetch.Request.Principal, fetch.Request.ID)
	if d.recorder.addResponse(fetch, fetch.client.Council(), response, err).Outcome == record.Approved {
		d.scheduleUses(requester, response.Certificate)
	}
}

func (d *Devices) scheduleUses(requester *task, approval *certificate.Certificate) {
	uses := d.mix.PlanUses(&requester.Request)
	if len(uses) == 0 {
		return
	}
	encoded := approval.Encode()
	for _, use := range uses {
		if use.IsRevocation {
			d.schedule(use.Delay, func(scheduled time.Time) { d.revokeApproval(requester, approval, scheduled) })
		} else {
			d.schedule(use.Delay, func(scheduled time.Time) { d.redeemApproval(&requester.Request, encoded, use, scheduled) })
		}
	}
}

func (d *Devices) redeemApproval(approved *certificate.Request, encoded []byte, use workload.Use, scheduled time.Time) {
	ctx, cancel := context.WithDeadline(context.Background(), scheduled.Add(d.timeout))
	defer cancel()
	redeemer := d.devices[use.DeviceIndex]
	redeemed, err := redeemer.guard.Redeem(ctx, encoded, approved.Action, use.Resource)
	result := redeemer.signer.describeUse(approved, use.Resource, redeemer.client.Site, scheduled)
	result.Class, result.Use.CallCount = record.Redeem, int(redeemer.client.callCount.Swap(0))
	if use.IsContested {
		result.Class = record.Contested
	}
	denial, isDenied := errors.AsType[*enforce.DeniedError](err)
	switch {
	case isDenied:
		result.Outcome, result.Use.Reason, result.Use.IsLate = record.Denied, denial.Reason.String(), denial.IsLate
	case err != nil:
		result.Outcome, result.Error = classifyError(err), err.Error()
	default:
		result.Outcome, result.Use.Index = record.Accepted, redeemed.RedemptionIndex
	}
	d.recorder.AddRecords([]*record.Record{result})
	if err == nil && redeemed.AwaitsResult() {
		duration, exitCode := d.mix.PlanResult(approved.ID, use.Resource)
		d.schedule(duration, func(scheduled time.Time) { d.reportResult(redeemer, redeemed, exitCode, scheduled) })
	}
}

func (d *Devices) reportResult(redeemer *device, redeemed *enforce.Approval, exitCode int, scheduled time.Time) {
	ctx, cancel := context.WithDeadline(context.Background(), scheduled.Add(d.timeout))
	defer cancel()
	_, err := redeemer.guard.ReportResult(ctx, redeemed, enforce.Result{HasSucceeded: exitCode == 0, ExitCode: exitCode})
	result := redeemer.signer.describeResult(redeemed.Request, redeemer.client.Site, scheduled)
	result.Class, result.Outcome, result.Use.Index = record.Result, record.Accepted, redeemed.RedemptionIndex
	if errors.Is(err, enforce.ErrResultDenied) {
		result.Outcome, result.Error = record.Denied, err.Error()
	} else if err != nil {
		result.Outcome, result.Error = classifyError(err), err.Error()
	}
	d.recorder.AddRecords([]*record.Record{result})
}

func (d *Devices) revokeApproval(requester *task, approval *certificate.Certificate, scheduled time.Time) {
	ctx, cancel := context.WithDeadline(context.Background(), scheduled.Add(d.timeout))
	defer cancel()
	signer := newUseSigner(requester.Principal, requester.client.Council().ID())
	response, err := requester.client.Revoke(ctx, signer, approval, "The plan has changed")
	d.addUseResponse(signer.describeUse(&requester.Request, "", requester.client.Site, scheduled), record.Revoke, response, err)
}

// addUseResponse completes and keeps the record of a use that did not go through a guard.
func (d *Devices) addUseResponse(result *record.Record, class record.Class, response *client.Result, err error) {
	result.Class = class
	switch {
	case err != nil:
		result.Outcome, result.Error = classifyError(err), err.Error()
	case response.Entry.Decision.Outcome == certificate.OutcomeAccepted:
		result.Outcome, result.Use.Index = record.Accepted, response.Certificate.Index
	default:
		result.Outcome, result.Use.Reason = record.Denied, response.Entry.Decision.Reason.String()
	}
	d.recorder.AddRecords([]*record.Record{result})
}
