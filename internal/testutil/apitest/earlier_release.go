package apitest

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
)

// DialWithoutQueryFrames is Dial through a TLS proxy that negotiates only HTTP/2, as a member of an earlier release does.
func (c *Council) DialWithoutQueryFrames(ctx context.Context, member certificate.Member) (net.Conn, error) {
	c.mutex.Lock()
	identity, err := auth.NewCertificate(c.chain.PrivateKey(member.TransportKey))
	c.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	memberEnd, err := c.Dial(ctx, member)
	if err != nil {
		return nil, err
	}
	clientEnd, proxyEnd := net.Pipe()
	config := auth.NewClientConfig(member.TransportKey)
	config.NextProtos = []string{"h2"}
	upstream := tls.Client(memberEnd, config)
	downstream := tls.Server(proxyEnd, &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{identity}, NextProtos: config.NextProtos, SessionTicketsDisabled: true,
	})
	c.group.Go(func() {
		if errors.Join(upstream.HandshakeContext(c.ctx), downstream.HandshakeContext(c.ctx)) != nil {
			memberEnd.Close()
			proxyEnd.Close()
			return
		}
		getDelay := func() time.Duration { return 0 }
		c.group.Go(func() { c.Members[member.ID].relay(abortingConn{upstream}, abortingConn{downstream}, getDelay) })
		c.Members[member.ID].relay(abortingConn{downstream}, abortingConn{upstream}, getDelay)
	})
	return clientEnd, nil
}

// abortingConn closes without the TLS alert, whose write would block on a pipe that nobody reads.
type abortingConn struct{ *tls.Conn }

func (c abortingConn) Close() error { return c.NetConn().Close() }
