package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// clockTolerance is the error of the local clock that is left uncorrected. It
	// is well inside the windows of request IDs and read tokens.
	clockTolerance = time.Minute
	// minSynchronizeInterval keeps a run of expired requests from causing a run
	// of synchronizations.
	minSynchronizeInterval = time.Second
	// missingHeaderTimeout bounds the wait for a header after a member has sent none.
	// A halted council has none, and only the members' unsigned times can then correct the local clock.
	missingHeaderTimeout = time.Second
	// maxClockStep is the step of the local clock after which the client compares it with the council's again.
	maxClockStep = clockTolerance / 2
)

// councilClock is the local clock, corrected by certified headers.
type councilClock struct {
	readLocal func() time.Time
	offset    atomic.Int64 // a time.Duration
	// startedAt is the origin of the monotonic clock, and checkedOrigin its certificate.Timestamp by readLocal at the
	// last comparison. That differs after a correction of the local clock, and after a suspension.
	startedAt     time.Time
	checkedOrigin atomic.Int64
	// confirmed is closed by a synchronization, by a member's first message whose
	// unverified header agrees with the clock, or after missingHeaderTimeout.
	confirmed   chan struct{}
	confirmOnce sync.Once

	// citationRefusedAt is the certificate.Timestamp at which the council last refused a citation and took the certificate.
	citationRefusedAt atomic.Int64

	// synchronizing is a semaphore that guards synchronizedAt.
	synchronizing  chan struct{}
	synchronizedAt time.Time
}

// Now returns the council's time as the client knows it.
func (c *Client) Now() time.Time { return c.clock.read() }

// NewRequestID returns a new ID at the time Now. Call CheckClock first if the
// local clock may be wrong.
func (c *Client) NewRequestID() certificate.RequestID { return certificate.NewRequestID(c.Now()) }

func (k *councilClock) read() time.Time { return k.readLocal().Add(time.Duration(k.offset.Load())) }

func (k *councilClock) readOrigin() certificate.Timestamp {
	return certificate.TimestampOf(k.readLocal()).Add(-time.Since(k.startedAt))
}

// hasStepped reports whether offset may be wrong, because the local clock has changed since the last comparison.
func (k *councilClock) hasStepped() bool {
	return k.readOrigin().Sub(certificate.Timestamp(k.checkedOrigin.Load())).Abs() > maxClockStep
}

func (k *councilClock) markChecked() { k.checkedOrigin.Store(int64(k.readOrigin())) }

func (c *Client) observeHeader(header *certificate.CertifiedHeader) {
	if header == nil {
		time.AfterFunc(missingHeaderTimeout, c.confirmClockWithoutHeader)
	} else if header.Header.Time.Time().Sub(c.clock.read()).Abs() <= clockTolerance {
		c.clock.confirm()
	}
}

// confirmClockWithoutHeader ends the waits of CheckClock, so it first applies the times that their synchronization has collected.
func (c *Client) confirmClockWithoutHeader() {
	if isClosed(c.clock.confirmed) {
		return
	}
	if reported, isAgreed := c.findReportedCouncilTime(); isAgreed {
		c.clock.setCouncilTime(reported)
	}
	c.clock.confirm()
}

func (k *councilClock) setCouncilTime(councilTime time.Time) {
	offset := councilTime.Sub(k.readLocal())
	if offset.Abs() <= clockTolerance {
		offset = 0
	}
	k.offset.Store(int64(offset))
	k.markChecked()
}

func (k *councilClock) confirm() {
	k.confirmOnce.Do(func() {
		k.markChecked()
		close(k.confirmed)
	})
}

// SynchronizeClock compares the clock with the council's time, and corrects it if they differ by over a minute. Unlike
// CheckClock, it notices that the council's time has changed. It asks the members at most once a second.
func (c *Client) SynchronizeClock(ctx context.Context) error { return c.synchronizeClock(ctx) }

// synchronizeClock sets the clock to the council's time.
func (c *Client) synchronizeClock(ctx context.Context) error {
	select {
	case c.clock.synchronizing <- struct{}{}:
		defer func() { <-c.clock.synchronizing }()
	case <-ctx.Done():
		return &UnknownOutcomeError{Cause: context.Cause(ctx)}
	}
	if time.Since(c.clock.synchronizedAt) < minSynchronizeInterval && !c.clock.hasStepped() {
		return nil
	}
	councilTime, err := c.fetchCouncilTime(ctx)
	if err != nil {
		return err
	}
	c.clock.setCouncilTime(councilTime)
	c.clock.confirm()
	c.clock.synchronizedAt = time.Now()
	return nil
}

// fetchCouncilTime returns the time of the latest certified header or, in a halted council, one on which f + 1 members agree.
func (c *Client) fetchCouncilTime(ctx context.Context) (time.Time, error) {
	headerCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for wait.Sleep(headerCtx, missingHeaderTimeout) == nil {
			if _, isAgreed := c.findReportedCouncilTime(); isAgreed {
				cancel()
			}
		}
	}()
	header, err := c.GetLatestHeader(headerCtx)
	if err == nil {
		return header.Header.Time.Time(), nil
	}
	if reported, isAgreed := c.findReportedCouncilTime(); isAgreed && ctx.Err() == nil {
		return reported, nil
	}
	return time.Time{}, err
}

// findReportedCouncilTime returns a time on which the recent reports of f + 1 members agree.
func (c *Client) findReportedCouncilTime() (time.Time, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	var offsets []time.Duration
	for _, report := range c.listRecentClockReports(now) {
		if report.council != 0 {
			offsets = append(offsets, report.council.Time().Sub(report.askedAt))
		}
	}
	offset, isAgreed := findAgreedOffset(offsets, c.countRequiredAgreement())
	return now.Add(offset), isAgreed
}

// retryWithCouncilTime runs operation, and runs it once more if it was refused
// as expired while the clock was wrong.
func retryWithCouncilTime[T any](ctx context.Context, c *Client, operation func() (T, error)) (T, error) {
	offset := c.clock.offset.Load()
	value, err := operation()
	if hasReason(err, bulwarkv1.Reason_REASON_EXPIRED) && c.synchronizeClock(ctx) == nil &&
		time.Duration(c.clock.offset.Load()-offset).Abs() > clockTolerance {
		return operation()
	}
	return value, err
}

// CheckClock connects, compares the clock with a member's header, and corrects
// it if need be. After the first call it waits only if the local clock has stepped. Submit calls it, because
// an ID from a clock that runs ahead would be refused now, but a member could
// hold the request and order it later.
func (c *Client) CheckClock(ctx context.Context) error {
	if isClosed(c.clock.confirmed) && c.clock.hasStepped() {
		return c.synchronizeClock(ctx)
	}
	if isClosed(c.clock.confirmed) {
		return nil
	}
	if err := c.WaitReady(ctx); err != nil || isClosed(c.clock.confirmed) {
		return err
	}
	// The member may have sent an old header, so the first that agrees with the clock ends the wait.
	synchronizeCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-c.clock.confirmed:
			cancel()
		case <-synchronizeCtx.Done():
		}
	}()
	if err := c.synchronizeClock(synchronizeCtx); !isClosed(c.clock.confirmed) {
		return err
	}
	return nil
}
