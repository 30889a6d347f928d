package sim

import (
	"strconv"
	"testing"
	"time"
)

// One Byzantine member puts the colluders' costliest requests in the leader's timed class, which is served first and by turns, not by cost.
func TestCostlyTimedForwardsDoNotReplaceACorrectLeader(t *testing.T) {
	t.Parallel()
	r := startLivenessRun(t, &Strategy{MemberCount: 31, Byzantine: "last", RequestRate: 2000, LinkMegabits: 1000, Tactics: []Tactic{{Action: actionComplain}}})
	shape, _ := r.findCostliestShape()
	r.repeatEvery(70*time.Millisecond, func() {
		for _, colluder := range r.clients.colluders {
			inputs := r.makeRequestInputs(1, colluder, r.getTrueTime(), shape)
			r.adversary.sendInputs(r.byzantine[0], routeBatch, inputs, r.getLeader())
		}
	})
	r.requireScoresWithinBounds(t, 4*time.Second)
}

// A cheap timed input can wait behind a costly one of its principal that only the leader holds.
func TestCheapInputBehindACostlyOneDoesNotReplaceACorrectLeader(t *testing.T) {
	t.Parallel()
	r := startLivenessRun(t, &Strategy{MemberCount: 31, Byzantine: "last", RequestRate: 2000, LinkMegabits: 1000,
		Tactics: []Tactic{{Action: actionComplain}, {Action: "withhold"}}})
	shape, _ := r.findCostliestShape()
	r.repeatEvery(200*time.Millisecond, func() {
		for i, colluder := range r.clients.colluders {
			costly := r.makeRequestInputs(1, colluder, r.getTrueTime(), shape)
			cheap := r.makeRequestInputs(1, colluder, r.getTrueTime().Add(time.Millisecond), requestShape{})
			r.adversary.sendInputs(r.byzantine[i], routeBatch, costly, r.getLeader())
			r.adversary.sendInputs(r.byzantine[i], routeBatch, cheap, r.honest[1:]...)
		}
	})
	r.requireScoresWithinBounds(t, 4*time.Second)
}

// A leader that delays all requests of a principal commits an earlier one during each wait. That must not extend
// its deadline while the principal sends less than its share of 300 a second.
func TestPrincipalBelowItsShareEarnsTheLeaderNoCredit(t *testing.T) {
	t.Parallel()
	for _, requestRate := range []int{250, 290} {
		t.Run(strconv.Itoa(requestRate), func(t *testing.T) {
			t.Parallel()
			r := startLivenessRun(t, &Strategy{MemberCount: 7, Byzantine: "first", RequestRate: 100, LinkMegabits: 1000,
				Tactics: []Tactic{{Action: actionCensor, Count: 1, DelayMs: 1}}})
			r.addIncreasinglyDelayedLoad(requestRate)
			r.requireScoresWithinBounds(t, 17*time.Second)
		})
	}
}

// addIncreasinglyDelayedLoad sends requestRate calls a second of one principal, and raises the delay of the first tactic, which censors it.
func (r *livenessRun) addIncreasinglyDelayedLoad(requestRate int) {
	const maxDelayMs = 600
	censor := &r.strategy.Tactics[0]
	r.repeatEvery(20*time.Millisecond, func() { censor.DelayMs = min(censor.DelayMs+2, maxDelayMs) })
	r.repeatEvery(time.Second/time.Duration(requestRate), func() { r.sendHonestCall(r.clients.engineers[0], requestShape{}) })
}
