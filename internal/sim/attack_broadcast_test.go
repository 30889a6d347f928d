package sim

import (
	"testing"
	"time"
)

// A member that hears no heartbeat of the leader rebroadcasts every input. Ten principals that stay under their
// shares then exceed what its peers read, so its complaint and its view change wait behind a growing backlog.
func TestColludersCannotMakeAnHonestMemberFlood(t *testing.T) {
	t.Parallel()
	r := startLivenessRun(t, &Strategy{MemberCount: 7, Byzantine: "first", RequestRate: 100, LinkMegabits: 1000, Tactics: []Tactic{
		{Action: "withhold", From: "leader", To: "one", Messages: []string{"Heartbeat"}, When: whenByzantineLeader},
		{Action: actionSubmit, To: "one", IntervalMs: 3, Count: 3, Size: 2100},
		{Action: actionCensor, To: "one", DelayMs: 40},
		{Action: actionComplain, Variant: variantNever},
		{Action: "falsify", Field: "WriteDelay", Variant: "maximum"}, // so that the flooding member sets Timeouts.Delay
		{Action: actionCensor, StartMs: 14_000},
		{Action: "withhold", StartMs: 14_000},
	}})
	r.requireScoresWithinBounds(t, 20*time.Second)
}
