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
		"start self=1", "recovery-reply from=2,3", "block A", "block B requests=1", "save-disk", "proposal A",
		"restart disk=saved", "recovery-reply from=2,3", "proposal B",
	} {
		m.runEvent(strings.Fields(line))
	}
	effects := m.output.String()
	if !strings.Contains(effects, "send prepare A view=0") || strings.Contains(effects, "send prepare B view=0") {
		t.Errorf("expected a vote for block A and none for block B, but the effects are:\n%s", effects)
	}
}

// The fence rests on this limit, and a new leader's base can already be at the end of the window.
func TestLeaderProposesOnlyWithinTheVoteWindow(t *testing.T) {
	m := &member{t: t}
	m.runEvent([]string{"start", "self=0"})
	m.runEvent([]string{"recovery-reply", "from=2,3"})
	for index := range consensus.VoteWindow + 1 {
		m.runEvent([]string{"propose", fmt.Sprint("B", index)})
	}
	require.Equal(t, "proposal count", strings.Count(m.output.String(), "send proposal"), consensus.VoteWindow)
}
