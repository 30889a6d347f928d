package wait_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
	"github.com/bulwark-council/bulwark/internal/wait"
)

func TestSleepEndsAtTheDurationOrWithTheContext(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		cause, startedAt := errors.New("stopped"), time.Now()
		ctx, cancel := context.WithTimeoutCause(t.Context(), 3*time.Second, cause)
		defer cancel()
		if err := wait.Sleep(ctx, time.Second); err != nil || time.Since(startedAt) != time.Second {
			t.Errorf("Sleep returned %v after %s, expected nil after 1s", err, time.Since(startedAt))
		}
		if err := wait.Sleep(ctx, time.Hour); !errors.Is(err, cause) || time.Since(startedAt) != 3*time.Second {
			t.Errorf("Sleep returned %v after %s, expected the cause after 3s", err, time.Since(startedAt))
		}
	})
}

func TestSignalMergesNotifications(t *testing.T) {
	signal := wait.NewSignal()
	signal.Notify()
	signal.Notify()
	if len(signal) != 1 {
		t.Errorf("%d notifications are unreceived, expected 1", len(signal))
	}
}
