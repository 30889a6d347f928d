package consensus_test

import (
	"errors"
	"strings"
	"testing"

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
	var err error
	if effects := m.output.String(); strings.Contains(effects, "send prepare A view=0") && strings.Contains(effects, "send prepare B view=0") {
		err = errors.New("the member voted for two blocks at one height")
	}
	require.ExpectFailure(t, "voted for two blocks", err)
}
