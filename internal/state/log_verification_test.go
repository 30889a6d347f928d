package state

import (
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func (h *harness) newLogVerifications(isWhole bool, ids ...certificate.MemberID) (inputs []*Input) {
	for _, id := range ids {
		inputs = append(inputs, NewStatementInput(h.chain.Sign(id, h.leader.Directory().MakeLogVerification(id, isWhole))))
	}
	return inputs
}

func (h *harness) requireVerifiedSequence(expected uint64) {
	h.t.Helper()
	if actual := h.leader.Directory().GetVerifiedSequence(); actual != expected {
		h.t.Fatalf("the verified sequence is %d, expected %d", actual, expected)
	}
	h.restoreCurrent()
}

func TestMembershipIsVerifiedOnceEverySegmentHasAnHonestCopy(t *testing.T) {
	for name, test := range map[string]struct {
		wholeIDs, partialIDs []certificate.MemberID
		expected             uint64
	}{
		"f + 1 whole logs":                 {[]certificate.MemberID{0, 1}, nil, 0},
		"a quorum with f + 1 whole logs":   {[]certificate.MemberID{3, 1}, []certificate.MemberID{2}, 1},
		"a quorum with f whole logs":       {[]certificate.MemberID{0}, []certificate.MemberID{1, 2}, 0},
		"every member, without whole logs": {nil, []certificate.MemberID{0, 1, 2, 3}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.applyChanges(h.newMembershipChange())
			h.commit(blockInterval, slices.Concat(h.newLogVerifications(true, test.wholeIDs...), h.newLogVerifications(false, test.partialIDs...))...)
			h.requireVerifiedSequence(test.expected)
		})
	}
}

func TestLogVerificationOfAMemberIsLoggedAfterTheOthersSuffice(t *testing.T) {
	h := newHarness(t)
	h.applyChanges(h.newMembershipChange())
	h.commit(blockInterval, h.newLogVerifications(true, 0, 1, 2)...)
	h.requireVerifiedSequence(1)
	h.commit(blockInterval, h.newLogVerifications(false, 3)...)
	h.requireVerifiedSequence(1)
	require.Equal(t, "verifier count", len(h.leader.Directory().ListLogVerifiers()), 4)
	h.requireRefusal(h.newLogVerifications(true, 3)[0], ErrObsolete)
}

func TestLogVerificationIsUnforgeableAndCountsOnce(t *testing.T) {
	h := newHarness(t)
	h.requireRefusal(h.newLogVerifications(true, 0)[0], ErrObsolete) // the genesis needs none
	h.applyChanges(h.newMembershipChange())
	forged := *h.newLogVerifications(false, 0)[0].statement
	forged.Height = 1
	h.requireRefusal(require.Value(ParseInput(NewStatementInput(forged).Bytes())), ErrBadSignature)
	h.commit(blockInterval, h.newLogVerifications(false, 0)...)
	h.requireRefusal(h.newLogVerifications(true, 0)[0], ErrObsolete)
	h.requireRefusal(NewStatementInput(h.chain.Sign(1, certificate.Statement{Kind: certificate.KindPrepare})), ErrObsolete)
}

func TestLogVerificationEndsWithItsMembershipAndItsDisk(t *testing.T) {
	h := newHarness(t)
	h.applyChanges(h.newMembershipChange())
	earlier := h.newLogVerifications(true, 0, 1, 2)
	h.commit(blockInterval, earlier[:2]...)
	h.applyChanges(h.newMembershipChange())
	h.requireRefusal(earlier[2], ErrObsolete)

	beforeRejoin := h.newLogVerifications(true, 0, 1)
	h.commit(blockInterval, beforeRejoin...)
	h.commit(blockInterval, h.newRejoin(1, 1))
	h.requireRefusal(beforeRejoin[1], ErrObsolete)
	h.commit(blockInterval, h.newLogVerifications(true, 2)...)
	h.requireVerifiedSequence(0)
	h.commit(blockInterval, h.newLogVerifications(true, 1)...)
	h.requireVerifiedSequence(2)

	h.commit(blockInterval, h.newRejoin(1, 2))
	h.applyChanges(h.newMembershipChange())
	h.requireVerifiedSequence(2)
}

func TestChangeFromEarlierRulesIsVerifiedAfterTheSwitch(t *testing.T) {
	h := newHarnessWithRules(t, certificate.Rules4)
	h.applyChanges(h.newMembershipChange())
	h.requireRefusal(h.newLogVerifications(true, 0)[0], ErrObsolete)
	h.switchRules()
	h.requireVerifiedSequence(0)
	h.commit(blockInterval, h.newLogVerifications(true, 0, 1, 2)...)
	h.requireVerifiedSequence(1)
}

func TestRules5LimitsTheMembersThatLeaveAtOnce(t *testing.T) {
	for name, test := range map[string]struct {
		rules         certificate.RulesVersion
		replacedCount int
		keepsKeys     bool
		expected      certificate.Reason
	}{
		"one machine":                {certificate.Rules5, 1, false, reviewRequired},
		"two machines":               {certificate.Rules5, 2, false, certificate.ReasonInvalidChange},
		"two addresses":              {certificate.Rules5, 2, true, reviewRequired},
		"two machines under rules 4": {certificate.Rules4, 2, false, reviewRequired},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessWithRules(t, test.rules)
			members := slices.Clone(h.newMembershipChange().Membership.Members())
			if test.keepsKeys {
				members = slices.Clone(h.chain.Council.Membership().Members())
			}
			for i := range test.replacedCount {
				members[i].PeerAddress = "other-" + members[i].PeerAddress
			}
			change := certificate.Change{Kind: certificate.ChangeSetMembership, Membership: require.Value(certificate.NewMembership(1, members))}
			h.submit("admin-0", newGovernanceRequest(change), test.expected)
		})
	}
}
