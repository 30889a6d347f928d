package client_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// droppingConn discards what is written from dropsFrom on, like a connection whose next retransmission is far away.
type droppingConn struct {
	net.Conn
	dropsFrom time.Time
}

func (c *droppingConn) Write(data []byte) (int, error) {
	if time.Now().Before(c.dropsFrom) {
		return c.Conn.Write(data)
	}
	return len(data), nil
}

// After a network outage, new connections work at once, and the old ones stay silent.
func TestClientReplacesSilentConnectionsAfterAnOutage(t *testing.T) {
	const bound = 5 * time.Second
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		outageAt := time.Now().Add(5 * time.Second)
		c := client.New(council.Pinned, client.Options{Dial: func(ctx context.Context, member certificate.Member) (net.Conn, error) {
			conn, err := council.Dial(ctx, member)
			if err != nil || !time.Now().Before(outageAt) {
				return conn, err
			}
			return &droppingConn{Conn: conn, dropsFrom: outageAt}, nil
		}})
		defer c.Close()
		setAllFaults(council, apitest.Fault{ResponseDelay: 2 * time.Second}) // the client then connects to every member
		requestApproval(t, c)
		setAllFaults(council, apitest.Fault{})
		time.Sleep(time.Until(outageAt))

		ctx, cancel := context.WithTimeout(t.Context(), bound)
		defer cancel()
		_, err := c.Submit(ctx, engineer, apitest.NewOpening(20))
		require.NoError(t, err)
	})
}

// A new connection would be just as slow, and its handshake would exceed the client's timeout.
func TestClientKeepsTheConnectionOfASlowMember(t *testing.T) {
	const responseDelay = 8 * time.Second
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, _ := warmUp(t, council)
		time.Sleep(time.Second)
		setAllFaults(council, apitest.Fault{ResponseDelay: responseDelay})
		checkLatencies(t, "slow members", offerLoad(t, c, time.Second, time.Second), responseDelay+remoteLatency)
	})
}
