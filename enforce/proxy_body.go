package enforce

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/bulwark-council/bulwark/certificate"
)

// The bounds on one body, and on all that a proxy holds at once, in bytes.
const (
	maxJSONBodySize    = 256 << 10
	maxJSONTotalSize   = 16 << 20
	maxOpaqueBodySize  = 32 << 20
	maxOpaqueTotalSize = 128 << 20
)

var errBodyMemoryFull = errors.New("other requests hold the proxy's memory for bodies; the approval is unused, so retry")

// bodyBudget bounds the bodies of one kind of route.
type bodyBudget struct {
	maxBodySize int64
	freeBytes   *semaphore.Weighted
}

// bodyBudgets are separate, so that slow uploads delay no other kind of request.
type bodyBudgets struct{ empty, json, opaque bodyBudget }

func newBodyBudgets() bodyBudgets {
	return bodyBudgets{
		empty:  bodyBudget{0, semaphore.NewWeighted(0)},
		json:   bodyBudget{maxJSONBodySize, semaphore.NewWeighted(maxJSONTotalSize)},
		opaque: bodyBudget{maxOpaqueBodySize, semaphore.NewWeighted(maxOpaqueTotalSize)},
	}
}

func (b bodyBudgets) selectBudget(route *Route) bodyBudget {
	switch {
	case route.BodySHA256 != "":
		return b.opaque
	case len(route.JSON) > 0:
		return b.json
	}
	return b.empty
}

func (c *proxyCall) checkContentLength() error {
	if limit := c.budget.maxBodySize; c.request.ContentLength > limit {
		return fmt.Errorf("the body has %d bytes, and the limit is %d: %w", c.request.ContentLength, limit, &http.MaxBytesError{Limit: limit})
	}
	return nil
}

// getBufferSize returns the declared length of the body, or the route's limit for a chunked one.
func (c *proxyCall) getBufferSize() int64 {
	if c.request.ContentLength < 0 {
		return c.budget.maxBodySize
	}
	return c.request.ContentLength
}

func (c *proxyCall) reserveBody(ctx context.Context) error {
	if c.budget.freeBytes.Acquire(ctx, c.getBufferSize()) != nil {
		return errBodyMemoryFull
	}
	return nil
}

func (c *proxyCall) releaseBody() { c.budget.freeBytes.Release(c.getBufferSize()) }

func (c *proxyCall) readBody(writer http.ResponseWriter) error {
	// With MinRead bytes to spare, the buffer never grows beyond its reservation.
	buffer := bytes.NewBuffer(make([]byte, 0, c.getBufferSize()+bytes.MinRead))
	if _, err := buffer.ReadFrom(http.MaxBytesReader(writer, c.request.Body, c.getBufferSize())); err != nil {
		return fmt.Errorf("read a body of at most %d bytes: %w", c.budget.maxBodySize, err)
	}
	c.body = buffer.Bytes()
	if len(c.route.JSON) == 0 {
		return nil
	}
	fields, err := certificate.ParseContextJSON(c.body)
	if err != nil {
		return fmt.Errorf("invalid body: %w", err)
	}
	for name, value := range fields.All() {
		if !slices.Contains(c.route.JSON, name) {
			return fmt.Errorf("the body's field %.80q is unknown; expected %q", name, c.route.JSON)
		}
		if hasAmbiguousKeys(value) {
			return fmt.Errorf("the body's field %q has keys that differ only in case", name)
		}
		c.values[name] = value
	}
	c.body = fields.AppendJSON(nil)
	return nil
}
