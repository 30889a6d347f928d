package state

import (
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
)

// The second release refuses such a proposal for its cost, so its replay rejects a log of rules 2 that holds a denial.
func TestProposalOfThousandsOfMembersIsDeniedOnlyFromRules3(t *testing.T) {
	change := certificate.Change{Kind: certificate.ChangeSetMembership, Membership: chaintest.New(t, 32).Council.Membership()}
	changes := slices.Repeat(certificate.ChangeSet{change}, 65)

	h := newHarnessWithRules(t, certificate.Rules1)
	h.requireReason(h.commitUnmetered(h.uploadChangeSet(changes))[0], certificate.ReasonInvalidChange) // as the first release did

	h = newHarnessWithRules(t, certificate.Rules2)
	refused := h.uploadChangeSet(changes)
	h.requireRefusal(refused, ErrTooCostly)

	h = newHarnessWithRules(t, certificate.Rules3)
	proposal := h.uploadChangeSet(changes)
	proposal.changes.Store(refused.changes.Load()) // as at a member that checked it before the switch
	h.submitInput(proposal, certificate.ReasonInvalidChange)
}
