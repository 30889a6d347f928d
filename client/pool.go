package client

import (
	"context"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/failover"
)

// routerDriver is the failover.Driver of a Client, whose own methods are public. The router calls it under the mutex.
type routerDriver struct {
	*Client
	tickTimer *time.Timer
}

func (d *routerDriver) NewConnection(route *failover.Endpoint, member certificate.Member) failover.Connection {
	return d.newRoutedEndpoint(route, member)
}

func (d *routerDriver) AnnounceStream() {
	close(d.streamChanged)
	d.streamChanged = make(chan struct{})
}

func (d *routerDriver) ReleaseHandshakes() { close(d.warmed) }

func (d *routerDriver) ScheduleTick(delay time.Duration) {
	if d.tickTimer != nil {
		d.tickTimer.Reset(delay)
		return
	}
	d.tickTimer = time.AfterFunc(delay, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.router.Tick(time.Now())
	})
}

func (d *routerDriver) CancelTick() { d.tickTimer.Stop() }

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// prepareAgreement dials the members that a new client may need for an agreement.
func (c *Client) prepareAgreement() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.router.PrepareAgreement(time.Now())
}

func (c *Client) recordRedemption() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.router.RecordRedemption(time.Now())
}

// recordConnection takes a TCP handshake, and returns when the TLS handshake may start.
func (c *Client) recordConnection(ctx context.Context, site string, roundTrip time.Duration) {
	c.mutex.Lock()
	handshakeAt := c.router.RecordConnection(site, roundTrip, time.Now())
	c.mutex.Unlock()
	select {
	case <-c.warmed:
	case <-time.After(time.Until(handshakeAt)):
	case <-ctx.Done():
	}
}

// WaitReady connects to the council, and returns when a member can take requests.
// It starts to confirm the membership, and does not wait for that.
func (c *Client) WaitReady(ctx context.Context) error {
	c.renewConfirmation(ctx)
	for {
		c.mutex.Lock()
		isReady, delay := c.router.PollReady(time.Now())
		streamChanged, hint := c.streamChanged, c.lastStreamError
		c.mutex.Unlock()
		if isReady {
			return nil
		}
		select {
		case <-streamChanged:
		case <-time.After(delay):
		case <-ctx.Done():
			return &UnknownOutcomeError{Cause: context.Cause(ctx), Hint: hint}
		case <-c.lifetime.Done():
			return &UnknownOutcomeError{Cause: errClosed}
		}
	}
}
