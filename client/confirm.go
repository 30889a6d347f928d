package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/trustroot"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// This file decides when the client confirms its membership, and confirm_query.go asks the members.

const (
	// ConfirmationLifetime is the time for which a client relies on a Confirmation.
	ConfirmationLifetime = 30 * time.Second
	// renewalAge is the age from which a call renews the confirmation without waiting for that.
	renewalAge = ConfirmationLifetime - 5*time.Second
	// poolRenewalAge is the age from which a call renews it at the connected members alone. Those of a slow
	// council answer before renewalAge, so it gets no handshakes from all clients at all members.
	poolRenewalAge = ConfirmationLifetime / 2
	// confirmationTimeout bounds a confirmationRound. A call that still waits starts another.
	confirmationTimeout = 15 * time.Second
)

// Confirmation records that f + 1 current members, or a quorum, knew of no successor of a membership. A valid
// signature does not show that, because the keys of a retired membership may have leaked.
type Confirmation struct {
	MembershipHash certificate.Hash `json:"membership_hash"`
	// Time is the local time at which the members were asked.
	Time time.Time `json:"time"`
}

// confirmer is guarded by Client.mutex.
type confirmer struct {
	latest Confirmation
	// halted records the last trustroot.Poll.OnHalted. It permits only reads whose entries f + 1 members report.
	halted Confirmation
	// retiredHash is the last membership of which the client has seen a valid successor.
	retiredHash certificate.Hash
	// poolQueriedAt is the start of the last renewal at the connected members.
	poolQueriedAt time.Time
	// round is the one in progress, which all calls share, or nil.
	round     *confirmationRound
	refresher refresher
}

// confirmationRound follows the membership changes until the members confirm the latest.
type confirmationRound struct {
	done chan struct{}
	// haltedChanged is closed and replaced, under Client.mutex, when confirmer.halted changes.
	haltedChanged chan struct{}
	// err is nil after a timeout.
	err error
}

// GetConfirmation returns the latest confirmation, for Options.Confirmation of a later client.
func (c *Client) GetConfirmation() Confirmation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.confirmer.latest
}

// UpdateCouncil follows the membership changes, each of which f + 1 members of the outgoing
// membership must report. It returns the trust root once f + 1 members of the latest
// membership have confirmed it during this call.
func (c *Client) UpdateCouncil(ctx context.Context) (*certificate.Council, error) {
	if err := c.checkPinAge(); err != nil {
		return c.Council(), err
	}
	startedAt := time.Now()
	c.refreshConfirmation(ctx)
	err := c.confirmUntil(ctx, func() bool { return c.isConfirmed(ConfirmationLifetime) && !c.confirmer.latest.Time.Before(startedAt) })
	return c.Council(), err
}

// ConfirmCouncil is Follow and then UpdateCouncil. It returns trusted itself if that has the latest membership.
func (c *Client) ConfirmCouncil(ctx context.Context, trusted *certificate.Council) (*certificate.Council, error) {
	if err := c.Follow(trusted); err != nil {
		return nil, err
	}
	latest, err := c.UpdateCouncil(ctx)
	if err != nil {
		return nil, fmt.Errorf("ask the members of membership %d for a successor: %w", latest.Membership().Sequence(), err)
	}
	if latest.Membership().Hash() == trusted.Membership().Hash() {
		return trusted, nil
	}
	return latest, nil
}

// runConfirmed returns the result of operation only under a confirmed membership. A confirmation
// that is due runs beside it. It repeats operation if the membership has changed meanwhile.
// If only confirmer.halted holds, it returns the result of haltedOperation, unless that is nil.
func runConfirmed[T any](ctx context.Context, c *Client, haltedOperation func(context.Context) (T, error), operation func() (T, error)) (empty T, _ error) {
	if err := c.checkPinAge(); err != nil {
		return empty, err
	}
	for {
		membership := c.renewConfirmation(ctx)
		value, err := operation()
		if unknown, ok := errors.AsType[*UnknownOutcomeError](err); ok {
			hasAgreedRefusal := errors.Is(err, ErrUnrefusedCopy) || errors.Is(err, ErrFutureID) // which is their Hint
			if retirement := c.CheckRetirement(); retirement != nil && !hasAgreedRefusal {
				unknown.Hint = retirement
			}
			return empty, err
		}
		if result, _ := any(value).(*Result); result != nil { // a certificate names its membership, which may be a later one
			membership, _ = c.Council().FindMembership(result.Certificate.Header.MembershipHash)
		}
		isResolved := func() bool { return c.Council().Membership() != membership || c.isConfirmed(ConfirmationLifetime) }
		isHalted := false
		if err := c.confirmUntil(ctx, func() bool {
			if isResolved() {
				return true
			}
			isHalted = haltedOperation != nil && c.isConfirmationValid(c.confirmer.halted, ConfirmationLifetime)
			return isHalted
		}); err != nil {
			return empty, err
		}
		if isHalted {
			haltedCtx, cancel := context.WithCancel(ctx)
			confirmationErr := make(chan error, 1)
			go func() {
				defer cancel()
				confirmationErr <- c.confirmUntil(haltedCtx, isResolved)
			}()
			haltedValue, haltedErr := haltedOperation(haltedCtx)
			cancel()
			if err := <-confirmationErr; err != nil && errors.Is(haltedErr, ErrUnknownOutcome) {
				return empty, err
			} else if err != nil {
				return haltedValue, haltedErr
			}
		}
		if c.Council().Membership() == membership {
			return value, err
		}
	}
}

// runConfirmedQuery is runQuery under a confirmed membership, or runCorroboratedQuery if the council seems halted.
func runConfirmedQuery[T any](ctx context.Context, c *Client, plan queryPlan, ask func(context.Context, *endpoint) (T, claim, error)) ([]T, error) {
	var haltedOperation func(context.Context) ([]T, error)
	if !plan.needsConfirmation {
		haltedOperation = func(ctx context.Context) ([]T, error) { return runCorroboratedQuery(ctx, c, plan, ask) }
	}
	return runConfirmed(ctx, c, haltedOperation, func() ([]T, error) { return runQuery(ctx, c, plan, ask) })
}

// renewConfirmation starts a confirmation if one is due and ctx has not ended. It returns the membership of the endpoints.
func (c *Client) renewConfirmation(ctx context.Context) *certificate.Membership {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case ctx.Err() != nil, c.isConfirmed(poolRenewalAge):
	case c.isConfirmed(renewalAge):
		c.startPoolRenewal()
	default:
		c.startConfirmation()
	}
	return c.membership
}

// isConfirmed needs the mutex.
func (c *Client) isConfirmed(maxAge time.Duration) bool {
	return c.isConfirmationValid(c.confirmer.latest, maxAge)
}

// isConfirmationValid needs the mutex. It checks the wall clock too, since the monotonic one stops while a machine is suspended.
func (c *Client) isConfirmationValid(latest Confirmation, maxAge time.Duration) bool {
	now := time.Now()
	wallAge := now.Round(0).Sub(latest.Time)
	return latest.MembershipHash == c.Council().Membership().Hash() && latest.MembershipHash != c.confirmer.retiredHash &&
		wallAge >= 0 && max(wallAge, now.Sub(latest.Time)) < maxAge
}

// CheckRetirement fails if the client has seen a valid successor of its latest membership, and could not confirm it. It asks no member.
func (c *Client) CheckRetirement() error {
	if latest := c.Council().Membership(); c.isRetired(latest) {
		return trustroot.NewUnconfirmedError(latest, true)
	}
	return nil
}

func (c *Client) isRetired(membership *certificate.Membership) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.confirmer.retiredHash == membership.Hash()
}

// markRetired records a valid successor of membership. Even a forged one shows that membership is retired.
func (c *Client) markRetired(membership *certificate.Membership) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.Council().Membership() == membership {
		c.confirmer.retiredHash = membership.Hash()
	}
}

// markHalted wakes the reads that wait for the round in progress, which is its caller.
func (c *Client) markHalted(membership *certificate.Membership, askedAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.confirmer.halted = Confirmation{membership.Hash(), askedAt}
	close(c.confirmer.round.haltedChanged)
	c.confirmer.round.haltedChanged = make(chan struct{})
}

// waitForSuccessor returns when the client's membership is not known to be retired.
func (c *Client) waitForSuccessor(ctx context.Context) error {
	return c.confirmUntil(ctx, func() bool { return c.confirmer.retiredHash != c.Council().Membership().Hash() })
}

// confirmTransitions takes the transitions of one member or certificate as a hint. It returns when
// the client has followed as many by asking the members, who may have reported other ones.
func (c *Client) confirmTransitions(ctx context.Context, transitions ...certificate.Transition) error {
	for _, transition := range transitions {
		council := c.Council()
		if transition.Header.MembershipHash != council.Membership().Hash() {
			continue
		}
		if err := transition.Verify(council.ID(), council.Membership()); err != nil {
			return err
		}
		c.markRetired(council.Membership())
		if err := c.waitForSuccessor(ctx); err != nil {
			return err
		}
	}
	return nil
}

// confirmUntil runs rounds until isDone, which is called with the mutex. Its error is an *UnknownOutcomeError.
func (c *Client) confirmUntil(ctx context.Context, isDone func() bool) error {
	for {
		if err := c.checkPinAge(); err != nil {
			return &UnknownOutcomeError{Cause: err}
		}
		c.mutex.Lock()
		if isDone() {
			c.mutex.Unlock()
			return nil
		}
		round, membership, membershipEnded := c.startConfirmation(), c.membership, c.membershipLifetime.Done()
		if round == nil {
			c.mutex.Unlock()
			return &UnknownOutcomeError{Cause: errClosed}
		}
		haltedChanged := round.haltedChanged
		c.mutex.Unlock()
		select {
		case <-haltedChanged:
		case <-round.done:
			if round.err != nil {
				return &UnknownOutcomeError{Cause: round.err}
			}
		case <-membershipEnded:
			wait.ReportProgress(ctx)
		case <-ctx.Done():
			return &UnknownOutcomeError{Cause: context.Cause(ctx), Hint: trustroot.NewUnconfirmedError(membership, c.isRetired(membership))}
		}
	}
}

// startConfirmation returns the round in progress, or nil after Close. It needs the mutex.
func (c *Client) startConfirmation() *confirmationRound {
	if c.lifetime.Err() != nil {
		return nil
	}
	if c.confirmer.round != nil {
		return c.confirmer.round
	}
	round := &confirmationRound{done: make(chan struct{}), haltedChanged: make(chan struct{})}
	c.confirmer.round = round
	c.streams.Go(func() {
		ctx, cancel := context.WithTimeout(c.lifetime, confirmationTimeout)
		defer cancel()
		confirmation, err := c.fetchConfirmation(ctx)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if err == nil {
			c.recordConfirmation(confirmation)
		} else if ctx.Err() == nil {
			round.err = err
		}
		c.confirmer.round = nil
		close(round.done)
	})
	return round
}

// startPoolRenewal needs the mutex. It is no confirmationRound, since a faulty member can delay it, and so no call may wait for it.
func (c *Client) startPoolRenewal() {
	council, startedAt := c.Council(), time.Now()
	if c.lifetime.Err() != nil || council.Membership() != c.membership || startedAt.Sub(c.confirmer.poolQueriedAt) < poolRenewalAge {
		return
	}
	connected, requiredCount := slices.DeleteFunc(slices.Clone(c.endpoints), func(e *endpoint) bool { return !e.isReady() }), c.countRequiredAgreement()
	if len(connected) < requiredCount {
		return
	}
	c.confirmer.poolQueriedAt = startedAt
	c.streams.Go(func() {
		if c.countCurrentMembers(council, connected[:requiredCount]) == requiredCount {
			c.recordRenewal(council, startedAt)
		}
	})
}
