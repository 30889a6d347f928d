package consensus_test

import (
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// A peer that connects before the first Settle gets this state in a heartbeat.
func TestStartingMemberIsNoObserver(t *testing.T) {
	m := &member{t: t}
	m.runEvent([]string{"start", "self=1"})
	m.startProcess()
	require.Equal(t, "the state before the first Settle", m.core.State(), wire.StateSyncing)
}
