package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// slowContext advances the synthetic clock by delay in Err, which the client calls once for each copy.
type slowContext struct {
	context.Context
	delay time.Duration
}

func (c slowContext) Err() error {
	time.Sleep(c.delay)
	return c.Context.Err()
}

func TestLongSweepDelaysNextSweep(t *testing.T) {
	for sweepDuration, expectedPause := range map[time.Duration]time.Duration{
		0:                     sweepInterval,
		30 * time.Millisecond: 120 * time.Millisecond,
		time.Minute:           time.Second, // the process was suspended during the sweep
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newPooledClient("a", "b")
			silent := c.endpoints[0]
			c.lifetime, c.endpoints[1].stream.unanswered = slowContext{t.Context(), sweepDuration}, map[uint64]*attempt{}
			silent.stream.unansweredSince = time.Now().Add(-time.Second)
			isNewCallCopied := func() bool {
				waiting := &call{request: new(certificate.Request)}
				waiting.attempts = []*attempt{{call: waiting, endpoint: silent}}
				silent.stream.unanswered = map[uint64]*attempt{0: waiting.attempts[0]}
				c.updatePreferred(time.Now())
				return len(waiting.attempts) == 2
			}
			if !isNewCallCopied() {
				t.Fatal("the first sweep did not copy the call")
			}
			if time.Sleep(expectedPause - 1); isNewCallCopied() {
				t.Errorf("a sweep of %s was repeated in under %s", sweepDuration, expectedPause)
			}
			if time.Sleep(time.Nanosecond); !isNewCallCopied() {
				t.Errorf("a sweep of %s was not repeated after %s", sweepDuration, expectedPause)
			}
		})
	}
}
