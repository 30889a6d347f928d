package state

import (
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestLargeChangeSetIsCheckedBeforeBuildAndExecute(t *testing.T) {
	const maxAllocationCount = 500 // compiling the policy or applying the resources allocates thousands of times
	for name, changes := range map[string]certificate.ChangeSet{
		"policy":    {setPolicy(strings.Repeat(`permit (principal, action, resource) when { context.a == 1 };`, 700))},
		"resources": listLargeRegistry(6000, 0),
	} {
		h := newHarness(t)
		input := h.uploadChangeSet(changes)
		blockContext := h.getNextContext(blockInterval)
		require.Value(h.leader.Check(input, h.now()))
		h.leader.Verify(&Verification{ChangeSets: []*Input{input}})
		_, entries := h.leader.Build(nil, blockContext, []*Input{input})
		body := h.voter.Preverify(entries)
		count := testing.AllocsPerRun(1, func() {
			compiledPolicies.Purge()
			h.leader.Build(nil, blockContext, []*Input{input})
			require.Value(h.voter.Execute(nil, blockContext, body))
		})
		if count > maxAllocationCount || !h.voter.MayHoldChangeSet(entries) || body.ChangeSetCost() == 0 {
			t.Errorf("%s: Build and Execute allocate %.0f times, expected at most %d", name, count, maxAllocationCount)
		}
		h.review("admin-1", h.submitInput(input, reviewRequired), true, reviewed)
	}
}

// A member that lags would otherwise verify every signature of each certified block with an ordinary review.
func TestOnlyTheReviewOfAnAdministratorMayHoldAChangeSet(t *testing.T) {
	h := newHarness(t)
	proposal := h.submit("admin-0", newGovernanceRequest(putResource("dam", map[string]any{"a": 1})), reviewRequired)
	h.commitChecks(h.sign("admin-1", newReview(proposal, true)))
	for reviewer, expected := range map[string]bool{"admin-1": true, "lead": false} {
		_, entries := h.leader.Build(nil, h.getNextContext(blockInterval), []*Input{h.sign(reviewer, newReview(proposal, true))})
		require.Equal(t, "the review of "+reviewer+" is in the block", len(entries) > 0, true)
		require.Equal(t, "MayHoldChangeSet for "+reviewer, h.voter.MayHoldChangeSet(entries), expected)
	}
}

// The voter prechecks against the committed state, which the block's first review then changes. Only the waiver lets both reviews share a block.
func TestPrecheckIsIgnoredOnceTheRegistryHasChanged(t *testing.T) {
	h, waiver := newHarness(t), certificate.Change{Kind: certificate.ChangeIgnoreProblems}
	first := h.submit("admin-0", newGovernanceRequest(newRoleChange("ann", "operator"), waiver), reviewRequired)
	second := h.submit("admin-2", newGovernanceRequest(newRoleChange("ann", "manager"), waiver), reviewRequired)
	results := h.commit(blockInterval, h.sign("admin-1", newReview(first, true)), h.sign("admin-1", newReview(second, true)))
	h.requireReason(results[len(results)-1], certificate.ReasonStaleProposal)
}
