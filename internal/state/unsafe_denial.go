package state

import (
	"errors"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
)

// ErrUnsafeDenial means that, under the rules version in force, a reviewer's denial would approve the request.
var ErrUnsafeDenial = errors.New("the denial would make the council approve the request")

// checkDenialIsSafe refuses a denial of a request whose approvals are already enough. Before Rules4 any review
// triggers that decision. A block that holds such a denial stays valid, so that old logs replay.
func (d *Directory) checkDenialIsSafe(input *Input) error {
	request := &input.request
	if d.Rules() >= certificate.Rules4 || request.Kind != certificate.RequestReview || request.Approve {
		return nil
	}
	reviewer, denial := d.checkSigner(request.Principal, request.KeyID)
	pending, ok := d.FindPending(request.Target.Principal, request.Target.ID)
	// The denial of an action by any other reviewer is final.
	if denial != 0 || !ok || !d.isPossibleReviewer(reviewer, pending) || pending.isAction() && !d.hasValidReview(reviewer, pending) {
		return nil
	}
	if _, denial := d.checkSigner(pending.Request.Principal, pending.Request.KeyID); denial != 0 {
		return nil
	}
	if required, denial := d.findRequirements(pending); denial != 0 || len(d.listUnfilledRequirements(pending, required)) > 0 {
		return nil
	}
	return fmt.Errorf("%w: its approvals are enough, and rules version %d cannot withdraw one; have %s cancel it before the switch to version %d, which may approve it",
		ErrUnsafeDenial, d.Rules(), pending.Request.Principal, certificate.Rules4)
}

// findRequirements returns the reviewers that pending needs now, or the policy's reason to deny it.
func (d *Directory) findRequirements(pending *Pending) (required []certificate.Requirement, denial certificate.Reason) {
	if !pending.isAction() {
		return d.listGovernanceRequirements(), 0
	}
	result := d.evaluatePending(pending)
	if !result.IsAllowed {
		return nil, result.Reason
	}
	return result.Requirements, 0
}
