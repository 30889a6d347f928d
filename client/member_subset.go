package client

import (
	"errors"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// ErrTooFewMembers is the Cause of an unknown outcome for an answer that only a quorum can give, such as "not found", "pending" or "expired".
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

// checkQuorumIsReachable takes a claim of the member id that has not ended call. It fails once every allowed member has made
// a claim that needs a quorum, if they are fewer. The router would otherwise wait for that quorum until the call's deadline.
func (c *Client) checkQuorumIsReachable(call *call, id certificate.MemberID, answered claim) error {
	if len(c.options.Members) == 0 || !answered.NeedsQuorum() {
		return nil
	}
	if !slices.Contains(call.quorumClaimants, id) {
		call.quorumClaimants = append(call.quorumClaimants, id)
	}
	membership := c.Council().Membership()
	if allowedCount := c.countAllowedMembers(membership); allowedCount >= membership.QuorumSize() || len(call.quorumClaimants) < allowedCount {
		return nil
	}
	return c.newUnknownOutcome(call, ErrTooFewMembers)
}
