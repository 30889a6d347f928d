package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/failover"
	"github.com/bulwark-council/bulwark/internal/queryframe"
	"github.com/bulwark-council/bulwark/internal/transport/nonblock"
	"github.com/bulwark-council/bulwark/internal/trustroot"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// QueryFrameProcedure is what Options.OnCall gets for a confirmation query that is sent as a frame, and not as a call.
const QueryFrameProcedure = queryframe.Protocol

// startTLS makes the handshake on socket, and returns the plaintext for net/http.
func (e *endpoint) startTLS(socket nonblock.Conn, config *tls.Config) (net.Conn, error) {
	ctx, cancel := context.WithTimeoutCause(e.dialer.lifetime, connectTimeout, errConnectTimeout)
	defer cancel()
	buffered := &nonblock.BufferedConn{Conn: socket}
	conn := tls.Client(buffered, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = socket.Close() // err is the cause
		if ctx.Err() != nil {
			err = fmt.Errorf("TLS handshake: %w", context.Cause(ctx))
		}
		return nil, err
	}
	if conn.ConnectionState().NegotiatedProtocol != queryframe.Protocol { // a member of an earlier release
		e.frames.Store(nil)
		return conn, nil
	}
	frames := queryframe.NewClientConn(conn, buffered)
	e.frames.Store(frames)
	return frames, nil
}

// encodeQueryFrame returns the query for the successor of the membership of council.
func encodeQueryFrame(council *certificate.Council) []byte {
	query, _ := proto.Marshal(trustroot.NewRequest(council)) // a number always has an encoding
	return query
}

// selectFrames returns the connection for a query frame to e, or nil if the query needs a call. It needs the mutex.
func (e *endpoint) selectFrames(now time.Time) *queryframe.ClientConn {
	// net/http sees no query frame, and would close a connection without a stream as idle.
	if !e.isReady() && now.Sub(e.queryCalledAt) >= idleTimeout/2 {
		e.queryCalledAt = now
		return nil
	}
	return e.frames.Load()
}

// sendQueryFrame calls receive once, with the mutex. isAnswered is false if the query needs a call, as when the member knows of a successor.
func (c *Client) sendQueryFrame(e *endpoint, frames *queryframe.ClientConn, query []byte, receive func(isCurrent, isAnswered bool)) {
	askedAt := time.Now()
	finish := func(answer []byte) {
		response := new(bulwarkv1.GetCouncilResponse)
		isAnswered := len(answer) > 0 && proto.Unmarshal(answer, response) == nil && len(response.GetTransitions()) == 0
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if isAnswered {
			c.clockReports[e.member.ID] = newClockReport(askedAt, response)
		}
		receive(isAnswered && trustroot.IsCurrent(response), isAnswered)
	}
	if frames == nil || !frames.SendQuery(query, finish) {
		finish(nil)
	} else if c.options.OnCall != nil {
		c.options.OnCall(QueryFrameProcedure)
	}
}

// frameRead is the part of a read that asks by query frames whether members are current. It starts no
// goroutine for a member, and wakes the call only at its end. Its mutable fields are guarded by Client.mutex.
type frameRead struct {
	query []byte
	// startCall replaces the frame of an attempt, and must not block.
	startCall func(*failover.Attempt)
	// unsent and unanswered are the attempts that wait for the call's goroutine, and for their members. The second includes the first.
	unsent     []frameAttempt
	unanswered []*failover.Attempt
}

type frameAttempt struct {
	attempt *failover.Attempt
	frames  *queryframe.ClientConn
}

// useQueryFrames has call send query where it can, in place of its startRead.
func (c *call) useQueryFrames(query []byte) {
	read := &frameRead{query: query, startCall: c.startRead}
	c.frameRead = read
	c.startRead = func(a *failover.Attempt) {
		frames := getEndpoint(a.GetEndpoint()).selectFrames(time.Now())
		if frames == nil {
			read.startCall(a)
			return
		}
		read.unsent, read.unanswered = append(read.unsent, frameAttempt{a, frames}), append(read.unanswered, a)
		c.Wake()
	}
}

// sendQueryFrames runs on the goroutine of call, so that no write holds the mutex.
func (c *Client) sendQueryFrames(call *call) {
	read := call.frameRead
	c.mutex.Lock()
	unsent := read.unsent
	read.unsent = nil
	c.mutex.Unlock()
	for _, next := range unsent {
		c.sendQueryFrame(getEndpoint(next.attempt.GetEndpoint()), next.frames, read.query, func(isCurrent, isAnswered bool) {
			index := slices.Index(read.unanswered, next.attempt)
			if index < 0 { // the call has ended
				return
			}
			read.unanswered = slices.Delete(read.unanswered, index, index+1)
			if isAnswered {
				c.recordFrameAnswer(call, next.attempt, isCurrent)
			} else {
				read.startCall(next.attempt)
			}
		})
	}
}

// recordFrameAnswer needs the mutex.
func (c *Client) recordFrameAnswer(call *call, a *failover.Attempt, isCurrent bool) {
	now := time.Now()
	c.router.FinishRead(a, true, now)
	if call.agreedValues != nil {
		return
	}
	call.agreedValues, _ = c.router.RecordAnswer(a, failover.Answer{Value: isCurrent, Claim: makeCurrentClaim(isCurrent)}, now)
	if call.agreedValues != nil {
		call.Wake()
	}
}

// abandonQueryFrames needs the mutex.
func (c *Client) abandonQueryFrames(read *frameRead) {
	now := time.Now()
	for _, a := range read.unanswered {
		c.router.FinishRead(a, false, now)
	}
	read.unanswered = nil
}
