package membership

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// requestTimeout is the wait after which a request counts as failed.
const requestTimeout = 30 * time.Second

// A load sends requests at a fixed rate, whatever the responses are.
type load struct {
	stop func()

	mutex     sync.Mutex
	failures  []error
	latencies []time.Duration
	// entries holds the certified entry at each index.
	entries map[uint64][]byte
}

func newActionRequest() certificate.Request {
	requestContext, err := certificate.ParseContextJSON([]byte(`{"percent": 20}`))
	if err != nil {
		panic(err)
	}
	return certificate.Request{Kind: certificate.RequestAction, Action: "floodgate.open", Resource: "floodgate/north/0001", Context: requestContext}
}

func startLoad(t testing.TB, councilClient *client.Client, signer client.Signer, rate int) *load {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	l := &load{entries: map[uint64][]byte{}, stop: func() { cancel(); group.Wait() }}
	t.Cleanup(l.stop)
	request := newActionRequest()
	group.Go(func() {
		for scheduled := time.Now(); ctx.Err() == nil; scheduled = scheduled.Add(time.Second / time.Duration(rate)) {
			time.Sleep(time.Until(scheduled))
			start := scheduled
			group.Go(func() {
				ctx, cancel := context.WithDeadline(context.Background(), start.Add(requestTimeout))
				defer cancel()
				result, err := councilClient.Submit(ctx, signer, request)
				l.recordResult(time.Since(start), result, err)
			})
		}
	})
	return l
}

func (l *load) recordResult(latency time.Duration, result *client.Result, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.latencies = append(l.latencies, latency)
	if err != nil {
		l.failures = append(l.failures, err)
	} else {
		l.entries[result.Certificate.Index] = slices.Clone(result.Certificate.Entry)
	}
}

// finish stops the load, and fails the test unless every request got an entry of its own.
func (l *load) finish(t testing.TB) {
	l.stop()
	slices.Sort(l.latencies)
	count := len(l.latencies)
	t.Logf("%d requests, %d failed; p50 %v, p99 %v, longest %v", count, len(l.failures), l.latencies[count/2], l.latencies[count*99/100], l.latencies[count-1])
	if len(l.failures) > 0 {
		t.Fatalf("%d requests failed, the first with: %v", len(l.failures), l.failures[0])
	}
	if len(l.entries) != count {
		t.Fatalf("%d requests were certified at %d distinct indexes", count, len(l.entries))
	}
}
