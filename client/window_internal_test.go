package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/failover"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
)

// The test holds the mutex, as the thousands of calls ahead of this one would in an overload.
func TestCallLeavesFullWindowWithoutClientMutex(t *testing.T) {
	c := New(chaintest.New(t, 4).Council, Options{})
	defer c.Close()
	for hasRoom := true; hasRoom; {
		hasRoom = c.window.slots.Acquire(new(failover.Call))
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	errs := make(chan error, 1)
	go func() {
		_, err := c.runUnconfirmedSubmission(ctx, new(certificate.Request), time.Now())
		errs <- err
	}()
	select {
	case err := <-errs:
		if !errors.Is(err, context.Canceled) {
			t.Errorf("got %v, expected %v", err, context.Canceled)
		}
	case <-time.After(20 * time.Second):
		t.Error("the cancelled call waits for the client's mutex")
	}
}
