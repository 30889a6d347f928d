package sim

import "testing"

// The leader drops inline requests, names each manifest just within T, and leaves f members to get its cuts from their peers.
func TestLeaderThatIsAlwaysNearlyLateMeetsItsBound(t *testing.T) {
	t.Parallel()
	expectViolation(t, openViolation{ClassUnreplacedLeader, "the bound is 450ms"}, &Strategy{
		Seed: 1, MemberCount: 7, Byzantine: "even", RequestRate: 100, LinkMegabits: 1000, DurationMs: 6000, Tactics: []Tactic{
			censoredInline, {Action: actionCensor, DelayMs: 150}, withheldVotes, {Action: "withhold", Messages: []string{"Cut"}, To: "last_f"}, neverComplaining,
		},
	}, nil)
}
