package consensus_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// Only member 0 has seen the vote that the restored disk lacks, and it does not reply.
func TestUndetectedRollbackCausesNoDoubleVote(t *testing.T) {
	m := &member{t: t}
	for _, line := range []string{
		"start self=1", "recovery-reply from=2,3", "block A", "block B requests=1", "save-disk", "cut A",
		"restart disk=saved", "recovery-reply from=2,3", "cut B",
	} {
		m.runEvent(strings.Fields(line))
	}
	effects := m.output.String()
	if !strings.Contains(effects, "send prepare A view=0") || strings.Contains(effects, "send prepare B view=0") {
		t.Errorf("expected a vote for block A and none for block B, but the effects are:\n%s", effects)
	}
}

// The fence rests on this limit, and a new leader's cuts can be beyond it.
func TestMemberVotesOnlyWithinTheVoteWindow(t *testing.T) {
	m := &member{t: t}
	m.runEvent([]string{"start", "self=0"})
	m.runEvent([]string{"recovery-reply", "from=2,3"})
	parent := "genesis"
	for index := range consensus.VoteWindow + 1 {
		name := fmt.Sprint("B", index)
		m.runEvent([]string{"block", name, "parent=" + parent})
		m.runEvent([]string{"cut", name})
		parent = name
	}
	require.Equal(t, "vote count", strings.Count(m.output.String(), "send prepare"), consensus.VoteWindow)
}
