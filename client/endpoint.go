package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/failover"
	"github.com/bulwark-council/bulwark/internal/queryframe"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

const (
	// connectTimeout bounds the time from dialing to a stream's first message.
	connectTimeout = 5 * time.Second
	// idleTimeout is the silence after which a connection is tested, or closed if it has no stream.
	idleTimeout = failover.IdleTimeout
)

// endpoint is the connection to one member, and a failover.Connection. A change of
// the member's address or TLS key replaces it.
type endpoint struct {
	client     *Client
	member     certificate.Member
	dialer     *dialer
	transport  *http.Transport
	getService func() bulwarkv1connect.CouncilServiceClient
	// close ends the connections.
	close func()
	// isReplacing is set while ReplaceIfSilent tests a new connection.
	isReplacing atomic.Bool
	// frames is the latest connection, or nil if that takes no query frames.
	frames atomic.Pointer[queryframe.ClientConn]
	// queryCalledAt is the last time at which a query was a call to keep the connection open. It is guarded by Client.mutex.
	queryCalledAt time.Time

	// route is nil for an endpoint that the router does not use.
	route *failover.Endpoint
}

func (c *Client) newEndpoint(member certificate.Member, tlsConfig *tls.Config) *endpoint {
	lifetime, cancel := context.WithCancel(c.lifetime)
	dialer := &dialer{lifetime: lifetime, dial: func(ctx context.Context) (net.Conn, error) { return c.options.Dial(ctx, member) }}
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true) // what net/http takes a queryframe.ClientConn for
	tlsConfig.NextProtos = []string{queryframe.Protocol, "h2"}
	e := &endpoint{client: c, member: member, dialer: dialer, close: cancel}
	e.transport = &http.Transport{
		DialTLSContext: func(_ context.Context, _, _ string) (net.Conn, error) {
			result := dialer.takeConnection()
			if result.err != nil {
				return nil, result.err
			}
			// A connection that has waited until Close must not start TLS. It closes with lifetime.
			if c.recordConnection(lifetime, member.Site, result.roundTrip); lifetime.Err() != nil {
				return nil, errClosed
			}
			return e.startTLS(result.conn, tlsConfig)
		},
		IdleConnTimeout:    idleTimeout,
		MaxConnsPerHost:    1,
		DisableCompression: true,
		Protocols:          protocols,
		HTTP2:              &http.HTTP2Config{SendPingTimeout: idleTimeout, PingTimeout: connectTimeout},
	}
	e.getService = sync.OnceValue(func() bulwarkv1connect.CouncilServiceClient {
		options := []connect.ClientOption{bulwarkv1.WithResponseLimits()}
		if c.options.OnCall != nil {
			options = append(options, connect.WithInterceptors(connect.UnaryInterceptorFunc(c.reportCalls)))
		}
		return bulwarkv1connect.NewCouncilServiceClient(bulwarkv1.NewHTTPClient(e.transport), e.getURL(), options...)
	})
	return e
}

// reportCalls is the interceptor that calls Options.OnCall.
func (c *Client) reportCalls(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		c.options.OnCall(request.Spec().Procedure)
		return next(ctx, request)
	}
}

func (c *Client) newRoutedEndpoint(route *failover.Endpoint, member certificate.Member) *endpoint {
	e := c.newEndpoint(member, auth.NewClientConfig(member.TransportKey))
	e.route = route
	return e
}

func refuseRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

func (e *endpoint) getURL() string { return "https://" + e.member.APIAddress }

func (e *endpoint) isReady() bool { return e.route.IsReady() }

func (e *endpoint) DialEarly() { e.dialer.dialEarly() }

func (e *endpoint) Close() { e.close() }

func getEndpoint(route *failover.Endpoint) *endpoint {
	found, _ := route.GetConnection().(*endpoint) // the router has no other connections
	return found
}

// updateEndpoints matches the endpoints to the latest membership.
func (c *Client) updateEndpoints() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	membership := c.Council().Membership()
	if membership == c.membership {
		return
	}
	if c.membership != nil {
		c.endMembership()
	}
	c.membership = membership
	c.membershipLifetime, c.endMembership = context.WithCancel(c.lifetime)
	c.router.SetMembership(membership, time.Now())
	c.endpoints = nil
	for _, route := range c.router.ListEndpoints() {
		c.endpoints = append(c.endpoints, getEndpoint(route))
	}
}

func (c *Client) findEndpoint(id certificate.MemberID) *endpoint {
	for _, e := range c.endpoints {
		if e.member.ID == id {
			return e
		}
	}
	return nil
}

// countRequiredAgreement returns how many members must agree on an unsigned claim.
func (c *Client) countRequiredAgreement() int { return c.router.CountRequiredAgreement() }
