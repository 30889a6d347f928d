package client

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/bulwark-council/bulwark/certificate"
)

// ErrTooFewMembers is the Cause of an unknown outcome for a read that only a quorum can answer, such as "not found" or "pending".
var ErrTooFewMembers = errors.New("only a quorum can show that this answer is current, and Options.Members lists fewer members")

// countAllowedMembers returns the number of current members that the client may ask.
func (c *Client) countAllowedMembers(membership *certificate.Membership) (count int) {
	for _, member := range membership.Members() {
		if len(c.options.Members) == 0 || slices.Contains(c.options.Members, member.ID) {
			count++
		}
	}
	return count
}

// failWithoutQuorum wraps ask so that it calls cancel once every allowed member has made a claim that needs a quorum, if they are fewer.
// The router would otherwise wait for that quorum until the call's deadline.
func failWithoutQuorum[T any](c *Client, cancel context.CancelCauseFunc, ask func(context.Context, *endpoint) (T, claim, error)) func(context.Context, *endpoint) (T, claim, error) {
	var mutex sync.Mutex
	hasClaimed := map[*endpoint]bool{}
	return func(ctx context.Context, e *endpoint) (T, claim, error) {
		value, answered, err := ask(ctx, e)
		needsQuorum := err == nil && answered.NeedsQuorum()
		if refusal, isLasting := findLastingRefusal(convertError(err)); isLasting {
			needsQuorum = makeRefusalClaim(new(call), refusal.Reason).NeedsQuorum()
		}
		membership := c.Council().Membership()
		if allowedCount := c.countAllowedMembers(membership); needsQuorum && allowedCount < membership.QuorumSize() {
			mutex.Lock()
			defer mutex.Unlock()
			hasClaimed[e] = true
			if len(hasClaimed) >= allowedCount {
				cancel(ErrTooFewMembers)
			}
		}
		return value, answered, err
	}
}
