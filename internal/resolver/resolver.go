// Package resolver dials host names whose lookup may take longer than a dial's timeout.
//
// The system waits 5 s for a name server before it asks the next. A lookup that ended with its
// dial would never get that far, so here it continues, and later dials use its result.
package resolver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http/httptrace"
	"net/netip"
	"sync"
	"time"
)

const (
	// lookupTimeout covers two attempts of 5 s at each of three name servers.
	lookupTimeout = 30 * time.Second
	// refreshInterval is the age of a host's addresses at which a dial starts another lookup.
	refreshInterval = time.Second
	// refreshTimeout is the time after the start of a lookup at which dials use the previous addresses.
	// Every caller authenticates its peer, so an outdated address only fails the connection.
	refreshTimeout = 250 * time.Millisecond
	// fallbackDelay separates the concurrent dials to the addresses of one host, as in RFC 8305.
	fallbackDelay = 250 * time.Millisecond
)

// ErrLookupPending means that a dial's context ended during a lookup, which continues.
var ErrLookupPending = errors.New("no name server has answered yet")

// IsLookupError reports whether a dial failed because it had no address for its host name.
func IsLookupError(err error) bool {
	_, isDNSError := errors.AsType[*net.DNSError](err)
	return isDNSError || errors.Is(err, ErrLookupPending)
}

var systemDialer = &dialer{lookupHost: net.DefaultResolver.LookupHost, dialAddress: new(net.Dialer).DialContext, hosts: map[string]*host{}}

// DialTCP connects to address, which is a host name or an IP address with a port.
// It calls the DNSStart of ctx's httptrace.ClientTrace, and DNSDone once it has addresses.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return systemDialer.dialTCP(ctx, address)
}

type dialer struct {
	lookupHost  func(ctx context.Context, name string) ([]string, error)
	dialAddress func(ctx context.Context, network, address string) (net.Conn, error)

	// mutex guards hosts and their fields.
	mutex sync.Mutex
	hosts map[string]*host
}

type host struct {
	// addresses are from the last successful lookup, at resolvedAt. err is that of the last lookup.
	addresses  []string
	resolvedAt time.Time
	err        error
	// lookupDone is closed at the end of the lookup that began at lookupStartedAt. It is nil between lookups.
	lookupDone      chan struct{}
	lookupStartedAt time.Time
}

func (d *dialer) dialTCP(ctx context.Context, address string) (net.Conn, error) {
	name, port, splitErr := net.SplitHostPort(address)
	if _, parseErr := netip.ParseAddr(name); splitErr != nil || parseErr == nil || name == "" {
		return d.dialAddress(ctx, "tcp", address)
	}
	trace := cmp.Or(httptrace.ContextClientTrace(ctx), new(httptrace.ClientTrace))
	if trace.DNSStart != nil {
		trace.DNSStart(httptrace.DNSStartInfo{Host: name})
	}
	addresses, err := d.resolveHost(ctx, name)
	if err != nil {
		return nil, err
	}
	if trace.DNSDone != nil {
		trace.DNSDone(httptrace.DNSDoneInfo{})
	}
	return DialStaggered(ctx, len(addresses), fallbackDelay, func(ctx context.Context, index int) (net.Conn, error) {
		return d.dialAddress(ctx, "tcp", net.JoinHostPort(addresses[index], port))
	})
}

func (d *dialer) resolveHost(ctx context.Context, name string) ([]string, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	h := d.hosts[name]
	if h == nil {
		h = new(host)
		d.hosts[name] = h
	}
	if h.addresses != nil && time.Since(h.resolvedAt) < refreshInterval {
		return h.addresses, nil
	}
	if h.lookupDone == nil {
		h.lookupDone, h.lookupStartedAt = make(chan struct{}), time.Now()
		go d.runLookup(h, name)
	}
	var refreshExpired <-chan time.Time
	if h.addresses != nil {
		refreshExpired = time.After(refreshTimeout - time.Since(h.lookupStartedAt))
	}
	lookupDone := h.lookupDone
	d.mutex.Unlock()
	select {
	case <-lookupDone:
	case <-refreshExpired:
	case <-ctx.Done():
	}
	d.mutex.Lock()
	switch {
	case ctx.Err() != nil:
		return nil, fmt.Errorf("look up %s: %w: %w", name, ErrLookupPending, ctx.Err())
	case h.addresses == nil:
		return nil, h.err
	}
	return h.addresses, nil
}

// runLookup keeps the previous addresses after a failure, unless the name no longer exists.
func (d *dialer) runLookup(h *host, name string) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	addresses, err := d.lookupHost(ctx, name)
	if err == nil && len(addresses) == 0 {
		err = &net.DNSError{Err: "no address", Name: name, IsNotFound: true}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if dnsErr, ok := errors.AsType[*net.DNSError](err); ok && dnsErr.IsNotFound {
		h.addresses = nil
	} else if err == nil {
		h.addresses, h.resolvedAt = addresses, time.Now()
	}
	close(h.lookupDone)
	h.lookupDone, h.err = nil, err
}

// DialStaggered calls dial with the indexes below count, and returns the first connection, or else the first error.
// It starts the next call after each failure, and after each delay.
func DialStaggered(ctx context.Context, count int, delay time.Duration, dial func(ctx context.Context, index int) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	results, returned := make(chan result), make(chan struct{})
	defer close(returned)
	var firstErr error
	for nextIndex, failedCount := 0, 0; failedCount < count; {
		if nextIndex < count {
			index := nextIndex
			nextIndex++
			go func() {
				conn, err := dial(ctx, index)
				select {
				case results <- result{conn, err}:
				case <-returned:
					if err == nil {
						_ = conn.Close() // nothing was sent
					}
				}
			}()
		}
		select {
		case next := <-results:
			if next.err == nil {
				return next.conn, nil
			}
			firstErr, failedCount = cmp.Or(firstErr, next.err), failedCount+1
		case <-time.After(delay):
		}
	}
	return nil, firstErr
}
