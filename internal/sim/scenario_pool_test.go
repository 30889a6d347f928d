package sim

import "testing"

// A light client's pool has f + 1 members. The honest one restarts and catches up, and the other withholds the client's calls.
func TestCallLeavesAPoolWhoseHonestMemberRestarts(t *testing.T) {
	t.Parallel()
	requireWithinBounds(t, &Strategy{
		Seed: 2908179787, MemberCount: 4, Byzantine: "first", RequestRate: 300, LightClients: true, IsLoadSkewed: true, LinkMegabits: 1000, DurationMs: 1500,
		Restart: &Restart{Member: "one", StartMs: 320, DowntimeMs: 824},
		Tactics: []Tactic{
			{Action: "alter_cuts", Variant: "gap", ActiveMs: 1173, PeriodMs: 2346, Count: 1328},
			{Action: "pad", Variant: variantExpiring, IntervalMs: 5, Count: 67, PrincipalCount: 5},
		},
	})
}
