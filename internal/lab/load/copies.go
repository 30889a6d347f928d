package load

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

const (
	// copyInterval separates the messages of a stream, and reopenDelay its connections.
	copyInterval = 10 * time.Millisecond
	reopenDelay  = 100 * time.Millisecond
	// copyQueueLength bounds the requests that wait for a member. Further ones are not sent to it.
	copyQueueLength = 1024
)

// OfferCopies sends each request to copyCount random members, as a hostile client does: with
// no window or retry budget. It discards the responses, so every outcome is record.Unknown.
func (r *Recorder) OfferCopies(ctx context.Context, origin time.Time, stream Stream, copyCount int) error {
	var senders sync.WaitGroup
	defer senders.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	council := stream.Clients[0].Council()
	members := council.Membership().Members()
	// queues is indexed by client and member.
	queues := make([][]chan []byte, len(stream.Clients))
	for index, siteClient := range stream.Clients {
		for _, member := range members {
			httpClient, url, err := siteClient.HTTPClient(nil, member.ID)
			if err != nil {
				return err
			}
			queue := make(chan []byte, copyQueueLength)
			queues[index] = append(queues[index], queue)
			senders.Go(func() {
				for service := bulwarkv1connect.NewCouncilServiceClient(httpClient, url); ctx.Err() == nil; _ = wait.Sleep(ctx, reopenDelay) {
					streamCopies(ctx, service, queue)
				}
			})
		}
	}
	return dispatchArrivals(ctx, origin, stream, func(task *task) {
		request, scheduled := &task.Request, certificate.TimestampOf(task.scheduled)
		result := &record.Record{
			Principal: request.Principal, ID: request.ID, Action: request.Action, Resource: request.Resource,
			Class: task.class, Site: task.client.Site, Scheduled: scheduled, Completed: scheduled, Outcome: record.Unknown,
		}
		defer r.AddRecords([]*record.Record{result})
		if err := request.Sign(council.ID(), task.Principal); err != nil {
			result.Outcome, result.Error = record.Refused, err.Error()
			return
		}
		encoded := request.Encode()
		for _, memberIndex := range rand.Perm(len(members))[:min(copyCount, len(members))] {
			select {
			case queues[task.clientIndex][memberIndex] <- encoded:
			default:
			}
		}
	})
}

// streamCopies sends what is in queue until the stream fails.
func streamCopies(ctx context.Context, service bulwarkv1connect.CouncilServiceClient, queue <-chan []byte) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := service.SubmitStream(ctx)
	if err != nil {
		return
	}
	defer func() { _ = stream.CloseRequest() }()
	go func() {
		defer cancel()
		for _, err := stream.Receive(); err == nil; _, err = stream.Receive() {
		}
	}()
	err = stream.Send(new(bulwarkv1.SubmitStreamRequest))
	for tag := uint64(1); err == nil; err = cmp.Or(err, wait.Sleep(ctx, copyInterval)) {
		message := new(bulwarkv1.SubmitStreamRequest)
		for size := 0; len(queue) > 0 && size < bulwarkv1.MaxRequestMessageSize/2 && len(message.Submissions) < bulwarkv1.MaxSubmissionCount; tag++ {
			request := <-queue
			message.Submissions, size = append(message.Submissions, &bulwarkv1.Submission{Tag: tag, Request: request}), size+len(request)
		}
		if len(message.Submissions) > 0 {
			err = stream.Send(message)
		}
	}
}
