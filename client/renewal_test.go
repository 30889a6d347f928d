package client_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// The handshakes of a thousand clients with every member would keep an overloaded council slow.
func TestRenewalOnSlowCouncilOpensNoConnection(t *testing.T) {
	const responseDelay = 3 * time.Second
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c, _ := warmUp(t, council)
		offerLoad(t, c, time.Second, 2*time.Second)
		connectionOffset := council.ConnectionCount.Load()
		setAllFaults(council, apitest.Fault{ResponseDelay: responseDelay})
		latencies := offerLoad(t, c, time.Second, client.ConfirmationLifetime+10*time.Second)
		require.Equal(t, "new connections", council.ConnectionCount.Load()-connectionOffset, 0)
		checkLatencies(t, "slow council", latencies, responseDelay+remoteLatency)
	})
}

// countedConn calls markClosed when it is closed.
type countedConn struct {
	net.Conn
	markClosed func()
}

func (c countedConn) Close() error {
	c.markClosed()
	return c.Conn.Close()
}

// A device confirms its membership beside each redemption. Its first confirmation asks the nearest members, six of which are outside the pool.
func TestFrequentConfirmationsKeepOnlyThePoolConnected(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		var openCount atomic.Int64
		c := client.New(council.Pinned, client.Options{Site: apitest.HomeSite, Dial: func(ctx context.Context, member certificate.Member) (net.Conn, error) {
			conn, err := council.Dial(ctx, member)
			if err != nil {
				return nil, err
			}
			openCount.Add(1)
			return countedConn{conn, sync.OnceFunc(func() { openCount.Add(-1) })}, nil
		}})
		defer c.Close()
		for range 45 {
			requestApproval(t, c)
			require.Value(c.UpdateCouncil(apitest.NewContext(t)))
			time.Sleep(time.Second)
		}
		require.Equal(t, "open connections", openCount.Load(), 11)
	})
}

// To a client that is short of CPU, every member answers late.
func TestConfirmationsOfASlowClientOpenNoConnection(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c, _ := warmUp(t, council)
		offerLoad(t, c, time.Second, 40*time.Second) // the connections outside the pool become idle
		connectionOffset := council.ConnectionCount.Load()
		setAllFaults(council, apitest.Fault{ResponseDelay: 600 * time.Millisecond})
		for range 10 {
			requestApproval(t, c)
			require.Value(c.UpdateCouncil(apitest.NewContext(t)))
		}
		require.Equal(t, "new connections", council.ConnectionCount.Load()-connectionOffset, 0)
	})
}
