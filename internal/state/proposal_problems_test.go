package state

import (
	"errors"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

var traineePolicy = setPolicy(periodPolicy + `forbid (principal in Role::"trainee", action, resource);`)

// checkAtAdmission returns the result of the check that an honest member makes before it admits input.
func (h *harness) checkAtAdmission(input *Input) error {
	if proposed, isFound := h.leader.Directory().FindProposedChanges(input.Request()); isFound {
		return proposed.Check()
	}
	return nil
}

func TestProposalWaitsForAnotherApprovalOnceItsCheckIsOutdated(t *testing.T) {
	for name, change := range map[string]certificate.Change{"outdated": putPrincipal("eve", "Trainee"), "current": changeKeys(certificate.ChangeAddKeys, "bob", "bob-2")} {
		t.Run(name, func(t *testing.T) {
			changes := certificate.ChangeSet{setPolicy(periodPolicy), putPrincipal("admin-3", "admin")}
			runUnderRules5And6(t, changes, func(h *harness, choose func(_, _ certificate.Reason) certificate.Reason) {
				proposal := h.submit("admin-3", newGovernanceRequest(traineePolicy), reviewRequired)
				h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "admin-3")), permitted)
				h.review("admin-1", proposal, true, 0)
				h.applyChanges(change)
				h.applyChanges(changeKeys(certificate.ChangeResume, "admin-3"))
				h.commit(recheckInterval)
				expected := certificate.ReasonNotPending
				if name == "outdated" {
					expected = choose(expected, 0)
				}
				require.Equal(t, "the blocking reason", h.getBlockingReason(proposal), expected)
				if expected == 0 {
					repeated := h.sign("admin-1", newReview(proposal, true))
					require.Equal(t, "whether members refuse the approval", errors.Is(h.checkAtAdmission(repeated), ErrDisablesRestriction), true)
					h.applyChanges(newRoleChange("eve", "trainee"))
					h.requireReason(h.submitInput(repeated, certificate.ReasonAlreadyReviewed).final, reviewed)
				}
			})
		})
	}
}

func (h *harness) signCheck(id certificate.MemberID, proposal *result) *Input {
	statement, _ := h.leader.Directory().FindDueCheck(id, proposal.index)
	return NewStatementInput(h.chain.Sign(id, statement))
}

// requireUnchecked requires that no block can order approval.
func (h *harness) requireUnchecked(t *testing.T, approval *Input) {
	t.Helper()
	_, err := h.leader.Check(approval, h.now())
	require.Equal(t, "whether the approval awaits checks", errors.Is(err, ErrUncheckedProposal), true)
	require.Equal(t, "the number of entries", len(h.commitWithoutChecks(blockInterval, approval)), 0)
}

// A faulty member orders the proposal and its approval without the check at admission.
func TestProposalThatDisablesARestrictionIsNotInstalledWithoutAnAdmission(t *testing.T) {
	h := newHarness(t, setPolicy(periodPolicy), putPrincipal("eve", "Trainee"))
	input := h.sign("admin-0", newGovernanceRequest(traineePolicy))
	require.Equal(t, "whether honest members refuse it", errors.Is(h.checkAtAdmission(input), ErrDisablesRestriction), true)
	proposal := h.commit(blockInterval, input)[0]
	approval := h.sign("admin-1", newReview(proposal, true))
	h.requireUnchecked(t, approval)
	for range 2 {
		h.commit(5*time.Second, h.signCheck(3, proposal))
		h.requireUnchecked(t, approval)
	}
	started := h.leader.Directory().ListStartedChecks()
	require.Equal(t, "the number of started checks", len(started), 1)
	require.Equal(t, "whether an honest member's check fails", errors.Is(h.leader.Directory().GetPendingChanges(started[0]).Check(), ErrDisablesRestriction), true)
	require.Equal(t, "the policy", h.leader.Directory().Policy().Text(), periodPolicy)
	h.review("admin-1", proposal, false, 0) // a denial needs no check
}

func (h *harness) getChangesKey(approval *Input) ProposedChangesKey {
	proposed, _ := h.leader.Directory().FindProposedChanges(approval.Request())
	return proposed.Key
}

func TestChecksOfAProposalExpireOnlyAfterAnotherChange(t *testing.T) {
	h := newHarness(t, setPolicy(periodPolicy))
	proposal := h.submit("admin-0", newGovernanceRequest(traineePolicy), reviewRequired)
	approval, delayed := h.sign("admin-1", newReview(proposal, true)), h.signCheck(2, proposal)
	h.commit(blockInterval, h.signCheck(0, proposal), h.signCheck(1, proposal))
	h.requireRefusal(h.signCheck(3, proposal), ErrObsolete)
	h.commit(2 * snapshotPeriod)
	h.commit(2 * snapshotPeriod)
	require.Equal(t, "whether a snapshot was restored", h.restore() != nil, true)
	require.Value(h.leader.Check(approval, h.now()))

	h.applyChanges(putPrincipal("eve", "Trainee"))
	h.requireUnchecked(t, approval)
	h.requireRefusal(delayed, ErrObsolete)
	require.Equal(t, "the number of started checks", len(h.leader.Directory().ListStartedChecks()), 0)

	h.applyChanges(newRoleChange("eve", "trainee"))
	// These checks take a minute, during which a change that they do not read is accepted.
	slowChecks, key := []*Input{h.signCheck(0, proposal), h.signCheck(1, proposal)}, h.getChangesKey(approval)
	h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "eve")), permitted)
	h.commit(time.Minute, slowChecks...)
	require.Equal(t, "the key of the cached result", h.getChangesKey(approval), key)
	approval = h.sign("admin-1", newReview(proposal, true))
	h.requireReason(h.commitWithoutChecks(blockInterval, approval)[0].final, reviewed)
	require.Equal(t, "whether checks remain", h.leader.Directory().HasProposalChecks(), false)
}

// Each proposal passes its check until the other is accepted, and a faulty member orders the second approval without a new one.
func TestProposalsThatDisableARestrictionTogetherAreNotBothInstalled(t *testing.T) {
	for name, isOneBlock := range map[string]bool{"one block": true, "two blocks": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, setPolicy(periodPolicy))
			var approvals []*Input
			var proposals []*result
			for _, change := range []certificate.Change{putPrincipal("eve", "Trainee"), traineePolicy} {
				proposal := h.submit("admin-0", newGovernanceRequest(change), reviewRequired)
				approval := h.sign("admin-1", newReview(proposal, true))
				require.NoError(t, h.checkAtAdmission(approval))
				h.commit(blockInterval, h.signCheck(0, proposal), h.signCheck(1, proposal))
				approvals, proposals = append(approvals, approval), append(proposals, proposal)
			}
			if !isOneBlock {
				h.commitWithoutChecks(blockInterval, approvals[0])
				approvals = approvals[1:]
			}
			h.commitWithoutChecks(blockInterval, approvals...)
			_, isRegistered := h.leader.Directory().FindPrincipal("eve")
			require.Equal(t, "whether the first proposal is installed", isRegistered, true)
			require.Equal(t, "the policy", h.leader.Directory().Policy().Text(), periodPolicy)
			_, isDue := h.leader.Directory().FindDueCheck(0, proposals[1].index)
			require.Equal(t, "whether a new check is due at once", isDue, true)
			require.Equal(t, "whether that check fails", errors.Is(h.checkAtAdmission(approvals[len(approvals)-1]), ErrDisablesRestriction), true)
		})
	}
}

func TestProposalFromRules5WaitsForAnotherApproval(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules5, setPolicy(periodPolicy), putPrincipal("admin-3", "admin"))
	proposal := h.submit("admin-3", newGovernanceRequest(traineePolicy), reviewRequired)
	h.submit("admin-0", newGovernanceRequest(changeKeys(certificate.ChangeSuspend, "admin-3")), permitted)
	h.review("admin-1", proposal, true, 0)
	h.applyChanges(putPrincipal("eve", "Trainee"))
	h.switchRules()
	h.applyChanges(changeKeys(certificate.ChangeResume, "admin-3"))
	h.commit(recheckInterval)
	require.Equal(t, "the policy", h.leader.Directory().Policy().Text(), periodPolicy)
}
