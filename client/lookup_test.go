package client_test

import (
	"context"
	"net"
	"net/http/httptrace"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/resolver"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/wait"
)

func TestCallsOutlastSlowLookup(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		connectSlowly := func() *client.Client {
			resolvedAt := time.Now().Add(5100 * time.Millisecond)
			c := client.New(council.Pinned, client.Options{Dial: func(ctx context.Context, member certificate.Member) (net.Conn, error) {
				trace := httptrace.ContextClientTrace(ctx)
				trace.DNSStart(httptrace.DNSStartInfo{})
				if wait.Sleep(ctx, time.Until(resolvedAt)) != nil {
					return nil, resolver.ErrLookupPending
				}
				trace.DNSDone(httptrace.DNSDoneInfo{})
				return council.Dial(ctx, member)
			}})
			t.Cleanup(c.Close)
			return c
		}
		requestApproval(t, connectSlowly())
		for _, status := range connectSlowly().Status(t.Context(), engineer) {
			if status.Err != nil {
				t.Errorf("member %d: %v", status.Member.ID, status.Err)
			}
		}
	})
}
