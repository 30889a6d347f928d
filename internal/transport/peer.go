package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/resolver"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// A restarted peer dials by itself, so the redial delay only bounds the recovery from a partition.
	minRedialDelay = 25 * time.Millisecond
	maxRedialDelay = 500 * time.Millisecond
	// duplicateWindow is the age below which a second connection from the same
	// process is the result of both sides dialing at once. Later it means that the first is half-open.
	duplicateWindow = 2 * time.Second
)

var errDuplicate = errors.New("the peer is already connected")

// A peer is the state of one other member ID, which outlives its connections.
type peer struct {
	transport *Transport
	id        certificate.MemberID
	limiter   *rate.Limiter
	// current is the connection that Send uses, or nil.
	current atomic.Pointer[connection]
	// installed is set when next is. redial is set when a dial may be due.
	installed, redial wait.Signal

	mutex sync.Mutex
	// latest is the most recently installed connection, and next the same until it is served.
	latest, next *connection
	// installCount numbers the connections that this side has chosen.
	installCount uint64
	streams      map[*stream]struct{}
}

// installConnection makes c the peer's connection, unless it loses to the present one.
// On the side that chooses, it returns the sequence number of the choice.
func (p *peer) installConnection(c *connection) (uint64, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if old := p.latest; old != nil && old.ctx.Err() == nil {
		if old.hello.incarnation == c.hello.incarnation {
			if p.isChooser() && time.Since(old.created) < duplicateWindow || !p.isChooser() && old.hello.sequence > c.hello.sequence {
				return 0, errDuplicate
			}
		}
		old.abort(errReplaced)
	}
	p.installCount++
	p.latest = c
	return p.installCount, nil
}

// activateConnection hands an installed connection to serveConnections.
func (p *peer) activateConnection(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.latest == c {
		p.next = c
		p.installed.Notify()
	}
}

// isChooser reports whether this side decides between concurrent connections.
func (p *peer) isChooser() bool { return p.transport.config.Self < p.id }

func (p *peer) hasConnection() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.latest != nil && p.latest.ctx.Err() == nil
}

// serveConnections reads from one connection after another, which orders the Handler's calls.
func (p *peer) serveConnections(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.installed:
		}
		p.mutex.Lock()
		c := p.next
		p.next = nil
		p.mutex.Unlock()
		if c != nil && c.ctx.Err() == nil {
			p.serveConnection(c)
		}
	}
}

func (p *peer) serveConnection(c *connection) {
	config := &p.transport.config
	var writer sync.WaitGroup
	writer.Go(func() { c.abort(c.writeFrames()) })
	p.current.Store(c)
	c.requestKeyCheck() // The membership may have changed since the handshake began.
	config.Logger.Debug("peer connected", "peer", p.id)
	config.Handler.Connected(p.id)
	c.abort(c.readFrames())
	p.current.Store(nil)
	writer.Wait()
	config.Logger.Debug("peer disconnected", "peer", p.id, "cause", context.Cause(c.ctx))
	config.Handler.Disconnected(p.id)
}

// dialForever dials whenever the peer is a member and has no connection.
func (p *peer) dialForever(ctx context.Context) {
	backoff := wait.Backoff{Initial: minRedialDelay, Max: maxRedialDelay}
	retryCount, lastError, hasLookupFailed := 0, "", false
	for ctx.Err() == nil {
		if _, isMember := p.transport.findMember(p.id); !isMember || p.hasConnection() {
			select {
			case <-ctx.Done():
			case <-p.redial:
			}
			continue
		}
		err := p.dialConnection(ctx)
		switch {
		case err == nil:
			retryCount, lastError, hasLookupFailed = 0, "", false
		case isAuthenticationError(err) && err.Error() != lastError:
			lastError = err.Error()
			p.transport.config.Logger.Warn("peer handshake failed", "peer", p.id, "error", err)
		case resolver.IsLookupError(err) && !hasLookupFailed && ctx.Err() == nil:
			hasLookupFailed = true
			p.transport.config.Logger.Warn("looking up a peer's host name failed", "peer", p.id, "error", err)
		}
		// The delay also follows a success, or a peer that closes at once would cause a busy loop.
		_ = wait.Sleep(ctx, backoff.DrawDelay(retryCount))
		retryCount++
	}
}

// checkConnections runs once a tick.
func (p *peer) checkConnections() {
	if c := p.current.Load(); c != nil {
		c.checkLiveness()
	}
	p.closeRetiredStreams()
}

// waitForBudget charges cost to the peer's inbound rate limit, and sleeps while it is exceeded.
func (p *peer) waitForBudget(ctx context.Context, cost int) error {
	now := time.Now()
	if p.limiter.AllowN(now, cost) {
		return nil
	}
	// Sleeping for longer than the deficit admits the next frames in a burst, with few timers.
	return wait.Sleep(ctx, p.limiter.ReserveN(now, cost).DelayFrom(now)+time.Millisecond)
}
