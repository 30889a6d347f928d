package client

import (
	"context"
	"errors"
	"net"
	"net/http/httptrace"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/resolver"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
)

func TestLookupCountsForNeitherTimeoutNorRoundTrip(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const roundTrip = 20 * time.Millisecond
		resolvedAt := time.Now().Add(10 * time.Second)
		d := &dialer{lifetime: t.Context(), dial: func(ctx context.Context) (net.Conn, error) {
			httptrace.ContextClientTrace(ctx).DNSStart(httptrace.DNSStartInfo{})
			select {
			case <-time.After(time.Until(resolvedAt)):
			case <-ctx.Done():
				return nil, resolver.ErrLookupPending
			}
			httptrace.ContextClientTrace(ctx).DNSDone(httptrace.DNSDoneInfo{})
			time.Sleep(roundTrip)
			conn, _ := net.Pipe()
			return conn, nil
		}}
		time.AfterFunc(connectTimeout, func() {
			if err := d.explainTimeout(errConnectTimeout); !errors.Is(err, resolver.ErrLookupPending) {
				t.Errorf("a stream that times out reports %v, expected the pending lookup", err)
			}
		})
		if result := d.takeConnection(); result.err != nil || result.roundTrip != roundTrip || d.isResolving.Load() {
			t.Errorf("got error %v, a round trip of %s and isResolving = %t, expected nil, %s and false", result.err, result.roundTrip, d.isResolving.Load(), roundTrip)
		}
	})
}
