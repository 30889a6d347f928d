package client

import (
	"context"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/trustroot"
)

// ConfirmCouncil returns trusted with the later membership changes, each of
// which f + 1 members of the outgoing membership report, and has the client
// follow them. Unlike UpdateCouncil, it is safe against a member that holds a
// quorum of retired keys and so can sign a transition of its own. If the client
// has already followed such a transition, it returns the council and an error.
func (c *Client) ConfirmCouncil(ctx context.Context, trusted *certificate.Council) (*certificate.Council, error) {
	var followErr error
	trusted, err := trustroot.Follow(trusted, func(trusted *certificate.Council) (*certificate.Council, error) {
		followErr = c.Follow(trusted)
		return c.confirmNextMembership(ctx, trusted)
	})
	switch {
	case err != nil:
		return nil, fmt.Errorf("ask the members of membership %d for a successor: %w", trusted.Membership().Sequence(), err)
	case followErr != nil:
		return trusted, fmt.Errorf("a member gave a forged transition, which conflicts with membership %d: %w", trusted.Membership().Sequence(), followErr)
	}
	return trusted, nil
}

// confirmNextMembership returns trusted with one more transition, or trusted itself.
func (c *Client) confirmNextMembership(ctx context.Context, trusted *certificate.Council) (*certificate.Council, error) {
	// The open connections serve only if they led to the trusted members throughout.
	if isCurrent := func() bool { return c.Council().Membership().Hash() == trusted.Membership().Hash() }; isCurrent() {
		queryCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		c.mutex.Lock()
		stop := context.AfterFunc(c.membershipLifetime, cancel)
		c.mutex.Unlock()
		defer stop()
		if isCurrent() {
			if next, err := c.queryNextMembership(queryCtx, trusted); isCurrent() {
				return next, err
			}
		}
	}
	trustedClient := New(trusted, c.options)
	trustedClient.hasFixedEndpoints = true
	defer trustedClient.Close()
	return trustedClient.queryNextMembership(ctx, trusted)
}

// queryNextMembership returns the next membership on which f + 1 of the client's endpoints agree.
func (c *Client) queryNextMembership(ctx context.Context, trusted *certificate.Council) (*certificate.Council, error) {
	return takeFirst(runQuery(ctx, c, queryPlan{needsAgreement: true}, func(ctx context.Context, e *endpoint) (*certificate.Council, claim, error) {
		response, err := c.callGetCouncil(ctx, e, trusted)
		if err != nil {
			return nil, claimNothing, err
		}
		response.Transitions = response.GetTransitions()[:min(len(response.GetTransitions()), 1)]
		next, err := trustroot.ReadResponse(trusted, response)
		if err != nil {
			return nil, claimNothing, err
		}
		return next, claim(next.Membership().Hash().String()), nil
	}))
}
