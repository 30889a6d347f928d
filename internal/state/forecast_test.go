package state

import (
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestForecastIsAboutOneBlockOfAFlood(t *testing.T) {
	h := newSelectionHarness(t, 2)
	inputs := append(h.signActions(getUserName(0), MaxBlockCost, 0), h.signActions(getUserName(1), 1, 0)...)
	for hasBacklog, expectedCount := range map[bool]int{false: (floodCount+1)*baseCharge + 1, true: baseCharge + 1} {
		forecast, count := Forecast{HasBacklog: hasBacklog}, 0
		for _, input := range inputs {
			if forecast.HasRoom(input) {
				forecast.Add(input)
				count++
			}
		}
		require.Equal(t, "the inputs to verify ahead", count, expectedCount)
	}
}

func TestForecastLeavesOutAPrincipalThatAddsToABacklog(t *testing.T) {
	h := newSelectionHarness(t, 2)
	busy, light := h.signActions(getUserName(0), baseCharge+1, 0), h.signActions(getUserName(1), baseCharge, 0)
	for _, hasBacklog := range []bool{false, true} {
		forecast := Forecast{HasBacklog: hasBacklog}
		forecast.CountNewInputs([][]*Input{busy[:1], light, busy[1:]})
		require.Equal(t, "HasRoom for the busy and the light principal", [2]bool{forecast.HasRoom(busy[0]), forecast.HasRoom(light[0])}, [2]bool{!hasBacklog, true})
	}
}
