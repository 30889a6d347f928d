package state

import (
	"fmt"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func (h *harness) newSearchVote(id certificate.MemberID, root SearchRoot) *Input {
	statement, _ := h.leader.Directory().FindDueSearchRoot(id, root)
	return NewStatementInput(h.chain.Sign(id, statement))
}

func TestSearchRootNeedsAQuorumOfOneMembership(t *testing.T) {
	h := newHarness(t)
	honest, forged := SearchRoot{1, 1, certificate.Hash{1}}, SearchRoot{1, 1, certificate.Hash{2}}
	first := h.newSearchVote(0, forged)
	h.commit(blockInterval, first, h.newSearchVote(1, honest), h.newSearchVote(2, honest))
	require.Equal(t, "the number of roots with two of three votes", len(h.leader.Directory().ListSearchRoots()), 0)
	for _, input := range []*Input{
		first, h.newSearchVote(0, honest), h.newSearchVote(1, honest), h.newSearchVote(3, SearchRoot{1, 1000, honest.Root}), h.newSearchVote(3, SearchRoot{}),
	} {
		h.requireRefusal(input, ErrObsolete)
	}

	h.restoreCurrent()
	h.applyChanges(h.newMembershipChange())
	h.commit(blockInterval, h.newSearchVote(3, honest), h.newSearchVote(0, forged), h.newSearchVote(1, honest))
	require.Equal(t, "the number of roots with votes of two memberships", len(h.leader.Directory().ListSearchRoots()), 0)
	h.commit(minSearchVoteGap)
	h.commit(blockInterval, h.newSearchVote(0, honest))
	require.Equal(t, "the roots", fmt.Sprint(h.leader.Directory().ListSearchRoots()), fmt.Sprint([]SearchRoot{honest}))
	h.requireRefusal(h.newSearchVote(2, honest), ErrObsolete)
	h.restoreCurrent()
	newHarnessWithRules(t, certificate.Rules4).requireRefusal(h.newSearchVote(0, honest), ErrObsolete)
}
