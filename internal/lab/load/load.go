// Package load offers open-loop load through the public client and records
// every response.
package load

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/monotonic"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

// retryConcurrency bounds the retries in flight, so that they cause no overload.
const retryConcurrency = 256

// SiteClient is a client at a site.
type SiteClient struct {
	Site string
	*client.Client
	// Options created Client.
	Options client.Options
}

// Stream is one source of load.
type Stream struct {
	Arrivals iter.Seq[workload.Arrival]
	// Clients get equal shares of the requests. Their sites repeat in the order of workload.ListSites.
	Clients []SiteClient
	// Timeout counts from a request's scheduled time.
	Timeout time.Duration
	// Class is record.Normal, record.Flood, or record.Cold for a new client for each request.
	Class record.Class
	// Devices, if set, follows up the responses.
	Devices *Devices
}

// Recorder sends requests and keeps their records. It is safe for concurrent use.
type Recorder struct {
	// Certificates and Report receive every certificate and every violation.
	Certificates *check.Certificates
	Report       *check.Report
	// RetryCount is the size of the uniform sample of certified requests that Retry repeats.
	RetryCount int

	mutex          sync.Mutex
	records        []*record.Record
	certifiedCount int
	retrySample    []*task
}

type task struct {
	workload.Arrival
	client      SiteClient
	clientIndex int
	class       record.Class
	scheduled   time.Time
	// dispatchDelay is the time from scheduled until the request was signed.
	dispatchDelay time.Duration
}

// Offer sends each request at origin plus its offset, whatever the earlier
// responses were, and returns when all have ended, with their reviews and uses. If ctx
// ends it stops sending; close the clients and the devices to end the requests in flight.
func (r *Recorder) Offer(ctx context.Context, origin time.Time, stream Stream) error {
	if stream.Devices == nil {
		return dispatchArrivals(ctx, origin, stream, func(next *task) { r.submit(next, stream.Timeout) })
	}
	stream.Devices.resetCallCounts()
	err := dispatchArrivals(ctx, origin, stream, func(next *task) {
		result, response := r.fetchResponse(next, stream.Timeout)
		if result.IsCertified() && next.RepeatCount == 0 {
			stream.Devices.followResponse(next, response)
		}
	})
	if err != nil {
		return err
	}
	return stream.Devices.finishUses(ctx)
}

// dispatchArrivals calls send concurrently for each arrival when it is due, and waits for the calls.
func dispatchArrivals(ctx context.Context, origin time.Time, stream Stream, send func(*task)) error {
	timer, err := monotonic.NewTimer()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = timer.Close() })

	// Idle workers are reused: a new goroutine would grow its stack for each signature.
	// The rate times the timeout bounds their number.
	var workers sync.WaitGroup
	tasks := make(chan *task)
	defer workers.Wait()
	defer close(tasks)
	originInstant := monotonic.Now().Add(time.Until(origin))
	for arrival := range stream.Arrivals {
		if err := timer.WaitUntil(originInstant.Add(arrival.Offset)); err != nil || ctx.Err() != nil {
			return errors.Join(context.Cause(ctx), err)
		}
		// A repeated request goes through another site.
		siteIndex := (workload.ChooseSite(arrival.Request.ID, len(stream.Clients)) + arrival.RepeatCount) % len(stream.Clients)
		next := &task{Arrival: arrival, client: stream.Clients[siteIndex], clientIndex: siteIndex, class: stream.Class, scheduled: origin.Add(arrival.Offset)}
		if stream.Class == record.Normal && arrival.Request.Urgent {
			next.class = record.Urgent
		}
		select {
		case tasks <- next:
		default:
			workers.Go(func() {
				send(next)
				for later := range tasks {
					send(later)
				}
			})
		}
	}
	return nil
}

// Retry sends a sample of the certified requests again, each through any of
// clients. It stops early if one fails.
func (r *Recorder) Retry(ctx context.Context, clients []SiteClient, timeout time.Duration) {
	r.mutex.Lock()
	sample := r.retrySample
	r.mutex.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group sync.WaitGroup
	for worker := range retryConcurrency {
		group.Go(func() {
			for i := worker; i < len(sample) && ctx.Err() == nil; i += retryConcurrency {
				retry := &task{Arrival: sample[i].Arrival, client: clients[i%len(clients)], class: record.Retry, scheduled: time.Now()}
				if result := r.submit(retry, timeout); !result.IsCertified() {
					r.Report.Addf(check.P2, "the retry of certified %s failed: %s", result.Key(), result.Error)
					cancel()
				}
			}
		})
	}
	group.Wait()
}

// AddRecords adds the records of another process.
func (r *Recorder) AddRecords(records []*record.Record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.records = append(r.records, records...)
}

// ListRecords returns the records of the requests that have ended.
func (r *Recorder) ListRecords() []*record.Record {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.records[:len(r.records):len(r.records)]
}

func (r *Recorder) submit(task *task, timeout time.Duration) *record.Record {
	result, _ := r.fetchResponse(task, timeout)
	return result
}

// fetchResponse is submit, and also returns the response if the record is certified.
func (r *Recorder) fetchResponse(task *task, timeout time.Duration) (*record.Record, *client.Result) {
	// A shared parent would make every request contend for its mutex.
	ctx, cancel := context.WithDeadline(context.Background(), task.scheduled.Add(timeout))
	defer cancel()
	request, council := &task.Request, task.client.Council()
	var response *client.Result
	err := request.Sign(council.ID(), task.Principal)
	task.dispatchDelay = time.Since(task.scheduled)
	sender := task.client.Client
	if err == nil && task.class == record.Cold {
		sender = client.New(council, task.client.Options)
		defer sender.Close()
		err = sender.CheckClock(ctx) // as client.Submit does
	}
	// As in client.Submit, only a repeated ID needs a quorum to confirm that its pending entry has no decision.
	submit := sender.SubmitNew
	if task.class == record.Retry || task.RepeatCount > 0 {
		submit = sender.SubmitSigned
	}
	if err == nil {
		response, err = submit(ctx, request)
	}
	return r.addResponse(task, sender.Council(), response, err), response
}

// addResponse keeps and returns the record of task, which has just ended. council has verified response.
func (r *Recorder) addResponse(task *task, council *certificate.Council, response *client.Result, err error) *record.Record {
	request := &task.Request
	scheduled := certificate.TimestampOf(task.scheduled)
	result := &record.Record{
		Principal: request.Principal, ID: request.ID, Action: request.Action, Resource: request.Resource, Resources: request.Resources, Context: request.Context,
		Class: task.class, Site: task.client.Site, Scheduled: scheduled, Completed: scheduled.Add(time.Since(task.scheduled)),
		DispatchMicroseconds: task.dispatchDelay.Microseconds(),
	}
	if err != nil {
		result.Outcome, result.Error = classifyError(err), err.Error()
	} else {
		r.Certificates.Add(council, request, response.Certificate, r.Report)
		result.Outcome, result.Decision = record.Outcome(response.Entry.Decision.Outcome.String()), describeDecision(response)
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.records = append(r.records, result)
	if err == nil && !task.class.IsFollowUp() {
		r.certifiedCount++
		if len(r.retrySample) < r.RetryCount {
			r.retrySample = append(r.retrySample, task)
		} else if index := rand.IntN(r.certifiedCount); index < r.RetryCount {
			r.retrySample[index] = task
		}
	}
	return result
}

func classifyError(err error) record.Outcome {
	switch {
	case errors.Is(err, client.ErrConflict):
		return record.Conflict
	case errors.Is(err, client.ErrUnknownOutcome):
		return record.Unknown
	}
	return record.Refused
}

func describeDecision(response *client.Result) *record.Decision {
	proven := response.Certificate
	return &record.Decision{
		Index: proven.Index, LeafHash: merkle.HashLeaf(proven.Entry),
		Reason: response.Entry.Decision.Reason.String(), Policies: response.Entry.Decision.PolicyIDs, Time: response.Entry.Time,
		ValiditySeconds: response.Entry.Decision.ValiditySeconds, LogSize: proven.Header.LogSize, Root: proven.Header.Root, Epoch: proven.QC.Epoch, View: proven.QC.View,
		SignerCount: len(proven.QC.Signers), Member: response.Member,
	}
}
