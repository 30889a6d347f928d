package client

import (
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/pinfile"
)

// A quorum of retired keys can pass for the council to a client that knows no later membership.
// Keys have more time to leak the older its pin is, so this file limits that age.

const (
	// DefaultMaxPinAge is the default of Options.MaxPinAge.
	DefaultMaxPinAge = pinfile.DefaultMaxAge
	// idleRenewalDivisor is the number of times within Options.MaxPinAge that an idle client confirms its membership.
	idleRenewalDivisor = 4
)

// ErrStalePin means that the members have not confirmed the client's membership within Options.MaxPinAge.
var ErrStalePin = pinfile.ErrStale

// pinAge holds the end of a client's trust in its membership.
type pinAge struct {
	// pinned is the council that New was given.
	pinned *certificate.Council
	// expiresAt is a certificate.Timestamp of the wall clock, since the monotonic one stops while a machine is suspended.
	expiresAt atomic.Int64
	// The fields below are guarded by Client.mutex.
	// confirmation is the latest one, with the time of DateConfirmation.
	confirmation Confirmation
	recordedAt   time.Time
	idleTimer    *time.Timer
}

func (p *pinAge) extend(expiresAt time.Time) {
	for next := int64(certificate.TimestampOf(expiresAt)); ; {
		current := p.expiresAt.Load()
		if next <= current || p.expiresAt.CompareAndSwap(current, next) {
			return
		}
	}
}

// startPinAge dates the pin without reading a file, and starts the renewals of an idle client.
func (c *Client) startPinAge(pinned *certificate.Council) {
	maxAge := c.options.MaxPinAge
	c.pin.pinned, c.pin.confirmation = pinned, c.options.Confirmation
	c.pin.extend(pinfile.NewClientPin(pinned, pinfile.Confirmation(c.options.Confirmation), maxAge).ConfirmedAt.Add(maxAge))
	interval := max(maxAge/idleRenewalDivisor, time.Second)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pin.idleTimer = time.AfterFunc(interval, func() {
		if c.checkPinAge() == nil {
			c.renewConfirmation(c.lifetime)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.lifetime.Err() == nil {
			c.pin.idleTimer.Reset(interval)
		}
	})
}

// FollowUntil is Follow for a caller that has checked the age of council itself. The client
// then needs no confirmation before expiresAt, whatever Options.MaxPinAge is.
func (c *Client) FollowUntil(council *certificate.Council, expiresAt time.Time) error {
	if err := c.Follow(council); err != nil {
		return err
	}
	c.pin.extend(expiresAt)
	return nil
}

// checkPinAge reads the files of an expired pin, since another process or an operator may have renewed them.
func (c *Client) checkPinAge() error {
	if int64(certificate.TimestampOf(time.Now())) <= c.pin.expiresAt.Load() {
		return nil
	}
	pinned, maxAge := c.pin.pinned, c.options.MaxPinAge
	if stored, err := certificate.LoadCouncil(pinned.Path()); err == nil && stored.ID() == pinned.ID() {
		pinned = stored
	}
	c.mutex.Lock()
	pin := pinfile.NewClientPin(c.Council(), pinfile.Confirmation(c.pin.confirmation), maxAge)
	c.mutex.Unlock()
	if stored := pinfile.LoadClientPin(pinned, maxAge); stored.ConfirmedAt.After(pin.ConfirmedAt) {
		pin = stored
	}
	if err := pin.CheckAge(maxAge); err != nil {
		return err
	}
	return c.FollowUntil(pin.Council, pin.ConfirmedAt.Add(maxAge))
}

// DateConfirmation returns the time to store for a confirmation that this client made at the local time confirmedAt.
// That is earlier if the local clock is far ahead of the members', since the record outlasts a correction of the clock.
func (c *Client) DateConfirmation(confirmedAt time.Time) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.dateConfirmation(confirmedAt)
}

// dateConfirmation needs the mutex.
func (c *Client) dateConfirmation(confirmedAt time.Time) time.Time {
	var clocks pinfile.MemberClocks
	for _, report := range c.listRecentClockReports(time.Now()) {
		clocks.AddReport(report.askedAt, max(report.wall, report.council))
	}
	return clocks.LimitTime(confirmedAt, c.Council().Membership())
}

// recordConfirmation renews the pin, and at most once in its renewal age also the user's cache. It needs the mutex.
func (c *Client) recordConfirmation(confirmation Confirmation) {
	maxAge, council := c.options.MaxPinAge, c.Council()
	c.confirmer.latest = confirmation
	confirmation.Time = c.dateConfirmation(confirmation.Time)
	c.pin.confirmation = confirmation
	c.pin.extend(confirmation.Time.Add(maxAge))
	if confirmation.Time.Round(0).Sub(c.pin.recordedAt).Abs() <= pinfile.GetRenewalAge(maxAge) {
		return
	}
	c.pin.recordedAt = confirmation.Time
	c.streams.Go(func() {
		err := pinfile.FindCache(c.pin.pinned).Renew(council, confirmation.Time, maxAge)
		if err == nil {
			return
		}
		// A host whose council file is renewed by other means needs no cache.
		if staleAt := pinfile.LoadClientPin(c.pin.pinned, maxAge).ConfirmedAt.Add(maxAge); time.Until(staleAt) < maxAge/2 {
			c.options.Logger.Warn("cannot record the confirmation for later runs; run `bulwark council update`", "file", c.pin.pinned.Path(), "stale_at", staleAt, "error", err)
		}
	})
}
