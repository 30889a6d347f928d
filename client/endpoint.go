package client

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

const (
	// connectTimeout bounds the time from dialing to a stream's first message.
	connectTimeout = 5 * time.Second
	// idleTimeout is the silence after which a connection is tested, or closed if it has no stream.
	idleTimeout = 30 * time.Second
)

// endpoint is the client's view of one member. A change of the member's
// address or TLS key replaces it.
type endpoint struct {
	member     certificate.Member
	dialer     *dialer
	transport  *http.Transport
	getService func() bulwarkv1connect.CouncilServiceClient
	// close ends the connections.
	close func()

	stream *stream
	// indexInSite is the member's position in the client's random order of its site.
	indexInSite int
	isPooled    bool
	// failureCount counts consecutive failed streams, and sets retryAt.
	failureCount int
	retryAt      time.Time
	history
	lag
}

func (c *Client) newEndpoint(member certificate.Member, tlsConfig *tls.Config) *endpoint {
	lifetime, cancel := context.WithCancel(c.lifetime)
	dialer := &dialer{lifetime: lifetime, dial: func(ctx context.Context) (net.Conn, error) { return c.options.Dial(ctx, member) }}
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	transport := &http.Transport{
		DialContext: func(_ context.Context, _, _ string) (net.Conn, error) {
			result := dialer.takeConnection()
			if result.err != nil {
				return nil, result.err
			}
			// A connection that has waited until Close must not start TLS. It closes with lifetime.
			if c.recordConnection(lifetime, member.Site, result.roundTrip); lifetime.Err() != nil {
				return nil, errClosed
			}
			return result.conn, nil
		},
		TLSClientConfig:     tlsConfig,
		TLSHandshakeTimeout: connectTimeout,
		IdleConnTimeout:     idleTimeout,
		MaxConnsPerHost:     1,
		DisableCompression:  true,
		Protocols:           protocols,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: idleTimeout, PingTimeout: connectTimeout},
	}
	e := &endpoint{member: member, dialer: dialer, transport: transport, close: cancel}
	e.getService = sync.OnceValue(func() bulwarkv1connect.CouncilServiceClient {
		return bulwarkv1connect.NewCouncilServiceClient(bulwarkv1.NewHTTPClient(transport), e.getURL(), bulwarkv1.WithResponseLimits())
	})
	return e
}

func refuseRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

func (e *endpoint) getURL() string { return "https://" + e.member.APIAddress }

func (e *endpoint) isReady() bool { return e.stream != nil && e.stream.isReady }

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
	c.endpoints = slices.DeleteFunc(c.endpoints, func(e *endpoint) bool {
		member, found := membership.Find(e.member.ID)
		if found && member.TransportKey == e.member.TransportKey && member.APIAddress == e.member.APIAddress {
			return false
		}
		if e.stream != nil {
			c.closeStream(e.stream, errReplaced)
		}
		e.close()
		return true
	})
	keptCount := len(c.endpoints)
	for _, member := range membership.Members() {
		isAllowed := len(c.options.Members) == 0 || slices.Contains(c.options.Members, member.ID)
		if isAllowed && c.findEndpoint(member.ID) == nil {
			c.endpoints = append(c.endpoints, c.newEndpoint(member, auth.NewClientConfig(member.TransportKey)))
		}
	}
	// The order spreads the clients' pools over the members of each site.
	added := c.endpoints[keptCount:]
	rand.Shuffle(len(added), func(i, j int) { added[i], added[j] = added[j], added[i] })
	c.choosePool()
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
func (c *Client) countRequiredAgreement() int {
	return max(1, min(c.membership.FaultLimit()+1, len(c.endpoints)))
}

// computeBackoff returns base * 2^count, at most maxRetryDelay, with up to half of it removed at random.
func computeBackoff(base time.Duration, count int) time.Duration {
	return wait.Backoff{Initial: base, Max: maxRetryDelay}.DrawDelay(count)
}
