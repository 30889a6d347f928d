package enforce

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

// trackedContext records whether a handler can learn that its request has ended. One that cannot does not stop early for that reason.
type trackedContext struct {
	context.Context
	isObserved atomic.Bool
}

// trackCancellation returns a copy of request with a trackedContext.
func trackCancellation(request *http.Request) (*trackedContext, *http.Request) {
	ctx := &trackedContext{Context: request.Context()}
	request = request.WithContext(ctx)
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = &trackedBody{request.Body, ctx}
	}
	return ctx, request
}

// hasEnded is no observation. It also checks the deadline, which a connection's own timer can reach first.
func (c *trackedContext) hasEnded() bool {
	deadline, hasDeadline := c.Context.Deadline()
	return c.Context.Err() != nil || hasDeadline && !time.Now().Before(deadline)
}

// Done counts as an observation at any time, because nothing shows a later receive from the channel. Every derived context calls it.
func (c *trackedContext) Done() <-chan struct{} {
	c.isObserved.Store(true)
	return c.Context.Done()
}

func (c *trackedContext) Err() error {
	err := c.Context.Err()
	if err != nil {
		c.isObserved.Store(true)
	}
	return err
}

func (c *trackedContext) Deadline() (time.Time, bool) {
	deadline, hasDeadline := c.Context.Deadline()
	if hasDeadline {
		c.isObserved.Store(true)
	}
	return deadline, hasDeadline
}

// trackedBody counts a failed read as an observation, since a disconnect causes one.
type trackedBody struct {
	io.ReadCloser
	ctx *trackedContext
}

func (b *trackedBody) Read(data []byte) (int, error) {
	size, err := b.ReadCloser.Read(data)
	if err != nil && err != io.EOF {
		b.ctx.isObserved.Store(true)
	}
	return size, err
}
