package cli

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
)

// slowKey waits 12 s for each confirmation.
type slowKey struct{ certificate.RequestSigner }

func (slowKey) Sign([]byte) ([64]byte, error) {
	time.Sleep(12 * time.Second)
	return [64]byte{}, nil
}

func TestTimeoutExcludesSigningTime(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		key := &timedKey{RequestSigner: slowKey{}}
		_, _ = key.Sign(nil)
		startedAt := time.Now()
		ctx, cancel := key.newContext(t.Context(), 10*time.Second)
		defer cancel()
		time.Sleep(time.Second)
		_, _ = key.Sign(nil)
		<-ctx.Done()
		if elapsed := time.Since(startedAt); elapsed != 22*time.Second || !errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
			t.Errorf("the context ended after %s with %v, expected a deadline after 22s", elapsed, context.Cause(ctx))
		}
	})
}
