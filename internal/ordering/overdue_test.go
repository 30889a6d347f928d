package ordering

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// All other members keep forwarding new inputs of both kinds, which is the most that can be ahead of one.
func TestOverdueInputsOfEachKindTakeTurns(t *testing.T) {
	const senderCount, honestID = 31, 17
	for isCostly, cutLimit := range map[bool]uint64{false: senderCount + senderCount/7 + 1, true: senderCount * state.CostlyOverdueInterval} {
		queue := overdueQueue{lastCheapID: honestID, lastCostlyID: honestID}
		queue.add(0, honestID, &wire.OverdueForward{Input: []byte("honest"), IsCostly: isCostly})
		for height := uint64(1); ; height++ {
			for id := range certificate.MemberID(senderCount) {
				if id != honestID {
					queue.add(time.Duration(height)*time.Second, id, &wire.OverdueForward{Input: []byte{byte(id)}, IsCostly: isCostly != (id == 0)})
				}
			}
			if string(queue.take(height)) == "honest" {
				require.Equal(t, "a costly input is at its height", !isCostly || height%state.CostlyOverdueInterval == 0, true)
				break
			}
			if height == cutLimit {
				t.Fatalf("the input with IsCostly=%t is in none of %d cuts", isCostly, cutLimit)
			}
		}
	}
}

func TestOverdueCopiesShareOneCutUnlessTheirKindsDiffer(t *testing.T) {
	var queue overdueQueue
	for id, isCostly := range []bool{false, true, true} {
		queue.add(0, certificate.MemberID(id), &wire.OverdueForward{Input: []byte("input"), IsCostly: isCostly})
	}
	require.Equal(t, "the input at height 1", string(queue.take(1)), "input")
	require.Equal(t, "the input at height 2", string(queue.take(2)), "")
	require.Equal(t, "the input at height 8", string(queue.take(state.CostlyOverdueInterval)), "input")
	require.Equal(t, "the number of forwards left", queue.count, 0)
}

func TestSenderPaysForItsOverdueForwards(t *testing.T) {
	var queue overdueQueue
	queue.add(0, 1, &wire.OverdueForward{Input: make([]byte, state.MaxCheapOverdueSize+1)})
	require.Equal(t, "the number of forwards after a large input that is called cheap", queue.count, 0)
	for isCostly, expectedCount := range map[bool]int{false: 120, true: 24} {
		queue, takenCount := new(overdueQueue), 0
		for now := time.Duration(0); now < 10*time.Second; now += time.Millisecond {
			queue.add(now, 1, &wire.OverdueForward{Input: []byte("input"), IsCostly: isCostly})
			takenCount += len(queue.take(state.CostlyOverdueInterval)) / len("input")
		}
		require.Equal(t, "the number of inputs in 10 s and the burst", takenCount, expectedCount)
	}
}
