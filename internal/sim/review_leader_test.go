package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Byzantine followers keep the leader's queue full for each colluding principal, half of them with the costliest requests.
// They rebroadcast earlier requests of that half to all members but the leader.
func TestReviewDelayedCopyBehindALaterCostlyInput(t *testing.T) {
	for _, requestRate := range []int{300, 2000} {
		for _, costlyCount := range []int{2, 5} {
			for _, intervalMs := range []int{610, 1130} {
				t.Run(fmt.Sprintf("%d/%d/%d", requestRate, costlyCount, intervalMs), func(t *testing.T) {
					c := startSmallProgressCase(t, Strategy{Byzantine: "last", RequestRate: requestRate, Tactics: []Tactic{complaints, withheldVotes}})
					shape, _ := c.findCostliestShape()
					sendInputs := func(mode wire.ForwardMode, inputs []*state.Input, targets ...*node) {
						c.send(c.byzantine[0], &mempool.Forward{Mode: mode, Inputs: inputs}, targets...)
					}
					c.repeatEvery(100*time.Millisecond, func() {
						for index, colluder := range c.clients.colluders {
							if index < costlyCount {
								sendInputs(wire.ForwardToLeader, c.makeRequestInputs(1, colluder, c.getTrueTime(), shape), c.getLeader())
							} else {
								c.send(c.byzantine[1], &mempool.Forward{Mode: wire.ForwardTimed, Inputs: c.makeRequestInputs(30, colluder, c.getTrueTime(), requestShape{paddingSize: 1200})}, c.getLeader())
							}
						}
					})
					for _, colluder := range c.clients.colluders[:costlyCount] {
						c.runFor(130 * time.Millisecond)
						c.repeatEvery(convertToDuration(intervalMs), func() {
							sendInputs(wire.ForwardTimedBroadcast, c.makeRequestInputs(1, colluder, c.getTrueTime().Add(-time.Minute), shape), c.selectMembers("followers", c.honest)...)
						})
					}
					c.runFor(6 * time.Second)
					c.checkOutcome()
				})
			}
		}
	}
}

// Two Byzantine leaders use up the deadline extension. The load then goes on under their correct successor.
func TestReviewSuccessorWithoutAnExtension(t *testing.T) {
	censorship := Tactic{Action: actionCensor}
	padding := Tactic{Action: "pad", IntervalMs: 10, Count: 5, Size: 3600}
	complaint := Tactic{Action: actionComplain, When: whenCorrectLeader}
	votes := Tactic{Action: "withhold", Messages: []string{"Votes"}, When: whenCorrectLeader}
	rebroadcasts := Tactic{Action: "flood", From: "one", To: "followers", Mode: 1, IntervalMs: 17, Count: 1, When: whenCorrectLeader}
	for name, strategy := range map[string]Strategy{
		"padding":               {RequestRate: 300, Tactics: []Tactic{censorship, padding, complaint, votes}},
		"rebroadcasts":          {RequestRate: 300, Tactics: []Tactic{censorship, padding, complaint, votes, rebroadcasts}},
		"incident":              {RequestRate: 2000, Tactics: []Tactic{censorship, padding, complaint, votes}},
		"incident_rebroadcasts": {RequestRate: 2000, Tactics: []Tactic{censorship, padding, complaint, votes, rebroadcasts}},
		"overload":              {RequestRate: 300, Stress: &Stress{slowHostPercent, []int{10_000}}, Tactics: []Tactic{censorship, complaint, votes}},
		"overload_alone":        {RequestRate: 300, Stress: &Stress{slowHostPercent, []int{10_000}}, Tactics: []Tactic{censorship}},
		"flood":                 {RequestRate: 2000, Stress: &Stress{CPUPercent: slowHostPercent}, Tactics: append(makeFlood(3000, 0, 1), censorship, complaint, votes)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			strategy.Version, strategy.Seed, strategy.MemberCount, strategy.Byzantine = 1, *stressSeed, max(*stressMemberCount, 7), "first"
			strategy.LinkMegabits, strategy.DurationMs = 1000, 4000
			trace := Trace{}
			if *isStressTraced {
				trace.Output = t.Output()
			}
			outcome := RunStrategy(t.Context(), &strategy, trace)
			t.Logf("%d leaders: %v", outcome.LeaderCount, outcome.Scores)
			for class, score := range outcome.Scores {
				if score.Ratio > 1 {
					t.Errorf("%s: %s", class, score.Detail)
				}
			}
		})
	}
}

// One follower rebroadcasts a costly request of one principal to all members but the leader. Just before their delayed
// copies arrive, it sends the leader later requests that use up that principal's share. The council is not busy.
func TestReviewLaterInputsUseTheShareBeforeADelayedCopy(t *testing.T) {
	for _, requestRate := range []int{5, 300, 2000} {
		for _, offsetMs := range []int{60, 100, 115, 130} {
			t.Run(fmt.Sprintf("%d/%dms", requestRate, offsetMs), func(t *testing.T) {
				c := startSmallProgressCase(t, Strategy{Byzantine: "last", RequestRate: requestRate, Tactics: []Tactic{complaints}})
				shape, _ := c.findCostliestShape()
				colluder := c.clients.colluders[0]
				c.repeatEvery(1003*time.Millisecond, func() {
					timed := c.makeRequestInputs(1, colluder, c.getTrueTime(), shape)
					c.send(c.byzantine[0], &mempool.Forward{Mode: wire.ForwardTimedBroadcast, Inputs: timed}, c.selectMembers("followers", c.honest)...)
					c.scheduleAfter(convertToDuration(offsetMs), func() {
						later := c.makeRequestInputs(1, colluder, c.getTrueTime(), requestShape{paddingSize: 27_800})
						later = append(later, c.makeRequestInputs(1, colluder, c.getTrueTime().Add(time.Millisecond), shape)...)
						c.send(c.byzantine[0], &mempool.Forward{Mode: wire.ForwardTimed, Inputs: later}, c.getLeader())
					})
				})
				c.runFor(5 * time.Second)
				c.checkOutcome()
			})
		}
	}
}
