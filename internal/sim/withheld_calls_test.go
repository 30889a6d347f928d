package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// The leader delays every request by about 250 ms and stays, so that a withheld call has time for few rounds of copies.
// TestLeaderThatCombinesAttacksMeetsItsBoundInAnIncident covers the whole wait.
func TestEveryCallOfAnIncidentIsAnsweredBesideLiarsAndFloods(t *testing.T) {
	t.Parallel()
	// admissionBound is the timeout of a copy, with a query and the pause between two ticks.
	const loadDuration, admissionBound = 1500 * time.Millisecond, 700 * time.Millisecond
	for _, behavior := range []string{apiWithhold, apiRefuse} {
		t.Run(behavior, func(t *testing.T) {
			runWithBothClientKinds(t, func(t *testing.T, isLight bool) {
				strategy := makeIncident("even", isLight, censoredInline, Tactic{Action: actionCensor, DelayMs: 150}, withheldVotes,
					Tactic{Action: "withhold", Messages: []string{"Cut"}, To: "last_f"}, neverComplaining, makeFlood(2000, 0, 1)[0])
				strategy.ByzantineAPI = behavior
				r := startLivenessRun(t, strategy)
				r.runFor(loadDuration)
				calls := slices.Clone(r.load.calls)
				isWaiting := func(sent *call) bool { return sent.answeredAt == 0 }
				for deadline := r.now + 2*oneLeaderBound; r.now < deadline && slices.ContainsFunc(calls, isWaiting); {
					r.runFor(100 * time.Millisecond)
				}
				attackedCount := len(filter(calls, func(sent *call) bool { return sent.firstMember.isByzantine }))
				if behavior == apiRefuse {
					attackedCount = r.load.refusalCount
				}
				if attackedCount < len(calls)/20 {
					t.Errorf("%d of %d calls were withheld or refused, expected an attack", attackedCount, len(calls))
				}
				if index := slices.IndexFunc(calls, func(sent *call) bool { return isWaiting(sent) || sent.admittedAt-sent.sentAt > admissionBound }); index >= 0 {
					t.Errorf("a call had %s; expected an honest member within %s, and an answer", calls[index].describeStages(), admissionBound)
				}
			})
		})
	}
}

// These members can just commit the incident and the floods, so the copies of the withheld calls build a backlog.
func TestWithheldCallsOfLightClientsMeetTheirBoundOnSlowMembers(t *testing.T) {
	strategy := makeIncident("even", true, Tactic{Action: "delay", Messages: []string{"Cut"}, DelayMs: 100, From: "leader"}, makeFlood(1000, 0, 3)[0])
	strategy.DurationMs, strategy.Stress = 2000, &Stress{CPUPercent: 450, MemberCores: 4, TimeoutMs: 10_000}
	c := startStressCase(t, *strategy)
	c.runFor(c.loadEndsAt + oneLeaderBound - c.now)
	longest := c.summarizeWaits("during the floods", filter(c.load.calls, func(sent *call) bool { return c.isDuringLoad(sent.sentAt) })).longest
	require.ExpectFailure(t, "the longest wait is", checkAtMost("the longest wait", longest, oneLeaderBound))
}
