package replica

import (
	"testing"

	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestMembersThatALaterEpochRemovedAreNoSignOfAHalt(t *testing.T) {
	var reachable []*peers.Peer
	for _, heartbeat := range []wire.Heartbeat{
		{State: StateObserver, Epoch: 1}, {State: StateObserver, Epoch: 2}, {State: StateObserver, Epoch: 3}, {State: StateVoting, Epoch: 2},
	} {
		reachable = append(reachable, &peers.Peer{Heartbeat: heartbeat})
	}
	require.Equal(t, "the observers of epoch 2", countObservers(StateVoting, 2, reachable), 2)
	require.Equal(t, "the observers of epoch 3", countObservers(StateObserver, 3, reachable), 4)
}
