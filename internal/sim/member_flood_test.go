package sim

import (
	"testing"
	"time"
)

// The members' part of the lab's scenario ten-members-flood. The gateways use only honest members.
func TestTenFloodingMembersAtMostDoubleTheP99(t *testing.T) {
	t.Parallel()
	measureP99 := func(label string, tactics ...Tactic) time.Duration {
		c := stressCase{startLivenessRun(t, &Strategy{
			Seed: 1, MemberCount: 31, Byzantine: "successors", RequestRate: 2000, LinkMegabits: 1000, DurationMs: 1000,
			Stress: &Stress{CPUPercent: slowHostPercent}, Tactics: tactics,
		}).stress, t}
		c.runFor(1300 * time.Millisecond)
		return c.summarizeWaits(label, filter(c.load.calls, func(sent *call) bool { return c.isDuringLoad(sent.sentAt) })).p99
	}
	baseline := measureP99("without a flood")
	if p99 := measureP99("in the flood", Tactic{Action: "flood", Variant: variantForged, IntervalMs: 10, Count: 200}); p99 > 2*baseline {
		t.Errorf("the p99 in the flood is %s, expected at most twice %s", p99, baseline)
	}
}
