package client

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

const (
	// confirmStreamLifetime is the time for which a stream takes queries. It stays open for
	// confirmationTimeout more, and the sum is within the minute that a member allows a call.
	confirmStreamLifetime = 30 * time.Second
	// confirmStreamRetryDelay is the time from the failure of a stream to the next stream to that member.
	confirmStreamRetryDelay = 2 * time.Second
	// maxUnansweredQueryCount bounds the queries of one stream that a silent member leaves in memory.
	maxUnansweredQueryCount = 256
)

var errConfirmStreamEnded = errors.New("the stream of confirmations has ended")

// confirmStream is one ConfirmStream call. A member answers its queries in order.
type confirmStream struct {
	// ctx ends with the stream.
	ctx    context.Context
	unsent chan councilQuery
}

type councilQuery struct {
	request *bulwarkv1.GetCouncilRequest
	// response has room for the answer, so that an abandoned query blocks nobody.
	response chan *bulwarkv1.GetCouncilResponse
}

// streamQuery is GetCouncil on a stream, which takes a fraction of the CPU time of a call. It
// fails if the stream has, as with a member of an earlier release, for confirmStreamRetryDelay.
func (c *Client) streamQuery(ctx context.Context, e *endpoint, request *bulwarkv1.GetCouncilRequest) (*bulwarkv1.GetCouncilResponse, error) {
	stream, query := c.getConfirmStream(e), councilQuery{request, make(chan *bulwarkv1.GetCouncilResponse, 1)}
	if stream == nil || stream.ctx.Err() != nil {
		return nil, errConfirmStreamEnded
	}
	if c.options.OnCall != nil {
		c.options.OnCall(bulwarkv1connect.CouncilServiceConfirmStreamProcedure)
	}
	for unsent := stream.unsent; ; unsent = nil {
		select {
		case unsent <- query:
		case response := <-query.response:
			return response, nil
		case <-stream.ctx.Done():
			return nil, errConfirmStreamEnded
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// getConfirmStream opens a stream if e has none. It returns nil after Close.
func (c *Client) getConfirmStream(e *endpoint) *confirmStream {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if stream := c.confirmer.streams[e]; stream != nil || c.lifetime.Err() != nil {
		return stream
	}
	ctx, cancel := context.WithTimeout(c.lifetime, confirmStreamLifetime+confirmationTimeout)
	stream := &confirmStream{ctx, make(chan councilQuery)}
	if c.confirmer.streams == nil {
		c.confirmer.streams = map[*endpoint]*confirmStream{}
	}
	c.confirmer.streams[e] = stream
	removeStream := time.AfterFunc(confirmStreamLifetime, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.confirmer.streams, e)
	})
	c.streams.Go(func() {
		defer func() {
			cancel()
			if removeStream.Stop() {
				removeStream.Reset(confirmStreamRetryDelay)
			}
		}()
		rpc, err := e.getService().ConfirmStream(ctx)
		if err != nil {
			return
		}
		unanswered := make(chan councilQuery, maxUnansweredQueryCount)
		c.streams.Go(func() {
			defer cancel()
			receiveAnswers(rpc, unanswered)
		})
		stream.sendQueries(rpc, unanswered)
	})
	return stream
}

type confirmRPC = connect.BidiStreamForClientSimple[bulwarkv1.GetCouncilRequest, bulwarkv1.GetCouncilResponse]

// sendQueries returns when the stream ends, or when the member has left too many queries unanswered.
func (s *confirmStream) sendQueries(rpc *confirmRPC, unanswered chan<- councilQuery) {
	defer func() { _ = rpc.CloseRequest() }() // unblocks the transport's read of the request body
	for len(unanswered) < cap(unanswered) {
		select {
		case query := <-s.unsent:
			unanswered <- query
			if rpc.Send(query.request) != nil {
				return
			}
		case <-s.ctx.Done():
			return
		}
	}
}

// receiveAnswers returns when the stream fails, or when the member answers more queries than it was sent.
func receiveAnswers(rpc *confirmRPC, unanswered <-chan councilQuery) {
	for {
		response, err := rpc.Receive()
		if err != nil || len(unanswered) == 0 {
			return
		}
		(<-unanswered).response <- response
	}
}
