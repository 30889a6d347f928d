package state

import (
	"errors"
	"testing"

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

// A faulty member orders the proposal and its approval without the check at admission.
func TestProposalThatDisablesARestrictionIsDeniedWithoutAnAdmission(t *testing.T) {
	h := newHarness(t, setPolicy(periodPolicy), putPrincipal("eve", "Trainee"))
	input := h.sign("admin-0", newGovernanceRequest(traineePolicy))
	require.Equal(t, "whether honest members refuse it", errors.Is(h.checkAtAdmission(input), ErrDisablesRestriction), true)
	h.commit(blockInterval, h.sign("admin-1", newReview(h.commit(blockInterval, input)[0], true)))
	var err error
	if h.leader.Directory().Policy().Text() == traineePolicy.Policy {
		err = errors.New("the policy is installed")
	}
	require.ExpectFailure(t, "the policy is installed", err)
}
