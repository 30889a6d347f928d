package sim

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Ten members offer each honest one other requests of their colluders, as fast as those are taken, and forward more to the correct leader.
func TestProgressBesideHostileOffers(t *testing.T) {
	for name, shape := range map[string]requestShape{"cheap": {paddingSize: 15_000}, "large": {paddingSize: 30_000}, "costly": {gateCount: 371}} {
		t.Run(name, func(t *testing.T) {
			c := startProgressCase(t, Strategy{Byzantine: "last", RequestRate: 2000})
			var hostile []*state.Input
			createInput := func() *state.Input {
				hostile = append(hostile, c.createInput(choose(c.simulation, c.clients.colluders...), shape, false))
				return hostile[len(hostile)-1]
			}
			c.repeatEvery(250*time.Millisecond, func() {
				for _, byzantine := range c.byzantine {
					for _, member := range c.honest {
						c.simulation.send(byzantine, &wire.OverdueOffer{Input: createInput().Bytes()}, member)
					}
					c.simulation.send(byzantine, &wire.OverdueForward{Input: createInput().Bytes(), IsCostly: name != "cheap"}, c.getLeader())
				}
			})
			c.runFor(6 * time.Second)
			orderedCount := len(filter(hostile, func(input *state.Input) bool { return c.isOrdered(input.Request()) }))
			if orderedCount < 20 || len(c.tenures) != 1 {
				t.Errorf("%d hostile requests were ordered under %d leaders, expected at least 20 under one", orderedCount, len(c.tenures))
			}
			t.Logf("ordered_hostile_count=%d", orderedCount)
			c.checkOutcome()
		})
	}
}
